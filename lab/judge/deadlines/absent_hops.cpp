#include "lab/judge/deadlines/absent_hops.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kLongestHopRefusal = std::chrono::seconds(20);
constexpr Duration kOutageStep = std::chrono::milliseconds(50);

}  // namespace

AbsentHops::AbsentHops(const Evidence& evidence, NodeIndex node)
    : evidence_(evidence), node_(node), to_notice_(evidence.plan.settings.dead_after) {
  if (evidence.record.quiet_links.empty()) {
    for (const NodeIndex hop : evidence.plan.nodes[node].hops)
      links_.push_back({hop, {Duration::min(), kForever}});
    to_notice_ *= 2;  // the record does not say when it was dialled again
  } else {
    links_ = evidence.record.quiet_links[node];
    std::erase_if(links_, [](const OutboundLink& link) { return link.reserve; });
  }
  const auto note = [&](const Answer& answer) {
    if (answer.refusal == "first-hop-away") refusals_.push_back(answer.answered);
  };
  for (const TxIndex index : evidence.catalogue.submitted_to(node)) {
    note(evidence.record.answers[index]);
    std::ranges::for_each(evidence.record.answers[index].earlier, note);
  }
  std::ranges::sort(refusals_);
}

bool AbsentHops::parted(NodeIndex hop, Duration at, Duration lately) const {
  const FaultSchedule& faults = evidence_.cohorts.faults();
  const auto parts = [&](std::uint32_t index) {
    const Span span = faults.all()[index].span;
    return span.begin <= at && at - lately < span.end &&
           (!faults.running(hop, span.begin) || faults.cut(node_, hop, span.begin) ||
            faults.state(node_, span.begin) == NodeState::kPaused);
  };
  return std::ranges::any_of(faults.of(hop), parts) || std::ranges::any_of(faults.of(node_), parts);
}

bool AbsentHops::all_away(Duration at, Duration lately) const {
  return std::ranges::all_of(links_, [&](const OutboundLink& link) {
    return !link.span.contains(at) || parted(link.peer, at, lately);
  });
}

bool AbsentHops::excuse(const Answer& answer) const {
  const auto is_peer = [&](const OutboundLink& link) {
    return link.span.begin <= answer.answered && answer.sent <= link.span.end;
  };
  if (links_.empty() || std::ranges::none_of(evidence_.record.links_of(evidence_.plan, node_), is_peer) ||
      !(all_away(answer.sent, to_notice_) || all_away(answer.answered, to_notice_)))
    return false;
  // Whatever it refused over 20 s ago must belong to an earlier outage, or to an earlier run of the node.
  // An outage ends as soon as a hop is back, since the node may hear from it at once.
  const auto recent = std::ranges::lower_bound(refusals_, answer.sent - kLongestHopRefusal);
  if (recent == refusals_.begin()) return true;
  for (Duration at = *std::prev(recent); at < answer.sent; at += kOutageStep) {
    if (!all_away(at, {}) || evidence_.cohorts.faults().state(node_, at) == NodeState::kDown) return true;
  }
  return false;
}

}  // namespace larkspur::lab
