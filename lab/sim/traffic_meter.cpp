#include "lab/sim/traffic_meter.hpp"

#include <tbb/parallel_for.h>

#include <numeric>

namespace larkspur::lab {
namespace {

// In the order of `wire::Message`, and then the handshake.
constexpr std::array kNames{
    "link",   "link",      "link",      "stem",     "subscribe", "offer",     "request",   "bodies",
    "tally",  "tally",     "catch-up",  "catch-up", "catch-up",  "discovery", "discovery", "link",
    "pulse",  "discovery", "discovery", "link",     "stem",      "link",      "sheets",    "sheets",
    "sheets", "sheets",    "link",      "stem",     "link",      "catch-up",  "link"};
static_assert(kNames.size() == std::tuple_size_v<BytesByType>);

}  // namespace

void TrafficMeter::read() {
  tbb::parallel_for(std::size_t{0}, hosts_.size(),
                    [&](std::size_t node) { readings_[node] = hosts_[node]->traffic(); });
}

void TrafficMeter::advance(Duration now, bool delivered) {
  const auto& submissions = stage_.plan.submissions;
  if (!started_ && !submissions.empty() && now + stage_.window > submissions.front().at) {
    started_ = true;
    for (const auto& host : hosts_) host->traffic() = {};
  }
  if (std::exchange(delivering_, delivered) && !delivered) read();
}

Work TrafficMeter::work() const {
  const Plan& plan = stage_.plan;
  const auto transactions = static_cast<double>(plan.submissions.size());
  const auto honest = [&](NodeKind kind) {
    return static_cast<double>(std::ranges::count_if(
        plan.nodes, [&](const NodePlan& node) { return node.honest() && node.kind == kind; }));
  };
  const double homes = honest(NodeKind::kHome);
  const double publics = honest(NodeKind::kPublic);
  Work work;
  if (homes > 0) work.home.emplace();
  for (NodeIndex node = 0; node < readings_.size(); ++node) {
    if (!plan.nodes[node].honest()) continue;
    const LineTraffic& reading = readings_[node];
    const bool home = plan.nodes[node].kind == NodeKind::kHome;
    NodeWork& mean = home ? *work.home : work.public_mean;
    const auto count = [&](double NodeWork::* figure, std::uint64_t total) {
      const double each = static_cast<double>(total) / transactions;
      mean.*figure += each / (home ? homes : publics);
      if (!home) work.public_most.*figure = std::max(work.public_most.*figure, each);
    };
    count(&NodeWork::messages, reading.messages);
    count(&NodeWork::signature_checks, reading.signature_checks);
    count(&NodeWork::bytes_sent, std::reduce(reading.sent.begin(), reading.sent.end()));
  }
  return work;
}

void TrafficMeter::finish(Record& record) {
  if (delivering_) read();
  if (started_) record.work = work();
  record.traffic.resize(stage_.plan.nodes.size());
  for (NodeIndex node = 0; node < readings_.size(); ++node) {
    const NodePlan& plan = stage_.plan.nodes[node];
    record.traffic[node].packets = readings_[node].packets;
    for (std::size_t type = 0; type < kNames.size(); ++type) {
      const std::uint64_t sent = readings_[node].sent[type];
      const std::uint64_t received = readings_[node].received[type];
      record.traffic[node].sent += sent;
      record.traffic[node].received += received;
      if (!plan.honest() || sent + received == 0) continue;
      record.message_bytes.network[kNames[type]] += sent;
      if (plan.kind == NodeKind::kHome) record.message_bytes.home[kNames[type]] += sent + received;
    }
  }
}

}  // namespace larkspur::lab
