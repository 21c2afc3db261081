#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;

// The blockers either sit on each request, or deny at once that they have it.
TEST(HostilePeer, InboundLinksThatOfferAndWithholdAgainAndAgainDelayATransactionByOneTimeoutAtMost) {
  for (const bool denies : {false, true}) {
    TestNetwork network;
    TestNode& victim = network.add(listening());
    TestNode& honest = network.add(listening());
    const auto blockers = network.scripts(victim, kInbound, 16);
    network.dial(honest, victim);
    network.run(kSettle);

    const RawTx wanted = payment(1);
    const Time start = network.time();
    for (; !victim.has(wanted) && network.time() < start + 60s; network.run(5ms)) {
      for (TestLink* blocker : blockers) {
        if (denies) answer_from(network, *blocker);
        network.say(*blocker, unasked(*blocker, {wanted}));
      }
      if (!honest.has(wanted)) network.inject(honest, {wanted});
    }
    EXPECT_LT(network.time() - start, kSettings.request_timeout + 400ms);
  }
}

TEST(HostilePeer, CannotGetAnHonestNodeDroppedByRacingItsLaunches) {
  TestNetwork network;
  TestNode& framed = network.add(listening());
  TestNode& judge = network.add(listening());
  network.dial(framed, judge);
  TestLink& attacker = network.script(framed, kInbound);
  network.run(kSettle);

  for (std::uint64_t round = 0; round < 20; ++round) {
    const auto batch = payments(round * 200, 200);
    network.say(attacker, wire::Stem{batch});
    network.inject(judge, batch);
    network.run(100ms);
  }
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(HostilePeer, CannotGetAReturningNodeDroppedByReplayingWhatItsPeersHaveLongHeld) {
  TestNetwork network;
  const auto old = payments(0, 20'000);
  TestNode& framed = network.add(listening());
  TestLink& link = network.dial(framed, network.add(listening(), old));
  link.back.frozen = true;  // so its catch-up has not begun
  TestLink& attacker = network.script(framed, kInbound);
  for (std::size_t first = 0; first < old.size(); first += 200, network.run(20ms))
    network.say(attacker, wire::Stem{payments(first, 200)});
  network.run(2s);
  EXPECT_GT(link.out.all<wire::Bodies>().size(), 0);
  EXPECT_GT(link.out.bytes, old.size() * 300);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(HostilePeer, IsDroppedForRepeatingBodies) {
  for (const Settings& settings : {home(), listening()}) {
    TestNetwork network;
    const auto held = payments(0, 100);
    TestNode& node = network.add(settings, held);
    network.scripts(node, kOutbound, 7);
    TestLink& link = network.script(node, settings.listens ? kInbound : kOutbound);
    while (link.open && link.back.bytes < (tuning::kMostSavedUp + tuning::kMostOverdrawn) * 105 / 100)
      network.say(link, wire::Bodies{held});
    EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved);
  }
}

TEST(HostilePeer, AnInboundOneCannotMakeANodeSayThatItIsBehind) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {payment(1)});
  network.dial(node, network.add(listening()));
  TestLink& liar = network.script(node, kInbound);
  network.run(kSettle);
  network.say(liar, invented_ids(0, wire::kMaxIds));
  for (int second = 0; second < 10; ++second) {
    network.say(liar, wire::Bodies{{payment(1)}});
    network.run(1s);
    ASSERT_TRUE(network.status(node).ready) << second;
  }
}

TEST(HostilePeer, MessagesThatAnswerNothingDoNotMakeUsLookThroughItsOffers) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.run(1s);
  network.say(link, invented_ids(0, wire::kMaxIds));
  ASSERT_GT(node.pool.lookups, 0);
  const std::size_t before = node.pool.lookups;
  for (int count = 0; count < 100; ++count) network.say(link, wire::Bodies{});
  EXPECT_EQ(node.pool.lookups, before);
}

TEST(HostilePeer, AnOfferThatRepeatsOneIdIsNotWorkedOnForEver) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.run(1s);
  network.say(link, wire::Offer{std::vector(wire::kMaxIds, ShortId{7})});
  network.run(30s);
  const std::size_t before = node.pool.lookups;
  network.run(1s);
  EXPECT_EQ(node.pool.lookups, before);
}

TEST(HostilePeer, OneThatReadsRelayedStemsSlowlyDoesNotGetOurWalletsRefused) {
  TestNetwork network;
  Settings settings = listening();
  lab::plug_in_embargo(settings,
                       Delay::between(1min, 1min));  // or the stems would be overtaken by their fluff
  TestNode& node = network.add(settings);
  TestLink& slow = network.script(node, kOutbound);
  TestLink& stemmer = network.script(node, kInbound);
  network.run(kSettle);
  slow.out.bytes_per_second = 20'000;
  node.disk_works = false;  // so no stem of our own is sent
  for (std::uint64_t round = 0; round < 10; ++round)
    network.say(stemmer, wire::Stem{payments(round * 200, 200), 1});
  for (std::uint64_t nonce = 10'000; nonce < 10'040; ++nonce) {
    network.run(100ms);
    ASSERT_TRUE(network.submit(node, payment(nonce))) << nonce;
  }
  EXPECT_FALSE(slow.out.all<wire::Stem>().empty());
}

TEST(HostilePeer, IsDroppedForWhatIsInvalidByAnyClockAndNothingOfItIsPassedOn) {
  const std::vector<RawTx> invalid{make({.signed_well = false}), make({.network = Network::kTest})};
  for (const RawTx& raw : invalid) {
    for (const wire::Message& message :
         std::vector<wire::Message>{wire::Stem{{raw}}, wire::Stem{{raw}, 1}, wire::Bodies{{raw}}}) {
      TestNetwork network;
      TestNode& node = network.add(listening());
      const std::array peers{&network.script(node, kInbound), &network.script(node, kOutbound)};
      network.say(*peers[0], message);
      network.run(kPromised);
      EXPECT_EQ(peers[0]->dropped, Drop::Why::kMisbehaved);
      EXPECT_TRUE(peers[1]->open);
      EXPECT_FALSE(peers[1]->out.carried<wire::Stem>(raw) || peers[1]->out.fluffed(raw));
      EXPECT_EQ(node.pool.end(), 0);
    }
  }
}

TEST(HostilePeer, IsDroppedForASecondHelloForSilenceAndForAnAnswerToNoRequest) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto peers = network.scripts(node, kInbound, 4);
  network.say(*peers[0], wire::Hello{});
  peers[1]->keeps_alive = false;
  network.say(*peers[2], answer_to({}));
  network.run(kSettings.dead_after - 1ms);
  EXPECT_TRUE(peers[1]->open);
  network.run(1s);
  EXPECT_EQ(peers[0]->dropped, Drop::Why::kMisbehaved);
  EXPECT_EQ(peers[1]->dropped, Drop::Why::kSilent);
  EXPECT_EQ(peers[2]->dropped, Drop::Why::kMisbehaved);
  EXPECT_TRUE(peers[3]->open);
}

TEST(HostilePeer, IsDroppedForProvokingAnswersThatItDoesNotRead) {
  TestNetwork network;
  const auto held = payments(0, 1000);
  TestNode& node = network.add(listening(), held);
  TestLink& link = network.script(node, kInbound);
  link.out.frozen = true;
  for (std::size_t asked = 0; asked <= tuning::kMostRequested; asked += held.size())
    network.say(link, request_for(held));
  EXPECT_TRUE(link.dropped);
}

TEST(HostilePeer, AFrozenOneHasABoundedAmountWaitingHoweverMuchItIsSent) {
  TestNetwork network;
  Settings settings = listening();
  lab::plug_in_embargo(settings, Delay::between(1h, 1h));
  const auto held = payments(0, 4000);
  TestNode& node = network.add(settings, held);
  TestLink& frozen = network.script(node, kOutbound);
  TestLink& stemmer = network.script(node, kInbound);
  frozen.out.frozen = true;
  network.say(frozen, wire::Subscribe{.push = wire::kAllSlices});
  network.say(frozen, request_for(held));
  for (std::uint64_t round = 1; round <= 100; ++round) {
    network.say(stemmer, wire::Stem{payments(round * 10'000, 200), 1});
    network.inject(node, payments(round * 10'000 + 200, 200));
    network.run(20ms);
  }
  network.run(tuning::kKeepingUp);
  frozen.out.frozen = false;
  network.run(1s);
  // What it asked for, 1 MiB out of 6 MB of stems, and the ids of another 6 MB.
  EXPECT_LT(frozen.out.bytes,
            held.size() * 302 + tuning::kMostStemQueueBytes + 20'000 * sizeof(ShortId) + 20'000);
  EXPECT_GT(frozen.out.bytes, tuning::kMostStemQueueBytes);
}

TEST(HostilePeer, CannotCancelARequestThatWasMadeOfAnotherPeer) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto peers = network.scripts(node, kInbound, 3);
  TestLink& honest = *peers[0];
  TestLink& meddler = *peers[1];
  TestLink& next = *peers[2];
  network.run(kSettle);
  const RawTx wanted = payment(1);
  network.say(honest, offer_of({wanted}));
  ASSERT_TRUE(network.run_until([&] { return honest.out.carried<wire::Request>(wanted).has_value(); }, 5s));

  network.say(meddler, offer_of({wanted}));
  network.say(meddler, answer_to({}));
  EXPECT_TRUE(meddler.dropped);
  // The request stands, since nobody else is asked until it lapses; and then the next in line still is.
  network.say(next, offer_of({wanted}));
  network.run(kSettings.request_timeout / 2);
  EXPECT_FALSE(next.out.carried<wire::Request>(wanted));
  network.run(kSettings.request_timeout);
  EXPECT_TRUE(next.out.carried<wire::Request>(wanted));
}

// The first hop swallows the stem, and shows the payment back to its sender alone.
class Echo : public ::testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(Echo, NeverEndsTheRelayingOfAnOwnPayment) {
  const auto [listens, crashes] = GetParam();
  TestNetwork network;
  TestNode& sender = network.add(listens ? listening() : home());
  TestNode& honest = network.add(listening());
  TestLink& echo = network.script(sender, kOutbound);
  network.run(kSettle);
  const RawTx own = payment(1);
  network.submit(sender, own);
  ASSERT_TRUE(network.run_until([&] { return echo.out.carried<wire::Stem>(own).has_value(); }, 1s));
  network.dial(sender, honest);
  network.run(kSettings.origin_embargo - 100ms);  // its catch-up is over
  network.say(echo, wire::Bodies{{own}});
  ASSERT_TRUE(sender.has(own));
  if (crashes) {
    network.restart(sender);
    network.dial(sender, honest);
  }
  EXPECT_TRUE(network.run_until([&] { return honest.has(own); }, kPromised - kSettings.origin_embargo));
}

INSTANTIATE_TEST_SUITE_P(HomeOrPublicWithOrWithoutACrash, Echo,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST(HostilePeer, ThatIsAboutToBeDroppedCostsNoOtherPeerItsMessage) {
  for (const wire::Message& message :
       std::vector<wire::Message>{wire::Bodies{{payment(1)}}, wire::Stem{{payment(1)}}}) {
    TestNetwork network;
    TestNode& node = network.add(listening());
    TestLink& honest = network.script(node, Direction::kOutbound);
    TestLink& stranger = network.script(node, Direction::kInbound, 77);
    while (stranger.open) network.say(stranger, wire::Bodies{std::vector(100, make({.expiry = kToday}))});
    // It comes back, and our own hello is charged to its old debt.
    node.relay->connected(network.now(node), stranger.near_id, {Direction::kInbound, AddressKey{77}});
    ASSERT_TRUE(node.relay->poll_transmit(network.now(node), stranger.near_id));
    network.say(honest, message);
    EXPECT_TRUE(node.has(payment(1)));
  }
}

TEST(HostilePeer, ThatStaysAliveAndNeverAnswersLosesItsLinkWithoutBlame) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto links = network.scripts(node, Direction::kOutbound, 3);  // owing a tally, a page and bodies
  links[1]->hears = [&](const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message))
      network.say(*links[1], wire::Tally{{{Draft{}.expiry, 1}}, {1}});
  };
  links[2]->hears = [&](const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message)) network.say(*links[2], wire::Tally{});
  };
  network.run(1s);
  network.say(*links[2], unasked(*links[2], {payment(1)}));
  network.run(110s);
  EXPECT_TRUE(network.nobody_was_dropped());
  network.run(15s);
  for (const TestLink* link : links) EXPECT_EQ(link->dropped, Drop::Why::kSilent);
}

TEST(SlowPeer, KeepsItsLinkForAsLongAsItsAnswerKeepsComing) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, Direction::kInbound);
  link.hears = [&](const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message)) network.say(link, wire::Tally{});
  };
  network.run(1s);
  network.say(link, unasked(link, payments(0, 3)));
  for (const RawTx& raw : payments(0, 3)) {
    network.run(100s);
    network.say(link, wire::Bodies{{raw}});
  }
  EXPECT_TRUE(link.open);
}

TEST(HostilePeer, OffersThatAllComeDueAtOnceAreNotAllLookedUpInOneTick) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.script(node, Direction::kOutbound);  // a pusher, so that offers wait
  const auto strangers = network.scripts(node, Direction::kInbound, 40);
  network.run(1s);
  const auto offered = payments(0, 4000);
  for (std::size_t index = 0; index < strangers.size(); ++index) {
    network.say(*strangers[index], offer_of(offered));
    network.say(*strangers[index], offer_of({payment(10'000 + index)}));
    strangers[index]->out.frozen = true;  // so only ticks do any work
  }
  network.inject(node, offered);
  for (int step = 0; step < 200; ++step) {
    node.pool.lookups = 0;
    network.run(1ms);
    ASSERT_LT(node.pool.lookups, 25'000);
  }
  for (TestLink* stranger : strangers) stranger->out.frozen = false;
  network.run(1ms);
  for (std::size_t index = 0; index < strangers.size(); ++index)
    EXPECT_TRUE(strangers[index]->out.carried<wire::Request>(payment(10'000 + index)));
}

}  // namespace
}  // namespace larkspur::testing
