// When a link is too slow for the payload alone: an ideal queue, with no protocol and no overhead.
#pragma once

#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct Payload {
  Duration at{};
  std::size_t bytes = 0;
};

// The stretches of more than `tolerated` in which a link of `mbit` never empties its queue.
std::vector<Span> overloads(std::vector<Payload> payloads, double mbit, Duration tolerated);

// Whether any of the spans covers a moment from `first` to `last`.
bool any_touches(const std::vector<Span>& spans, Duration first, Duration last);

}  // namespace larkspur::lab
