#include "lab/judge/shops/stale_answers.hpp"

#include <fmt/format.h>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

Duration told_by(const Cohort& cohort, Duration changed) {
  for (const Span& span : cohort.stopped) {
    if (changed != kForever && span.touches(changed, changed + kAnswerLimit)) changed = span.end;
  }
  return changed == kForever ? kForever : changed + kAnswerLimit;
}

}  // namespace

void judge_staleness(const Evidence& evidence, const ShopLog& shop, ShopFigures& figures,
                     Violations& violations) {
  const Settlements& settlements = evidence.record.settlements;
  for (const auto& [tx, what, disk, span] : shop.all()) {
    const bool confirmed = what == ShopEvent::What::kConfirmed;
    if (!confirmed && what != ShopEvent::What::kReplaced) continue;
    Duration right_until = span.begin;
    BlockNumber dropped_by = 0;
    for (const Settling& settling : settlements.history(tx)) {
      if (settling.confirmed != confirmed ||
          settlements.heard_of(shop.node, disk, settling.in).begin > right_until)
        continue;
      dropped_by = settling.dropped_by;
      right_until =
          std::max(right_until, told_by(shop.cohort, settlements.heard_of(shop.node, disk, dropped_by).end));
    }
    if (right_until >= std::min(span.end, judged_until(evidence, tx))) {
      figures.unsettled_again += right_until != kForever && dropped_by != 0 ? 1 : 0;
      continue;
    }
    violations.add({Broken::kStaleAnswer, tx, shop.node,
                    fmt::format("shown as {} at {:.3f} s, though {}", confirmed ? "confirmed" : "replaced",
                                to_seconds(right_until),
                                dropped_by == 0 ? "no block had said so"
                                                : fmt::format("block {} had undone that", dropped_by))});
  }
}

}  // namespace larkspur::lab
