#include "relay/pledges/marks.hpp"

namespace larkspur {

// The recovered marks count as one save, 0, so the disk keeps all its saves until those have left the log.
Marks::Marks(MakerMemory memory) {
  next_.secret = memory.secret;
  next_.save = memory.save + 1;
  next_.sheet = memory.sheet;
  for (const Mark& mark : memory.marks) {
    const std::size_t before = entries_.size();
    Entry& entry = put(mark);
    if (entries_.size() == before) continue;
    log_.push_back({&entry, 0});
    unsettled_.push_back(&entry);
  }
  count_pledges();
}

Marks::Entry& Marks::put(const Mark& mark) {
  const auto [place, is_new] = entries_.try_emplace(slot_of(mark.payment.header()), Entry{mark});
  if (!is_new) place->second = Entry{mark, State::kUnsettled, 0, place->second.save};
  return place->second;
}

Marks::Entry* Marks::find(const Slot& slot) {
  const auto found = entries_.find(slot);
  const bool stands = found != entries_.end() && !has_expired(found->second.payment.expiry(), final_time_);
  return stands ? &found->second : nullptr;
}

Marks::Entry& Marks::add(const Transaction& payment) {
  Entry& entry = put({payment});
  unsettled_.push_back(&entry);
  note_change(entry);
  return entry;
}

void Marks::set_pledged(Entry& entry, bool pledged) {
  if (std::exchange(entry.pledged, pledged) == pledged) return;
  pledged_bytes_ = pledged ? pledged_bytes_ + entry.payment.size() : pledged_bytes_ - entry.payment.size();
  note_change(entry);
}

void Marks::note_change(Entry& entry) {
  changed_ = true;
  if (std::exchange(entry.save, next_.save) != next_.save) log_.push_back({&entry, next_.save});
}

void Marks::count_pledges() {
  pledged_bytes_ = 0;
  for (const Entry* entry : unsettled_) pledged_bytes_ += entry->pledged ? entry->payment.size() : 0;
}

void Marks::settle(const ChainHead& head) {
  final_time_ = std::min(head.final_time, head.time);
  std::erase_if(unsettled_, [&](Entry* entry) {
    entry->settled_by = head.height;
    return entry->state != State::kUnsettled;
  });
  count_pledges();
  forget_old(head.final_height);
}

void Marks::forget_old(std::uint64_t final_height) {
  for (; !log_.empty() && log_.front().save != next_.save; log_.pop_front()) {
    Entry& entry = *log_.front().entry;
    if (entry.save != log_.front().save) continue;
    const bool is_crowded = entries_.size() > tuning::kSpareMarks + 2 * unsettled_.size();
    if (entry.state == State::kUnsettled) {
      if (!is_crowded) return;
      note_change(entry);
    } else if (has_expired(entry.payment.expiry(), final_time_) ||
               (is_crowded && entry.state == State::kSpent && entry.settled_by <= final_height)) {
      entries_.erase(slot_of(entry.payment.header()));
    } else {
      return;
    }
  }
}

// They go before the unsettled ones, which are younger.
void Marks::reopen_above(std::uint64_t height) {
  std::vector<Entry*> reopened;
  for (const auto [entry, save] : log_) {
    if (entry->state == State::kUnsettled || entry->settled_by <= height) continue;
    entry->state = State::kUnsettled;
    entry->naming.reset();
    reopened.push_back(entry);
  }
  unsettled_.insert(unsettled_.begin(), reopened.begin(), reopened.end());
  count_pledges();
}

void Marks::set_secret(const RandomSeed& secret) {
  next_.secret = secret;
  changed_ = true;
}

std::uint64_t Marks::take_sheet_number() {
  changed_ = true;
  return ++next_.sheet;
}

std::uint64_t Marks::save() {
  if (!std::exchange(changed_, false)) return next_.save - 1;
  MarksToSave save = next_;
  save.keep_from = log_.empty() ? save.save : log_.front().save;
  for (const Saved& each : std::ranges::equal_range(log_, save.save, {}, &Saved::save))
    save.marks.push_back(*each.entry);
  saves_.push(std::move(save));
  return next_.save++;
}

}  // namespace larkspur
