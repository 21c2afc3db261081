#include "lab/cluster/timeline.hpp"

#include <boost/json/object.hpp>
#include <boost/json/value_from.hpp>

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {
namespace {

struct Spread {
  Duration first = kForever;  // in any pool
  Duration last = Duration::min();
  NodeIndex last_node = kNoNode;
};

struct Second {
  std::size_t tried = 0;
  std::map<std::string, std::size_t> refused;  // at the first try, by code
  std::vector<double> to_first, to_last;
  std::map<NodeIndex, std::size_t> last_nodes;
  std::pair<double, TxIndex> slowest{-1, kUnknownTx};
};

bool had_fault(const Plan& plan, NodeIndex node, Duration from, Duration to) {
  return std::ranges::any_of(plan.faults.of(node), [&](std::uint32_t fault) {
    const Span span = plan.faults.all()[fault].span;
    return span.begin <= to && from < span.end;
  });
}

std::vector<Spread> find_spreads(const Plan& plan, const Record& record) {
  std::vector<Spread> spreads(plan.submissions.size());
  std::vector<Delivery> stream;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    stream.clear();
    if (plan.nodes[node].honest()) record.deliveries(node, stream);
    for (const auto [tx, disk, at] : stream) {
      if (tx >= spreads.size()) continue;
      const Duration tried = record.answers[tx].first_sent();
      if (had_fault(plan, node, tried, at) || had_fault(plan, plan.submissions[tx].node, tried, at)) continue;
      Spread& spread = spreads[tx];
      spread.first = std::min(spread.first, at);
      if (at > spread.last) spread = {spread.first, at, node};
    }
  }
  return spreads;
}

boost::json::array times_of(std::vector<double> seconds) {
  const Percentiles times = Percentiles::of(std::move(seconds));
  return {times.p50, times.p99, times.max};
}

}  // namespace

boost::json::array timeline_of(const Plan& plan, const Record& record) {
  const std::vector<Spread> spreads = find_spreads(plan, record);
  std::map<std::int64_t, Second> seconds;
  for (TxIndex tx = 0; tx < spreads.size(); ++tx) {
    const Answer& first =
        record.answers[tx].earlier.empty() ? record.answers[tx] : record.answers[tx].earlier[0];
    if (first.sent == kForever || had_fault(plan, plan.submissions[tx].node, first.sent, first.sent))
      continue;
    Second& second = seconds[std::chrono::floor<std::chrono::seconds>(first.sent).count()];
    ++second.tried;
    if (first.refused()) ++second.refused[first.refusal];
    if (spreads[tx].last_node == kNoNode) continue;
    second.to_first.push_back(to_seconds(spreads[tx].first - first.sent));
    second.slowest = std::max(second.slowest,
                              {second.to_last.emplace_back(to_seconds(spreads[tx].last - first.sent)), tx});
    ++second.last_nodes[spreads[tx].last_node];
  }

  boost::json::array rows;
  for (auto& [at, second] : seconds) {
    boost::json::object row{
        {"second", at}, {"tried", second.tried}, {"refused", boost::json::value_from(second.refused)}};
    if (const TxIndex tx = second.slowest.second; tx != kUnknownTx) {
      row["to_first_pool"] = times_of(std::move(second.to_first));
      row["to_last_pool"] = times_of(std::move(second.to_last));
      row["most_often_last"] =
          std::ranges::max_element(second.last_nodes, {}, [](auto each) { return each.second; })->first;
      row["slowest"] = {
          {"transaction", tx}, {"sender", plan.submissions[tx].node}, {"last", spreads[tx].last_node}};
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace larkspur::lab
