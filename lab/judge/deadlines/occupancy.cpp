#include "lab/judge/deadlines/occupancy.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

namespace larkspur::lab {

// A long run has far more entries than moments, since a block ends thousands at once.
Occupancy::Occupancy(const std::vector<std::pair<Span, std::size_t>>& entries) {
  boost::unordered_flat_map<Duration::rep, std::int64_t> changes{{Duration::min().count(), 0}};
  for (const auto& [span, bytes] : entries) {
    if (span.begin >= span.end) continue;
    changes[span.begin.count()] += static_cast<std::int64_t>(bytes);
    changes[span.end.count()] -= static_cast<std::int64_t>(bytes);
  }
  from_.reserve(changes.size());
  for (const auto& [at, change] : changes) from_.emplace_back(Duration(at), change);
  std::ranges::sort(from_);
  std::int64_t level = 0;
  for (auto& [at, change] : from_) change = level += change;
}

std::size_t Occupancy::most(Duration first, Duration last) const {
  std::int64_t most = 0;
  const auto later = std::ranges::upper_bound(from_, first, {}, &Level::first);
  for (auto step = std::prev(later); step != from_.end() && step->first <= last; ++step) {
    most = std::max(most, step->second);
  }
  return most;
}

std::vector<Span> Occupancy::above(std::size_t bytes) const {
  std::vector<Span> spans;
  bool was_above = false;
  for (const auto& [at, level] : from_) {
    const bool is_above = std::cmp_greater(level, bytes);
    if (is_above && !was_above) spans.push_back({at, kForever});
    if (!is_above && was_above) spans.back().end = at;
    was_above = is_above;
  }
  return spans;
}

}  // namespace larkspur::lab
