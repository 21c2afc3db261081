// Each test runs two worlds that differ in one secret, and compares all that spies could see of them.
#include "proxied/key_routes.hpp"
#include "tests/proxied/proxied_node.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

const RawTx kPaid = spend(1, 0);
const RawTx kRival = spend(1, 0, 1);

// `pay` gives the node's wallet a payment in one world, and does nothing in the other.
using Pay = std::function<void(const RawTx&)>;
struct Story {
  std::string name;
  std::function<void(ProxiedNode&, const Pay&)> happens;
};

// What a spy can ask about a payment.
void probe(ProxiedNode& world) {
  for (TestLink* peer : {world.peers.front(), world.peers.back()}) {
    world.network.say(*peer, wire::Request{.ids = {kPaid.id().short_id()}});
    world.network.say(*peer, wire::GetTally{.whole = true});
    world.run(100ms);
  }
}

const std::vector<Story> kStories = {
    {"it never comes back", [](ProxiedNode& world, const Pay&) { world.run(35s); }},
    {"it comes back", [](ProxiedNode& world, const Pay&) { world.bring_back(kPaid); }},
    {"it comes back late",
     [](ProxiedNode& world, const Pay&) {
       world.run(11s);
       world.bring_back(kPaid);
     }},
    {"it is only offered",
     [](ProxiedNode& world, const Pay&) {
       for (TestLink* peer : world.peers) world.network.say(*peer, offer_of({kPaid}));
     }},
    {"one peer echoes it",
     [](ProxiedNode& world, const Pay&) {
       world.give(*world.peers[7], {kPaid});
       world.run(3s);
     }},
    {"a peer stems it",
     [](ProxiedNode& world, const Pay&) { world.network.say(*world.peers.back(), wire::Stem{{kPaid}, 1}); }},
    {"a visitor brings it",
     [](ProxiedNode& world, const Pay&) { world.node.relay->receive_visit(world.now(), {{kPaid}, 0}); }},
    {"rivals come first",
     [](ProxiedNode& world, const Pay&) {
       for (const RawTx& raw : {kRival, spend(1, 0, 2), kPaid}) world.bring_back(raw);
     }},
    {"the wallet repeats it, overspends and is refused",
     [](ProxiedNode& world, const Pay& pay) {
       for (const RawTx& raw : spends(1, 0, 30)) pay(raw);
       world.bring_back(kPaid);
       world.run(100ms);
       for (const RawTx& raw : {kPaid, kRival}) pay(raw);
     }},
    {"the pool fills up",
     [](ProxiedNode& world, const Pay&) {
       world.network.settle(world.node, funding(2, kRich));
       for (const RawTx& raw : spends(2, 0, 200)) world.bring_back(raw);
       world.bring_back(kPaid);
     }},
    {"the proxy goes down",
     [](ProxiedNode& world, const Pay& pay) {
       world.own->proxy_tested(world.now(), false);
       pay(spend(1, 1));
       world.run(20s);
     }},
    {"the node restarts", [](ProxiedNode& world, const Pay&) { world.restart_all(); }},
    {"a block confirms it unseen, and is dropped",
     [](ProxiedNode& world, const Pay&) {
       world.network.settle(world.node, confirming({kPaid}, funding(1, 9000, 1)));
       world.run(5s);
       probe(world);
       world.network.drop_blocks(world.node, 1);
     }},
    {"a block confirms its rival, and is dropped",
     [](ProxiedNode& world, const Pay&) {
       world.network.settle(world.node, confirming({kRival}, funding(1, 9000, 1)));
       world.run(2s);
       world.network.drop_blocks(world.node, 1);
     }},
};

enum class Way : std::uint8_t { kNone, kProxy, kDirect };

auto on_the_direct_links(Settings settings, const Story& story, Way way) {
  settings.pool_bytes = 80'000;
  ProxiedNode world(chained(settings));
  const std::vector<TestLink*> first_peers = world.peers;
  world.network.settle(world.node, funding(1, 10'000));
  const Pay pay = [&](const RawTx& raw) {
    if (way == Way::kProxy) world.submit(raw);
    if (way == Way::kDirect) world.network.submit(world.node, raw);
  };
  pay(kPaid);
  world.run(300ms);
  EXPECT_EQ(world.carrying(kPaid).empty(), way != Way::kProxy);
  probe(world);
  story.happens(world, pay);
  world.run(6s);
  probe(world);
  std::vector<std::vector<std::pair<Time, Bytes>>> heard;
  for (const auto& peers : {first_peers, world.peers}) {
    for (const TestLink* peer : peers) heard.push_back(transcript(*peer));
  }
  return heard;
}

TEST(TwoWorlds, NoByteOrMomentOnTheDirectLinksDependsOnWhoseThePaymentIs) {
  for (const Settings& settings : {home(), listening()}) {
    for (const Story& story : kStories) {
      SCOPED_TRACE(story.name);
      const auto anothers = on_the_direct_links(settings, story, Way::kNone);
      EXPECT_TRUE(on_the_direct_links(settings, story, Way::kProxy) == anothers);
      // Without the proxy the same comparison tells them apart.
      EXPECT_FALSE(on_the_direct_links(settings, story, Way::kDirect) == anothers);
    }
  }
}

// The visits for 20 payments of one key, of which number `n` comes back after `takes(n)`.
std::vector<Visited> through_the_proxy(const std::function<Duration(std::uint64_t)>& takes) {
  ProxiedNode world;
  world.fails = [](const Destination& to) {
    const auto* address = std::get_if<NetAddress>(&to);
    return address != nullptr && address->ip[13] % 2 == 0 ? std::optional(VisitFailure::kNoAnswer)
                                                          : std::nullopt;
  };
  for (Duration at{}; at < 25s; at += 100ms) {
    for (std::uint64_t number = 0; number < 20; ++number) {
      const Duration sent_at = number * 300ms;
      if (at == sent_at) world.submit(payment(number));
      if (at == sent_at + takes(number)) world.bring_back(payment(number));
    }
    world.run(100ms);
  }
  EXPECT_TRUE(world.outbox.empty());
  return world.visits;
}

TEST(TwoWorlds, NoVisitDependsOnHowSoonPaymentsComeBackWhileTheyAreInTime) {
  const auto prompt = through_the_proxy([](auto) { return 100ms; });
  EXPECT_TRUE(through_the_proxy([](auto) { return KeyRoutes::kPatience - 100ms; }) == prompt);
  EXPECT_TRUE(through_the_proxy([](auto number) { return (1 + number % 4) * 900ms; }) == prompt);
}

TEST(TwoWorlds, AfterAKeysFirstFewPaymentsNoDelayShowsAtAll) {
  const auto later_ones_slow = [](auto number) {
    return number >= KeyRoutes::kPaymentsThatMayWiden ? 9s : 1s;
  };
  EXPECT_TRUE(through_the_proxy(later_ones_slow) == through_the_proxy([](auto) { return 1s; }));
}

TEST(TwoWorlds, OnlyTheFirstOverduePaymentOfAKeyShows) {
  const auto only_the_third = through_the_proxy([](auto number) { return number == 2 ? 5s : 1s; });
  EXPECT_FALSE(through_the_proxy([](auto) { return 1s; }) == only_the_third);
  EXPECT_TRUE(through_the_proxy([](auto number) { return number >= 2 ? 9s : 3s; }) == only_the_third);
  EXPECT_TRUE(through_the_proxy([](auto number) { return number % 3 == 2 ? 7s : 2s; }) == only_the_third);
}

}  // namespace
}  // namespace larkspur::testing
