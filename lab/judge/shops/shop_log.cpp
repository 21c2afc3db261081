#include "lab/judge/shops/shop_log.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

ShopLog::ShopLog(const Evidence& evidence, NodeIndex at_node)
    : node(at_node), cohort(evidence.cohorts.of(at_node)) {
  std::vector<ShopEvent> events = evidence.record.shops.events.at(node);
  std::ranges::stable_sort(events, {}, &ShopEvent::tx);
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->what == ShopEvent::What::kOpen) continue;
    Duration end = event->disk < cohort.wipes.size() ? cohort.wipes[event->disk] : kForever;
    const auto next = std::find_if(std::next(event), events.end(), [&](const ShopEvent& later) {
      return later.tx != event->tx || later.what != ShopEvent::What::kPledged;
    });
    if (event->what != ShopEvent::What::kPledged && next != events.end() && next->tx == event->tx)
      end = std::min(end, next->at);
    shown_.push_back({event->tx, event->what, event->disk, {event->at, end}});
  }
}

std::span<const ShopLog::Shown> ShopLog::of(TxIndex tx) const {
  return std::ranges::equal_range(shown_, tx, {}, &Shown::tx);
}

bool ShopLog::shows(TxIndex tx, ShopEvent::What what, Duration at) const {
  return std::ranges::any_of(
      of(tx), [&](const Shown& shown) { return shown.what == what && shown.span.contains(at); });
}

bool is_watched(const Evidence& evidence, TxIndex tx) {
  return evidence.record.shops.sales_only
             ? shop_paid_by(evidence.plan, tx).has_value()
             : spend_of(evidence.plan, tx).payer.kind != Payer::Kind::kPoolFiller;
}

std::vector<TxIndex> honest_sales(const Evidence& evidence) {
  const Plan& plan = evidence.plan;
  std::vector<TxIndex> sales;
  boost::unordered_flat_map<Payer, Duration> gap_until;
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const Submission& submission = plan.submissions[tx];
    const Payer payer = spend_of(plan, tx).payer;
    if (submission.tx != tx || !submission.valid() || !payer.honest()) continue;
    const Answer& answer = evidence.record.answers[tx];
    Duration& gap = gap_until.try_emplace(payer, Duration::min()).first->second;
    if (!answer.acknowledged()) gap = std::max(gap, evidence.record.settlements.finally_settled_at(tx));
    if (gap <= answer.sent && answer.acknowledged() && is_watched(evidence, tx)) sales.push_back(tx);
  }
  return sales;
}

Duration judged_until(const Evidence& evidence, TxIndex tx) {
  const Plan& plan = evidence.plan;
  const Duration watched = std::min(evidence.record.end, evidence.record.shops.until);
  if (tx >= plan.transactions()) return watched;
  return std::min(watched, alive_until(plan, tx));
}

std::vector<Duration> clock_starts(const Evidence& evidence, Duration first) {
  std::vector<Duration> starts{first};
  for (const Fault& fault : evidence.cohorts.faults().all()) {
    if (fault.span.end > first && fault.span.end != kForever) starts.push_back(fault.span.end);
  }
  std::ranges::sort(starts);
  return starts;
}

}  // namespace larkspur::lab
