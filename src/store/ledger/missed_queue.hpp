// The missed payments that the relay has no memory for. They wait here, the oldest first, until it has.
//
// The ledger's files have their ids already, so this keeps only the heights, and needs no disk. The ledger's
// thread reads them back, a generation at a time. A block comes back whole, less what has reached the pool.
// So if the relay still sought a part of it, that part is sought twice.
#pragma once

#include <deque>
#include <map>

#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class MissedQueue {
 public:
  static constexpr std::size_t kAtOnce = 4096;

  void push(const MissedPayment& missed);
  // Up to `kAtOnce`, as far as they have expired by this minute. If it has to wait, the ledger calls `wake`.
  std::vector<MissedPayment> take(DurableLedger& ledger, Minute expired_by);
  // The chain has dropped the blocks above this height.
  void forget_above(std::uint64_t height);
  bool empty() const { return waiting_.empty() && !is_reading_ && read_.empty(); }
  // As `Relay::lowest_sought`.
  void relay_seeks_from(std::uint64_t height) { lowest_sought_ = height; }
  // The ledger must keep the blocks from this height on.
  std::uint64_t lowest_needed() const { return std::min(lowest_unread(), lowest_sought_); }

 private:
  using Heights = std::map<std::uint64_t, Minute>;  // each with its `expired_by`

  std::uint64_t lowest_unread() const { return waiting_.empty() ? UINT64_MAX : waiting_.begin()->first; }
  void begin_reading(DurableLedger& ledger, Minute expired_by);

  std::uint64_t lowest_sought_ = UINT64_MAX;
  Heights waiting_;
  bool is_reading_ = false;
  Heights being_read_;
  std::deque<MissedPayment> read_;
};

}  // namespace larkspur::store
