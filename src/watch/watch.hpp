// Whether a node's view of the network is fresh, and what older shops ship on: a payment's `covered_for`.
//
// A node is *watching* only while
//   - its relay keeps up with its peers, which `Relay::keeps_up` decides; and
//   - its ledger is current, since a block may have confirmed a rival that no pool offers any more.
//
// The ledger is current from the first block that came after the relay last became ready. An earlier block
// may have waited in a socket through a freeze. The ledger stops being current when the chain says that it
// has newer blocks, when no block has come for the timeout, and while a block waits too long for the disk.
// An open ledger needs no blocks.
//
// A large block is applied in steps, and so is a reorganisation. Halfway, a payment may look covered that is
// not covered before or after. So until the last step, only cover that began before the first is shown.
//
// This class is pure: the node and the simulator both tell it the time. docs/interfaces.md has the promise.
#pragma once

#include "larkspur/relay.hpp"
#include "watch/ledger_age.hpp"

namespace larkspur {

class Watch {
 public:
  // A block that has waited this long to be taken leaves the ledger too far behind the chain.
  static constexpr Duration kLongestBlockWait = 5s;

  // The relay must outlive it.
  Watch(Relay& relay, const Settings& settings);

  // Call after every input to the relay, its ticks included, so that no break goes unnoticed.
  void update(Now now);

  // The ledger has taken the chain's newest block, or had it already. The block was posted at `came_at`.
  void block_taken(Now now, Time came_at);
  // The chain has blocks that the ledger lacks: it says that it is catching up, or its block did not fit.
  void ledger_behind();
  const LedgerAge& ledger_age() const { return ledger_age_; }
  // When the oldest block came that the ledger has yet to take, or `kNever`.
  void block_waiting_since(Time came_at) { block_waiting_since_ = came_at; }
  // The relay has been given part of a block or of a reorganisation, at this time or earlier.
  void block_begun(Time now) { half_applied_since_ = std::min(half_applied_since_, now); }
  // It has been given the rest, and has worked through it.
  void block_ended() { half_applied_since_ = kNever; }
  bool half_applied() const { return half_applied_since_ != kNever; }

  // As `Policy::covered_since`, but never because of half a block.
  std::optional<Time> covered_since(const TxId& id) const;
  // These two call `update` first, so they are right even as the first call after a freeze.
  bool watching(Now now);
  // How long the payment has been covered and pledged, and the node watching. The pledge alone makes it safe.
  // It `was_pledged` if an earlier run found it so.
  Duration covered_for(Now now, const TxId& id, bool was_pledged = false);

 private:
  bool ledger_is_current(Time now) const;

  Relay& relay_;
  bool needs_blocks_;
  LedgerAge ledger_age_;
  Time ready_since_ = kNever;
  Time watching_since_ = kNever;
  Time block_waiting_since_ = kNever;
  Time half_applied_since_ = kNever;
};

}  // namespace larkspur
