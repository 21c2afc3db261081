#include "lab/report/replay_json.hpp"

#include <boost/json.hpp>

#include "lab/scenario/plan/world.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;

constexpr std::array<std::string_view, 5> kWhyNames = {"asked-for", "swallowed", "typical", "named",
                                                       "slowest"};

// Nodes are of few sorts, so each is a number in the list of those.
void add_nodes(const Plan& plan, json::object& out) {
  json::array sorts, nodes;
  for (const NodePlan& node : plan.nodes) {
    const json::value sort{{"kind", node.kind == NodeKind::kHome ? "home" : "public"},
                           {"region", plan.scenario.network.latency_ms ? "" : world().names[node.region]},
                           {"role", role_of(node)},
                           {"swallows", node.behaviour.swallows_stems()},
                           {"echoes", node.behaviour.echoes}};
    const auto place = std::ranges::find(sorts, sort) - sorts.begin();
    if (place == std::ssize(sorts)) sorts.push_back(sort);
    nodes.push_back(place);
  }
  out["sorts"] = std::move(sorts);
  out["nodes"] = std::move(nodes);
}

json::value milliseconds(const Showpiece& piece, Duration at) {
  if (at == kForever) return nullptr;
  return std::max(0L, std::lround(1000 * to_seconds(at - piece.acknowledged)));
}

json::object to_json(const Showpiece& piece, const Accusation& accusation) {
  json::object out{{"accused", accusation.accused}, {"surer_than", accusation.surer_than}};
  if (const auto& seen = accusation.first_sighting) {
    out["first_sighting"] = {{"at", milliseconds(piece, seen->at)},
                             {"spy", seen->spy},
                             {"from", seen->from},
                             {"phase", seen->phase == Phase::kStem ? "stem" : "fluff"}};
  }
  return out;
}

json::object to_json(const Plan& plan, const Showpiece& piece) {
  const Journey& journey = piece.journey;
  json::array stem, starts, arrived, from;
  for (const Journey::StemHop& hop : journey.stem) {
    stem.push_back({{"left", milliseconds(piece, hop.at - plan.latency(hop.from, hop.to))},
                    {"at", milliseconds(piece, hop.at)},
                    {"from", hop.from},
                    {"to", hop.to}});
  }
  for (NodeIndex node = 0; const Journey::Arrival& arrival : journey.arrivals) {
    arrived.push_back(milliseconds(piece, arrival.at));
    from.push_back(arrival.from < plan.nodes.size() ? std::int64_t{arrival.from} : -1);
    if (arrival.starts_fluff())
      starts.push_back({{"node", node}, {"by_timer", arrival.from == Journey::Arrival::kTimerFired}});
    ++node;
  }
  return {{"tx", journey.tx},
          {"why", kWhyNames[static_cast<std::size_t>(piece.why)]},
          {"sender", plan.submissions[journey.tx].node},
          {"acknowledged_seconds", to_seconds(piece.acknowledged)},
          {"stem", std::move(stem)},
          {"starts", std::move(starts)},
          {"arrived", std::move(arrived)},
          {"from", std::move(from)}};
}

}  // namespace

json::object replay_json(const Plan& plan, const Result& result) {
  const Details& details = result.details.value();
  json::object out{{"followed", details.followed}};
  add_nodes(plan, out);
  if (result.privacy) out["estimator"] = result.privacy->accuser;
  json::array payments;
  for (const Showpiece& piece : details.showpieces) {
    json::object payment = to_json(plan, piece);
    if (result.privacy && result.privacy->accusations.contains(piece.journey.tx))
      payment["guess"] = to_json(piece, result.privacy->accusations.at(piece.journey.tx));
    payments.push_back(std::move(payment));
  }
  out["payments"] = std::move(payments);
  return out;
}

std::string role_of(const NodePlan& node) {
  return std::string(node.behaviour.drops_stem ? "dropping-spy" : name(node.behaviour.role));
}

}  // namespace larkspur::lab
