#include "lab/demo/logbook.hpp"

#include <algorithm>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kMostRepeats = 4;
constexpr Duration kFeatureEvery = std::chrono::milliseconds(800);
// An outside wallet may choose the longest life, and its payment would look new to us if it arrived once
// forgotten.
constexpr Duration kOutsideLivesLonger = std::chrono::minutes(60 - kWalletExpiry);

void feature(Logbook::Traces& featured, const Trace& trace) {
  featured.push_back(&trace);
  if (featured.size() > Logbook::kMostFeatured) featured.pop_front();
}

}  // namespace

Trace& Logbook::add(const TxId& id, Origin origin) {
  Trace& trace =
      traces_[id] = {.id = id, .origin = origin, .arrivals = std::vector(plan_.nodes.size(), kForever)};
  (origin == Origin::kOutside ? outside_ : sent_).push_back(&trace);
  if (origin != Origin::kBackground) feature(yours_, trace);
  return trace;
}

Trace& Logbook::sent(const TxId& id, std::size_t size, Origin origin, NodeIndex sender, Duration now) {
  Trace& trace = add(id, origin);
  trace.sender = sender;
  trace.size = static_cast<std::uint16_t>(size);
  trace.answer.sent = now;
  if (origin == Origin::kBackground &&
      (background_.empty() || now >= background_.back()->began() + kFeatureEvery))
    feature(background_, trace);
  return trace;
}

void Logbook::answered(const TxId& id, std::string refusal, Duration now) {
  const auto found = traces_.find(id);
  if (found == traces_.end()) return;  // a paused node answers when it resumes
  found->second.answer.answered = now;
  found->second.answer.refusal = std::move(refusal);
}

void Logbook::delivered(const TxId& id, NodeIndex node, Duration at) {
  const auto found = traces_.find(id);
  if (found == traces_.end() && outside_.size() == kMostOutside) return;
  Trace& trace = found == traces_.end() ? add(id, Origin::kOutside) : found->second;
  if (trace.arrivals[node] != kForever) {
    if (trace.repeats.size() < kMostRepeats) trace.repeats.emplace_back(node, at);
    return;
  }
  trace.arrivals[node] = at;
  if (trace.pools++ == 0 || at < trace.arrivals[trace.first_pool]) trace.first_pool = node;
}

void Logbook::suspect(const TxId& id, NodeIndex node, Duration at) {
  Trace& trace = traces_.at(id);
  if (at < trace.suspected_at) std::tie(trace.suspect, trace.suspected_at) = std::pair(node, at);
}

void Logbook::confirmed(const TxId& id, std::uint64_t height) {
  if (const auto found = traces_.find(id); found != traces_.end()) found->second.block = height;
}

std::size_t Logbook::pools() const { return std::ranges::count_if(plan_.nodes, &NodePlan::honest); }

const Trace* Logbook::find(const TxId& id) const {
  const auto found = traces_.find(id);
  return found == traces_.end() ? nullptr : &found->second;
}

std::uint64_t Logbook::begin_fault(FaultKind kind, std::vector<NodeIndex> nodes, Duration now) {
  faults_[next_fault_] = {.kind = kind, .span = {now, kForever}, .nodes = std::move(nodes)};
  return next_fault_++;
}

Duration Logbook::mark_at(Duration at) const {
  const auto after = marks_.upper_bound(at);
  return (after == marks_.begin() ? after : std::prev(after))->first;
}

Excerpt Logbook::excerpt(Span marks) const {
  Excerpt excerpt{.plan = plan_};
  auto& [plan, record] = excerpt;
  const auto streams = std::make_shared<std::vector<std::vector<Delivery>>>(plan.nodes.size());
  for (const Trace* trace : sent_) {
    if (!marks.contains(trace->began())) continue;
    const auto tx = static_cast<TxIndex>(plan.submissions.size());
    plan.submissions.push_back({.at = trace->began(), .node = trace->sender, .tx = tx, .size = trace->size});
    record.answers.push_back(trace->answer);
    for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
      if (trace->arrivals[node] != kForever)
        (*streams)[node].push_back({.tx = tx, .at = trace->arrivals[node]});
    }
    for (const auto& [node, at] : trace->repeats) (*streams)[node].push_back({.tx = tx, .at = at});
  }
  record.deliveries = [streams](NodeIndex node, std::vector<Delivery>& out) {
    std::ranges::copy((*streams)[node], std::back_inserter(out));
  };

  std::vector<Fault> faults;
  for (const auto& [number, fault] : faults_) faults.push_back(fault);
  plan.faults = FaultSchedule(std::move(faults), plan.nodes.size());

  const auto &first = marks_.at(marks.begin), &last = marks_.at(marks.end);
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node)
    record.traffic.push_back(last[node] - first[node]);
  return excerpt;
}

void Logbook::forget_before(Duration mark) {
  forget(sent_, mark);
  forget(outside_, mark - kOutsideLivesLonger);
  std::erase_if(faults_, [&](const auto& fault) { return fault.second.span.end < mark - kNearPartition; });
  marks_.erase(marks_.begin(), marks_.find(mark));
}

void Logbook::forget(Traces& traces, Duration before) {
  for (; !traces.empty() && traces.front()->began() < before; traces.pop_front()) {
    std::erase(yours_, traces.front());
    std::erase(background_, traces.front());
    traces_.erase(TxId(traces.front()->id));
  }
}

std::vector<std::size_t> Logbook::missing(Span span) const {
  std::vector<std::size_t> counts(plan_.nodes.size());
  const std::size_t everywhere = pools();
  for (const Trace* trace : sent_) {
    if (trace->pools == 0 || trace->pools == everywhere || !span.contains(trace->arrivals[trace->first_pool]))
      continue;
    for (NodeIndex node = 0; node < counts.size(); ++node)
      counts[node] += plan_.nodes[node].honest() && trace->arrivals[node] == kForever ? 1 : 0;
  }
  return counts;
}

}  // namespace larkspur::lab
