#include "relay/fluff/tallies/holdings.hpp"

namespace larkspur {

void Holdings::round_finished(Time now, Position begin, Position checked, const PositionSet& accounted,
                              const PositionSet& lacks) {
  if (PositionSet gained = lacks_.without(lacks); !gained.empty())
    late_.push({now, gained.first(), std::move(gained)});
  while (!late_.empty() && late_.front().at < now - tuning::kBreakRemembered) {
    long_ago_.at = late_.front().at;
    long_ago_.entries.insert(late_.pop()->entries);
  }
  long_ago_.entries.forget_before(begin);
  long_ago_.first = long_ago_.entries.first();
  lacks_ = lacks;
  first_lacked_ = lacks.first();

  // A whole round may take back what the ones before it showed.
  for (auto each = rounds_.rbegin(); each != rounds_.rend() && each->checked > checked; ++each)
    each->checked = checked;
  if (!rounds_.empty() && rounds_.back().checked == checked &&
      rounds_.back().accounted.without(accounted).empty() &&
      accounted.without(rounds_.back().accounted).empty())
    return;
  const auto is_needed = [&](const Round& round) {
    return round.checked >= begin && round.at >= now - tuning::kLongestLifetime;
  };
  rounds_.erase(rounds_.begin(), std::ranges::find_if(rounds_, is_needed));
  rounds_.push_back({now, checked, accounted});
}

PositionSet Holdings::seemed_held(const PositionSet& entries) const {
  PositionSet held;
  entries.without(lacks_).for_each([&](Position position) {
    if (!rounds_.empty() && position < rounds_.back().checked) held.insert(position);
  });
  return held;
}

Time Holdings::since(Position position) const {
  auto round = std::ranges::upper_bound(rounds_, position, {}, &Round::checked);
  if (round != rounds_.end() && lacks_.contains(position)) return kNever;
  while (round != rounds_.begin() && std::prev(round)->accounted.contains(position)) --round;
  if (round == rounds_.end()) return kNever;
  Time since = std::max(round->at, long_ago_.entries.contains(position) ? long_ago_.at : kLongAgo);
  for (const Late& late : late_) since = late.entries.contains(position) ? std::max(since, late.at) : since;
  return since;
}

Position Holdings::all_before(Time time) const {
  const auto later = std::ranges::upper_bound(rounds_, time, {}, &Round::at);
  Position end = later == rounds_.begin() ? 0 : std::min(std::prev(later)->checked, first_lacked_);
  if (long_ago_.at > time) end = std::min(end, long_ago_.first);
  for (const Late& late : late_) end = late.at > time ? std::min(end, late.first) : end;
  return end;
}

}  // namespace larkspur
