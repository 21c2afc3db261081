#include "relay/pledges/marks.hpp"

namespace larkspur {

// The recovered marks count as one save, 0, so the disk keeps all its saves until those have left the log.
Marks::Marks(MakerMemory memory, std::size_t spare, std::uint64_t salt)
    : spare_(spare), entries_(SaltedHasher{salt}) {
  next_.secret = memory.secret;
  next_.save = memory.save + 1;
  next_.sheet = memory.sheet;
  next_.shelves = std::move(memory.shelves);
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
  const Slot slot = slot_of(mark.payment.header());
  if (Entry* known = find_stored(slot)) return *known = Entry{mark, State::kUnsettled, 0, known->save};
  auto fresh = std::make_unique<Entry>(Entry{mark});
  Entry& entry = *fresh;
  entries_.set(slot, std::move(fresh));
  return entry;
}

Marks::Entry* Marks::find_stored(const Slot& slot) {
  const auto* found = entries_.find(slot);
  return found != nullptr ? found->get() : nullptr;
}

Marks::Entry* Marks::find(const Slot& slot) {
  Entry* found = find_stored(slot);
  return found != nullptr && !has_expired(found->payment.expiry(), final_time_) ? found : nullptr;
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
  forget_ended();
  while (entries_.size() > spare_ + (2 * unsettled_.size()) && shelve(head.final_height)) save();
}

void Marks::forget_ended() {
  for (; !log_.empty() && log_.front().save != next_.save; log_.pop_front()) {
    const Entry& entry = *log_.front().entry;
    if (entry.save != log_.front().save) continue;
    if (entry.state == State::kUnsettled || !has_expired(entry.payment.expiry(), final_time_)) break;
    entries_.set(slot_of(entry.payment.header()), nullptr);
  }
  changed_ |= std::erase_if(next_.shelves, [&](const Shelf& shelf) {
                return has_expired(static_cast<Minute>(shelf.expiry), final_time_);
              }) > 0;
}

// It makes a full shelf or none.
bool Marks::shelve(std::uint64_t final_height) {
  const auto is_settled = [](const Saved& each) {
    return each.entry->save == each.save && each.entry->state != State::kUnsettled;
  };
  std::size_t length = 0;
  for (std::size_t count = 0; count * tuning::kShelvesOfSpareMarks < spare_; ++length) {
    if (length == log_.size() || log_[length].save == next_.save) return false;
    if (!is_settled(log_[length])) continue;
    if (log_[length].entry->settled_by > final_height) return false;
    ++count;
  }
  Shelf& shelf = next_.shelves.emplace_back(Shelf{next_.save});
  for (; length > 0; --length, log_.pop_front()) {
    Entry& entry = *log_.front().entry;
    if (is_settled(log_.front())) {
      shelf.settled_by = std::max(shelf.settled_by, entry.settled_by);
      shelf.expiry = std::max<std::uint64_t>(shelf.expiry, entry.payment.expiry());
      next_.shelved.push_back(entry);
      entries_.set(slot_of(entry.payment.header()), nullptr);
    } else if (entry.save == log_.front().save) {
      note_change(entry);
    }
  }
  changed_ = true;
  return true;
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

void Marks::doubt_shelves_above(std::uint64_t height) {
  bool any = false;
  for (Shelf& shelf : next_.shelves) {
    if (shelf.settled_by > height) any |= std::exchange(shelf.settled_by, Shelf::kInDoubt) != Shelf::kInDoubt;
  }
  changed_ |= any;
  if (any) save();
}

bool Marks::are_whole(std::uint64_t final_height) const {
  return std::ranges::all_of(next_.shelves,
                             [&](const Shelf& shelf) { return shelf.settled_by <= final_height; });
}

// The newest goes first, so that each is older than all that memory has.
void Marks::recall() {
  const auto shelf =
      std::ranges::find(next_.shelves.rbegin(), next_.shelves.rend(), Shelf::kInDoubt, &Shelf::settled_by);
  if (is_recalling_ || shelf == next_.shelves.rend() || !has_room()) return;
  next_.recall = shelf->number;
  is_recalling_ = changed_ = true;
  save();
}

void Marks::recalled(const RecalledShelf& shelf) {
  const std::ptrdiff_t younger = std::ssize(unsettled_);
  for (const Mark& mark : shelf.marks.value_or(std::vector<Mark>{})) {
    // A restart can leave a mark in two places.
    const Entry* known = find_stored(slot_of(mark.payment.header()));
    if (known != nullptr && known->payment.expiry() >= mark.payment.expiry()) continue;
    const bool is_listed = known != nullptr && known->state == State::kUnsettled;
    Entry& entry = put(mark);
    if (!is_listed) unsettled_.push_back(&entry);
    note_change(entry);
  }
  std::ranges::rotate(unsettled_, unsettled_.begin() + younger);
  count_pledges();
  std::erase_if(next_.shelves, [&](const Shelf& each) { return each.number == shelf.number; });
  is_recalling_ = false;
  changed_ = true;
  save();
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
  next_.shelved = {};
  next_.recall.reset();
  save.keep_from = log_.empty() ? save.save : log_.front().save;
  for (const Saved& each : std::ranges::equal_range(log_, save.save, {}, &Saved::save))
    save.marks.push_back(*each.entry);
  saves_.push(std::move(save));
  return next_.save++;
}

}  // namespace larkspur
