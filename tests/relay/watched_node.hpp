// A node whose every peer is scripted, for tests of what it gives away.
#pragma once

#include "larkspur/protocol/link_codec.hpp"
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {

inline const RawTx kSecret = payment(1);

// A node among scripted peers that subscribe to everything: 8 outbound and, if it listens, 8 inbound. Their
// addresses count from 1. They answer every question, and have empty pools.
struct Watched {
  static constexpr std::size_t kOutbound = 8;

  explicit Watched(const Settings& settings, std::uint64_t seed = 0)
      : network(seed), node(network.add(lasting(settings), payments(1000, 100))) {
    connect();
    network.run(kSettle);
  }
  // A baseline then keeps its routes, and no coin ends its stems.
  static Settings lasting(Settings settings) {
    lab::StemDesign design = lab::stem_design(settings);
    design.epoch = 1000h;
    design.fluff_chance = 0;
    lab::plug_in(settings, design);
    return settings;
  }

  void connect() {
    peers.clear();
    for (std::uint64_t address = 1; address <= (node.settings.listens ? 2 : 1) * kOutbound; ++address)
      add(address <= kOutbound ? Direction::kOutbound : Direction::kInbound, address);
  }
  TestLink& add(Direction direction, std::uint64_t address) {
    TestLink& peer = network.script(node, direction, address);
    peers.push_back(&peer);
    give(peer, {});
    network.say(peer, wire::Subscribe{.offer = wire::kAllSlices});
    return peer;
  }
  void restart() {
    network.restart(node);
    connect();
  }
  // From now on the peer's tallies list these, and it answers any request with them.
  void give(TestLink& peer, const std::vector<RawTx>& pool) {
    peer.hears = [this, &peer, pool](const wire::Message& message) {
      using enum wire::Bodies::Ends;
      if (const auto* question = std::get_if<wire::GetTally>(&message)) {
        const wire::Tally unexplained{{{question->whole ? Draft{}.expiry : 0, 1}}, {1}};
        network.say(peer, pool.empty() ? wire::Tally{} : unexplained);
      } else if (std::holds_alternative<wire::Itemize>(message)) {
        network.say(peer, wire::Inventory{.ids = long_ids(peer, pool)});
      } else if (const auto* request = std::get_if<wire::Request>(&message)) {
        network.say(peer, wire::Bodies{pool, request->backlog ? kBacklogRequest : kFreshRequest});
      }
    };
  }

  // From now on every outbound link's round trip is this much longer than its best.
  void queue_up(Duration queue) {
    for (TestLink* peer : outbound()) peer->out.latency += queue;
    network.run(2 * tuning::kTallyPeriod);
  }
  // Every outbound peer says that it is this much farther from its own peers than is usual.
  void spread_out(Duration extra) {
    const auto distance = static_cast<std::uint8_t>((tuning::kUsualDistance + extra) / 10ms);
    for (TestLink* peer : outbound()) network.say(*peer, wire::Status{false, distance});
    network.run(1s);
  }

  std::span<TestLink* const> outbound() const { return std::span(peers).first(kOutbound); }
  std::size_t index_of(const TestLink* peer) const { return std::ranges::find(peers, peer) - peers.begin(); }
  // Whether the node has asked this peer to push the transaction's slice.
  static bool pushes(const TestLink& peer, const RawTx& raw) {
    const auto asked = peer.out.all<wire::Subscribe>();
    return !asked.empty() && (asked.back().push & wire::slice_of(raw.id().short_id())) != 0;
  }
  // The peers that have been sent the whole transaction, as a stem or as fluff.
  std::vector<TestLink*> given(const RawTx& raw) const {
    std::vector<TestLink*> found = peers;
    std::erase_if(found, [&](const TestLink* peer) {
      return !peer->out.carried<wire::Stem>(raw) && !peer->out.carried<wire::Bodies>(raw);
    });
    return found;
  }
  // Submits a payment, and returns its first hop.
  TestLink& pay(const RawTx& raw) {
    EXPECT_TRUE(network.submit(node, raw));
    network.run_until([&] { return !stemmed_to(peers, raw).empty(); }, kPromised);
    return *stemmed_to(peers, raw).at(0);
  }
  // Its fluff arrives as it would from a network: every outbound peer pushes it or offers it.
  void bring_back(const RawTx& raw) {
    for (TestLink* peer : outbound())
      network.say(*peer, pushes(*peer, raw) ? wire::Message(wire::Bodies{{raw}}) : offer_of({raw}));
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

// All that a peer has heard, byte for byte in the compact encoding, and when.
inline std::vector<std::pair<Time, Bytes>> transcript(const TestLink& link) {
  std::vector<std::pair<Time, Bytes>> heard;
  wire::LinkCodec codec(larkspur_chain());
  Bytes hello;
  wire::encode(wire::Hello{.features = wire::kCompactBodies}, hello);
  codec.decode(hello);
  for (const auto& [at, message] : link.out.log)
    codec.encode(message, heard.emplace_back(at, Bytes{}).second);
  return heard;
}

// The number of further hops in the stem that carried this transaction.
inline int hops_after(const TestLink& link, const RawTx& raw) {
  for (const wire::Stem& stem : link.out.all<wire::Stem>()) {
    if (std::ranges::count(stem.transactions, raw.id(), &RawTx::id) > 0) return stem.hops;
  }
  return -1;
}

// What a sender's usual stem adds to its least wait.
inline Duration wait_for_hops(const Settings& settings) {
  return (settings.stem_hops - 1 + (settings.listens ? tuning::kDetourHops : 0)) * tuning::kEmbargoPerHop;
}

// The last relay's wait for a stem that came from a peer.
inline constexpr Duration kPeersEmbargo = tuning::kRelayEmbargo + tuning::kKnownLinkSlack;

// A sender that is about to launch waits for the tallies of half of its peers.
inline constexpr Duration kProof = tuning::kTallyPeriod / 2 + tuning::kReviewInterval;

// What a timer may take beyond its constant in such a world: a round trip, and the steps of the clock.
inline constexpr Duration kSlack = 30ms;

}  // namespace larkspur::testing
