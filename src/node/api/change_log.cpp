#include "node/api/change_log.hpp"

namespace larkspur {

bool ChangeLog::advance() {
  if (!to_look_at_.empty()) {
    look_at(to_look_at_.back());
    to_look_at_.pop_back();
  } else if (!touched_.empty()) {
    std::exchange(touched_, {}).for_each([&](Position position) { to_look_at_.push_back(position); });
    std::ranges::reverse(to_look_at_);
  } else if (!expired_.empty()) {
    add({expired_.back().first, expired_.back().second});
    expired_.pop_back();
  } else if (!open_.empty() && open_.begin()->first <= pool_.expired_through()) {
    expired_.assign(open_.begin()->second.begin(), open_.begin()->second.end());
    open_.erase(open_.begin());
  } else {
    to_look_at_.shrink_to_fit();
    expired_.shrink_to_fit();
    return false;
  }
  return true;
}

void ChangeLog::look_at(Position position) {
  const PoolEntry entry = entry_at(pool_, position);
  const bool is_open = entry.present && entry.fate == Fate::kOpen;
  for (auto& [expiry, ids] : open_) {
    const auto found = !entry.present || expiry == entry.expiry ? ids.find(position) : ids.end();
    if (found == ids.end()) continue;
    if (is_open) return;
    // Only what is set aside can leave the pool before it expires.
    const auto why_absent = expiry > pool_.expired_through() ? std::optional(Fate::kDeferred) : std::nullopt;
    add({position, found->second, entry.present ? entry.fate : why_absent});
    return void(ids.erase(found));
  }
  if (const auto raw = is_open ? pool_.body(position) : std::nullopt) {
    shown(position, raw->header());
    add({position, raw->id(), Fate::kOpen});
  }
}

void ChangeLog::add(const Change& change) {
  changes_.push_back(change);
  if (changes_.size() <= most_) return;
  changes_.pop_front();
  ++first_;
}

}  // namespace larkspur
