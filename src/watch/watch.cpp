#include "watch/watch.hpp"

namespace larkspur {

Watch::Watch(Relay& relay, const Settings& settings)
    : relay_(relay), needs_blocks_(settings.chain_ledger), ledger_age_(settings) {}

bool Watch::ledger_is_current(Time now) const {
  return ledger_age_.is_recent(now, ready_since_) && block_waiting_since_ > now - kLongestBlockWait;
}

void Watch::update(Now now) {
  ledger_age_.set_trails_peers(relay_.ledger_trails_peers());
  relay_.ledger_current_until(ledger_age_.recent_until());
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

Duration Watch::covered_for(Now now, const TxId& id, bool was_pledged) {
  update(now);
  const Time pledged = relay_.pledged_since(id);
  const Time since = std::max({covered_since(id).value_or(kNever), watching_since_,
                               pledged == kNever && was_pledged ? kLongAgo : pledged});
  return now.time - std::min(since, now.time);
}

}  // namespace larkspur
