// `larkspur-lab testnet` with no file: a small network to pay on and to break, shown on a page and in the
// terminal.
#pragma once

#include <iosfwd>

#include "lab/judge/record/result.hpp"
#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

// As many nodes as `cores` carry with ease and a phone's screen has room for, and one payment a second. A
// tenth of the nodes are spies, and one more spy has a link to every node.
Scenario demo_scenario(std::size_t cores, std::chrono::seconds lasts);
// Whether it differs from that only in [network], [protocol], the seed, the spies' share, and the load's
// length and modest rate.
bool suits_a_demo(const Scenario& scenario);

struct DemoOptions {
  LocalNetwork::Options network;
  std::optional<std::uint16_t> page_port;
};

// Call it on the main thread. It runs until the load's end or until `stop` is set, lets the last payments
// arrive, and judges. The error is a sentence for the user.
tl::expected<Result, std::string> run_demo(const Scenario& scenario, const DemoOptions& options,
                                           std::ostream& out, const std::atomic<bool>& stop);

}  // namespace larkspur::lab
