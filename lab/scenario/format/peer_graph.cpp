#include "lab/scenario/format/peer_graph.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>
#include <set>

#include "lab/scenario/format/csv_reader.hpp"

namespace larkspur::lab {

tl::expected<std::vector<Scenario::Link>, std::string> read_peer_graph(const Scenario& scenario) try {
  const Scenario::Network& network = scenario.network;
  const std::size_t nodes = network.public_nodes + network.home_nodes;
  const auto extras = static_cast<std::size_t>(
      std::ranges::count_if(scenario.adversaries, &Behaviour::is_extra, &Scenario::Adversary::behaviour));
  std::vector<Scenario::Link> links;
  std::set<Scenario::Link> listed;
  std::vector<std::uint32_t> inbound(nodes);
  boost::disjoint_sets_with_storage<> islands(nodes);
  for (CsvReader rows(network.graph); rows.next();) {
    const Scenario::Link link{rows.whole("from", nodes + extras), rows.whole("to", nodes)};
    if (link.from >= nodes) continue;
    if (link.to >= network.public_nodes) rows.reject("to", "is a home node, which nobody can dial");
    if (link.to == link.from) rows.reject("to", "a node can't dial itself");
    if (!listed.insert(link).second) rows.reject("to", "this link is listed twice");
    if (++inbound[link.to] > network.max_inbound)
      rows.reject("to", "has more links than network.max_inbound");
    islands.union_set(link.from, link.to);
    links.push_back(link);
  }
  for (std::size_t node = 1; node < nodes; ++node) {
    if (islands.find_set(node) != islands.find_set(std::size_t{0}))
      return tl::unexpected(fmt::format("{}: no path joins node {} to node 0", network.graph, node));
  }
  return links;
} catch (const CsvError& error) {
  return tl::unexpected(std::string(error.what()));
}

}  // namespace larkspur::lab
