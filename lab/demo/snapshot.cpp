#include "lab/demo/snapshot.hpp"

#include <fmt/format.h>

#include <ranges>

#include "lab/report/result_json.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;

json::value milliseconds(Duration at) {
  return at == kForever ? json::value() : json::value(at / std::chrono::milliseconds(1));
}

json::array nodes_of(const LiveNetwork& network) {
  const FaultPanel& fault_panel = network.fault_panel();
  const std::vector<std::size_t>& behind = network.standing().behind;
  json::array nodes;
  for (NodeIndex node = 0; node < network.plan().network_size(); ++node) {
    const NodePlan& plan = network.plan().nodes[node];
    const std::uint16_t port = fault_panel.api_port(node);
    nodes.push_back(
        {{"kind", plan.kind == NodeKind::kHome ? "home" : "public"},
         {"spy", !plan.honest()},
         {"maker", network.plan().is_maker(node)},
         {"dials", json::array(plan.linked().begin(), plan.linked().end())},
         {"condition", name(fault_panel.condition(node))},
         {"side", fault_panel.side(node)},
         {"behind", behind.empty() ? 0 : behind[node]},
         {"api", port == 0 ? json::value() : json::value(fmt::format("http://127.0.0.1:{}", port))}});
  }
  return nodes;
}

json::value node_or_null(NodeIndex node) { return node == kNoNode ? json::value() : json::value(node); }

json::object journey_of(const WatchedNetwork& network, const Trace& trace) {
  json::array arrivals;
  for (NodeIndex node = 0; node < network.plan.network_size(); ++node)
    arrivals.push_back(milliseconds(trace.arrivals[node]));
  return {{"id", trace.id.hex()},
          {"sender", node_or_null(trace.sender)},
          {"began_ms", milliseconds(trace.began())},
          {"answered_ms", milliseconds(trace.answer.answered)},
          {"refusal", trace.answer.refusal},
          {"stranded", trace.stranded},
          {"arrivals_ms", std::move(arrivals)},
          {"spread", network.fault_panel.has_spread(trace)},
          {"suspect", node_or_null(trace.suspect)}};
}

json::array payments_of(const LiveNetwork& network, const Logbook::Traces& traces) {
  json::array payments;
  for (const Trace* trace : traces) {
    json::object payment = journey_of(network.with_stem(), *trace);
    payment["block"] = trace->block == 0 ? json::value() : json::value(trace->block);
    if (const Trace* copy = network.without_stem().logbook.find(trace->id))
      payment["without_stem"] = journey_of(network.without_stem(), *copy);
    payments.push_back(std::move(payment));
  }
  return payments;
}

json::object attempt_of(const Till::Attempt& attempt) {
  return {{"id", attempt.payment.id().hex()},
          {"node", node_or_null(attempt.node)},
          {"sent_ms", milliseconds(attempt.sent_at)},
          {"refusal", attempt.refusal ? json::value(*attempt.refusal) : json::value()},
          {"block", attempt.block == 0 ? json::value() : json::value(attempt.block)}};
}

json::object till_of(const LiveNetwork& network) {
  constexpr auto kTricks = std::to_array<std::string_view>({"none", "race", "cancel", "scan"});
  json::array makers, sales;
  for (const NodeIndex node : network.plan().makers) {
    const auto listed = network.listed_makers();
    makers.push_back({{"node", node}, {"listed", std::ranges::count(listed | std::views::values, node) > 0}});
  }
  for (const Till::Sale& sale : network.till().sales()) {
    sales.push_back({{"trick", kTricks.at(static_cast<std::size_t>(sale.trick))},
                     {"purchase", attempt_of(sale.purchase)},
                     {"rival", attempt_of(sale.rival)},
                     {"seen_ms", milliseconds(sale.seen_at)},
                     {"signers", json::array(sale.signers.begin(), sale.signers.end())},
                     {"waiting_for", sale.waiting_for},
                     {"pledged_ms", milliseconds(sale.pledged_at)},
                     {"shipped_ms", milliseconds(sale.shipped_at)}});
  }
  return {{"node", network.till().node()},
          {"request", network.till().request()},
          {"makers", std::move(makers)},
          {"sales", std::move(sales)}};
}

json::object score_of(const WatchedNetwork& network) {
  const auto [guesses, right] = network.spies.score();
  return {{"guesses", guesses}, {"right", right}};
}

json::object figures_of(const Result& result) {
  json::object figures = to_json(result);
  for (const char* unshown : {"reach99_by_second", "cost"}) figures.erase(unshown);
  return figures;
}

}  // namespace

json::object snapshot(const LiveNetwork& network) {
  return {
      {"started_ms", milliseconds(network.unix_time_at_start())},
      {"now_ms", milliseconds(network.now())},
      {"rate", network.payers().rate()},
      {"split", network.fault_panel().is_split()},
      {"machine_busy", network.machine_busy()},
      {"pay_command", network.pay_command()},
      {"height", network.height()},
      {"spies",
       {{"with_stem", score_of(network.with_stem())}, {"without_stem", score_of(network.without_stem())}}},
      {"nodes", nodes_of(network)},
      {"till", till_of(network)},
      {"yours", payments_of(network, network.logbook().yours())},
      {"background", payments_of(network, network.logbook().background())},
      {"whole", figures_of(network.standing().whole)},
      {"last_minute", figures_of(network.standing().last_minute)}};
}

}  // namespace larkspur::lab
