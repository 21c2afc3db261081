// When a payment is the *surplus* of a payer that has more unsettled bytes out than the cap.
//
// That is while it does not fit the cap together with the payer's lower nonces. Those come first on the
// chain, and are owed all the same. A nonce that was skipped counts as the smallest payment there is. Or a
// payer could fill any pool, by sending ever lower nonces.
//
// No one node need be at fault: a payment that one node refused for the cap may be repeated at another, and a
// wiped node doesn't know what it took before.
#pragma once

#include "lab/judge/deadlines/earned_cap.hpp"
#include "lab/judge/deadlines/streams.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

class OverCap {
 public:
  explicit OverCap(const Evidence& evidence);

  // Whether this transaction was surplus, at any moment from `first` to `last`.
  bool during(TxIndex tx, Duration first, Duration last) const;

 private:
  struct Nonce {
    std::uint64_t number = 0;
    Duration settled{};
    Span out;  // its payment was taken, and is neither settled nor expired
    std::size_t bytes = 0;
    bool confirmed = false;
  };
  struct Cheat {
    std::vector<Nonce> nonces;
    EarnedCap cap;
    std::vector<Span> over_cap;
  };

  const Plan& plan_;
  std::map<Payer, Cheat> cheats_;
};

}  // namespace larkspur::lab
