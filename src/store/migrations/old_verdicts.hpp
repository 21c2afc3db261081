// The settlement that a tracked payment of format 1 or 2 starts with.
//
// The ledger's kept blocks come first, since a crash may have kept their news, or a fork, from the events.
// For older blocks, what the shop was told stands. Any other payment is unjudged: the start looks at it
// afresh.
// So is one that only a snapshot's accounts had replaced, which was a guess.
//
// The blocks note no fate for a payment that never reached the pool. So one in the outbox is replaced if a
// plain block spent its nonce, unless that block may have brought the rest of a snapshot's accounts.
#pragma once

#include "store/migrations/old_events.hpp"
#include "store/migrations/old_snapshots.hpp"
#include "store/records/record.hpp"

namespace larkspur::store {

class OldVerdicts {
 public:
  explicit OldVerdicts(const Migration& migration) : migration_(migration) {}

  // Name every payment first. Each takes 30 to 70 bytes of memory.
  void want(Fingerprint id) { in_blocks_.try_emplace(id); }
  void want_from_outbox(const Header& payment);
  // The ledger must be in format 3.
  void read_ledger();
  std::uint64_t height() const { return height_; }
  // `sale` is null unless it is one.
  Settlement of(const Header& payment, const OldSale* sale) const;

 private:
  struct Unsent {
    Header payment;
    std::uint64_t listed_at = 0;  // the last block to list its account while its nonce was unspent
    bool proves = false;          // that block would have named it, had that confirmed it
  };

  void take(const OldBlockRecord& record);
  void follow_nonces(const OldBlockRecord& record, const OldBlockHeader& header);
  Settlement as_told(const Header& payment, const OldSale& sale) const;

  const Migration& migration_;
  boost::unordered_flat_map<Fingerprint, Settlement, FreshHasher> in_blocks_;
  OldAccounts accounts_;
  IncompleteSnapshots snapshots_{migration_.chain};
  std::multimap<Sender, Unsent> outbox_;
  // The last block so far that was a snapshot, or that is not kept and so may have been.
  std::optional<std::uint64_t> snapshot_;
  Minute snapshot_at_ = 0;
  std::uint64_t height_ = 0;
  std::uint64_t oldest_kept_ = UINT64_MAX;
};

}  // namespace larkspur::store
