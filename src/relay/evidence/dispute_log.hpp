// The rivals that this node can prove, one for each sender and conflict key of which its pool has an entry.
//
// Every rule of admission has an edge, at which honest nodes differ. A cheat can date a rival so that one
// node turns it away, and that node may be the only way to a shop. So a rival also travels as *evidence*,
// which is no transaction, and which no date keeps out. evidence_feed.hpp offers it, and evidence_fetcher.hpp
// asks.
//
// A *dispute* is an open entry together with a rival. That is another open entry, a body that the policy has
// heard, or a peer's evidence. It lasts *until* the sooner of their expiries. A dispute that lasts longer
// replaces it, so a decoy can't keep a real rival out, whatever the clocks say.
//
// The disputes are a log, and a peer is a cursor into it. A dispute moves to the end when it is replaced, but
// only once what peers were told has under `tuning::kEvidenceLead` minutes left. So a cheat can make an entry
// cost each node that many pieces at once, and then one a minute. He needs funds for each entry, as ever.
//
// A shop notices a queue of evidence only if it holds the entries: see evidence_flow.hpp. But a cheat can
// make disputes that one node alone has. So those that may end a shop's cover are *urgent*, and wait for no
// others. Only a sender's lowest can be, and only if the policy says that it may be covered. Every pool takes
// such an entry. The log has a part for each rank, and a dispute changes its part within
// `tuning::kUsualSpread`.
//
// Nothing here sees a stem, or an entry that was set aside from the start, which may be an own payment. An
// entry counts only after `Settings::grace`, so peers learn nothing that the fluff has not long told them. By
// then most of them have had both spends, and ask for nothing.
//
// A dispute takes about 200 bytes. Rivals that the pool lacks take an eighth of the pool's size, or 12 MiB.
// Urgent ones have 12 MiB more. Beyond that they still end a cover here, and are not passed on. So shops show
// no count once that much is nearly full. The last `tuning::kMostLooseRivals` bodies that had no entry are
// kept in case one comes.
//
// Making a piece of evidence costs about as much as checking a signature, and every peer may ask. So the
// newest pieces are kept, up to `tuning::kMostEvidenceKept`.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "larkspur/policy.hpp"
#include "relay/containers/salted_hash.hpp"
#include "relay/evidence/turned_away.hpp"
#include "relay/links/context.hpp"

namespace larkspur {

class DisputeLog {
 public:
  struct Entry {
    Position position = 0;
    Minute expiry = 0;
  };

  // The first two are urgent. A rival that is in the pool also travels as a payment. The last is the log of
  // `TurnedAway`.
  enum Rank : std::uint8_t { kOnlyAsEvidence, kBetweenEntries, kNotUrgent, kTurnedAway, kRanks };

  // The policy may be made later, but before any call other than `contested` and `reopened`.
  DisputeLog(Context context, const Chain& chain, const std::unique_ptr<Policy>& policy);

  // Evidence ends a cover, and nothing is covered on an open ledger.
  bool in_use() const {
    return context_.settings.chain_ledger && (context_.settings.features & wire::kEvidence) != 0;
  }

  // `Admission` says what happens to the pool. An entry is `contested` if it shares its conflict key with
  // another, whether it is new or was found at a start.
  void opened(const Header& header) {
    if (awaits_entries_ || !loose_.empty() || !turned_away_.empty())
      unstamped_.push_back({.contest = wire::contest_of(header)});
  }
  void reopened(Position position);
  void contested(const Header& header);
  void heard(const RawTx& rival);
  // For each readable spend that a peer sends in vain while the node lacks blocks. False if it proves forged.
  bool turned_away(const RawTx& spend);
  void has_blocks() { turned_away_.clear(); }
  // Evidence that the chain has checked against this entry.
  void proven(const wire::Contest& contest, Entry entry, Bytes evidence, Minute expiry);

  // Call several times a second. Returns the contests whose new entries have begun to count. It may leave out
  // those that came while nobody awaited any.
  std::vector<wire::Contest> review(Now now);
  void await_entries(bool awaited) { awaits_entries_ = awaited; }

  struct Held {
    std::optional<Entry> entry;  // the open one that expires last
    Minute until = 0;            // of its dispute
    bool young = false;          // another is open, but does not count yet
    bool settled = false;
  };
  // Looks at the pool, and notes any dispute that it finds there.
  Held look_at(const wire::Contest& contest);
  Minute until(const wire::Contest& contest) const;
  // Whether a dispute that lasts until then is urgent, or would be.
  bool is_urgent(const wire::Dispute& dispute) const;
  struct Piece {
    Bytes bytes;                 // empty if there is none
    bool made_to_order = false;  // and not kept
  };
  // Of a rival to the transaction with this id. An entry that has no dispute here may be one, too.
  Piece evidence(const wire::Contest& contest, Fingerprint against);
  // Whether a peer's evidence is of another spend of this valid transaction's conflict key.
  bool has_evidence_against(const RawTx& spend) const;

  // Whether rivals nearly fill the least room that a node has. One before this may then have had none left.
  bool is_crowded() const { return bytes_ > tuning::kLeastRoomForRivals / 4 * 3; }

  // Peers may read the lines before this place. They count from 1. A dispute between two entries is seldom
  // news, so those are let out together, once in each tally period.
  std::uint64_t end() const { return released_; }
  // Adds this rank's lines from `from` up to `to` while the page has room. Returns where it stopped. What is
  // not urgent gets a short page, since the peer may have to pay for it before it can ask for the next.
  std::uint64_t read(Rank rank, std::uint64_t from, std::uint64_t to, wire::Disputes& page) const;

 private:
  // It is nothing if there was no room for it.
  using Rival = std::variant<std::monostate, Position, RawTx, Bytes>;
  struct Dispute {
    Position entry = 0;
    Rival rival;
    Minute until = 0;
    Minute told = 0;  // `until`, when it took its place
    std::uint64_t place = 0;
    Rank rank = kNotUrgent;
    std::uint8_t pieces_made = 0;  // it has two
  };
  struct Ripening {
    Time at{};
    wire::Contest contest;
    bool contested = false;
  };

  std::size_t room() const { return std::max(context_.settings.pool_bytes / 8, tuning::kLeastRoomForRivals); }
  static std::size_t size_of(const Rival& rival);
  Piece piece_of(Dispute& dispute, Fingerprint id, const std::function<std::optional<RawTx>()>& body);
  void improve(const wire::Contest& contest, Entry entry, Rival rival, Minute expiry);
  void publish_if_due(const wire::Contest& contest, Dispute& dispute);
  TurnedAway::News keep_turned_away(const RawTx& spend);
  bool stands(const Dispute& dispute) const;
  // Looks at this share of the log, as 1 in so many.
  void sweep(std::size_t share);
  void look_again(wire::Contest contest);

  Context context_;
  const Chain& chain_;
  const std::unique_ptr<Policy>& policy_;
  boost::unordered_flat_map<wire::Contest, Dispute, SaltedHasher> disputes_;
  std::array<std::map<std::uint64_t, wire::Contest>, kRanks> log_;
  // For each sender, the lowest conflict key whose dispute has not expired, as far as has been noticed.
  boost::unordered_flat_map<Sender, std::uint64_t, SaltedHasher> lowest_;
  std::uint64_t end_ = 1;
  std::uint64_t released_ = 1;
  Time release_at_ = kLongAgo;
  std::array<std::uint64_t, kRanks> swept_{};  // places
  std::size_t bytes_ = 0;
  boost::unordered_flat_map<wire::Contest, RawTx, SaltedHasher> loose_;
  Fifo<wire::Contest> loose_order_;
  TurnedAway turned_away_;
  boost::unordered_flat_map<Fingerprint, Bytes, SaltedHasher> made_;
  Fifo<Fingerprint> made_order_;
  std::size_t made_bytes_ = 0;
  std::vector<Ripening> unstamped_;
  Fifo<Ripening> ripening_;
  Position ripe_end_ = 0;  // the entries before this count
  Minute minute_ = 0;
  bool awaits_entries_ = false;
};

}  // namespace larkspur
