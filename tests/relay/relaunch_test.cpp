// The first steps of a fluff, which wait for no timer: `Feed::relaunch`.
#include <set>

#include "relay/fluff/exchange/feed.hpp"
#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

struct Relaunch : ::testing::Test {
  using Step = wire::Bodies::Ends;

  TestLink& peer(Direction direction, wire::Features features = wire::kRelaunching) {
    return network.script(node, direction, 0, true, features);
  }
  void bring(std::vector<RawTx> bodies, Step step) {
    network.say(launcher, wire::Bodies{std::move(bodies), step});
    network.run(1s);
  }
  static std::vector<Step> steps_to(const TestLink& link) {
    std::vector<Step> steps;
    for (const wire::Bodies& bodies : link.out.all<wire::Bodies>())
      steps.insert(steps.end(), bodies.transactions.size(), bodies.ends);
    return steps;
  }

  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& launcher = peer(Direction::kInbound);
  TestLink& next = peer(Direction::kOutbound);
};

TEST_F(Relaunch, GoesTwoStepsAndOnlyToOutboundPeers) {
  const TestLink& stranger = peer(Direction::kInbound);
  std::uint64_t nonce = 0;
  for (const Step step : {Step::kLaunch, Step::kRelaunch, Step::kLastRelaunch, Step::kNothing})
    bring({payment(nonce++)}, step);
  EXPECT_EQ(node.pool.count(), 4U);
  EXPECT_EQ(steps_to(next), (std::vector{Step::kRelaunch, Step::kLastRelaunch}));
  EXPECT_TRUE(steps_to(stranger).empty());
}

TEST_F(Relaunch, IsAPlainBodyToAPeerWithoutTheFeature) {
  const TestLink& older = peer(Direction::kOutbound, 0);
  bring({payment(1)}, Step::kLaunch);
  EXPECT_EQ(steps_to(older), std::vector{Step::kNothing});
}

TEST_F(Relaunch, ASenderThatAnswersAnEchoMarksItsCopiesAsAnyLauncherDoes) {
  const TestLink& other = peer(Direction::kOutbound);
  const TestLink& third = peer(Direction::kOutbound);
  ASSERT_TRUE(network.submit(node, payment(1)));
  bring({payment(1)}, Step::kNothing);
  network.run(kPromised);
  std::set<Step> steps;
  for (const TestLink* link : {&std::as_const(next), &other, &third})
    std::ranges::copy(steps_to(*link), std::inserter(steps, steps.end()));
  EXPECT_EQ(steps, std::set{Step::kLaunch});
}

TEST_F(Relaunch, IsNotMadeOfWhatThePoolHeld) {
  bring({payment(1)}, Step::kNothing);
  bring({payment(1)}, Step::kLaunch);
  EXPECT_TRUE(steps_to(next).empty());
}

TEST_F(Relaunch, IsRationedThoughAPeerCallsEverythingALaunch) {
  for (std::uint64_t first = 0; first < 3200; first += 100) {
    network.inject(node, payments(first, 10));  // or it would seem to be near every launcher
    bring(payments(first + 10, 90), Step::kLaunch);
  }
  EXPECT_EQ(node.pool.count(), 3200U);
  EXPECT_EQ(steps_to(next).size(), 3200 / tuning::kEntriesPerRelaunch + tuning::kRelaunchBurst);
}

TEST_F(Relaunch, StopsWhileLaunchesBringNearlyAll) {
  for (std::uint64_t first = 0; first < 1000; first += 100) bring(payments(first, 100), Step::kLaunch);
  const std::size_t so_far = steps_to(next).size();
  bring(payments(1000, 100), Step::kLaunch);
  EXPECT_EQ(steps_to(next).size(), so_far);
}

TEST_F(Relaunch, ALaunchCrossesOnlyTheOutboundLinkOfAPairAndNoAliasCanTakeThatAway) {
  TestLink& same = peer(Direction::kInbound);
  TestLink& other = peer(Direction::kInbound);
  TestLink& copycat = peer(Direction::kOutbound);
  for (TestLink* link : {&next, &same, &copycat}) network.say(*link, wire::Alias{7});
  network.say(other, wire::Alias{8});
  const auto launch = [&](std::uint64_t nonce) {
    network.say(launcher, wire::Stem{{payment(nonce)}, 0});
    network.run(100ms);
  };
  launch(1);
  for (const TestLink* link : {&next, &other, &copycat, &launcher}) EXPECT_EQ(steps_to(*link).size(), 1);
  EXPECT_TRUE(steps_to(same).empty());
  for (TestLink* link : {&next, &copycat}) network.hang_up(*link);
  launch(2);
  EXPECT_EQ(steps_to(same).size(), 1);
}

TEST_F(Relaunch, OnlyPublicNodesTellEachOtherAnAliasAndEachRunHasItsOwn) {
  TestNode& at_home = network.add(home());
  const TestLink& from_home = network.dial(at_home, node);
  network.run(100ms);
  EXPECT_TRUE(from_home.out.all<wire::Alias>().empty() && from_home.back.all<wire::Alias>().empty());
  const std::uint64_t alias = next.out.all<wire::Alias>().at(0).number;
  EXPECT_EQ(launcher.out.all<wire::Alias>().at(0).number, alias);
  network.restart(node);
  const TestLink& later = peer(Direction::kOutbound);
  network.run(100ms);
  EXPECT_NE(later.out.all<wire::Alias>().at(0).number, alias);
}

// As when several timers of one stem run out, on a node whose upload has no room for spare copies.
TEST(SpareCopies, ThatFindNoRoomAreOfferedInsteadOnlyOnce) {
  const Settings settings = listening();
  const PeerId peer{0};
  Time now{};
  NaivePool pool;
  const Arrivals arrivals(now, 0);
  Random random({1});
  Links links(settings);
  Budgets budgets(now, settings, pool, links);
  Feed feed({settings, pool, arrivals, random, links, budgets});
  links.open(now, peer, {Direction::kOutbound, AddressKey{1}}, 0);
  budgets.connected(peer);
  feed.connected(now, peer);
  pool.append(Transaction::checked_earlier(payment(1)), true);
  feed.subscribe(now, peer, {.offer = wire::kAllSlices});
  int offers = 0;
  for (int launch = 0; launch < 3; ++launch) {
    feed.hand_over(peer, 0, now + 1s);
    EXPECT_FALSE(feed.poll_handed_over(now += 2s, peer, true));
    offers += feed.poll_subscription(now, peer) ? 1 : 0;
  }
  EXPECT_EQ(offers, 1);
}

}  // namespace
}  // namespace larkspur::testing
