#include "lab/judge/deadlines/cohorts.hpp"

#include <oneapi/tbb/parallel_for_each.h>

#include <algorithm>
#include <set>

#include "lab/judge/deadlines/occupancy.hpp"
#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/deadlines/promised_load.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

// A link that clears a burst in half the time allowed is not too slow for it.
constexpr Duration kToleratedQueue = kReach99Limit / 2;
// No byte of a backlog can come before a node has connected, agreed on keys and said what it lacks.
constexpr int kRoundTripsToAsk = 3;

Duration time_to_ask(const Plan& plan, const Cohort& cohort) {
  Duration one_way{};
  for (const NodeIndex node : cohort.nodes) {
    for (const NodeIndex peer : plan.nodes[node].linked())
      one_way = std::max(one_way, plan.latency(node, peer));
  }
  return kRoundTripsToAsk * from_seconds(2 * to_seconds(one_way) * (1 + plan.scenario.network.jitter));
}

FaultSchedule actual_faults(const Plan& plan, const Record& record) {
  std::vector<Fault> faults = plan.faults.all();
  for (std::size_t index = 0; index < record.fault_spans.size(); ++index) {
    faults.at(index).span = record.fault_spans[index];
  }
  return {std::move(faults), plan.nodes.size()};
}

void extend(std::vector<Span>& spans, Span next) {
  if (!spans.empty() && spans.back().end == next.begin) {
    spans.back().end = next.end;
  } else {
    spans.push_back(next);
  }
}

std::vector<Span> find_eclipses(const Plan& plan, const Record& record, NodeIndex node) {
  if (record.outbound.empty()) return {};
  std::vector<std::pair<Span, std::size_t>> hostile;
  for (const auto& [peer, span, reserve] : record.outbound[node]) {
    const Behaviour& acts = plan.nodes[peer].behaviour;
    const bool relays_all = acts.honest() || (acts.role == Role::kSpy && !acts.swallows_stems());
    if (!relays_all) hostile.emplace_back(span, 1);
  }
  return Occupancy(hostile).above(plan.peer_slots(node) - 1);
}

// A wiped node knows nobody but its seeds until a dial has succeeded.
std::vector<Span> find_strandings(const Plan& plan, const Record& record, const FaultSchedule& faults,
                                  NodeIndex node) {
  if (plan.later_seeds.empty()) return {};
  std::set<Duration> edges{kForever};
  for (const Fault& fault : faults.all()) edges.insert({fault.span.begin, fault.span.end});
  std::vector<Span> stranded;
  bool empty = false;
  for (auto edge = edges.begin(); *edge != kForever; ++edge) {
    const Span span{*edge, *std::next(edge)};
    empty |= std::ranges::any_of(faults.of(node), [&](std::uint32_t index) {
      return faults.all()[index].kind == FaultKind::kWipe && faults.all()[index].span.begin == span.begin;
    });
    if (!empty || !faults.running(node, span.begin)) continue;
    const bool has_seed = std::ranges::any_of(plan.later_seeds, [&](NodeIndex seed) {
      return faults.running(seed, span.begin) && !faults.cut(node, seed, span.begin);
    });
    Duration filled = record.outbound.empty() && has_seed ? span.begin : span.end;
    for (std::size_t link = 0; !record.outbound.empty() && link < record.outbound[node].size(); ++link) {
      const Duration opened = record.outbound[node][link].span.begin;
      if (opened >= span.begin) filled = std::min(filled, opened);
    }
    if (!has_seed && span.begin < filled) extend(stranded, {span.begin, filled});
    empty = filled == span.end;
  }
  return stranded;
}

std::vector<Span> find_waits_for_ledger(const Plan& plan, const Cohort& cohort) {
  std::vector<Span> waits;
  for (std::size_t disk = 1; plan.settings.chain_ledger && disk < cohort.disks(); ++disk) {
    const Span wait{cohort.born(disk), Timetable(plan).started_by(cohort.nodes[0], cohort.born(disk))};
    if (wait.begin < wait.end) waits.push_back(wait);
  }
  return waits;
}

// By submission: those that came on top of the rate that is never refused, while the network could refuse.
std::vector<bool> find_refusable(const Plan& plan, const Record& record) {
  const std::vector<Span> may_refuse = beyond_the_promise(plan);
  std::vector<bool> refusable(plan.submissions.size());
  Duration next_owed = Duration::min();
  for (TxIndex tx = 0; tx < refusable.size(); ++tx) {
    const Duration at = plan.submissions[tx].at;
    if (!record.answers[tx].acknowledged() || !any_touches(may_refuse, at, at)) continue;
    refusable[tx] = at < next_owed;
    if (!refusable[tx]) next_owed = std::max(next_owed, at - kAnswerLimit) + from_seconds(1 / kPeakRate);
  }
  return refusable;
}

double least_download(const Plan& plan, NodeIndex node) {
  double least = std::numeric_limits<double>::infinity();
  for (const LineState& state : plan.line(node)) least = std::min(least, state.mbit.down_mbit);
  return least;
}

bool has_a_usual_line(const Plan& plan, const std::vector<Cohort>& cohorts, NodeIndex node) {
  const double own = least_download(plan, node);
  std::size_t of_its_kind = 0, no_faster = 0;
  for (const Cohort& other : cohorts) {
    if (plan.nodes[other.nodes[0]].kind != plan.nodes[node].kind) continue;
    of_its_kind += other.nodes.size();
    no_faster += least_download(plan, other.nodes[0]) <= own ? other.nodes.size() : 0;
  }
  return 2 * no_faster > of_its_kind;
}

}  // namespace

std::size_t Cohort::disk_at(Duration at) const { return std::ranges::upper_bound(wipes, at) - wipes.begin(); }

Duration Cohort::away_from(Duration at) const {
  const auto next = std::ranges::upper_bound(away, at, {}, &Span::end);
  return next == away.end() ? kForever : std::max(at, next->begin);
}

Duration Cohort::present_from(Duration at) const {
  const auto next = std::ranges::upper_bound(away, at, {}, &Span::end);
  return next != away.end() && next->contains(at) ? next->end : at;
}

Cohorts::Cohorts(const Plan& plan, const Record& record)
    : faults_(actual_faults(plan, record)), index_(plan.nodes.size()) {
  for (const Fault& fault : faults_.all()) {
    const bool cuts = !fault.nodes.empty() && fault.nodes.size() < plan.network_size();
    if (fault.kind == FaultKind::kPartition && cuts) partitions_.push_back(fault);
  }

  using Download = std::vector<std::pair<Duration, double>>;
  std::map<std::tuple<NodeKind, Download, std::vector<std::uint32_t>, std::vector<Span>, std::vector<Span>>,
           std::uint32_t>
      places;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (!plan.nodes[node].honest()) continue;
    const std::vector<Span> eclipses = find_eclipses(plan, record, node);
    const std::vector<Span> stranded = find_strandings(plan, record, faults_, node);
    Download download;
    for (const LineState& state : plan.line(node)) download.emplace_back(state.from, state.mbit.down_mbit);
    const auto [place, is_new] = places.try_emplace(
        {plan.nodes[node].kind, download, faults_.of(node), eclipses, stranded}, places.size());
    if (is_new) cohorts_.push_back({.eclipsed = eclipses, .stranded = stranded});
    cohorts_[index_[node] = place->second].nodes.push_back(node);
  }
  for (Cohort& cohort : cohorts_) {
    for (const std::uint32_t index : faults_.of(cohort.nodes[0])) {
      const Fault& fault = faults_.all()[index];
      if (fault.kind == FaultKind::kWipe) cohort.wipes.push_back(fault.span.begin);
    }
    std::ranges::sort(cohort.wipes);
  }
  find_absences(plan);
  for (Cohort& cohort : cohorts_) cohort.without_ledger = find_waits_for_ledger(plan, cohort);
  const std::vector<bool> refusable = find_refusable(plan, record);
  tbb::parallel_for_each(cohorts_, [&](Cohort& cohort) { find_slow_spans(plan, record, refusable, cohort); });
}

bool Cohorts::connected(const Cohort& cohort, const Cohort& sender, Duration first, Duration last) const {
  if (cohort.away_from(first) <= last) return false;
  // A cut that touches the stretch is in force at its start, or begins inside it.
  return std::ranges::none_of(partitions_, [&](const Fault& partition) {
    return partition.span.touches(first, last) &&
           faults_.cut(cohort.nodes[0], sender.nodes[0], std::max(first, partition.span.begin));
  });
}

void Cohorts::find_absences(const Plan& plan) {
  std::set<Duration> edges{Duration::min(), kForever};
  for (const Fault& fault : faults_.all()) edges.insert({fault.span.begin, fault.span.end});
  for (const Cohort& cohort : cohorts_) {
    for (const Span& span : cohort.eclipsed) edges.insert({span.begin, span.end});
    for (const Span& span : cohort.stranded) edges.insert({span.begin, span.end});
  }
  for (auto edge = edges.begin(); *edge != kForever; ++edge) {
    const Span span{*edge, *std::next(edge)};
    for (Cohort& cohort : cohorts_) {
      // A public node is its own side's public node, as long as there is anybody to dial it.
      const auto serves = [&](const Cohort& other) {
        const NodeIndex node = other.nodes[0];
        const bool can_link = plan.nodes[node].kind == NodeKind::kPublic ||
                              plan.nodes[cohort.nodes[0]].kind == NodeKind::kPublic;
        return can_link && (&other != &cohort || other.nodes.size() > 1) &&
               faults_.running(node, span.begin) && !faults_.cut(node, cohort.nodes[0], span.begin);
      };
      const bool stopped = !faults_.running(cohort.nodes[0], span.begin);
      if (stopped) extend(cohort.stopped, span);
      if (stopped || any_touches(cohort.eclipsed, span.begin, span.begin) ||
          any_touches(cohort.stranded, span.begin, span.begin) || std::ranges::none_of(cohorts_, serves))
        extend(cohort.away, span);
    }
  }
}

void Cohorts::find_slow_spans(const Plan& plan, const Record& record, const std::vector<bool>& refusable,
                              Cohort& cohort) const {
  const NodeIndex node = cohort.nodes[0];
  const auto reachable_from = [&](NodeIndex sender, Duration at) {
    for (Duration before = kForever; before != at && at != kForever;) {
      before = at;
      at = faults_.joined_from(node, sender, cohort.present_from(at));
    }
    return at;
  };

  const bool is_usual = has_a_usual_line(plan, cohorts_, node);
  std::vector<Payload> fresh, unsettled;
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const Submission& submission = plan.submissions[tx];
    const Answer& answer = record.answers[tx];
    if (submission.tx != tx || !answer.acknowledged()) continue;
    Duration at = reachable_from(submission.node, answer.answered);
    if (at == answer.answered && is_usual && refusable[tx]) continue;
    if (at == answer.answered) fresh.push_back({at, submission.size});
    // Once, and again after each wipe, for as long as it is owed.
    const Duration expires = answer.answered + std::chrono::minutes(plan.scenario.chain.lifetime);
    const Duration settled = record.settlements.finally_settled_at(tx);
    while (at < std::min(expires, settled)) {
      unsettled.push_back({at, submission.size});
      const std::size_t disk = cohort.disk_at(at);
      at = disk < cohort.wipes.size() ? reachable_from(submission.node, cohort.wipes[disk]) : kForever;
    }
  }
  const auto beyond_download = [line = plan.line(node)](std::vector<Payload> payloads, Duration tolerated) {
    return overloads(std::move(payloads), line, &Bandwidth::down_mbit, tolerated);
  };
  cohort.too_slow = beyond_download(std::move(fresh), kToleratedQueue);
  const Duration allowed = kReachAllLimit - time_to_ask(plan, cohort);
  for (const Span span : beyond_download(std::move(unsettled), allowed)) cohort.too_slow.push_back(span);
}

}  // namespace larkspur::lab
