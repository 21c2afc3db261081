#include "lab/judge/shops/cover_times.hpp"

#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

double wait_at(const ShopLog& shop, TxIndex tx, Duration acknowledged) {
  for (const ShopLog::Shown& shown : shop.of(tx)) {
    const bool good = shown.what == ShopEvent::What::kCovered || shown.what == ShopEvent::What::kConfirmed;
    if (good && shown.span.end > acknowledged)
      return to_seconds(std::max(shown.span.begin - acknowledged, Duration{}));
  }
  return to_seconds(kForever);
}

// When the shop could first have shipped for each payment, on its count or on a block.
std::vector<Duration> shipping_times(const Evidence& evidence, const ShopLog& shop) {
  const Shops& shops = evidence.record.shops;
  const auto vigil = shops.vigils.find(shop.node);
  if (vigil == shops.vigils.end() || shops.sales_only) return {};
  std::vector<Duration> times(evidence.plan.submissions.size(), kForever);
  const auto note = [&](TxIndex tx, Duration at) {
    if (tx < times.size()) times[tx] = std::min(times[tx], at);
  };
  for (const auto& [tx, since, shown] : vigil->second.readings) {
    if (since + kShopsWait < shown.end) note(tx, std::max(shown.begin, since + kShopsWait));
  }
  for (const ShopLog::Shown& shown : shop.all()) {
    if (shown.what == ShopEvent::What::kConfirmed) note(shown.tx, shown.span.begin);
  }
  return times;
}

}  // namespace

void time_coverage(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures) {
  const Plan& plan = evidence.plan;
  if (!plan.settings.chain_ledger) return;
  const Cohorts& cohorts = evidence.cohorts;
  std::map<Payer, Duration> gap_until;
  std::vector<double> waits, whole_waits;
  std::map<NodeIndex, std::vector<Duration>> shipped;
  for (const ShopLog& shop : logs) shipped[shop.node] = shipping_times(evidence, shop);
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const Submission& submission = plan.submissions[tx];
    const Payer payer = spend_of(plan, tx).payer;
    if (submission.tx != tx || !submission.valid() || !payer.honest()) continue;
    const Answer& answer = evidence.record.answers[tx];
    Duration& gap = gap_until.try_emplace(payer, Duration::min()).first->second;
    if (!answer.acknowledged()) gap = std::max(gap, evidence.record.settlements.finally_settled_at(tx));
    if (gap > answer.sent || !answer.acknowledged() || !is_watched(evidence, tx)) continue;

    const Duration first = answer.answered - kReachAllLimit, last = answer.answered + kReach99Limit;
    const Cohort& sender = cohorts.of(submission.node);
    if (sender.away_from(first) <= last || last > judged_until(evidence, tx)) continue;
    for (const ShopLog& shop : logs) {
      if (!cohorts.connected(shop.cohort, sender, first, last)) continue;
      waits.push_back(wait_at(shop, tx, answer.answered));
      if (const std::vector<Duration>& times = shipped[shop.node]; !times.empty())
        whole_waits.push_back(to_seconds(times[tx] == kForever ? kForever : times[tx] - answer.answered));
    }
  }
  if (!waits.empty()) figures.covered_seconds = Percentiles::of(std::move(waits));
  if (!whole_waits.empty()) figures.waited_out_seconds = Percentiles::of(std::move(whole_waits));
}

}  // namespace larkspur::lab
