#include "lab/judge/plain_times.hpp"

#include "lab/judge/deadlines/promised_load.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

void raise_to(Tick& shared, Tick value) {
  const std::atomic_ref<Tick> most(shared);
  for (Tick seen = most.load(); value > seen && !most.compare_exchange_weak(seen, value);) {
  }
}

Tick running_time(const Cohort& cohort, Tick from, Tick to) {
  Tick time = to - from;
  for (const Span& stopped : cohort.stopped)
    time -= std::max(0, std::min(to, to_tick(stopped.end)) - std::max(from, to_tick(stopped.begin)));
  return time;
}

}  // namespace

PlainTimes::PlainTimes(const Evidence& evidence)
    : evidence_(evidence),
      is_short_(short_of_the_load(evidence.plan)),
      acknowledged_(evidence.catalogue.size(), kNeverTick),
      longest_(acknowledged_.size()),
      slow_nodes_(acknowledged_.size()),
      last_arrival_(acknowledged_.size()) {
  for (TxIndex index = 0; index < acknowledged_.size(); ++index) {
    const Answer& answer = evidence.record.answers[index];
    const TxIndex tx = evidence.plan.submissions[index].tx;
    if (answer.acknowledged() && evidence.catalogue[tx].size != 0)
      acknowledged_[tx] = std::min(acknowledged_[tx], to_tick(answer.answered));
  }
}

void PlainTimes::add(NodeIndex node, const Stream& stream) {
  const Cohort& cohort = evidence_.cohorts.of(node);
  const Tick end = to_tick(evidence_.record.end);
  std::size_t delivered = 0;
  for (TxIndex tx = 0; tx < acknowledged_.size(); ++tx) {
    Tick arrival = kNeverTick;
    for (std::size_t disk = 0; disk < cohort.disks(); ++disk)
      arrival = std::min(arrival, stream.had(disk)[tx]);
    delivered += arrival != kNeverTick ? 1 : 0;
    raise_to(last_arrival_[tx], arrival);
    const Tick until = std::min(arrival, end);
    const Tick took = acknowledged_[tx] < until ? running_time(cohort, acknowledged_[tx], until) : 0;
    raise_to(longest_[tx], took);
    if (from_tick(took) > kReach99Limit) ++slow_nodes_[tx];
  }
  by_block_ += stream.by_block_only();
  if (is_short_[node] || !evidence_.plan.nodes[node].troubles.empty() || !cohort.away.empty() ||
      !evidence_.cohorts.faults().of(node).empty() ||
      !stream.overflows({{Duration::min(), kForever}}).empty())
    return;
  healthy_deliveries_ += delivered;
  healthy_by_block_ += stream.by_block_only();
}

void PlainTimes::conclude(std::span<const Duration> reached, Result& result) const {
  std::vector<double> from_first_try, where_node_ran;
  const auto honest = std::ranges::count_if(evidence_.plan.nodes, &NodePlan::honest);
  for (TxIndex tx = 0; tx < acknowledged_.size(); ++tx) {
    result.unexcused.add(from_tick(longest_[tx]));
    result.unexcused.short_of_99 += slow_nodes_[tx] > honest / 100 ? 1 : 0;
    const Submission& submission = evidence_.plan.submissions[tx];
    const Duration first_try = evidence_.record.answers[tx].first_sent();
    if (submission.tx != tx || !submission.valid() || first_try == kForever) continue;
    const Duration served = reached[tx] != kForever ? reached[tx] : from_tick(last_arrival_[tx]);
    // Only one half of a double spend can be served.
    if (served == kForever && submission.rival != kUnknownTx) continue;
    from_first_try.push_back(std::max(0.0, to_seconds(served) - to_seconds(first_try)));
    const auto interrupts = [&](const Span& stop) { return stop.begin < served && stop.end > first_try; };
    if (std::ranges::none_of(evidence_.cohorts.of(submission.node).stopped, interrupts))
      where_node_ran.push_back(from_first_try.back());
  }
  if (!where_node_ran.empty() && where_node_ran.size() < from_first_try.size())
    result.reach99_where_node_ran = Percentiles::of(std::move(where_node_ran));
  if (!from_first_try.empty()) result.reach99_from_first_try = Percentiles::of(std::move(from_first_try));
  result.by_block_only = {
      .deliveries = by_block_, .at_healthy_nodes = healthy_by_block_, .of = healthy_deliveries_};
}

}  // namespace larkspur::lab
