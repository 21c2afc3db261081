#include "store/ledger/strays.hpp"

#include <ranges>

namespace larkspur::store {

std::uint64_t Strays::height_of(Fingerprint id) const {
  const std::uint64_t* height = heights_.find(id);
  return height != nullptr ? *height : 0;
}

void Strays::add(Fingerprint id, std::uint64_t height) {
  const std::size_t before = size();
  heights_.insert(id, height);
  if (size() > before) ++counts_[height];
}

std::uint64_t Strays::erase(Fingerprint id) {
  const std::uint64_t height = height_of(id);
  if (height == 0) return 0;
  heights_.erase(id);
  if (--counts_[height] == 0) counts_.erase(height);
  return height;
}

std::vector<Fingerprint> Strays::forget_above(std::uint64_t height) {
  swept_through_ = std::min(swept_through_, height);
  std::vector<Fingerprint> forgotten;
  if (counts_.upper_bound(height) == counts_.end()) return forgotten;
  for (const auto& [id, its_height] : heights_.shards() | std::views::join) {
    if (its_height > height) forgotten.push_back(id);
  }
  for (const Fingerprint id : forgotten) erase(id);
  return forgotten;
}

void Strays::forget_through(std::uint64_t height) {
  if (height <= swept_through_ || counts_.empty() || height < counts_.begin()->first) return;
  swept_through_ = height;
  next_shard_ = 0;
}

void Strays::forget_beyond(std::size_t most) {
  std::size_t left = size();
  for (auto oldest = counts_.begin(); left > most; left -= oldest++->second) forget_through(oldest->first);
}

void Strays::sweep() {
  for (std::size_t seen = 0; sweeping() && seen < kSweptAtOnce;) {
    std::vector<Fingerprint> forgotten;
    for (const auto& [id, height] : heights_.shards()[next_shard_]) {
      ++seen;
      if (height <= swept_through_) forgotten.push_back(id);
    }
    for (const Fingerprint id : forgotten) erase(id);
    if (!forgotten.empty()) heights_.shrink_shard(next_shard_);
    if (++next_shard_ == heights_.shards().size()) swept_through_ = 0;
  }
}

}  // namespace larkspur::store
