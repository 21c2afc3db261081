// Whether the ledger is recent enough for a final refusal.
//
// A node that lacks a block can't know of the money in it. So what a newer block may lift becomes "try
// again", unless a block has come within the timeout and nothing has shown since that the chain has newer
// ones. After a start no block has come, whatever the disk holds.
//
// It is pure. The node and the simulator both tell it of blocks.
#pragma once

#include "larkspur/policy.hpp"

namespace larkspur {

class LedgerAge {
 public:
  explicit LedgerAge(const Settings& settings) : timeout_(settings.block_timeout) {}

  // The ledger has the chain's newest block, which was posted at this time.
  void block_taken(Time came_at) { came_at_ = came_at; }
  // The chain has blocks that the ledger lacks.
  void behind() { came_at_.reset(); }
  // As `Relay::ledger_trails_peers`.
  void set_trails_peers(bool trails) { trails_peers_ = trails; }

  // Whether a block has come since the start, and nothing has shown newer ones.
  bool has_newest() const { return came_at_ && !trails_peers_; }
  // Whether the newest block is within the timeout, and came no earlier than `since`.
  bool is_recent(Time now, Time since = kLongAgo) const {
    return came_at_ && !trails_peers_ && *came_at_ >= since && now - *came_at_ < timeout_;
  }
  Time recent_until() const { return has_newest() ? *came_at_ + timeout_ : kLongAgo; }
  // What a wallet is told.
  Refusal as_told(Time now, const Refusal& why) const {
    const auto* by_policy = std::get_if<PolicyRefusal>(&why);
    return by_policy != nullptr && by_policy->rests_on_ledger && !is_recent(now) ? Busy::kLedgerBehind : why;
  }

 private:
  Duration timeout_;
  std::optional<Time> came_at_;
  bool trails_peers_ = false;
};

}  // namespace larkspur
