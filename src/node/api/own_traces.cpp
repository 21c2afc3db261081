#include "node/api/own_traces.hpp"

#include <fmt/format.h>

namespace larkspur {

const OwnTrace* OwnTraces::find(const TxId& id) const {
  for (const Table* table : {&newer_, &older_}) {
    if (const auto found = table->find(id.fingerprint()); found != table->end()) return &found->second;
  }
  return nullptr;
}

// The time at which it was first seen stays, whatever peers show later.
OwnTrace& OwnTraces::keep(const TxId& id, const OwnTrace& trace) {
  if (newer_.size() >= kKept) {
    std::swap(newer_, older_);
    newer_.clear();
  }
  OwnTrace& kept = newer_.try_emplace(id.fingerprint(), trace).first->second;
  kept.hops_tried = std::max(kept.hops_tried, trace.hops_tried);
  if (kept.seen_at == kNever) kept.seen_at = trace.seen_at;
  return kept;
}

void OwnTraces::retired(const action::Retire& retire) {
  if (retire.trace.acknowledged_at == kNever) return;
  const OwnTrace& trace = keep(retire.id, retire.trace);
  if (trace.seen_at != kNever) returns_.observe(std::max(trace.seen_at - trace.acknowledged_at, Duration{}));
}

std::int64_t OwnTraces::wall_ms(Time time) {
  constexpr std::int64_t kJumpMs = 250;
  const std::int64_t ahead = system_wall_ms() - (monotonic_time() - Time{}) / 1ms;
  if (std::abs(ahead - wall_ahead_ms_) > kJumpMs) wall_ahead_ms_ = ahead;
  return wall_ahead_ms_ + (time - Time{}) / 1ms;
}

void OwnTraces::describe(const TxId& id, bool is_out, std::string& body) {
  const OwnTrace* kept = find(id);
  OwnTrace trace = keeper_.trace(id).value_or(OwnTrace{});
  if (trace.acknowledged_at == kNever && kept != nullptr) trace = *kept;
  if (trace.acknowledged_at == kNever) return;
  body += fmt::format(R"(,"acknowledged_at_ms":{},"hops_tried":{})", wall_ms(trace.acknowledged_at),
                      trace.hops_tried);
  if (!is_out) return;
  if (kept != nullptr && kept->seen_at != kNever) trace.seen_at = kept->seen_at;
  // A proxied payment is looked at only now and then.
  if (trace.seen_at == kNever && keeper_.trace(id)) trace.seen_at = monotonic_time();
  if (trace.seen_at == kNever) return;
  body +=
      fmt::format(R"(,"seen_at_ms":{})", wall_ms(std::max(keep(id, trace).seen_at, trace.acknowledged_at)));
}

}  // namespace larkspur
