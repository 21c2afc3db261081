#include "lab/sim/probe_watch.hpp"

namespace larkspur::lab {

ProbeWatch::ProbeWatch(Stage& stage, std::span<const std::unique_ptr<Host>> hosts)
    : stage_(stage),
      relays_(hosts.first(stage.plan.scenario.network.public_nodes)),
      given_out_(relays_.size()) {
  if (stage.plan.discovers() &&
      std::ranges::any_of(stage.plan.scenario.adversaries, &Scenario::Adversary::probes))
    next_round_ = -Probes::kEvery;
}

void ProbeWatch::advance(Duration now) {
  if (now < next_round_) return;
  next_round_ += Probes::kEvery;
  Probes::Round& round = stage_.record.probes.rounds.emplace_back(Probes::Round{now});
  round.slots_taken.resize(relays_.size());
  for (NodeIndex relay = 0; relay < relays_.size(); ++relay) {
    const std::vector<NodeIndex> before = std::exchange(given_out_[relay], {});
    const SimDiscovery* discovery = relays_[relay]->answering();
    if (discovery == nullptr || stage_.plan.nodes[relay].behaviour.spies()) continue;
    round.slots_taken[relay] = static_cast<std::uint16_t>(discovery->slots_taken());
    given_out_[relay] = discovery->given_out();
    for (const NodeIndex address : before) {
      if (!std::ranges::binary_search(given_out_[relay], address))
        round.withdrawn.push_back({relay, address});
    }
  }
}

}  // namespace larkspur::lab
