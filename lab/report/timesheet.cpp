#include "lab/report/timesheet.hpp"

#include <boost/json/array.hpp>
#include <ranges>

namespace larkspur::lab {
namespace {

enum Use : std::uint8_t {
  kRefused,
  kSaving,
  kStemTimers,
  kStemBatching,
  kStemComputing,
  kStemSending,
  kStemLatency,
  kFluffRequests,
  kFluffBatching,
  kFluffComputing,
  kFluffSending,
  kFluffLatency,
  kUses
};
constexpr std::array<std::string_view, kUses> kNames{
    "refused",      "saving",         "stem_timers",    "stem_batching",   "stem_computing", "stem_sending",
    "stem_latency", "fluff_requests", "fluff_batching", "fluff_computing", "fluff_sending",  "fluff_latency"};

struct Path {
  std::array<Duration, kUses> spent{};
  unsigned fluff_hops = 0;

  // One link, which took `whole`. Whatever its frame can't account for passed before that was sent.
  void cross(Duration whole, Journey::Passage frame, Use waiting, Use computing) {
    for (std::size_t use = computing;
         const std::uint32_t part : {std::uint32_t{frame.computing_us}, frame.sending_us, frame.latency_us}) {
      spent[use++] += Duration(part);
      whole -= Duration(part);
    }
    spent[waiting] += whole;
  }
};

// Back from a launch to the wallet. Whatever is not the first thing that a node does with a payment has
// waited for a timer.
Path path_to_launch(const Journey& journey, const Answer& answer, NodeIndex sender, NodeIndex node) {
  Path path;
  path.spent[kRefused] = answer.sent - answer.first_sent();
  path.spent[kSaving] = answer.answered - answer.sent;
  Duration at = journey.arrivals[node].at;
  Journey::Passage frame;
  Use waiting = journey.arrivals[node].from == Journey::Arrival::kTimerFired ? kStemTimers : kStemComputing;
  for (const Journey::StemHop& hop : journey.stem | std::views::reverse) {
    if (node == sender || hop.to != node || hop.at > at) continue;
    path.cross(at - hop.at, frame, waiting, kStemComputing);
    const bool first = &*std::ranges::find(journey.stem, hop.from, &Journey::StemHop::from) == &hop;
    waiting = first ? kStemBatching : kStemTimers;
    std::tie(node, at, frame) = std::tuple(hop.from, hop.at, hop.passage);
  }
  path.cross(at - answer.answered, frame, waiting, kStemComputing);
  return path;
}

// The mean of those nodes' paths.
boost::json::object to_json(const std::vector<Path>& paths, std::span<const NodeIndex> nodes) {
  boost::json::object out;
  const auto mean = [&](const auto& figure) {
    double sum = 0;
    for (const NodeIndex node : nodes) sum += figure(paths[node]);
    return sum / static_cast<double>(nodes.size());
  };
  for (std::size_t use = 0; use < kUses; ++use)
    out[kNames[use]] = mean([&](const Path& path) { return to_seconds(path.spent[use]); });
  out["fluff_hops"] = mean([](const Path& path) { return path.fluff_hops; });
  return out;
}

boost::json::object describe(const Plan& plan, NodeIndex index, Duration at) {
  const NodePlan& node = plan.nodes[index];
  return {{"node", index},
          {"home", node.kind == NodeKind::kHome},
          {"region", node.region},
          {"role", name(node.behaviour.role)},
          {"running", plan.faults.running(index, at)}};
}

}  // namespace

boost::json::object timesheet(const Plan& plan, const Journey& journey, const Answer& answer) {
  const NodeIndex sender = plan.submissions[journey.tx].node;
  const auto& arrivals = journey.arrivals;
  const auto since = [&](Duration at) { return to_seconds(at - answer.first_sent()); };
  boost::json::array stems, launches;
  for (const Journey::StemHop& hop : journey.stem)
    stems.push_back({{"at", since(hop.at)}, {"from", hop.from}, {"to", describe(plan, hop.to, hop.at)}});

  std::vector<NodeIndex> reached;
  for (NodeIndex node = 0; node < arrivals.size(); ++node) {
    if (arrivals[node].at != kForever) reached.push_back(node);
  }
  std::ranges::stable_sort(reached, {}, [&](NodeIndex node) { return arrivals[node].at; });
  std::vector<Path> paths(arrivals.size());
  for (const NodeIndex node : reached) {
    const auto [at, from, frame] = arrivals[node];
    if (arrivals[node].starts_fluff())
      launches.push_back(
          {{"at", since(at)}, {"node", node}, {"by_timer", from == Journey::Arrival::kTimerFired}});
    // A block or an adversary may bring it from no pool.
    if (from >= arrivals.size() || arrivals[from].at >= at) {
      paths[node] = path_to_launch(journey, answer, sender, node);
      continue;
    }
    paths[node] = paths[from];
    paths[node].cross(at - arrivals[from].at, frame, frame.requested != 0 ? kFluffRequests : kFluffBatching,
                      kFluffComputing);
    ++paths[node].fluff_hops;
  }

  boost::json::object out{{"tx", journey.tx},
                          {"sender", describe(plan, sender, answer.answered)},
                          {"first_try", to_seconds(answer.first_sent())},
                          {"acknowledged", since(answer.answered)},
                          {"stems", stems},
                          {"launches", launches}};
  std::erase_if(reached, [&](NodeIndex node) {
    return !plan.nodes[node].honest() || !plan.faults.running(node, answer.answered);
  });
  if (reached.empty()) return out;
  const auto first = [&](std::size_t percent) {
    return std::span(reached).first((reached.size() * percent + 99) / 100);
  };
  boost::json::object reach;
  for (const std::size_t percent : {50, 90, 99, 100})
    reach[std::to_string(percent)] = since(arrivals[first(percent).back()].at);
  out["nodes"] = reached.size();
  out["reach"] = reach;
  out["first_90"] = to_json(paths, first(90));
  out["last_1"] = to_json(paths, std::span(reached).subspan(first(99).size() - 1));
  out["last_node"] = describe(plan, reached.back(), arrivals[reached.back()].at);
  return out;
}

}  // namespace larkspur::lab
