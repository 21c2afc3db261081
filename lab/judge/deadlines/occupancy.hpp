// How much of something is held over time, such as the bytes in a pool.
#pragma once

#include <utility>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

class Occupancy {
 public:
  // Each entry holds its bytes over a span.
  explicit Occupancy(const std::vector<std::pair<Span, std::size_t>>& entries);

  std::size_t most(Duration first, Duration last) const;
  std::vector<Span> above(std::size_t bytes) const;

 private:
  using Level = std::pair<Duration, std::int64_t>;  // from then on

  std::vector<Level> from_;
};

}  // namespace larkspur::lab
