// The file that `network.graph` names: a table with the columns `from` and `to`, and a row for each link.
// `from` dials `to`. Nodes are numbered from 0, the public ones first.
#pragma once

#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

// The links must be ones that the scenario's nodes could make, and must join them all. Links from the
// supernode and the censor, as `--sightings` exports them, are passed over.
tl::expected<std::vector<Scenario::Link>, std::string> read_peer_graph(const Scenario& scenario);

}  // namespace larkspur::lab
