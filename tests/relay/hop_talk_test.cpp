// Hops that answer stems, and the further hops that their answers allow: relay/stem/hop_talk.hpp.
#include "tests/relay/heard_sender.hpp"

namespace larkspur::testing {
namespace {

bool launched_by_sender(const HeardSender& world, const RawTx& raw) {
  return std::ranges::any_of(
      world.feeds, [&](const TestLink* feed) { return feed->out.carried<wire::Bodies>(raw).has_value(); });
}

// Delivers a payment, and returns the hop that has thereby proved itself.
TestLink& prove_a_hop(HeardSender& world) {
  EXPECT_TRUE(world.gets_out_in_time(spend(1, 0)));
  return *stemmed_to(world.hops, spend(1, 0)).at(0);
}

TEST(HopTalk, AHopCountsStemsAtOnceAndThenForTwoSecondsAndOnlyForSendersThatKnowTheFeature) {
  HeardSender world;
  for (const wire::Features features : {wire::kTalking, wire::Features{}}) {
    TestLink& link =
        world.network.script(*world.others.back(), Direction::kInbound, 0, false, wire::kQuiet | features);
    world.network.run(1s);
    for (int stem = 0; stem < 100; ++stem) world.network.say(link, wire::Stem{{spend(2, 0)}, 1});
    world.network.run(5ms);
    EXPECT_EQ(link.out.all<wire::StemsTaken>().size(), features == 0 ? 0 : 1);
    world.network.run(4s);
    const auto words = link.out.all<wire::StemsTaken>();
    EXPECT_EQ(words.size(), features == 0 ? 0 : 1 + tuning::kTalkFor / tuning::kReviewInterval);
    EXPECT_TRUE(words.empty() || words.back().count == 100);
  }
}

TEST(HopTalk, AProvenHopThatLosesPowerBeforeOrAfterItsAnswerCostsUnderASecond) {
  for (const Duration lives : {0ms, 50ms}) {
    HeardSender world;
    TestLink& usual = prove_a_hop(world);
    world.corrupt(usual, std::nullopt);
    ASSERT_TRUE(world.network.submit(world.leaf, spend(2, 0)));
    world.network.run(lives);
    usual.back.frozen = true;
    world.keep_talking(800ms);
    EXPECT_TRUE(world.is_out(spend(2, 0)));
    EXPECT_FALSE(world.shown_to_a_peer(spend(2, 0)));
  }
}

TEST(HopTalk, AHopThatAnswersNoStemIsPassedOverThoughItKeepsItsLinkAlive) {
  HeardSender world;
  TestLink& usual = prove_a_hop(world);
  world.corrupt(usual, std::nullopt);
  usual.back.tamper = lose<wire::StemsTaken>;
  for (const std::uint64_t payer : {2, 3}) EXPECT_TRUE(world.gets_out_in_time(spend(payer, 0)));
  EXPECT_EQ(world.swallowed, std::vector{spend(2, 0).id()});
}

TEST(HopTalk, ASilenceOfTheSendersOwnLineStopsNoHopThoughPeersAreHeardFirstAfterIt) {
  HeardSender world;
  prove_a_hop(world);
  for (const auto& links : {world.feeds, world.hops}) {
    for (TestLink* link : links) link->out.frozen = link->back.frozen = true;
  }
  ASSERT_TRUE(world.network.submit(world.leaf, spend(2, 0)));
  world.network.run(700ms);
  for (TestLink* feed : world.feeds) feed->out.frozen = feed->back.frozen = false;
  world.keep_talking(600ms);
  for (TestLink* hop : world.hops) hop->out.frozen = hop->back.frozen = false;
  world.keep_talking(3s);
  EXPECT_TRUE(world.is_out(spend(2, 0)));
  EXPECT_EQ(stemmed_to(world.hops, spend(2, 0)).size(), 1);
}

TEST(FurtherHops, APaymentThatTwoHopsSwallowIsSoonLaunchedByAPeerAndNeverByItsSender) {
  HeardSender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.keep_talking(tuning::kFurtherHopsAfter - 100ms);
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
  world.keep_talking(700ms);
  EXPECT_TRUE(world.is_out(spend(1, 0)));
  world.keep_talking(kPromised);
  EXPECT_FALSE(launched_by_sender(world, spend(1, 0)));
  EXPECT_EQ(stemmed_to(world.feeds, spend(1, 0)).size(), 1);
}

TEST(FurtherHops, TheFirstIsAskedOnTimeThoughTheSecondHopsWaitEndsJustBefore) {
  Settings hasty = home();
  hasty.origin_embargo = 300ms;
  BusySender world(hasty);
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.pass(tuning::kFurtherHopsAfter + 50ms);
  EXPECT_TRUE(world.shown_to_a_peer(spend(1, 0)));
}

// How long the first of two black holes has a payment to itself.
Duration first_wait(BusySender& world) {
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  EXPECT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  Duration waited{};
  for (; world.swallowed.size() < 2 && waited < kPromised; waited += 10ms) world.pass(10ms);
  return waited;
}

TEST(SecondHop, ThatProvesItselfEarnsTheBlackHoleBeforeItNoPatience) {
  BusySender world;
  for (TestLink* hop : world.hops) world.corrupt(*hop, std::nullopt);
  for (std::uint64_t nonce = 0; nonce < 30; ++nonce) {
    ASSERT_TRUE(world.network.submit(world.leaf, spend(1, nonce)));
    world.pass(50ms);
    for (TestLink* hop : world.hops) {
      if (hop->out.all<wire::Stem>().empty()) hop->out.tamper = nullptr;
    }
  }
  world.pass(500ms);
  for (std::uint64_t nonce = 0; nonce < 30; ++nonce) EXPECT_TRUE(world.is_out(spend(1, nonce))) << nonce;
}

TEST(SecondHop, IsAskedLaterForPeersInAFarCornerOnlyIfNearlyAllAreThere) {
  for (const std::size_t far : {4, 5}) {
    BusySender world;
    for (TestLink* feed : std::span(world.feeds).first(far))
      world.network.say(*feed, wire::Status{false, 14});
    world.pass(1s);
    EXPECT_EQ(first_wait(world) < tuning::kOriginEmbargo + 100ms, far == 4);
  }
}

// The second hop says that it holds the payment, but that word is late.
TEST(FurtherHops, NeitherSourcesThatWithholdNorAHopsEarlierWordsDrawOne) {
  HeardSender world;
  for (TestLink* feed : world.feeds) {
    feed->back.tamper = [](const wire::Message& sent) {
      const auto* bodies = std::get_if<wire::Bodies>(&sent);
      return bodies != nullptr ? bodies->ends_a_request() : !std::holds_alternative<wire::Offer>(sent);
    };
  }
  ASSERT_TRUE(world.network.submit(world.leaf, spend(1, 0)));
  world.keep_talking(100ms);
  TestLink& second = *world.hops[world.hops[0]->out.carried<wire::Stem>(spend(1, 0)) ? 1 : 0];
  second.back.latency = 1500ms;
  for (int step = 0; step < 20; ++step, world.keep_talking(100ms)) {
    world.network.say(second, wire::KeepAlive{});
    world.network.say(second, wire::StemsTaken{0});
  }
  world.keep_talking(kPromised);
  EXPECT_TRUE(world.leaf.has(spend(1, 0)));
  EXPECT_FALSE(world.shown_to_a_peer(spend(1, 0)));
}

TEST(FurtherHops, NoCountThatTwoBlackHolesNameMakesTheSenderLaunchOrThePaymentLate) {
  for (const std::uint32_t count : {0U, 1U, 2U, UINT32_MAX}) {
    HeardSender world;
    for (TestLink* hop : world.hops) {
      world.corrupt(*hop, std::nullopt);
      hop->back.tamper = [count](wire::Message& message) {
        if (auto* word = std::get_if<wire::StemsTaken>(&message)) word->count = count;
        return true;
      };
    }
    EXPECT_TRUE(world.gets_out_in_time(spend(1, 0))) << count;
    EXPECT_FALSE(launched_by_sender(world, spend(1, 0))) << count;
  }
}

}  // namespace
}  // namespace larkspur::testing
