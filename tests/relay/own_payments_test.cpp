// What a sender does until its payment is back: relay/stem/own_payments.hpp.
#include <gtest/gtest-spi.h>

#include "tests/relay/chained.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// How long after its first attempt the node sends the payment to a second peer.
Duration wait_for_second_attempt(Watched& world, const RawTx& raw) {
  world.network.run_until([&] { return world.given(raw).size() > 1; }, kPromised);
  return world.network.time() - stemmed_to(world.peers, raw).at(0)->out.carried<wire::Stem>(raw).value();
}

TEST(OwnPayments, ASwallowedOneIsStemmedByOtherHopsInTurnAndOnlyThenFluffed) {
  for (Settings settings : {home(), listening()}) {
    for (settings.restems = 0; settings.restems < tuning::kFirstHopsInUse; ++settings.restems) {
      Watched world(settings);
      world.network.submit(world.node, kSecret);
      world.await_fluff(kSecret, kPromised);
      std::vector<Time> attempts;
      for (const TestLink* hop : stemmed_to(world.peers, kSecret))
        attempts.push_back(*hop->out.carried<wire::Stem>(kSecret));
      ASSERT_EQ(attempts.size(), settings.restems + 1);
      attempts.push_back(world.network.time());
      for (std::size_t index = 1; index < attempts.size(); ++index) {
        const Duration wait = settings.origin_embargo + wait_for_hops(settings) +
                              (settings.listens && index == 1 ? tuning::kOriginPatience : 0s);
        EXPECT_GE(attempts[index] - attempts[index - 1], wait);
        EXPECT_LE(attempts[index] - attempts[index - 1],
                  wait + kSlack + (index + 1 == attempts.size() ? kProof : 0s));
      }
      EXPECT_EQ(world.given(kSecret), world.peers);
    }
  }
}

TEST(OwnPayments, OnePeersWordAddsALittleToTheWaitAndBetterSignsMakeItOutlastTheTallies) {
  enum class Sign : std::uint8_t { kDelivered, kTwoWords, kInThePool, kOneWord, kInboundPeer };
  using enum Sign;
  for (const Sign sign : {kDelivered, kTwoWords, kInThePool, kOneWord, kInboundPeer}) {
    SCOPED_TRACE(int(sign));
    Watched world(listening());
    if (sign == kDelivered) {
      world.pay(payment(2));
      world.bring_back(payment(2));
      world.network.run(1s);
    }
    TestLink& hop = world.pay(kSecret);
    TestLink& other = *world.peers[(world.index_of(&hop) + 1) % Watched::kOutbound];
    if (sign == kTwoWords) world.network.say(other, offer_of({kSecret}));
    if (sign == kTwoWords || sign == kOneWord) world.network.say(hop, offer_of({kSecret}));
    if (sign == kInThePool) world.network.say(hop, wire::Bodies{{kSecret}});
    if (sign == kInboundPeer) world.network.say(*world.peers[8], offer_of({kSecret}));
    // A public node is patient with any hop that is still there.
    if (sign != kDelivered) world.network.hang_up(hop);
    const Duration added = sign <= kInThePool ? tuning::kOriginPatience
                           : sign == kOneWord ? tuning::kWaitForWitness
                                              : 0s;
    const Duration waited = wait_for_second_attempt(world, kSecret);
    const Duration unknown_trip = hop.open ? 0ms : 175ms;
    const Duration expected = std::min(
        tuning::kLongestEmbargo, tuning::kOriginEmbargo + added + unknown_trip + wait_for_hops(listening()));
    EXPECT_GE(waited, expected);
    EXPECT_LE(waited, expected + kSlack);
  }
  EXPECT_GE(tuning::kOriginEmbargo + tuning::kOriginPatience, tuning::kTallyPeriod + tuning::kGrace);
}

// As when the second hop echoes it to the first, which then launches nothing, and spies slow its spread.
TEST(OwnPayments, APublicNodeShowsAPaymentThatIsSlowToComeBackToNoSecondHop) {
  Watched world(listening());
  world.pay(kSecret);
  world.network.run(tuning::kTallyPeriod + tuning::kGrace);
  world.bring_back(kSecret);
  world.network.run(kPromised);
  EXPECT_EQ(world.given(kSecret).size(), 1);
}

// Its first hop is a black hole. Its second is honest, but that one's next hop swallows the stem.
TEST(OwnPayments, APublicSenderOutlastsTheEmbargoOfItsSecondHop) {
  Watched sender(listening()), relay(listening());
  const TestLink* first = &sender.pay(kSecret);
  wait_for_second_attempt(sender, kSecret);
  std::vector<TestLink*> others = stemmed_to(sender.peers, kSecret);
  std::erase(others, first);
  const auto hops = static_cast<std::uint8_t>(hops_after(*others.at(0), kSecret));
  relay.network.say(*relay.peers[8], wire::Stem{{kSecret}, hops});
  const Duration by_sender = sender.await_fluff(kSecret), by_relay = relay.await_fluff(kSecret);
  EXPECT_GT(by_sender, by_relay);
}

// Brings a home node a hundred payments of others. For one in four, the pusher is silent if it `withholds`.
void feed(Watched& world, std::uint64_t first_nonce, bool withholds) {
  for (TestLink* peer : world.peers) {
    peer->hears = [&world, peer, first_nonce, answer = peer->hears](const wire::Message& message) {
      const auto* request = std::get_if<wire::Request>(&message);
      if (request == nullptr) return answer(message);
      std::vector<RawTx> asked = payments(first_nonce, 100);
      std::erase_if(asked, [&](const RawTx& raw) {
        return std::ranges::count(request->ids, raw.id().short_id()) == 0;
      });
      world.network.say(*peer, wire::Bodies{asked, wire::Bodies::Ends::kFreshRequest});
    };
  }
  for (std::size_t count = 0; const RawTx& raw : payments(first_nonce, 100)) {
    if (!withholds || ++count % 4 != 0) world.bring_back(raw);
    for (TestLink* peer : world.peers) {
      if (!Watched::pushes(*peer, raw)) world.network.say(*peer, offer_of({raw}));
    }
    world.network.run(5ms);
  }
  world.network.run(2 * tuning::kHomeOfferWait);
  ASSERT_TRUE(world.node.has(payments(first_nonce, 100)));
}

TEST(OwnPayments, AHomeNodeWaitsLongerWhileItsPushersHoldBackOtherPayments) {
  for (const auto& [withheld, recovered] : {std::pair{false, false}, {true, false}, {true, true}}) {
    Watched world(home());
    feed(world, 2000, withheld);
    if (recovered) feed(world, 3000, false);
    world.pay(kSecret);
    const Duration expected = tuning::kOriginEmbargo + wait_for_hops(home()) +
                              (withheld && !recovered ? tuning::kWaitForWitness : 0s);
    const Duration waited = wait_for_second_attempt(world, kSecret);
    EXPECT_GE(waited, expected);
    EXPECT_LE(waited, expected + kSlack);
  }
}

TEST(OwnPayments, AProvenHopThatGoesDownWithAPaymentIsNotWaitedForPatiently) {
  Watched world(home());
  world.pay(payment(2));
  world.bring_back(payment(2));
  world.network.run(1s);
  world.network.hang_up(world.pay(kSecret));
  EXPECT_LT(wait_for_second_attempt(world, kSecret), tuning::kOriginEmbargo + tuning::kWaitForWitness);
}

TEST(OwnPayments, APublicNodeWaitsAWholeRoundTripForAFarFirstHopsOwnLaunch) {
  constexpr Duration kFar = 300ms;
  Watched world(listening());
  const std::size_t hop = world.index_of(&world.pay(payment(2)));
  world.network.settle(world.node, {.confirmed = {payment(2).id()}});
  world.network.run(kSettle);
  world.restart();
  world.peers[hop]->out.latency = kFar;
  world.network.run(kSettle);
  ASSERT_EQ(&world.pay(kSecret), world.peers[hop]);
  EXPECT_GT(wait_for_second_attempt(world, kSecret),
            kFar + tuning::kRelayEmbargo + tuning::kLongestRelayTrip + tuning::kEmbargoPerHop);
}

TEST(OwnPayments, AFirstHopIsNotBlamedForTheTimeThatTheStemSpentInOurOwnQueue) {
  for (const bool thaws : {true, false}) {
    Watched world(home());
    for (TestLink* peer : world.peers) peer->out.frozen = true;
    world.network.submit(world.node, kSecret);
    world.network.run(tuning::kOriginEmbargo + tuning::kLookAgain);
    for (TestLink* peer : world.peers) peer->out.frozen = !thaws;
    world.network.run(tuning::kOriginEmbargo);
    EXPECT_EQ(world.given(kSecret).size(), thaws ? 1 : 0);
    EXPECT_FALSE(world.fluffed(kSecret));
    world.await_fluff(kSecret, (tuning::kRestems + 1) * tuning::kLongestEmbargo);
  }
}

TEST(OwnPayments, OneThatAPeerHasAnnouncedWaitsForSomeTallyToBeCheckedButNotBeyondThePromise) {
  for (const bool tallied : {true, false}) {
    Watched world(listening());
    for (TestLink* peer : world.peers) peer->hears = nullptr;
    TestLink& other = *world.peers[(world.index_of(&world.pay(kSecret)) + 1) % Watched::kOutbound];
    const Time sent_at = world.network.time();
    world.network.say(other, offer_of({kSecret}));
    world.network.run(tuning::kLongestEmbargo);
    EXPECT_EQ(world.given(kSecret).size(), 1);
    if (tallied) {
      world.give(other, {});
      world.network.say(other, wire::Tally{});
    }
    world.network.run(sent_at + tuning::kLatestLaunch - kSlack - world.network.time());
    EXPECT_EQ(world.given(kSecret).size() > 1, tallied);
    world.await_fluff(kSecret, sent_at + kPromised - tuning::kUsualSpread - world.network.time());
  }
}

TEST(OwnPayments, TheWaitGrowsWhenMostPeersAreFarApartButStaysWithinThePromise) {
  for (const std::size_t far : {4, 5}) {
    Watched world(home());
    for (TestLink* peer : world.outbound().first(far))
      world.network.say(*peer, wire::Status{false, UINT8_MAX});
    world.network.run(1s);
    world.pay(kSecret);
    const Duration waited = wait_for_second_attempt(world, kSecret);
    EXPECT_EQ(waited == tuning::kLongestEmbargo, far == 5);
    EXPECT_EQ(waited <= tuning::kOriginEmbargo + wait_for_hops(home()) + kSlack, far == 4);
    EXPECT_LT(waited + world.await_fluff(kSecret), kPromised - tuning::kUsualSpread);
  }
}

TEST(OwnPayments, TheWaitGrowsByTheQueueOnMostLinks) {
  constexpr Duration kQueue = 400ms;
  Watched world(home());
  world.queue_up(kQueue);
  world.pay(kSecret);
  EXPECT_GE(wait_for_second_attempt(world, kSecret), tuning::kOriginEmbargo + kQueue);
}

TEST(OwnPayments, OneThatTheSenderHasLaunchedIsBackOnOnePeersWord) {
  Watched world(listening());
  const TestLink& hop = world.pay(kSecret);
  world.await_fluff(kSecret, kPromised);
  EXPECT_TRUE(world.node.relay->relaying(kSecret.id()));
  world.network.say(*world.peers[world.index_of(&hop)], offer_of({kSecret}));
  EXPECT_FALSE(world.node.relay->relaying(kSecret.id()));
}

TEST(OwnPayments, ANodeWithFourPeersTakesTheWordOfTheTwoThatWereNotItsHops) {
  Watched world(listening());
  for (TestLink* peer : world.outbound().last(4)) world.network.hang_up(*peer);
  world.pay(kSecret);
  wait_for_second_attempt(world, kSecret);
  for (TestLink* peer : world.outbound()) world.network.say(*peer, wire::Bodies{{kSecret}});
  EXPECT_FALSE(world.node.relay->relaying(kSecret.id()));
}

TEST(OwnPayments, OneThatAFullPoolCannotTakeIsSoonStemmedAgain) {
  Settings settings = listening();
  settings.pool_bytes = 1 << 17;
  Watched world(settings);
  world.pay(kSecret);
  world.network.inject(world.node, payments(2000, 1000));
  world.network.run(kPromised / 2 + tuning::kOriginPatience);
  ASSERT_FALSE(world.fluffed(kSecret));
  std::size_t stems = 0;
  for (const TestLink* peer : world.outbound()) stems += peer->out.all<wire::Stem>().size();
  EXPECT_GT(stems, 2) << "a round has two";
}

TEST(OwnPayments, OneThatAFullPoolCannotTakeIsStemmedEverMoreSeldomUntilAHopGainsRoom) {
  Settings settings = listening();
  settings.pool_bytes = 1 << 17;
  Watched world(settings);
  world.pay(kSecret);
  world.network.inject(world.node, payments(2000, 1000));
  for (TestLink* peer : world.outbound()) world.network.say(*peer, wire::Status{.full = true});
  const auto stems = [&] {
    std::size_t count = 0;
    for (const TestLink* peer : world.outbound()) count += peer->out.all<wire::Stem>().size();
    return count;
  };
  world.network.run(100s);
  ASSERT_FALSE(world.fluffed(kSecret));
  const std::size_t before = stems();
  EXPECT_LE(before, 4 * 2) << "four rounds, of two hops each";

  world.network.say(*world.peers[0], wire::Status{.full = false});
  world.network.run(tuning::kUsualSpread + tuning::kLookAgain);
  EXPECT_GT(stems(), before);
}

TEST(OwnPayments, OneThatItsFirstHopBroughtIsBackOnceAnotherPeersTallyShowsIt) {
  Watched world(listening());
  world.pay(payment(2));
  world.bring_back(payment(2));
  TestNode& quiet = world.network.add(listening());
  quiet.address = AddressKey{99};
  TestLink& link = world.network.dial(world.node, quiet);
  link.back.tamper = [](wire::Message& sent) {
    const auto* bodies = std::get_if<wire::Bodies>(&sent);
    return bodies != nullptr ? bodies->ends != wire::Bodies::Ends::kNothing
                             : !std::holds_alternative<wire::Offer>(sent);
  };
  world.network.run(kSettle);

  TestLink& hop = world.pay(kSecret);
  world.network.say(hop, wire::Bodies{{kSecret}});
  EXPECT_TRUE(world.node.relay->relaying(kSecret.id()));
  world.network.inject(quiet, {kSecret});
  world.network.run(kPromised);
  ASSERT_FALSE(link.back.carried<wire::Inventory>(kSecret));
  EXPECT_TRUE(world.node.outbox.empty());
  EXPECT_EQ(world.given(kSecret), std::vector{&hop});
}

// Or a peer could name one id thousands of times, and tell from the time taken whether it is ours.
TEST(OwnPayments, AreNotLookedForInAnOfferThatIsOutOfOrder) {
  Watched world(listening());
  world.pay(kSecret);
  const auto offer_from_all = [&](const wire::Offer& offer) {
    for (TestLink* peer : world.outbound()) world.network.say(*peer, offer);
  };
  world.network.inject(world.node, {kSecret});
  const ShortId id = kSecret.id().short_id();
  offer_from_all({{id, ShortId{}, id}});
  EXPECT_TRUE(world.node.relay->relaying(kSecret.id()));
  offer_from_all({{ShortId{}, id, id}});
  EXPECT_FALSE(world.node.relay->relaying(kSecret.id()));
}

TEST(OwnPayments, ANodeWithOnePeerTakesThatPeersWord) {
  TestNetwork network;
  TestNode& sender = network.add(home());
  const TestLink& link = network.dial(sender, network.add(listening()));
  network.run(kSettle);
  network.submit(sender, kSecret);
  EXPECT_TRUE(network.run_until([&] { return sender.has(kSecret) && sender.outbox.empty(); }, 1s));
  EXPECT_FALSE(link.out.carried<wire::Bodies>(kSecret));
}

TEST(OwnPayments, TheSecondAttemptGoesToAnotherHopEvenIfTheirOrderHasChangedMeanwhile) {
  Watched world(listening());
  // Every first attempt is swallowed and every second comes back, while later payments still wait.
  const std::vector<RawTx> sent = payments(0, 60);
  for (const RawTx& next : sent) {
    ASSERT_TRUE(world.network.submit(world.node, next));
    world.network.run(100ms);
    for (const RawTx& raw : sent) {
      if (!world.fluffed(raw) && stemmed_to(world.peers, raw).size() == 2) world.bring_back(raw);
    }
  }
  ASSERT_TRUE(world.fluffed(sent[10]));
  for (const TestLink* peer : world.peers) {
    std::set<TxId> stemmed;
    for (const wire::Stem& stem : peer->out.all<wire::Stem>()) {
      for (const RawTx& raw : stem.transactions) EXPECT_TRUE(stemmed.insert(raw.id()).second);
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
  world.bring_back(kSecret);
  world.network.run(kPromised);
  EXPECT_EQ(world.node.outbox.size(), 1);
  EXPECT_EQ(stemmed_to(world.peers, kSecret).size(), 1);
  world.node.disk_works = true;
  world.network.run(tuning::kLookAgain + kSlack);
  EXPECT_TRUE(world.node.outbox.empty());
}

TEST(OwnPayments, OneThatAWrongClockShutOutOfThePoolIsStemmedAgainAndAgain) {
  TestNetwork network;
  TestNode& sender = network.add(listening());
  network.inject(sender, {payment(0)});  // once that expires, its minute is closed
  network.submit(sender, payment(1));
  sender.clock_error = 40;
  network.run(3min);
  sender.clock_error = 0;
  const auto black_holes = network.scripts(sender, kOutbound, 2);
  network.run(kPromised);
  TestNode& honest = network.add(listening());
  network.dial(sender, honest);
  for (TestLink* link : black_holes) network.hang_up(*link);
  EXPECT_TRUE(network.run_until([&] { return honest.has(payment(1)); }, 30s));
}

TEST(OwnPayments, APublicSenderWithQuietLinksGivesNoPeerAStemTwiceWhateverHeightsItNames) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.first_hop_wait = 0s})));
  node.relay->expect_hops(2);
  network.settle(node, funding(1, kRich));
  TestLink& peer = network.script(node, Direction::kOutbound, 0, true, wire::kDeclines);
  network.run(tuning::kFirstHopWait + 2s);
  ASSERT_TRUE(network.submit(node, spend(1, 0)));
  ASSERT_TRUE(network.run_until([&] { return !peer.out.all<wire::Stem>().empty(); }, kPromised));
  network.say(peer, wire::Height{1});
  network.run(1s);
  EXPECT_EQ(peer.out.all<wire::Stem>().size(), 1);
}

// It may spend funds from the block that the hop lacked, and a hop tells a public peer of no refusal.
TEST(OwnPayments, APublicSenderGivesItsHopTheStemAgainOnlyIfThatLackedItsNewestBlock) {
  for (const std::uint64_t hops_height : {0, 1}) {
    TestNetwork network;
    TestNode& node = network.add(chained());
    network.settle(node, funding(1, kRich));
    TestLink& hop = network.script(node, Direction::kOutbound, 0, true, wire::kDeclines);
    network.say(hop, wire::Height{hops_height});
    network.run(2s);
    ASSERT_TRUE(network.submit(node, spend(1, 0)));
    for (const std::uint64_t more : {1, 2}) {
      network.run(300ms);
      network.say(hop, wire::Height{hops_height + more});
    }
    network.run(300ms);
    EXPECT_EQ(hop.out.all<wire::Stem>().size(), hops_height == 0 ? 2 : 1);
  }
}

}  // namespace
}  // namespace larkspur::testing
