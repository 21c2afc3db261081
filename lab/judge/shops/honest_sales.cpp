#include "lab/judge/shops/honest_sales.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/judge/shops/hostile_majority.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

// The payment's spread, and then the shop's wait.
constexpr Duration kTimeToCount = kReach99Limit + kShopsWait;

class HonestSales {
 public:
  HonestSales(const Evidence& evidence, const OverCap& over_cap, const ShopLog& shop, const Vigil& vigil)
      : evidence_(evidence),
        over_cap_(over_cap),
        shop_(shop),
        vigil_(vigil),
        hostile_(hostile_majorities(evidence, shop.node)) {
    for (const CoverReading& reading : vigil.readings) readings_.emplace(reading.tx, &reading);
  }

  std::optional<Violation> judge_cover(TxIndex tx) const;
  std::optional<Violation> judge_count(TxIndex tx) const;

 private:
  bool is_calm(TxIndex tx, Duration from, Duration to) const;

  const Evidence& evidence_;
  const OverCap& over_cap_;
  const ShopLog& shop_;
  const Vigil& vigil_;
  std::vector<Span> hostile_;
  std::multimap<TxIndex, const CoverReading*> readings_;
};

bool HonestSales::is_calm(TxIndex tx, Duration from, Duration to) const {
  const Duration first = from - kReachAllLimit;
  const auto in_force = [&](const Fault& fault) { return fault.span.touches(first, to); };
  const auto includes = [&](const Span& span) { return span.begin <= from && to < span.end; };
  const auto shakes = [&](Duration at) { return from - kReach99Limit <= at && at <= to; };
  return std::ranges::none_of(evidence_.record.settlements.reorganisations, shakes) &&
         to < judged_until(evidence_, tx) && std::ranges::any_of(vigil_.watching, includes) &&
         std::ranges::none_of(evidence_.cohorts.faults().all(), in_force) &&
         !any_touches(hostile_, from, to) && !any_touches(shop_.cohort.too_slow, first, to);
}

std::optional<Violation> HonestSales::judge_cover(TxIndex tx) const {
  const Duration acknowledged = evidence_.record.answers[tx].answered, due = acknowledged + kReachAllLimit;
  const auto in_time = [&](const ShopLog::Shown& shown) { return shown.span.begin <= due; };
  const Cohort& sender = evidence_.cohorts.of(evidence_.plan.submissions[tx].node);
  if (std::ranges::any_of(shop_.of(tx), in_time) || !is_calm(tx, acknowledged, due) ||
      sender.away_from(acknowledged) <= due || over_cap_.during(tx, acknowledged, due))
    return std::nullopt;
  return Violation{
      Broken::kLate, tx, shop_.node,
      fmt::format("acknowledged at {:.3f} s, and not covered 30 s later", to_seconds(acknowledged)),
      "never_covered"};
}

std::optional<Violation> HonestSales::judge_count(TxIndex tx) const {
  const auto [first, last] = readings_.equal_range(tx);
  for (const ShopLog::Shown& shown : shop_.of(tx)) {
    if (shown.what != ShopEvent::What::kCovered) continue;
    const Duration end = std::min(shown.span.end, judged_until(evidence_, tx));
    for (Duration due = shown.span.begin + kTimeToCount; due < end; due += kShopsWait) {
      const auto says_yes = [&](const auto& each) {
        const CoverReading& reading = *each.second;
        return reading.shown.begin <= due && reading.since + kShopsWait <= std::min(due, reading.shown.end);
      };
      if (std::any_of(first, last, says_yes)) return std::nullopt;
      if (!is_calm(tx, due - kTimeToCount, due)) continue;
      return Violation{Broken::kLate, tx, shop_.node,
                       fmt::format("covered from {:.3f} s, and its count was under 10,000 ms at {:.3f} s",
                                   to_seconds(shown.span.begin), to_seconds(due)),
                       "count_stalled"};
    }
  }
  return std::nullopt;
}

}  // namespace

void judge_honest_sales(const Evidence& evidence, const OverCap& over_cap, const ShopLog& shop,
                        Violations& violations) {
  const Plan& plan = evidence.plan;
  const auto vigil = evidence.record.shops.vigils.find(shop.node);
  if (vigil == evidence.record.shops.vigils.end() || evidence.record.shops.sales_only) return;
  const HonestSales sales(evidence, over_cap, shop, vigil->second);
  std::map<Payer, Duration> gap_until;  // an earlier nonce was skipped or refused
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const Submission& submission = plan.submissions[tx];
    const Payer payer = spend_of(plan, tx).payer;
    if (submission.tx != tx || !submission.valid() || !payer.honest()) continue;
    const Answer& answer = evidence.record.answers[tx];
    Duration& gap = gap_until.try_emplace(payer, Duration::min()).first->second;
    if (!answer.acknowledged()) gap = std::max(gap, evidence.record.settlements.finally_settled_at(tx));
    if (gap > answer.sent || !answer.acknowledged() || !is_watched(evidence, tx)) continue;
    for (auto violation : {sales.judge_cover(tx), sales.judge_count(tx)}) {
      if (violation) violations.add(std::move(*violation));
    }
  }
}

}  // namespace larkspur::lab
