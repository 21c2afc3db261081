#include "lab/judge/double_spends.hpp"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

struct Pair {
  TxIndex first = 0;
  TxIndex second = 0;
  Duration sent{};
};

struct Waits {
  std::vector<double> of_node, of_shop;
};

double seconds_from(Duration start, Duration end) {
  return to_seconds(end == kForever ? kForever : std::max(end - start, Duration{}));
}

// The node and both senders are connected for as long as any payment may take to reach most nodes.
bool is_owed(const Evidence& evidence, NodeIndex node, const Pair& pair) {
  const Cohorts& cohorts = evidence.cohorts;
  const Duration until = pair.sent + kReach99Limit;
  return std::ranges::all_of(std::array{pair.first, pair.second}, [&](TxIndex tx) {
    const Cohort& sender = cohorts.of(evidence.plan.submissions[tx].node);
    return sender.away_from(pair.sent) > until &&
           cohorts.connected(cohorts.of(node), sender, pair.sent, until);
  });
}

Waits waits_at(const Evidence& evidence, NodeIndex node, const Stream& stream,
               const std::vector<Pair>& pairs) {
  Waits waits;
  const auto shop = evidence.record.shop_alerts.find(node);
  for (const Pair& pair : pairs) {
    if (!is_owed(evidence, node, pair)) continue;
    const std::span<const Tick> arrivals = stream.arrivals(evidence.cohorts.of(node).disk_at(pair.sent));
    waits.of_node.push_back(
        seconds_from(pair.sent, from_tick(std::max(arrivals[pair.first], arrivals[pair.second]))));
    if (shop == evidence.record.shop_alerts.end()) continue;
    const auto alert = shop->second.find(pair.first);
    waits.of_shop.push_back(seconds_from(pair.sent, alert == shop->second.end() ? kForever : alert->second));
  }
  return waits;
}

}  // namespace

std::optional<DoubleSpendFigures> time_double_spends(const Evidence& evidence) {
  const Plan& plan = evidence.plan;
  DoubleSpendFigures figures;
  std::vector<Pair> pairs;
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const TxIndex rival = plan.submissions[tx].rival;
    if (rival == kUnknownTx || rival < tx) continue;
    const Answer &first = evidence.record.answers[tx], &second = evidence.record.answers[rival];
    figures.sent += std::max(first.sent, second.sent) != kForever ? 1 : 0;
    if (first.acknowledged() && second.acknowledged())
      pairs.push_back({tx, rival, std::min(first.sent, second.sent)});
  }
  if (figures.sent == 0) return std::nullopt;
  figures.both_acknowledged = pairs.size();

  std::vector<Waits> by_node(plan.nodes.size());
  tbb::enumerable_thread_specific<Stream> streams([&] { return Stream(evidence); });
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(plan.nodes.size()), [&](NodeIndex node) {
    if (!plan.nodes[node].honest()) return;
    Violations found_already;
    streams.local().read(node, found_already);
    by_node[node] = waits_at(evidence, node, streams.local(), pairs);
  });
  Waits all;
  for (const Waits& waits : by_node) {
    all.of_node.insert(all.of_node.end(), waits.of_node.begin(), waits.of_node.end());
    all.of_shop.insert(all.of_shop.end(), waits.of_shop.begin(), waits.of_shop.end());
  }
  if (!all.of_node.empty()) figures.alert_seconds = Percentiles::of(std::move(all.of_node));
  if (!all.of_shop.empty()) figures.shop_alert_seconds = Percentiles::of(std::move(all.of_shop));
  return figures;
}

}  // namespace larkspur::lab
