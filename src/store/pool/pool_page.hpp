// The pool as wallets and shops read it. Only synced entries show, so a `seq` never changes its meaning.
#pragma once

#include "larkspur/chain.hpp"
#include "larkspur/pool.hpp"

namespace larkspur {

struct Delivery {
  std::uint64_t seq = 0;   // from 1; one more than the entry's position
  std::int64_t at_ms = 0;  // the wall clock when it entered the pool
  RawTx raw;
  bool own = false;      // this node acknowledged it; only the log reads this
  bool again = false;    // it may have had an earlier `seq`, so the pool's readers must not be shown it
  bool backlog = false;  // only the log reads this too
};

struct PoolFilter {
  // Only payments to this key, and alerts: the rivals of such a payment, whomever they pay. A reader
  // that passed a rival before the payment came finds it in the payment's `conflicts`.
  std::optional<Recipient> payee;
  bool settled = false;  // whether entries that the chain has settled show too
  // Whether entries that only one clock calls expired show too.
  bool hidden = false;
};

struct PageQuery {
  std::uint64_t after = 0;
  std::size_t limit = 1000;
  PoolFilter filter;
  // It stops before those at the end of the log, which hold nobody up, and before any that a crash would
  // bring back.
  bool waits_for_hidden = false;
};

struct PageEntry : Delivery {
  Fate fate = Fate::kOpen;
  bool hidden = false;
  std::vector<TxId> conflicts;  // as in `TxHistory`
};

// One call reads at most `limit` records, so that a reader can't stall the node. With a payee filter a few
// of those turn out to pay someone else, so a page may be short, or even empty, and still have `more`.
struct Page {
  std::vector<PageEntry> entries;
  std::uint64_t resume_after = 0;  // the `after` that continues with no gap and no repeat
  bool more = false;               // synced entries after `resume_after` are still to be looked at
  bool stale = false;              // entries that are over 50 ms old still wait for their sync
  // The page has stepped over such an entry. If it comes back, this `after` shows it.
  std::optional<std::uint64_t> read_again_after;
};

struct TxHistory {
  enum class State : std::uint8_t {
    kUnknown,
    kSaving,   // an own payment that is not on disk yet
    kOwn,      // one that is, and that no peer has shown
    kSyncing,  // in the pool, and it or a rival is on no page yet
    kSeen,
    kExpired,     // it has a record, or has lately left the pool
    kUnreadable,  // the pool may have it in a file that is damaged
  };
  State state = State::kUnknown;
  Fate fate = Fate::kOpen;      // in any state
  std::uint64_t height = 0;     // of the block that confirmed it, if that is known
  std::vector<TxId> conflicts;  // other entries of the pool with its sender and conflict key, settled or not
  std::optional<RawTx> raw;     // if the pool or the outbox has it
  bool hosted = false;          // a gateway's guest has submitted it
  bool is_undecided = false;  // its record has expired, and a block that the node lacks may have confirmed it
  bool is_final = false;      // a final block has settled it
  bool rival_is_syncing = false;

  bool awaits_sync() const { return state == State::kSyncing || rival_is_syncing; }
};

}  // namespace larkspur
