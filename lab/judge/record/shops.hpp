// What nodes told the shops that watched them.
#pragma once

#include <map>
#include <vector>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// A payment's new state, or a gap. Every payment starts as `kOpen`, which is unsettled and not covered.
struct ShopEvent {
  enum class What : std::uint8_t { kOpen, kCovered, kConfirmed, kReplaced, kGap };

  Duration at{};
  // For a payment that no node was sent, the plan's count of transactions plus the block that confirmed it.
  TxIndex tx = 0;
  std::uint16_t disk = 0;
  What what = What::kOpen;
};

struct Shops {
  std::map<NodeIndex, std::vector<ShopEvent>> events;  // for each node that a shop watched, in order
  Duration until = kForever;                           // if they stopped watching before the record's end
  bool sales_only = false;  // they were told only of payments to them; otherwise of all but a pool filler's
};

}  // namespace larkspur::lab
