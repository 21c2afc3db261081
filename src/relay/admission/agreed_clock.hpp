// What time it is, what has expired, and what may be deleted. Peers have no say in any of that.
//
// On a chain, a payment has *expired* once the newest block's time has reached its expiry. It is then hidden,
// and comes back if a fork takes that time back. It is *gone* once the wall clock has reached its expiry too.
// So nothing expires while the chain halts. A node with no chain has wall_expiry.hpp instead.
//
// Admission goes by the wall clock, unless the blocks correct that: chain_time.hpp. A wallet is refused for
// good only if both reject its payment's date. After a boot, a node that needs blocks acknowledges nothing
// until a new one has come, since a slow clock in a long halt looks like a right one in a short halt.
//
// The chain's newest block may be of any age. So a block is *new* only if the chain had called an earlier one
// its newest since the start: it must have been made after that. A node that has never had a block takes its
// first for new, but only for the dates that its wall clock allows too. Otherwise a chain could not begin
// with one.
#pragma once

#include "relay/admission/chain_time.hpp"
#include "relay/admission/wall_expiry.hpp"

namespace larkspur {

class AgreedClock {
 public:
  using BlockTime = std::optional<std::chrono::sys_seconds>;

  AgreedClock(Now wall, const Settings& settings, ClockMemory memory = {}, BlockTime newest = {},
              bool holds_nothing = false);

  // The time to go by.
  Now read(Now wall) const { return chain_.overrules(wall) ? chain_.read(wall.time) : wall; }
  // As the arguments of `Relay::hear_time`.
  struct Step {
    bool newest = false;
    bool has_blocks = false;
    Duration waited{};
  };
  // The ledger has taken a step. `newest` is the time of its newest block, if it has one.
  void hear(Now wall, BlockTime newest, Step step);
  // Call it several times a second. Returns whether `expired` or `memory` has changed.
  bool follow(Now wall);

  bool is_on_a_chain() const { return is_on_a_chain_; }
  // What expires by this minute is hidden, and by this one it is gone.
  Minute expired() const { return expired_; }
  Minute gone() const { return memory_.minute; }
  ClockMemory memory() const { return memory_; }

  // As of the last `follow`: whether blocks have borne out the time to go by, or are needed and have not.
  bool confirmed() const { return stands_; }
  bool in_doubt() const { return is_on_a_chain_ && needs_blocks_ && !stands_; }
  struct ForWallets {
    ExpiryRange possible;  // any other expiry is refused for good
    ExpiryRange sure;      // no other is acknowledged
  };
  ForWallets for_wallets(Now wall) const;
  ClockStatus status(Now wall) const;

 private:
  bool needs_blocks_;
  bool is_on_a_chain_;
  ChainTime chain_;
  WallExpiry without_chain_;
  Minute newest_block_;
  bool has_block_;
  bool has_untimed_block_ = false;  // which no step has called the newest yet
  bool has_heard_newest_ = false;
  bool has_new_block_ = false;
  bool awaits_new_block_;
  bool stands_ = false;
  Minute expired_ = 0;
  ClockMemory memory_;
};

}  // namespace larkspur
