// The thread that puts blocks, rollbacks and fates on disk, in the order in which it was told.
//
// At most one block, part or rollback waits, and one read. Fates outside blocks are limited by the pool's
// entries, and share their syncs: a stream of them causes one in `kRest` at most.
#pragma once

#include "store/disk/disk_thread.hpp"
#include "store/ledger/ledger_files.hpp"

namespace larkspur::store {

class LedgerWriter {
 public:
  static constexpr std::chrono::milliseconds kRest{50};

  struct Job {
    LedgerHead head;     // after it
    BlockRecord record;  // for the head's last generation; the writer fills in `earlier` and `reached`
    // Neither this nor the writer's `accounts` may be touched until the job is done.
    const Block* block = nullptr;
    std::function<void()> work;  // if there is any, the job is only this

    bool urgent() const { return block != nullptr || work; }
  };

  // `wake` is called whenever `done` has grown.
  LedgerWriter(LedgerFiles& files, const Accounts& accounts, Alarm& alarm, std::function<void()> wake);

  void enqueue(Job job);
  // How many jobs it has been given, and how many of them are on disk.
  std::uint64_t enqueued() const { return enqueued_; }
  std::uint64_t done() const { return done_; }

 private:
  void perform_all(std::vector<Job> jobs);
  void perform(Job& job);

  LedgerFiles& files_;
  const Accounts& accounts_;
  std::function<void()> wake_;
  std::atomic<std::uint64_t> done_ = 0;
  std::uint64_t enqueued_ = 0;
  std::chrono::milliseconds rest_{};  // the thread's alone
  DiskThread<Job> thread_;
};

}  // namespace larkspur::store
