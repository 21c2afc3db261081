#include "store/ledger/ledger_writer.hpp"

#include "relay/containers/prefetch.hpp"

namespace larkspur::store {

LedgerWriter::LedgerWriter(LedgerFiles& files, const Accounts& accounts, Alarm& alarm,
                           std::function<void()> wake)
    : files_(files),
      accounts_(accounts),
      wake_(std::move(wake)),
      thread_(alarm, {std::bind_front(&LedgerWriter::perform_all, this),
                      [this](auto rested) { return rest_ - rested; }}) {}

void LedgerWriter::enqueue(Job job) {
  ++enqueued_;
  const bool urgent = job.urgent();
  thread_.add(std::move(job), urgent);
}

void LedgerWriter::perform_all(std::vector<Job> jobs) {
  for (auto next = jobs.begin(); next != jobs.end();) {
    Job& job = *next++;
    for (; !job.work && next != jobs.end() && !next->urgent() && next->head == job.head; ++next)
      std::ranges::copy(next->record.later, std::back_inserter(job.record.later));
    perform(job);
  }
  rest_ = jobs.back().urgent() ? std::chrono::milliseconds() : kRest;
  done_ += jobs.size();
  wake_();
  files_.renew_spares();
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
