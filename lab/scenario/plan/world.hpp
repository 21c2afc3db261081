// The regions of lab/world.toml, which is built into the program.
#pragma once

#include <string>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct World {
  Duration home_access{};  // added for each end of a link that is a home node
  std::vector<std::string> names;
  std::vector<double> share;                   // of the nodes, by region
  std::vector<std::vector<Duration>> one_way;  // between two regions
};

const World& world();

}  // namespace larkspur::lab
