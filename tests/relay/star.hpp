// A node among public nodes that it has dialled.
#pragma once

#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {

// Each hub has dialled the next four, and the leaf has dialled them all. It is settled once it has been made.
struct Star {
  explicit Star(const Settings& of_leaf = home(), std::size_t size = tuning::kOutboundLinks,
                const std::vector<RawTx>& pool = {})
      : leaf(network.add(of_leaf, pool)) {
    while (hubs.size() < size)
      feeds.push_back(&network.dial(leaf, *hubs.emplace_back(&network.add(listening(of_leaf), pool))));
    for (std::size_t hub = 0; hub < size; ++hub) {
      for (std::size_t step = 1; step < size && step <= tuning::kEnoughOutbound; ++step)
        mesh.push_back(&network.dial(*hubs[hub], *hubs[(hub + step) % size]));
    }
    network.run(kSettle);
  }

  // Transactions that reach all hubs at once. Returns them.
  std::vector<RawTx> load(Duration duration, std::size_t per_second = 400) {
    const std::uint64_t first = nonce;
    for (const Time end = network.time() + duration; network.time() < end; nonce += per_second / 50) {
      spread(payments(nonce, per_second / 50));
      network.run(20ms);
    }
    return payments(first, nonce - first);
  }
  void spread(const std::vector<RawTx>& all) {
    for (TestNode* hub : hubs) network.inject(*hub, all);
  }
  // Leaves this hub with no peer but the leaf.
  void isolate(const TestNode& hub) {
    for (TestLink* link : mesh) {
      if (link->near == &hub || link->far == &hub) network.hang_up(*link);
    }
  }

  bool reaches_leaf(const std::vector<RawTx>& all, Duration within) {
    network.run(within);
    return leaf.has(all);
  }
  wire::Slices pushed_by(std::size_t feed) const { return subscription_on(*feeds[feed]).push; }
  bool ready() const { return leaf.relay->ready(network.now(leaf)); }
  bool keeps_up() const { return leaf.relay->keeps_up(network.now(leaf)); }

  TestNetwork network;
  TestNode& leaf;
  std::vector<TestNode*> hubs;
  std::vector<TestLink*> feeds;  // from the leaf to each hub
  std::vector<TestLink*> mesh;
  std::uint64_t nonce = 0;
};

// Tests that hold for a home node and for a public one.
class OfEitherKind : public ::testing::TestWithParam<bool> {
 protected:
  static Settings kind(const Settings& settings = {}) {
    return GetParam() ? listening(settings) : home(settings);
  }
};

// A peer is asked for a tally, the grace passes, and what the tally exposes is listed, asked for and sent.
inline constexpr Duration kRepair = tuning::kTallyPeriod + 2 * tuning::kGrace + 500ms;

}  // namespace larkspur::testing
