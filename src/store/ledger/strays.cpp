#include "store/ledger/strays.hpp"

#include <map>
#include <ranges>

namespace larkspur::store {

std::uint64_t Strays::height_of(Fingerprint id) const {
  const std::uint64_t* height = heights_.find(id);
  return height != nullptr ? *height : 0;
}

std::uint64_t Strays::erase(Fingerprint id) {
  const std::uint64_t height = height_of(id);
  if (height != 0) heights_.erase(id);
  return height;
}

std::vector<Fingerprint> Strays::forget_between(std::uint64_t lowest, std::uint64_t highest) {
  std::vector<Fingerprint> forgotten;
  for (const auto& [id, its_height] : heights_.shards() | std::views::join) {
    if (lowest <= its_height && its_height <= highest) forgotten.push_back(id);
  }
  if (forgotten.empty()) return forgotten;
  for (const Fingerprint id : forgotten) heights_.erase(id);
  heights_.shrink_to_fit();
  return forgotten;
}

std::vector<Fingerprint> Strays::forget_beyond(std::size_t most) {
  if (size() <= most) return {};
  std::map<std::uint64_t, std::size_t> counts;
  for (const auto& [id, height] : heights_.shards() | std::views::join) ++counts[height];
  auto last = counts.begin();
  for (std::size_t left = size() - last->second; left > most; left -= last->second) ++last;
  return forget_through(last->first);
}

}  // namespace larkspur::store
