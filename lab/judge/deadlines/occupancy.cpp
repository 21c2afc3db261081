#include "lab/judge/deadlines/occupancy.hpp"

#include <algorithm>
#include <utility>

namespace larkspur::lab {

Occupancy::Occupancy(const std::vector<std::pair<Span, std::size_t>>& entries) : from_{{Duration::min(), 0}} {
  for (const auto& [span, bytes] : entries) {
    if (span.begin >= span.end) continue;
    from_[span.begin] += static_cast<std::int64_t>(bytes);
    from_[span.end] -= static_cast<std::int64_t>(bytes);
  }
  std::int64_t level = 0;
  for (auto& [at, change] : from_) change = level += change;
}

std::size_t Occupancy::most(Duration first, Duration last) const {
  std::int64_t most = 0;
  for (auto step = std::prev(from_.upper_bound(first)); step != from_.end() && step->first <= last; ++step) {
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
