// When a wallet's payer cheats by having more unsettled bytes out than the cap.
//
// No one node need be at fault: a payment that one node refused for the cap may be repeated at another, and a
// wiped node doesn't know what it took before.
#pragma once

#include "lab/judge/deadlines/streams.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

class OverCap {
 public:
  explicit OverCap(const Evidence& evidence);

  // Whether this transaction's payer was, at any moment from `first` to `last`.
  bool during(TxIndex tx, Duration first, Duration last) const;

 private:
  const Plan& plan_;
  std::map<Payer, std::vector<Span>> spans_;
};

}  // namespace larkspur::lab
