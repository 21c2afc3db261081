// What one node's line is like, from moment to moment.
#pragma once

#include <span>

#include "lab/scenario/format/scenario.hpp"
#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct LineState {
  Duration from = Duration::min();
  Bandwidth mbit;
  double loss = 0;   // of the packets, in each direction
  Duration delay{};  // on top of the route's, in each direction
  Duration queue{};  // what the modem holds, in each direction

  auto operator<=>(const LineState&) const = default;
};

// In order of `from`. The first has always held.
using LineSchedule = std::vector<LineState>;

// `troubles` are the scenario's [[line]] entries that drew this node, in the file's order.
LineSchedule make_line_schedule(const LineState& usual, std::span<const Scenario::LineTrouble> troubles);

const LineState& state_at(const LineSchedule& line, Duration at);

// When a direction of the line has carried this many bits, if it starts at `begin` and carries nothing else.
Duration carried_by(const LineSchedule& line, double Bandwidth::* direction, Duration begin, double bits);

}  // namespace larkspur::lab
