// What a flooder sends: invalid transactions, repeats, and offers of transactions that don't exist.
#pragma once

#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/random.hpp"

namespace larkspur::lab {

class Junk {
 public:
  // One invalid transaction gets a flooder dropped, so on most links it sticks to what proves nothing.
  enum class Diet : std::uint8_t { kEverything, kRepeats, kFalseOffers };

  explicit Junk(const RandomSeed& seed) : random_(seed) {}

  Diet draw_diet() { return static_cast<Diet>(random_.below(3)); }
  void remember(const wire::Bodies& bodies);
  wire::Message make(Now now, Diet diet);

 private:
  wire::Message invalid(Now now);
  wire::Message repeats() const;
  wire::Message false_offer();

  Random random_;
  std::vector<RawTx> seen_;
};

}  // namespace larkspur::lab
