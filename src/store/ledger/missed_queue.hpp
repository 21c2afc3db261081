// The missed payments that the relay has no memory for. They wait here, the oldest first, until it has.
//
// The file is never synced, and is removed at a start, since the ledger then finds them all again. It takes
// 48 bytes for each, and goes when the last has left. It is not written while the disk is anywhere near
// short.
#pragma once

#include <deque>

#include "larkspur/ledger.hpp"
#include "store/disk/alarm.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

class MissedQueue {
 public:
  // It reads and writes this many at a time, on the caller's thread.
  static constexpr std::size_t kAtOnce = 4096;

  MissedQueue(Folder& folder, Alarm& alarm);

  // False if there is no room.
  bool push(const MissedPayment& missed);
  // Up to `kAtOnce`, as far as they have expired by this minute.
  std::vector<MissedPayment> take(Minute expired_by);
  // The chain has dropped the blocks above this height.
  void forget_above(std::uint64_t height);
  bool empty() const { return taken_ == pushed_; }

 private:
  struct Saved {
    std::uint64_t height = 0;
    TxId id;
    std::uint64_t expired_by = 0;
  };
  struct Cut {
    std::uint64_t pushed = 0;  // by then
    std::uint64_t height = 0;
  };

  bool write_back();
  bool fill_front();

  Folder& folder_;
  Alarm& alarm_;
  std::deque<Saved> front_;
  std::unique_ptr<File> file_;
  std::size_t read_ = 0;  // these two in bytes
  std::size_t written_ = 0;
  std::vector<Saved> back_;
  std::uint64_t pushed_ = 0;
  std::uint64_t taken_ = 0;
  std::deque<Cut> cuts_;  // both members rise
};

}  // namespace larkspur::store
