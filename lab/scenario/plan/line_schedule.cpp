#include "lab/scenario/plan/line_schedule.hpp"

#include <algorithm>
#include <set>

namespace larkspur::lab {
namespace {

Span span_of(const Scenario::LineTrouble& trouble) {
  return {trouble.at == 0 ? Duration::min() : from_seconds(trouble.at),
          trouble.seconds == 0 ? kForever : from_seconds(trouble.at + trouble.seconds)};
}

void worsen(LineState& state, const Scenario::LineTrouble& trouble) {
  for (const auto direction : {&Bandwidth::down_mbit, &Bandwidth::up_mbit})
    state.mbit.*direction = std::min(state.mbit.*direction, trouble.mbit.*direction) * trouble.speed;
  state.loss += (1 - state.loss) * trouble.loss;
  state.delay += from_seconds(trouble.delay_ms / 1000);
  if (trouble.queue > 0) state.queue = from_seconds(trouble.queue);
}

LineSchedule::const_iterator state_after(const LineSchedule& line, Duration at) {
  return std::ranges::upper_bound(line, at, {}, &LineState::from);
}

}  // namespace

LineSchedule make_line_schedule(const LineState& usual, std::span<const Scenario::LineTrouble> troubles) {
  std::set<Duration> changes{Duration::min()};
  for (const Scenario::LineTrouble& trouble : troubles)
    changes.insert({span_of(trouble).begin, span_of(trouble).end});
  changes.erase(kForever);

  LineSchedule line;
  for (const Duration change : changes) {
    line.push_back(usual);
    line.back().from = change;
    for (const Scenario::LineTrouble& trouble : troubles) {
      if (span_of(trouble).contains(change)) worsen(line.back(), trouble);
    }
  }
  return line;
}

const LineState& state_at(const LineSchedule& line, Duration at) { return *std::prev(state_after(line, at)); }

Duration carried_by(const LineSchedule& line, double Bandwidth::* direction, Duration begin, double bits) {
  for (auto next = state_after(line, begin);; ++next) {
    const double bits_a_second = std::prev(next)->mbit.*direction * 1e6;
    const Duration end = begin + from_seconds(bits / bits_a_second);
    if (next == line.end() || end <= next->from) return end;
    bits -= bits_a_second * to_seconds(next->from - begin);
    begin = next->from;
  }
}

}  // namespace larkspur::lab
