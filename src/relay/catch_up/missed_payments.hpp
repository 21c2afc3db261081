// Fetches the payments that a block confirmed and the pool lacks, and reports a gap for each that no peer
// has. journal/missed-sales.md has the reasons and the figures.
//
// Catch-up compares only open entries, so it can't find what was confirmed while this node was away. But
// blocks name every id, and peers keep settled entries until they expire. So the node asks for them by id,
// the newest first. It reads only the pool and the blocks, so it asks for a stem that it holds like any
// other payment.
//
// Ids are kept in groups, and a group goes through these stages:
//
//   new          Nobody is asked for 2 s, since a block can overtake a payment. Open payments go first.
//   first round  Every peer is asked, outbound peers first, until the group is complete.
//   last round   10 s later every peer is asked again, since a payment may take that long to spread.
//   reported     All have answered, so what is left is a gap. New peers are still asked, and so are peers
//                that say they have gained something, until the payments must have expired.
//
// One peer at a time has a group, so that bodies come once. That number doubles each second, so 120 silent
// strangers delay a payment by 7 s. A peer's denial counts only for that peer, so a liar can't cause a gap.
// A gap waits neither for a peer that has stalled for 10 s, nor for a link that opened over 5 s into the last
// round. These times count only while the node is running, has a peer, and its own line is not congested.
//
// It keeps `tuning::kMostMissedIds` ids of 32 bytes. Beyond that, the oldest are reported as gaps and
// forgotten.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "larkspur/ledger.hpp"
#include "larkspur/protocol/actions.hpp"
#include "relay/catch_up/catch_up.hpp"

namespace larkspur {

class MissedPayments {
 public:
  explicit MissedPayments(Context context) : context_(context) {}

  // Call in order of height.
  void add(const MissedPayment& missed);
  // The one just added has been here and was declined, so it will not arrive by itself.
  void hurry();
  // The chain has dropped the blocks above this height.
  void forget_above(std::uint64_t height);

  void connected(PeerId peer);
  void disconnected(PeerId peer) { release(peers_[peer]); }
  // The peer may now hold something that it has denied having.
  void ask_again(PeerId peer) { peers_[peer].has_more = true; }
  // Whether the peer's open request leaves room for this many more bodies. If so, they are counted.
  bool expects(PeerId peer, std::size_t bodies);
  // Call for each part of an answer. `gained` is how many of its bodies the pool took.
  void answered(Time now, PeerId peer, std::size_t gained, bool last);

  // Call five times a second.
  void review(Time now, Minute minute, const CatchUp& catch_up);
  std::optional<action::ReportGap> poll_gap() { return gaps_.pop(); }
  // How many it still expects to get, which leaves out the gaps.
  std::size_t sought() const;

 private:
  enum class Stage : std::uint8_t { kNew, kFirstRound, kLastRound, kReported };
  using GroupKey = std::int64_t;
  // Here and in `Peer`, a moment that is a `Duration` is a reading of `clock_`.
  struct Group {
    std::uint64_t height = 0;
    Minute expired_by = 0;
    std::vector<TxId> ids;
    Stage stage = Stage::kNew;
    Duration stage_began{};
    std::optional<Duration> last_round_asked;  // when the first peer was asked in the last round
    std::size_t in_flight = 0;                 // requests that name it
    Duration busy_since{};
    Duration answered_at{};
  };
  struct Peer {
    boost::icl::interval_set<GroupKey> unanswered;  // some of these groups may be gone
    Duration pass_began{};                          // when it was last given all the groups
    bool has_more = false;
    Duration patience{};  // how much longer it may stall

    std::vector<GroupKey> asked;  // its one open request, if any
    Time asked_at{};
    std::size_t bodies_left = 0;
    std::size_t gained = 0;        // from that request
    std::size_t request_size = 0;  // in ids
  };
  using Groups = std::map<GroupKey, Group>;  // the oldest first

  Groups::iterator erase(Groups::iterator group);
  void cross_off(Group& group);
  void report(Group& group);
  void start_round(GroupKey key, Group& group, Stage stage);
  void advance(GroupKey key, Group& group, Duration wait);

  void begin_pass(Peer& peer) const;
  void release(Peer& peer);
  bool owes_answer(PeerId peer, GroupKey key) const;
  static bool overdue(Time now, const Peer& peer);
  bool congested(Time now) const;
  bool may_ask(PeerId peer, GroupKey key, Group& group);
  // The newest group below `before` for which the peer has yet to answer.
  Groups::iterator next_unanswered(Peer& peer, GroupKey before);
  void ask(Time now, PeerId peer);

  Context context_;
  Groups groups_;
  GroupKey next_key_ = 0;
  std::size_t ids_ = 0;
  PerPeer<Peer> peers_;
  Duration clock_{};
  Time reviewed_at_ = kLongAgo;
  Position pool_end_ = 0;  // at that review
  Time pool_grew_at_ = kLongAgo;
  Fifo<action::ReportGap> gaps_;
};

}  // namespace larkspur
