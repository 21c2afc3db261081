// What the relay asks of its shell, besides talking to peers.
#pragma once

#include "larkspur/protocol/endpoint.hpp"
#include "larkspur/protocol/random.hpp"

namespace larkspur {

// What makes stems take the same way after a restart.
struct RouteMemory {
  RandomSeed secret{};                 // all zero on a new disk
  std::vector<AddressKey> first_hops;  // the best first
  bool first_is_proven = false;
  std::vector<AddressKey> next_hops;  // for other nodes' stems
  bool operator==(const RouteMemory&) const = default;
};

// How an own payment has fared since the node started. It would give the sender away, so only its wallet and
// the operator may learn it.
struct OwnTrace {
  Time acknowledged_at = kNever;  // never, if that was before the start
  Time seen_at = kNever;          // when a peer first showed it
  unsigned hops_tried = 0;        // how often it was given to a first hop
};

namespace action {

// Add to the outbox, sync, and then call `outbox_synced`.
struct Save {
  Transaction transaction;
  bool for_guest = false;  // then call `guest_synced`, after a sync even if the outbox has it already
};

// Remove from the outbox. No hurry, and no harm if a crash undoes it.
struct Retire {
  TxId id;
  bool witnessed = false;  // as `Relay::witnessed` says; if not, it has expired, or is settled or set aside
  bool for_guest = false;  // if it is an own payment too, it stays
  OwnTrace trace{};
};

// Answer every wallet that waits for this id.
struct Acknowledge {
  TxId id;
};

// Keep this for `Recovered::routes`.
struct RememberRoutes {
  RouteMemory routes;
};

}  // namespace action

using Action = std::variant<action::Save, action::Retire, action::Acknowledge, action::RememberRoutes>;

}  // namespace larkspur
