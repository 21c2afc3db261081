// Cuts a committed step into pieces for the relay: what its dropped blocks had confirmed, then its blocks,
// and then its accounts. Only the last piece of the rollback, and the last of all, are not `partial`.
//
// A snapshot's blocks may be larger than memory, and so may the dropped ones. They are read back a few at a
// time. A block that the step only brings again is left out of the rollback.
#pragma once

#include <deque>

#include "larkspur/chain.hpp"
#include "store/ledger/ledger_state.hpp"

namespace larkspur::store {

class Playback {
 public:
  static constexpr std::size_t kPieceSize = 256;  // transactions or accounts
  static constexpr std::size_t kReadAtOnce = 32'768;

  // The step has the accounts that may have changed. If it has no blocks, they are read from `after`.
  Playback(const Chain& chain, std::shared_ptr<const LedgerState> before,
           std::shared_ptr<const LedgerState> after, Step step, bool rolls_back);

  const LedgerState& before() const { return *before_; }
  const LedgerState& after() const { return *after_; }
  std::uint64_t keep() const { return keep_; }
  std::span<const AccountUpdate> accounts() const { return accounts_; }
  // Whether the next piece is one of the rollback, or of the accounts.
  bool is_rolling_back() const { return rolls_back_; }
  bool is_at_accounts() const { return !rolls_back_ && blocks_.empty() && unread_.empty(); }

  // If so, call `read` before the next piece. That waits for the disk, and may run on another thread.
  bool must_read() const;
  void read();
  Rollback next_undone();
  Block next_taken();
  // The transactions of a large block whose last piece has been given, for another thread to free.
  std::vector<RawTx> take_played() { return std::exchange(played_, {}); }

 private:
  void read_dropped(const KeptBlock& block);

  const Chain& chain_;
  std::shared_ptr<const LedgerState> before_;
  std::shared_ptr<const LedgerState> after_;
  std::uint64_t keep_;
  std::vector<AccountUpdate> accounts_;
  bool rolls_back_;
  std::span<const KeptBlock> dropped_;  // that are yet to be read
  std::span<const KeptBlock> unread_;
  std::deque<TxId> unconfirmed_;
  std::deque<StepBlock> blocks_;
  std::vector<RawTx> played_;
  std::size_t accounts_given_ = 0;
  std::size_t transactions_given_ = 0;  // these two are of the first block
  std::size_t failed_given_ = 0;
};

}  // namespace larkspur::store
