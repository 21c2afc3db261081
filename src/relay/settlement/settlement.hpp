// Holds transactions against the ledger: which ones the pool may take, which are covered, and which a block
// takes out of it.
//
// With any ledger, the pool takes two spends of a nonce and no third. With the chain's, it follows the rule
// in pending_spends.hpp. A verdict reads the pool and the ledger, and never a stem. It needs no signature
// check either, so spam is turned away at the price of a few lookups.
//
// When a payer's account changes, or one of its spends expires, the payer is *reviewed*: the same rule is
// applied to its spends afresh, lowest nonce first. What the payer can no longer afford is set aside, with
// the fate `kUnaffordable`. Such an entry takes no room and catch-up leaves it out. It stays in the log until
// it expires, so it is never delivered twice, and a later review may open it again. Setting aside by any
// other rule than that of admission would let one node ignore a rival that blocks another.
//
// A review costs a pass over that payer's spends. An entry that is set aside costs 32 bytes here.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "relay/containers/pool_summary.hpp"
#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"
#include "relay/settlement/pending_spends.hpp"

namespace larkspur {

class Settlement {
 public:
  // Settles what the pool has open and the ledger knows better.
  Settlement(Context context, const Ledger& ledger, PoolSummary& summary);

  // For bytes that are at least `layout::kMinSize` long and not in the pool.
  Verdict verdict(const RawTx& raw) const;
  // Stricter: it must fit its payer's limits together with the pool's spends and those `on_the_way` there.
  Verdict wallet_verdict(const RawTx& raw, const Commitments& on_the_way) const;
  // The part of `verdict` that a block or expiry can change. Only with the chain's ledger.
  Verdict affords(const Terms& terms) const;
  // A copy, on which to try several spends together.
  PendingSpends pending(const PublicKey& key) const;
  // The most bytes of this payer that an honest peer's pool can hold, or could before the latest blocks.
  std::size_t most_held(const PublicKey& key) const;
  // The most bytes of this payer that are worth relaying as stems at one time.
  std::size_t most_in_stems(const PublicKey& key) const;

  // As `Relay` describes them.
  bool covered(const TxId& id) const;
  std::optional<Position> poll_coverage_change();
  // Whether an entry that was set aside has become open since the last call.
  bool poll_revived() { return std::exchange(revived_, false); }

  // Sets it aside if the rule refuses it.
  void appended(Position position, const Transaction& transaction);
  void apply(const Block& block);
  // Reopens the entries that only the dropped blocks had confirmed or replaced.
  void undo(const Rollback& rollback);
  // Call once the pool has expired its entries through this minute.
  void expired(Minute minute);
  // Call once it has brought entries back, which may have missed blocks.
  void recount();

 private:
  // Handles are positions.
  struct Payer {
    // A block may come in pieces, its accounts last. So a confirmed spend stays here, and counts against the
    // balance, until the account has moved past it.
    PendingSpends pending;
    std::vector<Commitments::Entry> others;  // set aside, or awaiting a review
    Minute review_at = ~Minute{0};           // when a pending spend first expires, or all the others have

    void add_other(const Spend& spend, Position position) { others.push_back({spend, position}); }
  };

  // A node on an open ledger pays nothing for all this until it hears of a block.
  void start();
  PendingSpends nothing_pending(const PublicKey& key) const;
  const Payer* find(const PublicKey& key) const;
  Payer& enrol(const PublicKey& key);
  bool any_settled(std::span<const Position> positions) const;
  void set_fate(Position position, Fate fate);
  void confirm(Position position);
  // Settles an entry whose id, or whose rival, a block has confirmed already.
  void settle_latecomer(Position position, const RawTx& raw);
  void review(const PublicKey& key);
  Fate fate_after_review(Fate fate, const Spend& spend, const PendingSpends& lower) const;
  void note_coverage_change(Position position);

  Context context_;
  const Ledger& ledger_;
  PoolSummary& summary_;
  bool started_ = false;
  bool revived_ = false;
  boost::unordered_flat_map<PublicKey, Payer, SaltedHasher> payers_;
  std::optional<std::set<Position>> coverage_changes_;  // none are kept until somebody polls
};

}  // namespace larkspur
