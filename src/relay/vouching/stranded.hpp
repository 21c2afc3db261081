// The open entries that most of a public node's outbound peers lack, as doubts of their senders.
//
// A node reports a rival only if it holds the payment, or has set the rival aside. So a payment that reaches
// a shop's peers and goes no further has not been put to the test. The nodes beyond may have turned both
// away, or a cheat may have held the payment up. The doubt ends as soon as most peers have it.
//
// A backlog is left out. It came from those peers, or is an own payment that nobody has been shown.
// Each entry costs one read of its body, and a review reads `tuning::kStrandedAtOnce` at most.
#pragma once

#include <map>
#include <set>

#include "relay/fluff/tallies/tally_checker.hpp"

namespace larkspur {

class Stranded {
 public:
  Stranded(Context context, const TallyChecker& checker) : context_(context), checker_(checker) {}

  // Returns the senders for which `from` may have changed.
  std::vector<wire::SenderTag> review();
  // The lowest conflict key of this sender's such entries, or `kNoDoubt`.
  std::uint64_t from(const wire::SenderTag& sender) const;

 private:
  using Key = std::pair<wire::SenderTag, std::uint64_t>;

  Context context_;
  const TallyChecker& checker_;
  std::uint64_t rounds_ = 0;  // as of the last review that left nothing to read
  std::map<Position, Key> entries_;
  std::multiset<Key> keys_;
};

}  // namespace larkspur
