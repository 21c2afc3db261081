#include "lab/judge/shops/honest_sales.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/over_cap.hpp"
#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

// When at least half of the node's outbound links led to adversaries, in order.
std::vector<Span> hostile_majorities(const Evidence& evidence, NodeIndex node) {
  struct Change {
    int links = 0, hostile = 0;
  };
  std::map<Duration, Change> changes;
  for (const auto& [peer, span, reserve] : evidence.record.links_of(evidence.plan, node)) {
    for (const auto& [at, step] : {std::pair(span.begin, 1), {span.end, -1}}) {
      changes[at].links += step;
      changes[at].hostile += evidence.plan.nodes[peer].honest() ? 0 : step;
    }
  }
  std::vector<Span> spans;
  int links = 0, hostile = 0;
  bool was_most = false;
  for (const auto& [at, change] : changes) {
    links += change.links;
    hostile += change.hostile;
    const bool is_most = hostile > 0 && 2 * hostile >= links;
    if (is_most && !was_most) spans.push_back({at, kForever});
    if (was_most && !is_most) spans.back().end = at;
    was_most = is_most;
  }
  return spans;
}

struct Listener {
  Listener(const Evidence& evidence, NodeIndex node)
      : cohort(&evidence.cohorts.of(node)), hostile(hostile_majorities(evidence, node)) {}
  bool hears_well(Duration from, Duration to) const {
    return !any_touches(hostile, from, to) && !any_touches(cohort->too_slow, from - kReachAllLimit, to);
  }

  const Cohort* cohort;
  std::vector<Span> hostile;
};

bool is_calm(const Evidence& evidence, TxIndex tx, Duration from, Duration to) {
  const auto in_force = [&](const Fault& fault) { return fault.span.touches(from - kReachAllLimit, to); };
  const auto shakes = [&](Duration at) { return from - kReach99Limit <= at && at <= to; };
  return to < judged_until(evidence, tx) &&
         std::ranges::none_of(evidence.record.settlements.reorganisations, shakes) &&
         std::ranges::none_of(evidence.cohorts.faults().all(), in_force);
}

}  // namespace

void judge_honest_sales(const Evidence& evidence, std::span<const ShopLog> logs, Violations& violations) {
  using enum ShopEvent::What;
  if (!evidence.plan.settings.chain_ledger) return;
  const OverCap over_cap(evidence);
  std::vector<Listener> makers, shops;
  for (const NodeIndex node : evidence.plan.makers) makers.emplace_back(evidence, node);
  for (const ShopLog& shop : logs) shops.emplace_back(evidence, shop.node);
  for (const TxIndex tx : honest_sales(evidence)) {
    const Duration from = evidence.record.answers[tx].answered, due = from + kReachAllLimit;
    if (!is_calm(evidence, tx, from, due) || over_cap.during(tx, from, due)) continue;
    const bool needs_pledge = !makers.empty() && std::ranges::all_of(makers, [&](const Listener& maker) {
      return maker.hears_well(from, due);
    }) && std::ranges::none_of(evidence.record.settlements.roster_changes, [&](Duration at) {
      return from - kReach99Limit <= at && at <= due;
    });
    for (std::size_t index = 0; index < logs.size(); ++index) {
      const auto lacks = [&](ShopEvent::What wanted) {
        return std::ranges::none_of(logs[index].of(tx), [&](const ShopLog::Shown& shown) {
          return shown.span.begin <= due &&
                 (shown.what == wanted || shown.what == kConfirmed || shown.what == kReplaced);
        });
      };
      const bool is_uncovered = lacks(kCovered);
      if (!(is_uncovered || (needs_pledge && lacks(kPledged))) || !shops[index].hears_well(from, due))
        continue;
      violations.add({Broken::kLate, tx, logs[index].node,
                      fmt::format("acknowledged at {:.3f} s, and not {} 30 s later", to_seconds(from),
                                  is_uncovered ? "covered" : "pledged"),
                      is_uncovered ? "never_covered" : "never_pledged"});
    }
  }
}

}  // namespace larkspur::lab
