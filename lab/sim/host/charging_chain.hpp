// Larkspur's rules for a simulated node. A signature check costs it processor time, but the result is looked
// up.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/line.hpp"

namespace larkspur::lab {

class ChargingChain final : public LarkspurChain {
 public:
  ChargingChain(const Catalogue& catalogue, HostClock& clock, Line& line)
      : LarkspurChain(Network::kTest, catalogue.chain().traits().max_size),
        catalogue_(catalogue),
        clock_(clock),
        line_(line) {}

  bool verify(const RawTx& raw) const override {
    clock_.spend(kCheckTime);
    ++line_.traffic().signature_checks;
    const TxIndex tx = catalogue_.find(raw.id());
    return tx == kUnknownTx ? larkspur_chain().verify(raw) : catalogue_.well_signed(tx);
  }

 private:
  const Catalogue& catalogue_;
  HostClock& clock_;
  Line& line_;
};

}  // namespace larkspur::lab
