#include "lab/judge/shops/cover_times.hpp"

#include <cmath>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

double seconds_until(const ShopLog& shop, TxIndex tx, Duration from,
                     std::initializer_list<ShopEvent::What> any) {
  for (const ShopLog::Shown& shown : shop.of(tx)) {
    if (std::ranges::count(any, shown.what) > 0 && shown.span.end > from)
      return to_seconds(std::max(shown.span.begin - from, Duration{}));
  }
  return to_seconds(kForever);
}

}  // namespace

void time_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures) {
  using enum ShopEvent::What;
  const Plan& plan = evidence.plan;
  if (!plan.settings.chain_ledger) return;
  const Cohorts& cohorts = evidence.cohorts;
  std::vector<double> covered, pledged;
  for (const TxIndex tx : honest_sales(evidence)) {
    const Answer& answer = evidence.record.answers[tx];
    const Duration first = answer.answered - kReachAllLimit, last = answer.answered + kReach99Limit;
    const Cohort& sender = cohorts.of(plan.submissions[tx].node);
    if (sender.away_from(first) <= last || last > judged_until(evidence, tx)) continue;
    for (const ShopLog& shop : logs) {
      if (!cohorts.connected(shop.cohort, sender, first, last)) continue;
      covered.push_back(seconds_until(shop, tx, answer.answered, {kCovered, kConfirmed}));
      if (!plan.makers.empty()) pledged.push_back(seconds_until(shop, tx, answer.first_sent(), {kPledged}));
    }
  }
  if (!covered.empty()) figures.covered_seconds = Percentiles::of(std::move(covered));
  if (pledged.empty()) return;
  const auto in_time = std::ranges::count_if(pledged, [](double seconds) { return std::isfinite(seconds); });
  figures.pledged_share = static_cast<double>(in_time) / static_cast<double>(pledged.size());
  figures.pledged_seconds = Percentiles::of(std::move(pledged));
}

}  // namespace larkspur::lab
