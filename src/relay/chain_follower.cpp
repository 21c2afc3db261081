#include "relay/chain_follower.hpp"

namespace larkspur {

void ChainFollower::settle(Now now, const Block& block) {
  admission_.block_added(now, block);
  pledges_.ledger_changed(now.time, block.partial, std::nullopt);
  awaits_piece_ = block.partial;
  verdicts_changed_ = true;
  follow_policy(now);
}

void ChainFollower::unsettle(Now now, const Rollback& rollback) {
  admission_.rolled_back(now, rollback);
  fluff_.rolled_back();
  pledges_.ledger_changed(now.time, rollback.partial,
                          rollback.partial ? std::nullopt : std::optional(rollback.height));
  awaits_piece_ = rollback.partial;
  verdicts_changed_ = true;
  follow_policy(now);
}

void ChainFollower::hear_time(Now wall, bool newest, bool has_blocks, Duration waited) {
  clock_.hear(wall, ledger_.chain_head().time, {newest, has_blocks, waited});
  if (clock_.is_on_a_chain()) follow_clock(wall);
}

void ChainFollower::follow_clock(Now wall) {
  const Minute expired_before = clock_.expired();
  const bool changed = clock_.follow(wall);
  const Now now = clock_.read(wall);
  admission_.policy().set_time(now);
  if (changed) {
    admission_.expire();
    own_.verdicts_changed(now.time);
  }
  // What a block's wrong time kept out must be fetched again, as after a wrong clock.
  const bool went_back =
      clock_.is_on_a_chain() && clock_.expired() < expired_before && expired_before > now.minute;
  if (const Minute before = std::exchange(last_minute_, now.minute); before != now.minute || went_back)
    fluff_.minute_changed(now, now.minute != before + 1 || went_back);
  follow_policy(now);
}

void ChainFollower::follow_policy(Now now) {
  work_at_ = !awaits_piece_ && admission_.has_work() ? now.time + Duration{1} : kNever;
  verdicts_changed_ |= work_at_ != kNever;
  if (work_at_ != kNever || awaits_piece_ || !std::exchange(verdicts_changed_, false)) return;
  fluff_.verdicts_changed(now);
  own_.verdicts_changed(now.time);
  link_changes_.drop_scheduled(now.time);
}

bool ChainFollower::is_out_of_date(Now wall) const {
  if (clock_.in_doubt()) return true;
  const Now now = clock_.read(wall);
  return clock_.is_on_a_chain() ? now.minute != last_minute_
                                : admission_.holds_expired(now) || now.minute < admission_.minute();
}

void ChainFollower::tick(Now now) {
  if (work_at_ == kNever) return;
  admission_.policy().set_time(now);
  admission_.work();
  follow_policy(now);
}

}  // namespace larkspur
