#include "watch/watch.hpp"

#include <utility>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

Watch::Watch(Relay& relay, const Settings& settings)
    : relay_(relay), needs_blocks_(settings.chain_ledger), ledger_age_(settings) {}

bool Watch::ledger_is_current(Time now) const {
  return ledger_age_.is_recent(now, ready_since_) && block_waiting_since_ > now - kLongestBlockWait;
}

void Watch::block_ended() { just_ended_ = std::min(just_ended_, std::exchange(half_applied_since_, kNever)); }

void Watch::update(Now now) {
  ledger_age_.set_trails_peers(relay_.ledger_trails_peers());
  relay_.ledger_current_until(ledger_age_.recent_until());
  if (const Time began = std::exchange(just_ended_, kNever); began < now.time) {
    applying_.erase(applying_.begin(), applying_.lower_bound(began - tuning::kLongestLifetime));
    applying_[began] = now.time;
  }
  ready_since_ = relay_.ready(now) ? std::min(ready_since_, now.time) : kNever;
  const bool watching = (!needs_blocks_ || ledger_is_current(now.time)) && relay_.keeps_up(now);
  watching_since_ = watching ? std::min(watching_since_, now.time) : kNever;
}

void Watch::block_taken(Now now, Time came_at) {
  update(now);  // the previous block may have timed out just now
  ledger_age_.block_taken(came_at);
  update(now);
}

void Watch::ledger_behind() {
  ledger_age_.behind();
  relay_.ledger_current_until(kLongAgo);
  if (needs_blocks_) watching_since_ = kNever;
}

bool Watch::watching(Now now) {
  update(now);
  return watching_since_ != kNever;
}

std::optional<Time> Watch::covered_since(const TxId& id) const {
  const auto since = relay_.policy().covered_since(id);
  return since < half_applied_since_ ? since : std::nullopt;
}

Time Watch::counts_from(const TxId& id) const {
  const auto covered = watching_since_ != kNever ? covered_since(id) : std::nullopt;
  if (!covered) return kNever;
  const auto later = applying_.upper_bound(*covered);
  const Time block_end = later == applying_.begin() ? kLongAgo : std::prev(later)->second;
  return std::max({*covered, block_end, watching_since_, relay_.vouched_since(id)});
}

Duration Watch::covered_for(Now now, const TxId& id) {
  update(now);
  return now.time - std::min(counts_from(id), now.time);
}

}  // namespace larkspur
