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

}  // namespace

std::optional<Percentiles> time_coverage(const Evidence& evidence, std::span<const ShopLog> logs) {
  const Plan& plan = evidence.plan;
  if (!plan.settings.chain_ledger) return std::nullopt;
  const Cohorts& cohorts = evidence.cohorts;
  std::map<Payer, Duration> gap_until;
  std::vector<double> waits;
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
      if (cohorts.connected(shop.cohort, sender, first, last))
        waits.push_back(wait_at(shop, tx, answer.answered));
    }
  }
  return waits.empty() ? std::nullopt : std::optional(Percentiles::of(std::move(waits)));
}

}  // namespace larkspur::lab
