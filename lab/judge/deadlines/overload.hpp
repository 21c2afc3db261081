// When a link is too slow for the payload alone: an ideal queue, with no protocol and no overhead.
#pragma once

#include <vector>

#include "lab/scenario/plan/line_schedule.hpp"

namespace larkspur::lab {

struct Payload {
  Duration at{};
  std::size_t bytes = 0;
};

// The stretches of more than `tolerated` in which this direction of a line never empties its queue. Only its
// rate counts, so loss and delay excuse nothing.
std::vector<Span> overloads(std::vector<Payload> payloads, const LineSchedule& line,
                            double Bandwidth::* direction, Duration tolerated);

// Whether any of the spans covers a moment from `first` to `last`.
bool any_touches(const std::vector<Span>& spans, Duration first, Duration last);

}  // namespace larkspur::lab
