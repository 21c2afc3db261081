#include "store/ledger/missed_queue.hpp"

#include <utility>

namespace larkspur::store {
namespace {

const char* const kMissedFile = "ledger-missed";
constexpr std::size_t kReservesLeftFree = 4;

}  // namespace

MissedQueue::MissedQueue(Folder& folder, Alarm& alarm) : folder_(folder), alarm_(alarm) {
  if (folder.open(kMissedFile)) folder.remove(kMissedFile);
}

bool MissedQueue::push(const MissedPayment& missed) {
  if (back_.size() == kAtOnce && !write_back()) return false;
  back_.push_back({missed.height, missed.id, missed.expired_by});
  ++pushed_;
  return true;
}

bool MissedQueue::write_back() {
  if (alarm_.raised()) return false;
  try {
    if (const Space space = folder_.space(); space.available < kReservesLeftFree * space.reserve())
      return false;
    if (!file_) file_ = folder_.create(kMissedFile);
    file_->write(written_,
                 {reinterpret_cast<const std::uint8_t*>(back_.data()), back_.size() * sizeof(Saved)});
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    return false;
  }
  written_ += back_.size() * sizeof(Saved);
  back_.clear();
  return true;
}

bool MissedQueue::fill_front() {
  if (read_ == written_) {
    front_.assign(back_.begin(), back_.end());
    back_.clear();
    return true;
  }
  try {
    const Bytes bytes = file_->read(read_, kAtOnce * sizeof(Saved));
    if (bytes.size() != kAtOnce * sizeof(Saved)) throw Damage(kMissedFile, "it is cut short");
    for (std::size_t at = 0; at < bytes.size(); at += sizeof(Saved)) front_.push_back(load<Saved>(bytes, at));
    if ((read_ += bytes.size()) < written_) return true;
    read_ = written_ = 0;
    file_.reset();
    folder_.remove(kMissedFile);
    return true;
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    return false;
  }
}

std::vector<MissedPayment> MissedQueue::take(Minute expired_by) {
  std::vector<MissedPayment> taken;
  if (alarm_.raised() || (front_.empty() && !fill_front())) return taken;
  for (; !front_.empty() && front_.front().expired_by <= expired_by; front_.pop_front(), ++taken_) {
    while (!cuts_.empty() && cuts_.front().pushed <= taken_) cuts_.pop_front();
    const Saved& saved = front_.front();
    if (cuts_.empty() || saved.height <= cuts_.front().height)
      taken.push_back({saved.height, saved.id, static_cast<Minute>(saved.expired_by)});
  }
  return taken;
}

void MissedQueue::forget_above(std::uint64_t height) {
  while (!cuts_.empty() && cuts_.back().height >= height) cuts_.pop_back();
  if (!empty()) cuts_.push_back({pushed_, height});
}

}  // namespace larkspur::store
