#include "lab/sim/host/sim_ledger.hpp"

namespace larkspur::lab {
namespace {

// A node that is behind takes one block at a time, and syncs each.
constexpr Duration kBetweenBlocks = 10ms;

}  // namespace

bool SimLedger::is_behind_for(TxIndex submission) const {
  return stage_.timetable && view_.taken() < stage_.timetable->awaited_by(submission);
}

std::optional<Duration> SimLedger::start_waiting() {
  if (!stage_.timetable || awaited_at_ != kForever) return std::nullopt;
  const auto next = view_.taken() + 1;
  const Duration at = stage_.timetable->started_by(
      index_, std::max(stage_.timetable->told_at(index_, next), clock_.time() + kBetweenBlocks));
  // If a partition is in the way, the end of that fault has it ask again.
  if (stage_.timetable->due(index_, at) < next) return std::nullopt;
  return awaited_at_ = at;
}

bool SimLedger::finish_waiting() {
  // The first block waits for the makers' keys.
  return view_.taken() <
         std::min(stage_.blocks.size(), stage_.timetable->due(index_, std::exchange(awaited_at_, kForever)));
}

void SimLedger::process_started() {
  awaited_at_ = kForever;
  age_.behind();
}

void SimLedger::take_block(Relay& relay) {
  view_.take_next_block(clock_.now(), relay,
                        view_.taken() + 1 >= stage_.timetable->due(index_, clock_.time()));
  heard_.back().push_back({clock_.time(), clock_.time()});
  is_catching_up() ? age_.behind() : age_.block_taken(clock_.now().time);
}

void SimLedger::update(Relay& relay) {
  age_.set_trails_peers(relay.ledger_trails_peers());
  relay.ledger_current_until(age_.recent_until());
}

void SimLedger::wipe() {
  view_.move_to(0);
  heard_.emplace_back();
}

}  // namespace larkspur::lab
