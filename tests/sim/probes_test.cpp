// The probes against the relay's own discovery. They must find no quiet link. To show that they work, two of
// each node's ordinary links are withheld from the spies in place of those.
#include <gtest/gtest.h>

#include "lab/estimators/blinding.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

struct Haul {
  double exposed = 0;  // hidden links of which one given end went down
  double found = 0;    // of those
  double wrong = 0;
};

enum class End : std::uint8_t { kDialler, kRelay };

enum class Hidden : std::uint8_t { kTwoPeers, kQuietLinks };

Haul probe(End restarts, const Overrides& more, Hidden hidden = Hidden::kTwoPeers) {
  Overrides overrides = {
      "network.public=60",       "network.home=120", "discovery.seeds=1", "discovery.forming=60",
      "load.seconds=40",         "load.rate=0.5",    "drain=2",           "adversary.0.role=supernode",
      "adversary.0.probes=true", "fault.at=2.1",     "fault.every=4",     "fault.seconds=3"};
  overrides.emplace_back(restarts == End::kDialler ? "fault.among=home" : "fault.among=public");
  if (hidden == Hidden::kTwoPeers) overrides.emplace_back("network.outbound=10");  // eight peers
  overrides.insert(overrides.end(), more.begin(), more.end());
  WatchedRun run(small_plan(overrides));
  Record& record = run.stage.record;
  Graph peers = run.stage.graph, hops(peers.size());
  for (NodeIndex node = 0; node < record.outbound.size(); ++node) {
    for (const OutboundLink& link :
         (hidden == Hidden::kTwoPeers ? record.outbound : record.quiet_links)[node]) {
      if (hops[node].size() < 2 && link.span.begin < -2s && link.span.end > 2s)
        hops[node].push_back(link.peer);
    }
    if (hidden == Hidden::kQuietLinks) continue;
    record.quiet_links[node].clear();
    const auto is_hop = [&](NodeIndex peer) { return std::ranges::count(hops[node], peer) > 0; };
    const auto is_quiet = [&](const OutboundLink& link) { return is_hop(link.peer); };
    std::ranges::copy_if(record.outbound[node], std::back_inserter(record.quiet_links[node]), is_quiet);
    std::erase_if(record.outbound[node], is_quiet);
    std::erase_if(peers[node], is_hop);
  }
  const Knowledge knowledge = blind(with_graph(run.plan, peers), run.stage.spies.log(record)).knowledge;
  Haul haul;
  for (const NodeIndex node : knowledge.suspects) {
    const KnownNode& known = knowledge.nodes[node];
    for (const NodeIndex hop : known.known_hops()) haul.wrong += std::ranges::count(hops[node], hop) == 0;
    for (const NodeIndex hop : hops[node]) {
      const bool exposed = restarts == End::kDialler
                               ? !known.down.empty()
                               : known.kind == NodeKind::kPublic && !knowledge.nodes[hop].down.empty();
      haul.exposed += exposed;
      haul.found += exposed && known.has_quiet_link_to(hop);
    }
  }
  return haul;
}

TEST(Probes, FreeSlotsGiveAwayTheHopsOfAHomeNodeThatRestartsAlone) {
  const Haul haul = probe(End::kDialler, {"fault.share=0.008"});
  EXPECT_GT(haul.found, 0.7 * haul.exposed);
  EXPECT_LE(haul.wrong, 0.1 * haul.found);
}

TEST(Probes, NodesThatRestartTogetherAreToldApartByTheirOtherRestarts) {
  const Haul haul = probe(End::kDialler, {"fault.share=0.03", "load.seconds=160"});
  EXPECT_GT(haul.found, 0.1 * haul.exposed);
  EXPECT_LE(haul.wrong, 0.2 * haul.found);
}

TEST(Probes, WithdrawnAddressesGiveAwayAPublicNodesHopWhenThatRestarts) {
  const Haul haul = probe(End::kRelay, {"fault.share=0.05"});
  EXPECT_GT(haul.found, 0.7 * haul.exposed);
  EXPECT_LE(haul.wrong, 0.3 * haul.found);
}

TEST(Probes, NoRestartGivesAQuietLinkAway) {
  for (const auto& [end, share] :
       {std::pair(End::kDialler, "fault.share=0.008"), {End::kRelay, "fault.share=0.05"}}) {
    const Haul haul = probe(end, {share}, Hidden::kQuietLinks);
    EXPECT_GE(haul.exposed, 10);
    EXPECT_LE(haul.found, 0.1 * (haul.found + haul.wrong)) << "a blind guess is right one time in 30";
  }
}

TEST(Probes, SpiesThatDoNotProbeLearnNoHiddenHop) {
  const Haul haul = probe(End::kRelay, {"fault.share=0.05", "adversary.0.probes=false"});
  EXPECT_GT(haul.exposed, 0);
  EXPECT_EQ(haul.found + haul.wrong, 0);
}

}  // namespace
}  // namespace larkspur::lab
