#include "lab/judge/deadlines/full_peers.hpp"

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {

bool FullPeers::are_most(const Answer& answer) {
  const Plan& plan = evidence_.plan;
  std::size_t peers = 0, full = 0;
  if (!evidence_.record.outbound.empty()) {
    for (const auto& [peer, span, reserve] : evidence_.record.outbound[node_]) {
      if (!span.touches(answer.sent, answer.answered)) continue;
      // A link that came or went during the request counts only in the node's favour.
      const bool is_full = may_report_full(peer, answer);
      full += is_full ? 1 : 0;
      peers += is_full || (span.contains(answer.sent) && span.contains(answer.answered)) ? 1 : 0;
    }
    return 2 * full > peers;
  }
  for (NodeIndex peer = 0; peer < plan.scenario.network.public_nodes; ++peer) {
    const bool is_there = in_reach(peer, answer.sent);
    if (peer == node_ || !(is_there || in_reach(peer, answer.sent - plan.settings.dead_after))) continue;
    peers += is_there ? 1 : 0;
    const bool counts = plan.nodes[peer].honest() || std::ranges::count(plan.nodes[node_].linked(), peer) > 0;
    full += counts && may_report_full(peer, answer) ? 1 : 0;
    if (2 * full > plan.nodes[node_].links) return true;
  }
  return 2 * full > peers;
}

bool FullPeers::in_reach(NodeIndex peer, Duration at) const {
  const FaultSchedule& faults = evidence_.cohorts.faults();
  return faults.running(peer, at) && !faults.cut(peer, node_, at);
}

bool FullPeers::may_report_full(NodeIndex peer, const Answer& answer) {
  if (!evidence_.plan.nodes[peer].honest()) return true;
  const auto [known, is_new] = over_half_.try_emplace(peer);
  if (is_new) {
    Stream stream(evidence_);
    Violations reported_elsewhere;
    stream.read(peer, reported_elsewhere);
    known->second = stream.occupancy().above(evidence_.plan.scenario.pool_bytes() / 2);
  }
  Duration heard = answer.sent;
  for (const Fault& fault : evidence_.cohorts.faults().all()) {
    const bool came_between =
        !in_reach(peer, fault.span.begin) || !evidence_.cohorts.faults().running(node_, fault.span.begin);
    if (came_between && fault.span.touches(answer.sent - kAnswerLimit, answer.sent))
      heard = std::min(heard, fault.span.begin);
  }
  return any_touches(known->second, heard - kAnswerLimit, answer.answered);
}

}  // namespace larkspur::lab
