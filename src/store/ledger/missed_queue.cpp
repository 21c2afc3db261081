#include "store/ledger/missed_queue.hpp"

#include <ranges>

namespace larkspur::store {

void MissedQueue::push(const MissedPayment& missed) {
  Minute& expired_by = waiting_[missed.height];
  expired_by = std::max(expired_by, missed.expired_by);
}

void MissedQueue::begin_reading(DurableLedger& ledger, Minute expired_by) {
  if (waiting_.empty()) return;
  const auto [height, due] = *waiting_.begin();
  if (due > expired_by && !ledger.is_overdue(height)) return;
  const auto last = ledger.generation_ends_at(height);
  if (!last) return;
  being_read_.clear();
  while (!waiting_.empty() && waiting_.begin()->first <= *last) {
    auto each = waiting_.extract(waiting_.begin());
    if (ledger.is_overdue(height)) each.mapped() = 0;
    being_read_.insert(std::move(each));
  }
  const auto heights = being_read_ | std::views::keys;
  ledger.read_missed({heights.begin(), heights.end()});
  is_reading_ = true;
}

std::vector<MissedPayment> MissedQueue::take(DurableLedger& ledger, Minute expired_by) {
  if (auto read = is_reading_ ? ledger.take_read() : std::nullopt) {
    read_ = std::move(*read);
    is_reading_ = false;
  }
  std::vector<MissedPayment> taken;
  for (; !read_.empty() && taken.size() < kAtOnce; read_.pop_front()) {
    const auto [height, id, unset] = read_.front();
    const auto found = being_read_.find(height);
    if (found == being_read_.end()) continue;
    // Later ones can't be read until these have gone.
    const Minute due = ledger.is_overdue(lowest_unread()) ? 0 : found->second;
    if (due > expired_by) break;
    taken.push_back({height, id, due});
  }
  if (!is_reading_ && read_.empty()) begin_reading(ledger, expired_by);
  return taken;
}

void MissedQueue::forget_above(std::uint64_t height) {
  for (Heights* heights : {&waiting_, &being_read_})
    heights->erase(heights->upper_bound(height), heights->end());
}

}  // namespace larkspur::store
