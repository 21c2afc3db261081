#include "lab/judge/shops/caution.hpp"

#include <set>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

Duration time_within(const std::vector<Span>& spans, Span window) {
  Duration sum{};
  for (const Span& span : spans)
    sum += std::max(std::min(span.end, window.end), std::max(span.begin, window.begin)) -
           std::max(span.begin, window.begin);
  return sum;
}

}  // namespace

void time_watching(const Evidence& evidence, ShopFigures& figures) {
  const Scenario::Chain& chain = evidence.plan.scenario.chain;
  const Duration end = std::min(evidence.record.end, evidence.record.shops.until);
  const Span window{std::min(from_seconds(chain.interval + chain.spread), end), end};
  const FaultSchedule& faults = evidence.cohorts.faults();
  std::vector<double> waits;
  for (const auto& [node, vigil] : evidence.record.shops.vigils) {
    const Cohort& cohort = evidence.cohorts.of(node);
    figures.running += window.end - window.begin - time_within(cohort.stopped, window);
    figures.watching += time_within(vigil.watching, window);
    for (const Span& stop : cohort.stopped) {
      if (stop.end >= end || faults.state(node, stop.end - Duration{1}) != NodeState::kDown) continue;
      const auto next = std::ranges::upper_bound(vigil.watching, stop.end, {}, &Span::end);
      const Duration again = next == vigil.watching.end() ? kForever : std::max(next->begin, stop.end);
      const Duration until = std::min(again, stop.end + kReachAllLimit);
      const auto is_in_force = [&](const Fault& partition) {
        return partition.span.touches(stop.end, until);
      };
      if (until < std::min(end, cohort.away_from(stop.end)) &&
          std::ranges::none_of(evidence.cohorts.partitions(), is_in_force))
        waits.push_back(to_seconds(again == kForever ? kForever : again - stop.end));
    }
  }
  if (!waits.empty()) figures.watching_again_seconds = Percentiles::of(std::move(waits));
}

void count_slips(const Evidence& evidence, DoubleSpendFigures& figures) {
  const Record& record = evidence.record;
  if (record.shops.vigils.empty() || figures.both_acknowledged == 0) return;
  std::set<TxIndex> halves;
  for (TxIndex tx = 0; tx < evidence.plan.submissions.size(); ++tx) {
    const TxIndex rival = evidence.plan.submissions[tx].rival;
    if (rival != kUnknownTx && record.answers[tx].acknowledged() && record.answers[rival].acknowledged())
      halves.insert(tx);
  }
  figures.shops = record.shops.vigils.size();
  for (const int wait : {1, 2, 3, 5, 10}) {
    std::set<TxIndex> anywhere;
    std::size_t at_shops = 0;
    for (const auto& [node, vigil] : record.shops.vigils) {
      std::set<TxIndex> here;
      for (const auto& [tx, since, shown] : vigil.readings) {
        if (std::min(shown.end, record.end) > since + std::chrono::seconds(wait) && halves.contains(tx))
          here.insert(tx);
      }
      at_shops += here.size();
      anywhere.merge(here);
    }
    figures.slipped.push_back({wait, at_shops, anywhere.size()});
  }
}

}  // namespace larkspur::lab
