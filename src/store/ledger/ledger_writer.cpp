#include "store/ledger/ledger_writer.hpp"

#include "relay/containers/prefetch.hpp"

namespace larkspur::store {

LedgerWriter::LedgerWriter(LedgerFiles& files, const Accounts& accounts, Alarm& alarm,
                           std::function<void()> wake)
    : files_(files), accounts_(accounts), alarm_(alarm), wake_(std::move(wake)), thread_([this] { run(); }) {}

LedgerWriter::~LedgerWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void LedgerWriter::enqueue(Job job) {
  std::unique_lock lock(mutex_);
  ++enqueued_;
  if (alarm_.raised()) return;
  if (!job.urgent() && !jobs_.empty() && jobs_.back().head == job.head && !jobs_.back().work) {
    std::ranges::copy(job.record.later, std::back_inserter(jobs_.back().record.later));
    return;
  }
  jobs_.push_back(std::move(job));
  lock.unlock();
  has_work_.notify_one();
}

void LedgerWriter::run() {
  try {
    std::unique_lock lock(mutex_);
    while (true) {
      has_work_.wait(lock, [&] { return stopping_ || !jobs_.empty(); });
      if (jobs_.empty() || alarm_.raised()) return;
      std::vector<Job> jobs = std::exchange(jobs_, {});
      const std::uint64_t taken = enqueued_;
      lock.unlock();

      for (Job& job : jobs) perform(job);
      const bool rests = !jobs.back().urgent();
      jobs.clear();  // a large block's record is not held while it waits
      done_ = taken;
      wake_();

      lock.lock();
      if (!rests) continue;
      has_work_.wait_for(lock, kRest, [&] { return stopping_ || (!jobs_.empty() && jobs_.back().urgent()); });
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
}

void LedgerWriter::perform(Job& job) {
  if (job.work) return job.work();
  if (job.block != nullptr) {
    job.record.earlier.reserve(job.block->accounts.size());
    for (const AccountUpdate& update : job.block->accounts) {
      accounts_.prefetch(some_way_after(update, job.block->accounts).key);
      job.record.earlier.push_back({update.key, accounts_.get(update.key)});
      if (job.record.is_incomplete()) job.record.reached.push_back(update.account);
    }
  }
  files_.add(job.head.end_generation - 1, job.record);
  if (job.block != nullptr) {
    files_.commit(job.head, job.block->accounts, &accounts_);
  } else if (job.head != files_.head()) {
    files_.commit(job.head, {}, nullptr);
  }
}

}  // namespace larkspur::store
