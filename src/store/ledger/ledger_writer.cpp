#include "store/ledger/ledger_writer.hpp"

namespace larkspur::store {

LedgerWriter::LedgerWriter(const Chain& chain, LedgerFiles& files, const Accounts& accounts, Alarm& alarm,
                           std::function<void()> wake)
    : chain_(chain),
      files_(files),
      accounts_(accounts),
      alarm_(alarm),
      wake_(std::move(wake)),
      thread_([this] { run(); }) {}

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
  if (!job.urgent() && !jobs_.empty() && jobs_.back().head == job.head && jobs_.back().missed == nullptr) {
    std::ranges::copy(job.record.later, std::back_inserter(jobs_.back().record.later));
    std::ranges::copy(job.record.counted, std::back_inserter(jobs_.back().record.counted));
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
      done_ = taken;
      wake_();

      lock.lock();
      if (jobs.back().urgent()) continue;
      has_work_.wait_for(lock, kRest, [&] { return stopping_ || (!jobs_.empty() && jobs_.back().urgent()); });
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
}

SpendCount LedgerWriter::count_spends(const Job& job) {
  std::vector<SkippedSpends> spenders;
  std::uint64_t spends = 0;
  for (std::size_t index = 0; index < job.block->accounts.size(); ++index) {
    const auto& [key, after] = job.block->accounts[index];
    const PolicyData& before = job.record.earlier[index].account;
    const std::uint64_t count = chain_.spends_between(before, after);
    if (count > 0) spenders.push_back({key, before, after});
    spends += std::min(count, UINT64_MAX - spends);
  }
  if (spends == 0) return {};
  const std::uint64_t ids = files_.count_new(job.record.confirmed);
  return spends <= ids ? SpendCount{.spare_ids = ids - spends}
                       : SpendCount{.unexplained = std::move(spenders)};
}

void LedgerWriter::perform(Job& job) {
  if (job.missed != nullptr) return files_.read_missed(*job.missed);
  if (job.dropped != nullptr) {
    *job.dropped = files_.roll_back(job.head, accounts_);
    return;
  }
  if (job.block != nullptr) {
    for (const AccountUpdate& update : job.block->accounts) {
      const PolicyData* found = accounts_.find(update.key);
      job.record.earlier.push_back({update.key, found != nullptr ? *found : PolicyData{}});
    }
  }
  if (job.count != nullptr) {
    *job.count = count_spends(job);
    job.record.unexplained = job.count->unexplained;
    job.record.spare_ids = job.count->spare_ids;
  }
  files_.add(job.head.end_generation - 1, job.record);
  if (job.block != nullptr) {
    files_.commit(job.head, job.block->accounts, &accounts_);
  } else if (job.head != files_.head()) {
    files_.commit(job.head, {}, nullptr);
  }
}

}  // namespace larkspur::store
