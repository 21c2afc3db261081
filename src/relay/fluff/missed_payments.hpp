// Fetches the payments that a block confirmed and the pool lacks, and reports a gap for each that no peer
// has. journal/missed-sales.md has the reasons and the figures.
//
// A whole tally covers only open entries, so it can't find what was confirmed while this node was away. But
// blocks name every id, and peers keep settled entries until they expire. So the node asks for them by id,
// the newest first. It reads only the pool and the blocks, so it asks for a stem that it holds like any
// other payment.
//
// Ids are kept in groups. Nobody is asked for 2 s, since a block can overtake a payment. After that each peer
// works through the groups at its own pace, and leaves a group to whoever took it first for one second only.
// Inbound peers are asked once half of the outbound ones have answered, or after a second if those bring no
// backlog. After 10 s everybody is asked again, since a payment may take that long to spread.
//
// A peer is asked in vain no faster than it allows: see relay/links/budgets.hpp. If it has denied many, and
// more are left than it would allow, it is asked for a listing. What that does not name counts as denied.
//
// What is still missing when all have answered again is a gap. A few peers can't put that off for long. Each
// gets 10 s, and at least 5 s once half of the outbound peers have answered. What it brings earns it the time
// that those bytes take on a very slow link, and never more than 10 s ahead. If they were slow, the others
// are asked once more, so that no gap rests on old answers. These times run only while the node has peers and
// its own line is not congested. Slow peers can fake congestion, so one prompt peer is enough for the asking
// to go on. Nor can most peers put it off: once one has answered, those that have sat on a request for 15 s
// count towards the half. One that delivers at any speed has until just before the shop's 30 s are over. A
// gap that some peer has not denied says so, since only the time has run out.
//
// A node with no peer reports no gap, since it can't tell whether a node in its reach holds the payment. The
// asking starts afresh with its next peer. But if half had given their last answers, and 5 s are left of the
// shop's 30, it ends in time. It waits in the same way while the disk has no room for a sale's events, but
// only until the payments have expired, since their blocks are kept meanwhile.
//
// A peer that keeps bringing newer payments is also asked, out of turn, for the oldest group that waits for
// it. So what later blocks confirm can't put a gap off.
//
// A gap does not end the search, since a peer may get the payment later and our own clock may have turned it
// away. New peers are asked at once. All are asked again every 10 s, until the payments must have expired. If
// there are more than `tuning::kGapIdsPerTurn`, they take turns, and each that is found lets two more be
// asked for. The newest are in every turn, since a long absence leaves millions that expired long ago. An
// honest peer's tallies mention what it gets later, unless a whole one takes their place. So after that, it
// is asked for all of them at once, like a new peer. An inbound peer sees by our requests that we have many
// gaps. It then names what it gets later, or hints at a whole tally.
//
// It keeps `tuning::kMostMissedIds` ids of 32 bytes. Beyond that it forgets the oldest gaps, and then hands
// the oldest of the others to the shell, which brings them back when there is room. Their 10 s run
// meanwhile.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "larkspur/ledger.hpp"
#include "larkspur/protocol/actions.hpp"
#include "relay/admission/admission.hpp"
#include "relay/fluff/exchange/fetcher.hpp"
#include "relay/fluff/listings.hpp"

namespace larkspur {

class MissedPayments {
 public:
  MissedPayments(Context context, Admission& admission, Fetcher& fetcher, Listings& listings)
      : context_(context), admission_(admission), fetcher_(fetcher), listings_(listings) {}

  void add(const MissedPayment& missed);
  // One that there was no room for. It is asked for after all the others.
  void take_back(const MissedPayment& missed);
  // Call after a block's payments have been added. The first blocks since a start or a freeze are old, if
  // they come late. They have overtaken nothing, so their payments are asked for at once.
  void block_added(Time now, std::uint64_t height);
  // The chain has dropped the blocks above this height.
  void forget_above(std::uint64_t height);
  // The peer has brought a payment that it was asked for.
  void gained(PeerId peer, std::size_t bytes);

  // The same, but the disk has no room, so only shops have been shown it. It is no gap, and is
  // sought again once there is room. False if that is no news.
  bool shown(PeerId peer, const RawTx& raw);
  // A source has brought part of a backlog, of any kind.
  void source_brought(std::size_t bytes);
  // The ledger's memory has a limit too, so it is reminded of what peers are asked for. Whether that was
  // needed, since the last call. Those payments may have been declined meanwhile.
  bool poll_reminded() { return std::exchange(reminded_, false); }

  void connected(PeerId peer);
  // One that leaves in the middle of an answer has denied nothing, and gets a moment to return, unless its
  // time was up.
  void disconnected(PeerId peer);
  // It may have got payments that it will never mention.
  void may_have_more(PeerId peer) { peers_[peer].may_have_more = !groups_.empty(); }
  // Notes the peer's answer if that is complete, and asks it for more. A peer that is `catching_up` is asked
  // only for what half of the peers lack, since open payments matter more.
  void advance(Time now, PeerId peer, bool catching_up);
  // Call five times a second, and then `advance` for each peer.
  void review(Time now, Minute minute);

  bool empty() const { return groups_.empty(); }
  std::optional<action::ReportGap> poll_gap() { return gaps_.pop(); }
  // How many it still expects to get, which leaves out the gaps.
  std::size_t sought() const;
  // The lowest height of a block with such a payment, or `UINT64_MAX`.
  std::uint64_t lowest_sought() const;

 private:
  // At `kGap` it only waits for its turn to be reported.
  enum class Stage : std::uint8_t { kFirstRound, kLastRound, kRecheck, kGap, kReported };
  // A moment that is a `Duration` is a reading of `clock_`.
  struct Group {
    std::uint64_t height = 0;
    Minute expired_by = 0;
    Duration added_at{};
    std::vector<TxId> ids;
    Stage stage = Stage::kFirstRound;
    Duration round_began_at{};
    std::optional<Duration> first_asked_at;
    std::optional<Duration> half_answered_at;
    boost::container::flat_set<PeerId> answered;  // in this round
    bool from_old_block = false;
    bool awaited = false;     // a peer was given up on
    Duration held_until{};    // for a peer that has left
    std::vector<TxId> shown;  // these join `ids` at `kReported`, once there is room

    // This leaves time to ask the others once more, before the shop is owed the sale or a gap.
    Duration last_delivery() const { return added_at + tuning::kPromisedCatchUp - 3 * tuning::kSlowLink; }
    bool takes(const MissedPayment& missed, Duration at) const {
      return height == missed.height && added_at == at && stage == Stage::kFirstRound && !first_asked_at &&
             ids.size() < tuning::kMissedIdsAtOnce;
    }
  };
  using Groups = std::map<std::int64_t, Group>;  // the oldest first
  struct Asked {
    std::int64_t group;
    Stage stage;
  };

  struct Peer {
    std::vector<Asked> asked;
    std::optional<Asked> out_of_turn;
    Duration brought_at{};      // its 10 s count from here
    Duration delivers_until{};  // unless it brings another by then
    // Its last answers were empty. Such take no line, so its batches grow, and wait for no other peer's.
    bool denies = false;
    std::size_t denied = 0;  // ids, since nothing was left to ask it for
    bool may_have_more = false;
    Time asked_at = kLongAgo;
    Duration owes_since{};                         // the answer to `asked`
    std::size_t batch = tuning::kMissedIdsAtOnce;  // ids
  };

  Group* asked_for(PeerId peer, const TxId& id);
  void put(Group& group, const TxId& id);
  void make_room();
  void note_answer(PeerId peer, const Asked& asked);
  void add_ids(PeerId peer, Group& group, Fetcher::Wanted& wanted, bool only_listed = false);
  bool needs_listing(PeerId peer, bool catching_up) const;
  // With `listed_at`, only for what the peer's listing of that moment names.
  void ask(Time now, PeerId peer, bool catching_up, std::optional<Duration> listed_at);
  void ask_out_of_turn(Time now, PeerId peer);
  Groups::iterator erase(Groups::iterator group);
  void cross_off(Group& group);
  void report(Group& group);
  void ask_again(Group& group, Stage stage);
  bool withholds(PeerId peer, const Group& group) const;
  // Whether only stragglers were awaited, and new peers would still have 5 s.
  bool can_end_in_time(const Group& group) const;
  void age(Group& group);
  std::size_t repeat_newest_gaps();
  void repeat_gaps();
  // Whether the sources have had a second for it, and bring no other backlog either.
  bool neglected(const Group& group) const;
  bool may_ask(PeerId peer, const Group& group, bool catching_up) const;

  Context context_;
  Admission& admission_;
  Fetcher& fetcher_;
  Listings& listings_;
  Groups groups_;
  std::int64_t next_key_ = 0;
  std::int64_t lowest_key_ = 0;
  std::size_t reported_ = 0;  // ids, in this review
  std::size_t ids_ = 0;
  PerPeer<Peer> peers_;
  Duration clock_{};
  Duration gained_at_{};
  Duration shell_waits_from_{};  // the `added_at` of what it brings back
  Duration sources_busy_until_{};
  Duration congested_at_{};
  Duration next_turn_at_{};
  std::int64_t last_repeated_ = 0;  // a key of `groups_`
  std::size_t gaps_filled_ = 0;     // since the last review
  bool reminded_ = false;
  Time reviewed_at_ = kLongAgo;
  Duration resumed_at_{};
  Time first_block_at_ = kNever;  // since then
  Fifo<action::ReportGap> gaps_;
};

}  // namespace larkspur
