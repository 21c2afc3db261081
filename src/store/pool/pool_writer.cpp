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
      thread_(alarm, {std::bind_front(&PoolWriter::perform_all, this),
                      [](auto) {
                        return kLeisure + std::chrono::milliseconds(randombytes_uniform(kLeisure.count()));
                      },
                      kSyncInterval, std::bind_front(&PoolWriter::idle, this)}) {}

void PoolWriter::enqueue(Job job) {
  if (alarm_.raised()) return;
  if (const auto* delivery = std::get_if<Delivery>(&job)) unsynced_bytes_ += delivery->raw.size();
  thread_.add(std::move(job), /*urgent=*/watched_ || unsynced_bytes_ >= kBatchBytes);
}

Space PoolWriter::space() const {
  const std::size_t available = available_;
  return {available - std::min<std::size_t>(available, unsynced_bytes_), total_space_};
}

bool PoolWriter::takes_more() const {
  if (alarm_.raised()) return true;  // nothing is kept any more, so nothing piles up
  if (unsynced_bytes_ < (backlog_ ? kMostUnsyncedBytes / 2 : kMostUnsyncedBytes)) {
    backlog_.reset();
    const Space left = space();
    return left.available >= left.reserve();
  }
  const auto now = std::chrono::steady_clock::now();
  if (!backlog_ || backlog_->synced != synced_) backlog_ = Backlog{synced_, now};
  // A longer silence was a pause of the whole process, for which the disk is not to blame.
  backlog_->stuck_for +=
      std::min<std::chrono::steady_clock::duration>(now - std::exchange(backlog_->asked_at, now), kLeisure);
  if (backlog_->stuck_for > kPatience) alarm_.raise("the disk has stopped finishing writes");
  return false;
}

void PoolWriter::set_watched(bool watched) {
  if (watched) hurry();
  watched_ = watched;
}

bool PoolWriter::idle() {
  file_.sync_mark();
  if (space().is_short()) measure_space();
  return space().is_short();
}

void PoolWriter::perform_all(std::vector<Job> jobs) {
  for (Job& job : jobs) std::visit([&](auto& work) { perform(work); }, job);
  sync();
  measure_space();
}

void PoolWriter::perform(const Delivery& delivery) {
  const Stamp stamp = 2 * delivery.at_ms + (delivery.own ? 1 : 0) + (delivery.again ? kAgain : 0);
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
  if (synced_expiry_.exchange(manifest.expired_through) != manifest.expired_through) wake_();
}

void PoolWriter::perform(const std::function<void()>& chore) {
  sync();  // readers needn't wait for this either
  chore();
  wake_();
}

void PoolWriter::sync() {
  if (synced_ == open_.end) return;
  file_.sync();
  synced_ = open_.end;
  measure_space();
  unsynced_bytes_ -= std::exchange(added_bytes_, 0);
  wake_();
}

}  // namespace larkspur::store
