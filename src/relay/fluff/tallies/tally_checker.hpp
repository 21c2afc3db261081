// Checks the pool against each outbound peer's, over and over. So one honest peer is enough for a node to get
// everything and to hand everything on, whatever the others do.
//
// A *round* with one peer goes like this:
//
//   1. Ask for a tally of what its pool has taken since the last one. On a new link, ask for the whole pool,
//      less the expiry minutes of which it has the same digest as we do.
//   2. Give what was merely on its way the time to arrive.
//   3. Have the peer list the buckets that our own entries can't explain, and fetch what we lack.
//   4. Tell it of our older entries that it turns out to lack. If they are many, only hint at that.
//
// The node then holds all that this peer held when it was asked. That is the only evidence behind `level`,
// and it can't be stale, since the question dates it.
//
// Rounds with different peers share no state, so none can hold up another. They are spread over the period,
// so that some tally is always due. Much that is missing is listed in as many parts as there are outbound
// peers. Each takes a different part, and skips those that others have supplied meanwhile. A list begins with
// the newest entries, which are the likeliest to be due or missing. It ends once what has come explains the
// rest.
//
// A hint takes many seconds to work, since a home node lists its pool slowly. So a sample of the fresh ones
// is named all the same, and a page more whenever the peer requests any. An echo leaves such entries. What
// other peers claim to hold plays no part, since those that echo can lie. Nor does whose they are, or a spy
// could claim to lack everything, and be told our own. Peers that have been away lack much too, and catch up
// by themselves. So a whole round names only what an echo may have left before our own start.
//
// A peer whose clock was ahead may hold much that we would only decline, at the cost of its link's budget. So
// minutes that are too far ahead are left to a whole round when their time has come. Nor do we name such
// entries of our own. We hint, and the peer goes by its own clock.
//
// A full pool goes on with its rounds, to sift them for rivals. They don't make it level. A node whose disk
// takes nothing begins no round, and so would never hand on what it holds. It hints instead, once for
// whatever it has taken since the last.
//
// Inbound peers check us, so we check one only if it hints that we should, and after our outbound peers.
// A round costs 48 KiB for the tally, 32 KiB for a page, and 24 bytes for each doubtful entry. Those are
// two seconds of traffic at most, or ten with an outbound peer.
// The peer's budget pays for each pass over the pool.
//
// Our budget at the peer pays for its passes, and if that ran out it would push us nothing. A sender with
// coins can cause a hint after every block. So a whole round waits while earlier ones have used half of that
// budget, and the ordinary rounds go on meanwhile. They keep the node `level`, but not `complete`.
#pragma once

#include "relay/admission/admission.hpp"
#include "relay/containers/token_bucket.hpp"
#include "relay/fluff/exchange/fetcher.hpp"
#include "relay/fluff/tallies/comparison.hpp"

namespace larkspur {

class TallyChecker {
 public:
  TallyChecker(Context context, const Admission& admission, Fetcher& fetcher, Feed& feed);
  virtual ~TallyChecker() = default;

  void connected(Now now, PeerId peer);
  void disconnected(PeerId peer) { peers_.reset(peer); }
  // Makes the next round with this peer a whole one, as soon as we can afford that.
  void resync(Time now, PeerId peer);
  // The same, at its own suggestion.
  void hinted(Time now, PeerId peer) {
    peers_[peer].hinted_at = now;
    resync(now, peer);
  }
  bool has_just_hinted(Time now, PeerId peer) const {
    return peers_[peer].hinted_at > now - tuning::kDeadAfter;
  }
  // Whether its last whole round left out a minute that is no longer too far ahead.
  bool has_come_into_range(Now now, PeerId peer) const {
    return peers_[peer].left_out_from && *peers_[peer].left_out_from <= admission_.latest_of_use(now);
  }
  // The pool has had no room for what this peer holds. We are not level with it before the next whole round.
  void found_no_room(Time now, PeerId peer);
  // An older node has asked for so many payments in vain that it won't soon ask for each again. So from now
  // on it is told of confirmed ones that come in a backlog, too.
  void has_many_gaps(PeerId peer) { peers_[peer].has_many_gaps = true; }
  // After a reorganisation, a peer that has yet to hear of it would differ from us by whole blocks, and list
  // them all. So such rounds wait for a moment.
  void await_peers_ledgers(Time now) {
    if (!awaits_peers_ledgers(now)) resync_from_ = now + tuning::kUsualSpread;
  }
  bool awaits_peers_ledgers(Time now) const { return now < resync_from_; }
  // The node has been deaf, so no round that began before now is evidence.
  void start_over(Time now);
  Time evidence_from() const { return evidence_from_; }

  void tally(Now now, PeerId peer, const wire::Tally& tally);
  void page(Now now, PeerId peer, const wire::Inventory& page);
  // Takes whatever step of its round is due. True if a pass over a large pool needs another call.
  bool advance(Now now, PeerId peer);
  // Call several times a second. Once it has done one step's work, it leaves inbound peers to their lanes.
  void review(Now now);
  // The peer has requested transactions.
  void was_asked(PeerId peer);
  // The pool has taken this entry in answer to a request.
  void came_by_request(Position position) { requested_.insert(position); }
  void prefetch(PeerId peer) const { peers_.prefetch(peer); }

  // The sources of which the node holds all that they held at this time, or at a later one.
  std::size_t sources_level_since(Time time) const;
  // The node holds all that half of its sources held at this time. `kLongAgo` if it knows of no such time.
  Time level_at() const;
  // Whether it holds all that half of them held this long ago, and has not been deaf since.
  bool level(Time now, Duration within) const;
  // The same of one peer.
  bool level_with(Time now, PeerId peer, Duration within) const {
    return peers_[peer].level_at >= std::max(now - within, evidence_from_);
  }
  // As `level`, but with what they have opened again, and what we have declined and forgotten. Ordinary
  // rounds show neither, so they are no evidence from the moment that a whole one is wanted.
  bool complete(Time now, Duration within) const;
  // The same of one peer.
  virtual bool complete_with(Time now, PeerId peer, Duration within) const;
  bool catching_up(PeerId peer) const { return peers_[peer].stage != Stage::kIdle && peers_[peer].whole; }
  bool awaits_whole_round(PeerId peer) const {
    return catching_up(peer) || peers_[peer].resync_since != kNever;
  }
  // Whether a whole round has kept ordinary tallies with this peer waiting for over a period.
  bool held_up(Time now, PeerId peer) const {
    return catching_up(peer) && now - peers_[peer].asked_at > context_.settings.tally_period;
  }
  // Whether it has owed a tally or a page for `tuning::kLongestAnswer`.
  bool stalled(Time now, PeerId peer) const;
  // Since when it has owed a tally or a page of an ordinary round. A whole one may take long.
  Time awaited_since(PeerId peer) const { return peers_[peer].whole ? kNever : peers_[peer].owes_since; }
  // Whether this peer's tallies have shown that it holds this open entry.
  bool holds(PeerId peer, Position position) const;
  // The same, but not by a round that passed over the entry while it was settled or set aside.
  bool holds_since_reopening(PeerId peer, Position position) const;

 protected:
  enum class Stage : std::uint8_t {
    kIdle,
    kAwaitingTally,
    kGrace,
    kSubtracting,
    kAwaitingPage,
    kFetching,
    kClosing
  };
  struct Round {
    TallyLayout layout;
    std::vector<std::uint64_t> buckets;
    std::optional<Comparison> comparison;  // once the grace is over
    Position subtracted = 0;               // our entries before this have been taken from the buckets
    Position closed = 0;                   // those before this are known to be held by the peer, or not
    std::vector<wire::LongId> missing;     // from the latest pages
    PositionSet shown_before;              // by earlier rounds
    std::vector<std::uint16_t> listing;    // the buckets whose pages are coming
    std::size_t in_vain = 0;               // ids in those that we held, since the buckets were last solved
    std::size_t pushed = 0;                // our entries in its stretch that came unasked
    std::size_t parts = 0;                 // like that one, in all that was unexplained
    bool listed = false;                   // every bucket that had to be
    bool more_pages = false;
    bool lists_backlog = false;
    bool trickles = false;  // the last page brought no backlog, so the next is left to the pushers at first
    // Our older entries in itemized buckets, less those that the peer has listed.
    std::ptrdiff_t unlisted = 0;
    std::vector<wire::LongId> to_tell;  // ours that the peer turns out to lack
    std::vector<wire::LongId> news;     // the fresh ones, which may be told even if those are too many
    Minute latest = 0;                  // the latest expiry that it deals with
    bool lacks_later = false;
  };
  struct Peer {
    Stage stage = Stage::kIdle;
    bool whole = false;
    bool asked_as_source = false;
    bool has_many_gaps = false;
    Time due = kNever;           // the next round, or the end of the grace
    Time resync_since = kNever;  // a whole round has been wanted since then
    Time hinted_at = kLongAgo;
    Time asked_at = kLongAgo;
    std::size_t load = 0;          // the fetcher's, then
    bool found_no_room = false;    // since the last whole round began that had room
    bool sifts_whole = false;      // a whole round is wanted even if the pool is full
    Time level_at = kLongAgo;      // we hold all that it held then
    Time complete_at = kLongAgo;   // and no whole round was wanted before then
    Time owes_since = kNever;      // a tally or a page
    Position sure_end = 0;         // of the round under way
    Position checked = 0;          // earlier rounds have dealt with our entries before this
    PositionSet accounted;         // later entries that they have shown
    PositionSet lacks;             // earlier entries that they have not
    PositionSet relisted;          // reopened entries that it has listed since
    std::uint64_t reopenings = 0;  // the pool's, at its last whole round
    Position hinted_of = 0;        // our entries before this, for want of room for a round
    std::optional<Minute> left_out_from;
    TokenBucket drawn;  // by whole rounds, from our budget at the peer
    std::unique_ptr<Round> round;
    std::vector<wire::LongId> untold;  // news that it lacks; the last go first
    bool fetches = false;              // since the last round
  };

  // The earliest time at which a round may have begun, to count as evidence of what was `within` that long
  // ago.
  virtual Time counts_from(Time now, Duration within) const { return std::max(now - within, evidence_from_); }
  void draw_on(Time now, PeerId peer, std::size_t bytes);
  bool may_resync(Time now, PeerId peer) const;
  virtual bool may_begin(Time now, PeerId peer) const;
  void begin(Time now, PeerId peer);
  void hint_instead(Time now, PeerId peer);
  // By how much longer than the grace its round waits for pushes.
  Duration awaited_lag(PeerId peer) const { return peers_[peer].whole ? Duration{} : fetcher_.push_lag(); }
  void compare(Now now, PeerId peer);
  // These two take one step of a pass over the pool, and return whether that has finished it.
  bool subtract(PeerId peer);
  bool close(PeerId peer);
  // Whether much that this round finds missing is a backlog, which is fetched last and not pushed on.
  bool lists_old_news(Time now, PeerId peer) const;
  // Moves on from a page whose missing entries have been fetched.
  void turn_page(Time now, PeerId peer);
  void itemize_next(Time now, PeerId peer);
  void say_where_we_left_off(PeerId peer);
  // Leaves only those that this peer is to list next.
  void keep_one_part(PeerId peer, std::vector<std::uint16_t>& buckets);
  // Notes those that the pool has as held by the peer, and returns the rest.
  std::vector<wire::LongId> account_for(PeerId peer, std::span<const wire::LongId> ids);
  // Names the last of these to the peer, and takes them out.
  void name(PeerId peer, std::vector<wire::LongId>& ids, std::size_t count);
  void tell(PeerId peer);
  void finish(PeerId peer);

  Context context_;
  const Admission& admission_;
  Fetcher& fetcher_;
  Feed& feed_;
  PerPeer<Peer> peers_;
  PositionSet requested_;
  Position started_with_;  // the pool's end
  Position left_off_;      // the same, when the node last kept up
  Duration phase_;         // so that nodes don't all ask at the same moments
  Time evidence_from_ = kLongAgo;
  Time hinted_at_ = kLongAgo;  // before a round was over
  Time resync_from_ = kLongAgo;
  std::size_t next_part_ = 0;
  std::size_t work_ = 0;  // since the last review began, in pool entries read
};

}  // namespace larkspur
