#include "lab/demo/watched_network.hpp"

#include <boost/asio/post.hpp>

namespace larkspur::lab {
namespace {

LocalNetwork::Options reporting_to(WatchedNetwork& network, asio::io_context& loop,
                                   LocalNetwork::Options options) {
  options.watched_live = network.plan.nodes.size();
  options.on_delivery = [&](NodeIndex node, const TxId& id, Duration at) {
    asio::post(loop, [=, &network] { network.logbook.delivered(id, node, at); });
  };
  options.on_overheard = [&](Duration at, NodeIndex spy, NodeIndex from, const wire::Message& message) {
    asio::post(loop, [=, &network] { network.spies.heard(at, spy, from, message); });
  };
  return options;
}

}  // namespace

WatchedNetwork::WatchedNetwork(Plan planned, LocalNetwork::Options options, const Stopwatch& stopwatch,
                               asio::io_context& loop)
    : plan(std::move(planned)),
      nodes(plan, reporting_to(*this, loop, std::move(options)), stopwatch),
      fault_panel(plan, nodes, stopwatch, logbook) {}

void WatchedNetwork::mark(Duration at, Duration oldest) {
  std::vector<Traffic> totals;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) totals.push_back(nodes.links().traffic(node));
  logbook.mark(at, std::move(totals));
  for (const HonestNode* node : nodes.honest()) node->reader().forget_before(oldest);
}

}  // namespace larkspur::lab
