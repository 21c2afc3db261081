// A sender among real relays, for tests of when it turns to another hop.
#pragma once

#include "tests/relay/chained.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {

using Why = wire::Declined::Why;

// A sender with six real peers and two real quiet hops. The payers 1 to 3 are rich.
struct HeardSender : Star {
  explicit HeardSender(const Settings& kind = home()) : Star(chained(kind), 6) {
    leaf.relay->expect_hops(2);
    while (hops.size() < 2) {
      TestNode& hop = network.add(chained());
      for (TestNode* hub : hubs) network.dial(hop, *hub);
      others.push_back(&hop);
      hops.push_back(&network.dial(leaf, hop, /*quiet=*/true));
    }
    for (std::uint64_t payer = 1; payer <= 3; ++payer) {
      tell_others(funding(payer, kRich));
      network.settle(leaf, funding(payer, kRich));
    }
    network.run(3s);
  }
  void dial_again() {
    for (TestLink*& feed : feeds) feed = &network.dial(leaf, *feed->far);
    for (TestLink*& hop : hops) hop = &network.dial(leaf, *hop->far, /*quiet=*/true);
  }
  void restart() {
    network.restart(leaf);
    leaf.relay->expect_hops(2);
    dial_again();
    network.run(3s);
  }
  void tell_others(const Block& block) {
    for (TestNode* node : others) network.settle(*node, block);
  }
  // The hop swallows every stem, and says this of it.
  void corrupt(TestLink& hop, std::optional<Why> why) {
    hop.out.tamper = [this, &hop, why](wire::Message& message) {
      const auto* stem = std::get_if<wire::Stem>(&message);
      if (stem == nullptr) return true;
      for (const RawTx& raw : stem->transactions) swallowed.push_back(raw.id());
      if (why)
        hop.back.in_flight.push_back(
            {network.time(), wire::Declined{*why, offer_of(stem->transactions).ids}});
      message = wire::Stem{};  // so it talks as an honest hop would
      return true;
    };
  }
  // From now on the sender finishes no round of tallies.
  void fall_behind() {
    for (TestLink* feed : feeds) feed->back.tamper = lose<wire::Tally>;
    keep_talking(tuning::kBehind + 1s);
  }
  void keep_talking(Duration how_long) {
    for (const Time end = network.time() + how_long; network.time() < end; network.run(100ms)) {
      for (TestLink* feed : feeds) network.say(*feed, wire::KeepAlive{});
    }
  }
  bool shown_to_a_peer(const RawTx& raw) const {
    return std::ranges::any_of(feeds, [&](const TestLink* feed) {
      return feed->out.carried<wire::Stem>(raw) || feed->out.carried<wire::Bodies>(raw);
    });
  }
  bool blames_its_hops() const { return leaf.relay->wants_reserve(network.time() + kPromised); }
  bool is_out(const RawTx& raw) const {
    return std::ranges::all_of(hubs, [&](const TestNode* hub) { return hub->has(raw); });
  }
  bool gets_out_in_time(const RawTx& raw) {
    EXPECT_TRUE(network.submit(leaf, raw));
    keep_talking(tuning::kLatestLaunch + 500ms);
    return is_out(raw);
  }

  std::vector<TestNode*> others = hubs;
  std::vector<TestLink*> hops;
  std::vector<TxId> swallowed;
};

// The network is busy, so that every source keeps talking.
struct BusySender : HeardSender {
  explicit BusySender(const Settings& kind = home()) : HeardSender(kind) { pass(4s); }

  void pass(Duration time) {
    for (; time > 0s; time -= 10ms, network.run(10ms)) {
      for (const std::uint64_t payer : {2, 3}) spread({spend(payer, nonce)});
      ++nonce;
    }
  }
};

}  // namespace larkspur::testing
