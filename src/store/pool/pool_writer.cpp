#include "store/pool/pool_writer.hpp"

#include <sodium.h>

namespace larkspur::store {

PoolWriter::PoolWriter(Folder& folder, RecordFile file, Segment open, Alarm& alarm,
                       std::function<void()> wake)
    : folder_(folder),
      alarm_(alarm),
      wake_(std::move(wake)),
      synced_(open.end),
      file_(std::move(file)),
      open_(open),
      thread_([this] { run(); }) {}

PoolWriter::~PoolWriter() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

void PoolWriter::enqueue(Job job) {
  std::unique_lock lock(mutex_);
  const auto may_go_on = [&] { return unsynced_bytes_ < kMostUnsyncedBytes || alarm_.raised(); };
  if (!may_go_on() && !has_room_.wait_for(lock, kPatience, may_go_on)) {
    alarm_.raise("the disk has stopped finishing writes");
  }
  if (alarm_.raised()) return;
  if (const auto* delivery = std::get_if<Delivery>(&job)) unsynced_bytes_ += delivery->raw.size();
  jobs_.push_back(std::move(job));
  const bool is_due = watched_ || unsynced_bytes_ >= kBatchBytes;
  const bool is_news = (is_due && !std::exchange(hurried_, true)) || jobs_.size() == 1;
  lock.unlock();
  if (is_news) has_work_.notify_one();
}

void PoolWriter::hurry() {
  std::unique_lock lock(mutex_);
  if (jobs_.empty() || std::exchange(hurried_, true)) return;
  lock.unlock();
  has_work_.notify_one();
}

void PoolWriter::set_watched(bool watched) {
  if (watched) hurry();
  const std::lock_guard lock(mutex_);
  watched_ = watched;
}

void PoolWriter::run() {
  try {
    auto next_sync = std::chrono::steady_clock::now();
    while (true) {
      std::unique_lock lock(mutex_);
      has_work_.wait(lock, [&] { return stopping_ || !jobs_.empty(); });
      const auto leisure = kLeisure + std::chrono::milliseconds(randombytes_uniform(kLeisure.count()));
      has_work_.wait_for(lock, leisure, [&] { return stopping_ || hurried_; });
      has_work_.wait_until(lock, next_sync, [&] { return stopping_; });
      if (jobs_.empty() || alarm_.raised()) break;
      const std::vector<Job> jobs = std::exchange(jobs_, {});
      hurried_ = false;
      lock.unlock();

      next_sync = std::chrono::steady_clock::now() + kSyncInterval;
      for (const Job& job : jobs) std::visit([&](const auto& work) { perform(work); }, job);
      sync();
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
  const std::lock_guard lock(mutex_);
  has_room_.notify_one();
}

void PoolWriter::perform(const Delivery& delivery) {
  const Stamp stamp = 2 * delivery.at_ms + (delivery.own ? 1 : 0);
  file_.add(bytes_of(stamp), delivery.raw.bytes());
  added_bytes_ += delivery.raw.size();
  ++open_.end;
}

void PoolWriter::perform(const PoolManifest& manifest) {
  // A manifest vouches for the length of each closed segment, and readers needn't wait for its syncs.
  sync();
  if (manifest.segments.back().first != open_.first) {
    open_.first = open_.end;
    file_ = RecordFile::draft(folder_, open_.file_name());
    file_.sync();
  }
  manifest.commit(folder_);
}

void PoolWriter::perform(const std::shared_ptr<SegmentRewrite>& rewrite) {
  sync();  // readers needn't wait for this either
  rewrite->perform(folder_);
  wake_();
}

void PoolWriter::sync() {
  if (synced_ == open_.end) return;
  file_.sync();
  synced_ = open_.end;
  {
    const std::lock_guard lock(mutex_);
    unsynced_bytes_ -= std::exchange(added_bytes_, 0);
  }
  has_room_.notify_one();
  wake_();
}

}  // namespace larkspur::store
