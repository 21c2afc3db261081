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

// Throughout `shown`, a node gave a payment's `covered_for_ms` as the time from `since`.
struct CoverReading {
  TxIndex tx = 0;
  Duration since{};
  Span shown;
};

// What a node said about how long it had heard no rival. The testnet only asks now and then.
struct Vigil {
  std::vector<Span> watching;  // in order
  std::vector<CoverReading> readings;
};

struct Shops {
  std::map<NodeIndex, std::vector<ShopEvent>> events;  // for each node that a shop watched, in order
  std::map<NodeIndex, Vigil> vigils;                   // for the same nodes, with the chain's ledger
  // For each of a node's disks, when it first had a peer. One that is not listed had peers from the start.
  std::map<NodeIndex, std::vector<Duration>> first_peers;
  Duration until = kForever;  // if they stopped watching before the record's end
  bool sales_only = false;    // they were told only of payments to them; otherwise of all but a pool filler's
};

}  // namespace larkspur::lab
