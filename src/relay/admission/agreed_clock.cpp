#include "relay/admission/agreed_clock.hpp"

#include <algorithm>

namespace larkspur {
namespace {

// Never 0, which a pool takes to mean that it has not been told.
Minute minute_of_block(std::chrono::sys_seconds time) {
  return std::max<Minute>(
      1, Now::at({}, std::min<Duration>(time.time_since_epoch(), tuning::kLatestChainTime)).minute);
}

// The ledger is on disk sooner than this memory, so it knows if a block has taken a wrong time back.
ClockMemory borne_out(ClockMemory memory, AgreedClock::BlockTime newest) {
  if (newest) memory.minute = std::min(memory.minute, minute_of_block(*newest));
  return memory;
}

}  // namespace

AgreedClock::AgreedClock(Now wall, const Settings& settings, ClockMemory memory, BlockTime newest,
                         bool holds_nothing)
    : needs_blocks_(settings.chain_ledger),
      is_on_a_chain_(newest || settings.dated_blocks || (memory.dated && needs_blocks_)),
      chain_(wall, settings.boot, is_on_a_chain_ ? borne_out(memory, newest) : ClockMemory{}),
      without_chain_(wall, settings.clock_probation, memory.minute, holds_nothing),
      // Without its ledger, the node still knows what blocks had expired.
      newest_block_(newest ? minute_of_block(*newest)
                           : std::max<Minute>(1, memory.dated ? memory.minute : 0)),
      has_block_(newest),
      awaits_new_block_(newest && !chain_.is_known()) {
  follow(wall);
}

void AgreedClock::hear(Now wall, BlockTime newest, Step step) {
  newest_block_ = newest ? minute_of_block(*newest) : std::max<Minute>(1, gone());
  has_block_ = newest.has_value();
  has_untimed_block_ |= step.has_blocks;
  const bool fresh = step.newest && std::exchange(has_untimed_block_, false);
  const bool is_new = fresh && has_heard_newest_;
  has_heard_newest_ |= step.newest;
  has_new_block_ |= is_new;
  if (!newest) return;
  is_on_a_chain_ = true;
  const auto time = *newest + std::chrono::floor<std::chrono::seconds>(step.waited);
  // If that shows the block before it to have been old, then its word is forgotten.
  if (is_new && std::exchange(awaits_new_block_, false)) chain_.hear(wall, time, /*fresh=*/false);
  chain_.hear(wall, time, fresh);
}

bool AgreedClock::follow(Now wall) {
  const std::pair before(expired_, memory_);
  if (is_on_a_chain_) {
    chain_.follow(wall);
    stands_ = chain_.stands(wall);
    expired_ = newest_block_;
    // A wall clock that the blocks overrule can't vouch for one wild block.
    memory_ = {.minute = std::min({newest_block_, wall.minute, read(wall).minute}), .dated = true};
    if (!awaits_new_block_) chain_.remember(wall, memory_);
  } else {
    const auto [expired, gone] = without_chain_.follow(wall);
    expired_ = expired;
    memory_ = {.minute = gone};
  }
  return std::pair(expired_, memory_) != before;
}

AgreedClock::ForWallets AgreedClock::for_wallets(Now wall) const {
  const ExpiryRange by_wall = ExpiryRange::from_wallet(wall.minute);
  const ExpiryRange by_chain = ExpiryRange::from_wallet(chain_.read(wall.time).minute);
  const ExpiryRange by_either{std::min(by_wall.earliest, by_chain.earliest),
                              std::max(by_wall.latest, by_chain.latest)};
  const bool overruled = chain_.overrules(wall);
  if (!is_on_a_chain_ || !needs_blocks_ || (!awaits_new_block_ && chain_.stands(wall))) {
    if (overruled) return {by_either, by_chain};
    const bool differ =
        chain_.is_known() && std::chrono::abs(clock_offset(wall) - *chain_.offset()) > tuning::kClocksAgree;
    return {differ ? by_either : by_wall, by_wall};
  }
  // The last block may be old, so no date is too late to be possible.
  // Nor is any too early, if only the memory of a lost ledger bears the wall clock out.
  const ExpiryRange from_either{has_block_ || chain_.is_known() ? by_either.earliest : 0, UINT32_MAX};
  if (awaits_new_block_ || !chain_.is_known()) return {from_either, {.earliest = UINT32_MAX}};
  const ExpiryRange by_both{by_wall.earliest, by_chain.latest};
  if (!overruled) return {from_either, by_both};
  // Otherwise only the memory of an earlier run calls the wall clock fast.
  const bool is_slow = by_wall.earliest <= by_chain.earliest;
  if (!is_slow) return {by_either, by_both};
  return {from_either, {by_chain.earliest, has_new_block_ ? by_chain.latest : by_wall.latest}};
}

ClockStatus AgreedClock::status(Now wall) const {
  ClockStatus status{.dated = is_on_a_chain_, .in_doubt = in_doubt() || (needs_blocks_ && awaits_new_block_)};
  if (chain_.is_known()) status.wall_ahead = clock_offset(wall) - *chain_.offset();
  if (chain_.overrules(wall)) status.instead = wall.time.time_since_epoch() + *chain_.offset();
  return status;
}

}  // namespace larkspur
