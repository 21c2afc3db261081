// The open entries that most of a public node's outbound peers lack, as doubts of their senders.
//
// A node reports a rival only if it holds the payment, or has set the rival aside. So a payment that reaches
// a shop's peers and goes no further has not been put to the test. The nodes beyond may have turned both
// away, or a cheat may have held the payment up. The doubt ends as soon as most peers have it.
//
// Deaf peers count with those that lack an entry. So do peers that doubt its sender, and `Vouchers` works
// that out. It is told here of each doubted sender whose entry some peer lacks.
//
// Each entry costs one read of its body. A review reads `tuning::kStrandedAtOnce` at most that are stranded,
// and as many that the single peers lack. Each peer has its share of those, so none holds up another's.
#pragma once

#include <map>
#include <set>

#include "relay/vouching/vouchers.hpp"

namespace larkspur {

class Stranded {
 public:
  Stranded(Context context, const TallyChecker& checker, const Vouchers& vouchers)
      : context_(context), checker_(checker), vouchers_(vouchers) {}

  void connected(PeerId peer) { lacks_.reset(peer); }
  // Returns the senders for which `from` or `Vouchers::passed_on` may have changed.
  std::vector<wire::SenderTag> review();
  // The lowest conflict key of this sender's such entries, or `kNoDoubt`.
  std::uint64_t from(const wire::SenderTag& sender) const;

 private:
  using Key = std::pair<wire::SenderTag, std::uint64_t>;

  struct Lacks {
    PositionSet seen;
    PositionSet again;   // to be looked at once more, after the new ones
    bool stale = false;  // some peer's deafness has changed since `again` was filled
  };

  bool is_open(Position position) const;
  PositionSet lacked_by_most() const;
  // These two return whether they have left nothing to read.
  bool follow_most(std::vector<wire::SenderTag>& changed);
  bool follow_each(std::vector<wire::SenderTag>& changed);

  Context context_;
  const TallyChecker& checker_;
  const Vouchers& vouchers_;
  std::uint64_t news_ = 0;  // from rounds and peers, as of the last review that left nothing to read
  std::map<Position, Key> entries_;
  std::multiset<Key> keys_;
  PerPeer<Lacks> lacks_;
  std::uint64_t losses_ = 0;
};

}  // namespace larkspur
