// A node whose every peer is scripted, and a fixture that holds two such worlds against each other.
#pragma once

#include "tests/relay/test_network.hpp"

namespace larkspur::testing {

inline const RawTx kSecret = payment(1);

// A node among scripted peers that subscribe to everything: 8 outbound and, if it listens, 8 inbound.
struct Watched {
  explicit Watched(const Settings& settings, std::uint64_t seed = 0)
      : network(seed), node(network.add(lasting(settings), payments(1000, 100))) {
    connect();
    network.run(kSettle);
  }
  static Settings lasting(Settings settings) {
    lab::StemDesign design = lab::stem_design(settings);
    design.epoch = 1000h;
    lab::plug_in(settings, design);
    return settings;
  }
  void connect() {
    peers.clear();
    for (std::uint64_t number = 1; number <= (node.settings.listens ? 16 : 8); ++number) {
      peers.push_back(
          &network.script(node, number <= 8 ? Direction::kOutbound : Direction::kInbound, number));
      network.say(*peers.back(), wire::Subscribe{.offer = wire::kAllSlices});
    }
  }
  bool fluffed(const RawTx& raw) const { return node.has(raw); }
  // How long the node sat on it.
  Duration await_fluff(const RawTx& raw, Duration most = 1h) {
    const Time start = network.time();
    EXPECT_TRUE(network.run_until([&] { return fluffed(raw); }, most));
    return network.time() - start;
  }

  TestNetwork network;
  TestNode& node;
  std::vector<TestLink*> peers;
};

// Answering differently for a held stem. Two worlds differ only in whether the node holds `kSecret`. In both,
// its peers probe it, and all but the stem's next hop must hear the same bytes at the same moments.
class HeldStem : public ::testing::TestWithParam<std::tuple<std::string, bool, bool>> {
 protected:
  // What it returns is an answer that did not come over a link.
  using Probe = std::function<std::string(Watched&, TestLink&)>;
  using Transcript = std::vector<std::pair<Time, Bytes>>;

  static Probe says(const std::vector<wire::Message>& messages) {
    return [messages](Watched& world, TestLink& prober) {
      for (const wire::Message& message : messages) world.network.say(prober, message);
      return "";
    };
  }

  static Transcript transcript(const TestLink& link) {
    Transcript heard;
    for (const auto& [at, message] : link.out.log)
      wire::encode(message, heard.emplace_back(at, Bytes{}).second);
    return heard;
  }

  static void expect_no_difference(const Probe& probe) {
    const auto& [name, listens, own] = GetParam();
    Settings settings = listens ? listening(design(name)) : home(design(name));
    lab::StemDesign never_ends_a_stem = lab::stem_design(settings);
    never_ends_a_stem.fluff_chance = 0;
    lab::plug_in(settings, never_ends_a_stem);
    // Long enough for tallies, timeouts and catch-ups to run their course.
    const Duration embargo = 5 * settings.tally_period;
    settings.variant.embargo = Delay::between(embargo, embargo + 1s);
    settings.restems = 0;
    Watched holding(settings);
    Watched ignorant(settings);
    const std::string answers = play(holding, true, probe, embargo);
    EXPECT_EQ(answers, play(ignorant, false, probe, embargo));

    const TestLink* hop = stemmed_to(holding.peers, kSecret).at(0);
    for (std::size_t index = 0; index < holding.peers.size(); ++index) {
      if (holding.peers[index] == hop) continue;
      EXPECT_TRUE(holding.peers[index]->open);
      EXPECT_TRUE(transcript(*holding.peers[index]) == transcript(*ignorant.peers[index]))
          << "peer " << index;
    }
    holding.await_fluff(kSecret, 3s);  // so it really was held
  }

  static std::string play(Watched& world, bool holds, const Probe& probe, Duration embargo) {
    TestNetwork& network = world.network;
    // Routes are drawn when first used. Either world is as likely to draw any, so both draw theirs now.
    std::uint64_t nonce = 2000;
    for (TestLink* peer : world.peers) network.say(*peer, wire::Stem{{payment(nonce++)}, 1});
    network.run(embargo + 2s);

    const Time ends = network.time() + embargo - 200ms;
    if (holds && std::get<2>(GetParam())) {
      EXPECT_TRUE(network.submit(world.node, kSecret));
    } else if (holds) {
      network.say(*world.peers[0], wire::Stem{{kSecret}, 1});
    }
    std::string answers;
    for (int round = 0; network.time() < ends; ++round) {
      network.run(100ms);
      // Other traffic keeps the timers drawing.
      const wire::Bodies other{{payment(nonce++)}};
      for (TestLink* peer : world.peers) network.say(*peer, other);
      if (round % 20 != 0) continue;
      for (TestLink* peer : std::span(world.peers).subspan(1)) answers += probe(world, *peer);
    }
    return answers;
  }
};

}  // namespace larkspur::testing
