// Tells the peers that rely on this node what it doubts, and whether it would hear of a rival at all.
// vouchers.hpp says what they do with that.
//
// A doubt names a sender and a conflict key, and carries no transaction. So it travels where a rival can't,
// and nothing invalid is forwarded. It is the policy's own, or is of a `Stranded` entry, or is that of most
// outbound peers.
//
// Nodes that pass a doubt on to each other could keep it after its cause has gone. Its hops then rise. So a
// doubt with over `tuning::kNearDoubtHops` is passed on only once its hops have stopped rising, unless it is
// the first of that sender. One that has lost its cause then lasts less at each hop. The same goes for
// deafness.
//
// A doubt that a block has ended is kept for 5 s more. The block may have confirmed the rival, and a shop's
// chain may be that far behind ours.
//
// The doubts are a log with one line for each sender, and a peer is a cursor into it. A change moves the line
// to the end, so nothing queues for a slow peer. Changes go out at each review, and before each tally.
//
// A peer's budget pays for the first list, from what it does not need for payments. Later changes are free,
// like pushes: the policy doubts only what the pool holds. A peer that leaves a withdrawal unread for a
// minute is dropped. If it is in the middle of a list, which may wait for its window, withdrawals are kept
// for it, up to `tuning::kMostDoubtedSenders` of them.
#pragma once

#include <map>
#include <set>

#include "relay/vouching/stranded.hpp"
#include "relay/vouching/vouchers.hpp"

namespace larkspur {

class DoubtFeed {
 public:
  DoubtFeed(Context context, Policy& policy, const TallyChecker& checker, Vouchers& vouchers,
            std::uint64_t salt);

  void connected(PeerId peer) {
    readers_.reset(peer);
    stranded_.connected(peer);
  }
  void disconnected(PeerId peer);
  // The peer has asked for all doubts, and for each change from now on. A repeat renews its window.
  void subscribe(PeerId peer);
  bool any_readers() const { return !subscribed_.empty(); }

  // Takes in what the policy and the sources have said. `hears` is whether this node would hear of a rival.
  void update(Time now, bool hears);
  // Has this peer told of what has changed, ahead of whatever else it is owed.
  void flush(PeerId peer);
  // Call several times a second, after `update`.
  void review(Time now);
  std::optional<wire::Message> poll_transmit(PeerId peer);

 private:
  struct Far {
    std::uint8_t hops = 0;  // the most that it has had
    Time steady_at = kNever;
  };
  struct Line {
    std::uint64_t own = kNoDoubt;  // the policy's
    std::uint64_t lingering = kNoDoubt;
    Time lifts_at = kNever;         // the end of `lingering`
    std::uint64_t from = kNoDoubt;  // as peers are told
    std::uint8_t hops = 0;
    Far far;
    std::uint64_t place = 0;       // in the log, from 1
    std::uint64_t from_place = 0;  // where it was put when `from` last changed
  };
  struct Reader {
    std::uint64_t cursor = 0;  // it has been told of the lines before this
    std::uint64_t level = 0;   // the log's end when it last had nothing left to read
    std::uint64_t joined = 0;  // the log's end when it first asked
    std::size_t window = 0;    // the doubts that it may still be sent
    std::optional<std::uint8_t> deafness;
    bool asked = false;  // for the whole list, which has yet to be paid for
    bool due = false;
    bool unfinished = false;  // the last message said that more would follow
  };

  void take_own(Time now, const Doubt& doubt);
  void publish(Time now, const wire::SenderTag& sender);
  std::uint8_t deafness_passed_on(Time now);
  void forget_withdrawn(Time now);

  Context context_;
  Policy& policy_;
  Stranded stranded_;
  Vouchers& vouchers_;
  boost::unordered_flat_map<wire::SenderTag, Line, SaltedHasher> lines_;
  std::map<std::uint64_t, wire::SenderTag> log_;
  std::uint64_t end_ = 1;
  std::size_t standing_ = 0;  // the lines that are not withdrawals
  Fifo<std::pair<Time, wire::SenderTag>> lifting_;
  Fifo<std::pair<Time, std::uint64_t>> withdrawn_;  // places
  Fifo<std::pair<Time, wire::SenderTag>> steadying_;
  std::set<wire::SenderTag> by_lack_;
  std::uint64_t rounds_ = 0;  // as of the last look at those
  std::uint8_t deafness_ = 1;
  Far far_deafness_;
  PerPeer<Reader> readers_;
  std::vector<PeerId> subscribed_;
};

}  // namespace larkspur
