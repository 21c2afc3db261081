#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

const Settings kSettings;

TEST(Embargo, ARelayPassesAStemOnAtOnceAndFluffsItIfItIsSwallowed) {
  for (const Settings& settings : {home_relay(), stem_relay()}) {
    const Delay& embargo = settings.listens ? settings.relay_embargo : settings.home_embargo;
    Watched world(settings);
    for (const RawTx& raw : payments(1, 20)) {
      world.network.say(*world.peers[0], wire::Stem{{raw}});
      const Time start = world.network.time();
      const Duration held = world.await_fluff(raw);
      EXPECT_GE(held, embargo.least);
      EXPECT_LE(held, longest(embargo));
      EXPECT_EQ(stemmed_to(world.peers, raw).at(0)->out.carried<wire::Stem>(raw), start + 1ms);
      const auto pushed = [&](const TestLink* peer) {
        return peer->out.carried<wire::Bodies>(raw).has_value();
      };
      EXPECT_EQ(std::ranges::count_if(world.peers, pushed), settings.launch_pushes);
    }
  }
}

TEST(Embargo, AStemThatComesBackAsFluffIsNotLaunchedAgain) {
  for (const bool wary : {false, true}) {
    // Just before the embargo ends, the timer runs out while a wary node is waiting for announcers.
    for (const Duration after : {Duration(10ms), kSettings.relay_embargo.least - 10ms}) {
      Settings settings = stem_relay();
      settings.quarantine_share = wary ? 1 : 0;
      Watched world(settings);
      world.network.say(*world.peers[0], wire::Stem{{kSecret}});
      world.network.run(after);
      world.network.inject(world.node, {kSecret});
      world.network.run(kPromised);
      std::size_t handed = 0;
      for (const TestLink* peer : world.peers) {
        const std::size_t bodies = peer->out.all<wire::Bodies>().size();
        EXPECT_EQ(bodies + peer->out.all<wire::Offer>().size(), 1);
        handed += bodies;
      }
      EXPECT_EQ(handed, wary ? 1 : 0);
    }
  }
}

TEST(Embargo, AStemIsNotPassedOnWhenItRepeatsOnALinkOrIsAlreadyFluff) {
  Watched world(stem_relay());
  for (int repeat = 0; repeat < 3; ++repeat, world.network.run(10ms)) {
    world.network.say(*world.peers[0], wire::Stem{{kSecret, payment(1000)}});
  }
  EXPECT_EQ(stemmed_to(world.peers, kSecret).at(0)->out.all<wire::Stem>().size(), 1);
  EXPECT_TRUE(stemmed_to(world.peers, payment(1000)).empty());
}

TEST(Embargo, AStemOutlivesTheLinkThatBroughtIt) {
  Watched world(stem_relay());
  world.network.say(*world.peers[8], wire::Stem{{kSecret}});
  world.network.hang_up(*world.peers[8]);
  world.network.script(world.node, Direction::kInbound);
  world.await_fluff(kSecret, longest(kSettings.relay_embargo));
}

TEST(Embargo, OnePeersFloodOfStemsIsBoundedAndLeavesRoomForAnothers) {
  Watched world(stem_relay());
  for (std::uint64_t nonce = 10'000; nonce < 30'000; ++nonce) {
    world.network.say(*world.peers[8], wire::Stem{{make({.nonce = nonce, .size = layout::kMaxSize})}});
  }
  world.network.say(*world.peers[0], wire::Stem{{kSecret}});
  world.network.run(longest(kSettings.relay_embargo));
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  EXPECT_EQ(world.node.pool.count(), 100 + 1 + (16 << 20) / layout::kMaxSize);
}

TEST(OwnPayments, ASwallowedOneIsStemmedByOtherHopsInTurnAndOnlyThenFluffed) {
  for (const Settings& settings : {home(), listening()}) {
    Watched world(settings);
    world.network.submit(world.node, kSecret);
    world.await_fluff(kSecret, kPromised);
    std::vector<Time> attempts;
    for (const TestLink* hop : stemmed_to(world.peers, kSecret))
      attempts.push_back(*hop->out.carried<wire::Stem>(kSecret));
    ASSERT_EQ(attempts.size(), settings.restems + 1);
    attempts.push_back(world.network.time());
    for (std::size_t index = 1; index < attempts.size(); ++index) {
      EXPECT_GE(attempts[index] - attempts[index - 1], settings.origin_embargo.least);
      EXPECT_LE(attempts[index] - attempts[index - 1], longest(settings.origin_embargo));
    }
  }
}

TEST(OwnPayments, TheTextbookStemsOnceAndThenFluffs) {
  Watched world(home(design("textbook")));
  world.network.submit(world.node, kSecret);
  world.await_fluff(kSecret);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
}

TEST(OwnPayments, OneStaysInTheOutboxUntilThePoolHasItOnDisk) {
  Watched world(listening());
  world.network.submit(world.node, kSecret);
  world.network.run(10ms);
  world.node.disk_works = false;
  world.network.inject(world.node, {kSecret});
  world.network.run(kPromised);
  EXPECT_EQ(world.node.outbox.size(), 1);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  world.node.disk_works = true;
  world.network.run(longest(kSettings.origin_embargo));
  EXPECT_TRUE(world.node.outbox.empty());
}

TEST(OwnPayments, AFirstHopThatSwallowsThemIsSoonPassedOver) {
  TestNetwork network;
  TestNode& sender = network.add(home());
  TestLink& black_hole = network.script(sender, Direction::kOutbound);
  network.run(kSettle);
  network.submit(sender, payment(0));
  network.run(10ms);
  TestNode& honest = network.add(diffuser());
  network.dial(sender, honest);
  for (const RawTx& raw : payments(1, 6)) {
    network.run(kPromised);
    network.submit(sender, raw);
  }
  EXPECT_TRUE(network.run_until([&] { return honest.has(payments(0, 7)); }, 100ms));
  EXPECT_TRUE(black_hole.out.carried<wire::Stem>(payment(0)));
  EXPECT_FALSE(black_hole.out.carried<wire::Stem>(payment(6)));
}

TEST(Embargo, AStemThatItsFluffOvertookInTheQueueIsNotSent) {
  TestNetwork network;
  TestNode& sender = network.add(home());
  TestLink& link = network.script(sender, Direction::kOutbound);
  network.run(kSettle);
  link.out.frozen = true;
  network.submit(sender, payment(1));
  network.run(100ms);
  network.say(link, wire::Bodies{{payment(1)}});
  link.out.frozen = false;
  network.run(100ms);
  EXPECT_FALSE(link.out.carried<wire::Stem>(payment(1)));
}

TEST(OwnPayments, OneThatAWrongClockShutOutOfThePoolIsStemmedAgainAndAgain) {
  TestNetwork network;
  TestNode& sender = network.add(listening());
  network.inject(sender, {payment(0)});  // once that expires, its minute is closed
  network.submit(sender, payment(1));
  sender.clock_error = 40;
  network.run(3min);
  sender.clock_error = 0;
  const auto black_holes = network.scripts(sender, Direction::kOutbound, 2);
  network.run(kPromised);
  TestNode& honest = network.add(diffuser());
  network.dial(sender, honest);
  for (TestLink* link : black_holes) network.hang_up(*link);
  EXPECT_TRUE(network.run_until([&] { return honest.has(payment(1)); }, 30s));
}

}  // namespace
}  // namespace larkspur::testing
