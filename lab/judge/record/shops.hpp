// What nodes told the shops that watched them.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// A payment's new state, or its pledge, which changes no state. Every payment starts as `kOpen`, which is
// unsettled and not covered.
struct ShopEvent {
  enum class What : std::uint8_t { kOpen, kCovered, kConfirmed, kReplaced, kPledged };

  Duration at{};
  TxIndex tx = 0;  // it may be an unrelayed one
  std::uint16_t disk = 0;
  What what = What::kOpen;
};

struct Shops {
  std::map<NodeIndex, std::vector<ShopEvent>> events;  // for each node that a shop watched, in order
  Duration until = kForever;                           // if they stopped watching before the record's end
  bool sales_only = false;  // they were told only of payments to them; otherwise of all but a pool filler's
};

}  // namespace larkspur::lab
