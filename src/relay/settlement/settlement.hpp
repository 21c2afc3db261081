// Holds transactions against the ledger: which ones the pool may take, and which a block takes out of it.
//
// With any ledger, the pool takes two spends of a nonce, which is what an alert needs, and no third. With the
// chain's, a payer's first spends must fit `payer_cap`, and all but its three highest nonces must fit its
// balance. That overdraft is closed to wallets. It is for what different nodes acknowledged in a race: were
// it declined, two rivals could each stay where they were acknowledged, and never meet.
//
// Every spend must be affordable by itself. A second spend need be no more, or a payer could hide one by
// running up to its limits first. So one payer can make a pool hold `payer_cap` of first spends, and at worst
// 6.3 times that in large second spends of small ones, and one pair more: excess_spends.hpp.
//
// A verdict reads the pool and the ledger, and never a stem. It needs no signature check either, so spam is
// turned away at the price of a few lookups.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "relay/boundary/ledger.hpp"
#include "relay/containers/pool_summary.hpp"
#include "relay/links/links.hpp"
#include "relay/settlement/commitments.hpp"

namespace larkspur {

enum class Verdict : std::uint8_t {
  kTake,
  // Only a reorganisation changes these, though a third spend has its turn if the others expire.
  kConfirmed,  // its block came first; it may join the log, already settled
  kFeeTooLow,
  kSpent,  // the chain has settled its nonce otherwise
  kThirdSpend,
  // These may only mean that others have heard of a block before us.
  kUnfunded,   // it costs more than its payer owns
  kOverdrawn,  // together with the payer's other spends, it does, and no overdraft covers it
  kOverCap,
};

inline bool is_final(Verdict verdict) { return verdict > Verdict::kTake && verdict < Verdict::kUnfunded; }
inline bool is_excess(Verdict verdict) { return verdict >= Verdict::kOverdrawn; }

class Settlement {
 public:
  // Settles what the pool has open and the ledger knows better.
  Settlement(Context context, const Ledger& ledger, PoolSummary& summary);

  // For bytes that are at least `layout::kMinSize` long and not in the pool.
  Verdict verdict(const RawTx& raw) const { return verdict(raw, {}, Overdraft::kAllowed); }
  // The same with no overdraft. `besides` is what else its payer has on the way.
  Verdict wallet_verdict(const RawTx& raw, const Exposure& besides) const {
    return verdict(raw, besides, Overdraft::kRefused);
  }
  // The part of `verdict` that a block or expiry can change.
  Verdict affords(const Terms& terms, const Exposure& besides) const {
    return affords(terms, besides, Overdraft::kAllowed);
  }
  bool confirmed(const TxId& id) const { return ledger_.confirmed(id); }
  // The most bytes of this payer that an honest peer's pool can hold.
  std::size_t most_held(const PublicKey& payer) const;
  // The most bytes of this payer that are worth relaying as stems at one time.
  std::size_t most_in_stems(const PublicKey& payer) const;
  // Whether a double spend may still take this payer beyond its limits: the pool holds none, and not what is
  // left of an earlier one either. Only with the chain's ledger.
  bool takes_pair(const PublicKey& payer) const;
  // One that is open in the pool: if there is a choice, one that other pools would take.
  std::optional<std::pair<Transaction, Transaction>> double_spend(const PublicKey& payer) const;
  // Whether blocks have left this open entry's payer unable to pay it. It is then not for handing on, until
  // one says otherwise. An overdraft's worth of such nonces is spared, and as many double spends besides.
  bool stranded(Position position) const { return !stranded_.empty() && stranded_.contains(position); }

  void appended(Position position, const Transaction& transaction);
  // Returns whether an entry has ceased to be stranded.
  bool apply(const Block& block);
  // Reopens the entries that only the dropped blocks had confirmed or replaced.
  void undo(const Rollback& rollback);
  // Call once the pool has expired entries.
  void expired();
  // Call once it has brought entries back, which may have missed blocks.
  void recount();

 private:
  enum class Overdraft : std::uint8_t { kRefused, kAllowed };

  Verdict verdict(const RawTx& raw, const Exposure& besides, Overdraft overdraft) const;
  Verdict affords(const Terms& terms, const Exposure& besides, Overdraft overdraft) const;
  // A node on an open ledger pays nothing for all this until it hears of a block.
  void start();
  // The most bytes of first spends that its balance and the cap allow: without the overdraft, and with it.
  std::size_t paid_for(const PublicKey& payer) const;
  std::size_t quota(const PublicKey& payer) const;
  bool spent(const Terms& terms, const Account& account, std::span<const Position> rivals) const;
  bool any_open(std::span<const Position> positions) const;
  void settle(Position position, Fate fate);
  void confirm(Position position);
  void reopen(Position position, const Terms& terms);
  // Both return whether an entry has ceased to be stranded.
  bool review(const PublicKey& payer);
  bool strand_unpayable(const PublicKey& payer, const Account& account);

  Context context_;
  const Ledger& ledger_;
  PoolSummary& summary_;
  bool started_ = false;
  Commitments open_;  // by position
  boost::unordered_flat_set<Position> stranded_;
  // The halves of each payer's latest double spend, while either may be open.
  boost::unordered_flat_map<PublicKey, std::array<Position, 2>, SaltedHasher> latest_pairs_;
};

}  // namespace larkspur
