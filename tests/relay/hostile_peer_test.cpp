#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;

wire::Offer invented_ids(std::uint32_t first, std::size_t count) {
  wire::Offer offer;
  while (offer.short_ids.size() < count) offer.short_ids.push_back(ShortId{first++});
  return offer;
}

// Keeps a peer in good standing: it offers something worthless, and hands it over when asked.
void answer_a_decoy(TestNetwork& network, TestLink& link, std::uint64_t nonce) {
  const RawTx decoy = make({.nonce = nonce, .expiry = kToday});
  network.say(link, offer_of({decoy}));
  network.say(link, wire::Bodies{{decoy}});
}

TEST(HostilePeer, ManyInboundLinksThatOfferAndWithholdDelayATransactionByOneTimeout) {
  TestNetwork network;
  TestNode& victim = network.add(listening());
  TestNode& honest = network.add(listening());
  network.dial(victim, honest);
  const auto blockers = network.scripts(victim, kInbound, 16);
  network.run(kSettle);

  const RawTx wanted = payment(1);
  for (TestLink* blocker : blockers) network.say(*blocker, offer_of({wanted}));
  network.inject(honest, {wanted});
  const Time start = network.time();
  for (std::uint64_t nonce = 100; !victim.has(wanted) && network.time() < start + 60s; network.run(50ms)) {
    for (TestLink* blocker : blockers) answer_a_decoy(network, *blocker, nonce++);
  }
  EXPECT_LT(network.time() - start, kSettings.request_timeout + 400ms);
}

TEST(HostilePeer, OfferingAgainAndAgainDoesNotKeepAnHonestInboundPeerFromBeingAsked) {
  TestNetwork network;
  TestNode& victim = network.add(listening());
  TestNode& honest = network.add(listening());
  const auto blockers = network.scripts(victim, kInbound, 2);
  network.dial(honest, victim);
  network.run(kSettle);

  const RawTx wanted = payment(1);
  network.inject(honest, {wanted});
  const Time start = network.time();
  for (std::uint64_t nonce = 100; !victim.has(wanted) && network.time() < start + 60s; network.run(50ms)) {
    for (TestLink* blocker : blockers) {
      answer_a_decoy(network, *blocker, nonce++);
      network.say(*blocker, offer_of({wanted}));
    }
  }
  EXPECT_LT(network.time() - start, 2 * kSettings.request_timeout + 600ms);
}

TEST(HostilePeer, CannotGetAnHonestDiffuserDroppedByRacingItsPushes) {
  TestNetwork network;
  TestNode& framed = network.add(diffuser());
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
    for (int round = 0; round < 20; ++round) network.say(link, wire::Bodies{held});
    EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved);
  }
}

TEST(HostilePeer, AnInboundOneCannotMakeANodeSayThatItIsBehind) {
  TestNetwork network;
  TestNode& node = network.add(listening(), {payment(1)});
  network.dial(node, network.add(listening()));
  TestLink& liar = network.script(node, kInbound);
  network.run(kSettle);
  network.say(liar, invented_ids(0, wire::kMaxShortIds));
  for (int second = 0; second < 10; ++second) {
    network.say(liar, wire::Bodies{{payment(1)}});
    network.run(1s);
    ASSERT_TRUE(node.relay->status(network.now(node)).ready) << second;
  }
}

TEST(HostilePeer, MessagesThatAnswerNothingDoNotMakeUsLookThroughItsOffers) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.say(link, invented_ids(0, wire::kMaxShortIds));
  const std::size_t before = node.pool.lookups;
  for (int count = 0; count < 100; ++count) network.say(link, wire::Bodies{});
  EXPECT_EQ(node.pool.lookups, before);
}

TEST(HostilePeer, AnOfferThatRepeatsOneIdIsNotWorkedOnForEver) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Offer{.short_ids = std::vector(wire::kMaxShortIds, ShortId{7})});
  network.run(30s);
  const std::size_t before = node.pool.lookups;
  network.run(1s);
  EXPECT_EQ(node.pool.lookups, before);
}

TEST(HostilePeer, OneThatReadsRelayedStemsSlowlyDoesNotGetOurWalletsRefused) {
  TestNetwork network;
  Settings settings = home();
  settings.home_embargo = Delay::between(1min, 1min);  // or the stems would be overtaken by their fluff
  TestNode& node = network.add(settings);
  const auto peers = network.scripts(node, kOutbound, 2);
  network.run(kSettle);
  // Two peers, so the stems of the one go to the other.
  peers[1]->out.bytes_per_second = 20'000;
  node.disk_works = false;  // so no stem of our own is sent
  for (std::uint64_t round = 0; round < 10; ++round)
    network.say(*peers[0], wire::Stem{payments(round * 200, 200)});
  for (std::uint64_t nonce = 10'000; nonce < 10'040; ++nonce) {
    network.run(100ms);
    ASSERT_TRUE(network.submit(node, payment(nonce))) << nonce;
  }
}

TEST(HostilePeer, IsDroppedForWhatIsInvalidByAnyClockAndNothingOfItIsPassedOn) {
  const std::vector<RawTx> invalid{make({.signed_well = false}), make({.network = Network::kTest})};
  for (const RawTx& raw : invalid) {
    for (const wire::Message& message : std::vector<wire::Message>{wire::Stem{{raw}}, wire::Bodies{{raw}}}) {
      TestNetwork network;
      TestNode& node = network.add(stem_relay());
      const auto peers = network.scripts(node, kInbound, 2);
      network.say(*peers[0], message);
      network.run(kPromised);
      EXPECT_EQ(peers[0]->dropped, Drop::Why::kMisbehaved);
      EXPECT_TRUE(peers[1]->open);
      EXPECT_FALSE(peers[1]->out.carried<wire::Stem>(raw));
      EXPECT_EQ(node.pool.end(), 0);
    }
  }
}

TEST(HostilePeer, IsDroppedForASecondHelloForSilenceAndForEndlessSurveys) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  const auto peers = network.scripts(node, kInbound, 4);
  network.say(*peers[0], wire::Hello{});
  peers[1]->keeps_alive = false;
  for (int count = 0; count < 100; ++count) network.say(*peers[2], wire::GetSummary{});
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
  wire::GetFullIds question;
  for (const RawTx& raw : held) question.short_ids.push_back(raw.id().short_id());
  for (int count = 0; count < 20; ++count) network.say(link, question);
  EXPECT_TRUE(link.dropped);
}

TEST(HostilePeer, AFrozenOneHasABoundedAmountWaitingHoweverMuchItAsksOrIsSent) {
  TestNetwork network;
  Settings settings = stem_relay();
  settings.relay_embargo = Delay::between(1h, 1h);
  const auto held = payments(0, 4000);
  TestNode& node = network.add(settings, held);
  const auto peers = network.scripts(node, kInbound, 2);
  TestLink& frozen = *peers[0];
  frozen.out.frozen = true;
  wire::Request request;
  for (const RawTx& raw : held) request.short_ids.push_back(raw.id().short_id());
  for (std::uint64_t round = 1; round <= 100; ++round) {
    network.say(frozen, request);
    network.say(*peers[1], wire::Stem{payments(round * 10'000, 200)});
    network.run(10ms);
  }
  frozen.out.frozen = false;
  network.run(1s);
  // 8,192 positions and 1 MiB of stems, out of 120 MB asked for and 6 MB sent its way.
  EXPECT_LT(frozen.out.bytes, 8192 * 302 + (1 << 20) + 20'000);
  EXPECT_GT(frozen.out.bytes, 1 << 20);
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
  network.say(meddler, wire::Offer{.short_ids = {wanted.id().short_id()}, .checksum = 1});
  for (int count = 0; count < 100; ++count)
    network.say(meddler, invented_ids(count << 12, wire::kMaxShortIds));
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
  network.run(kSettings.origin_embargo.least - 100ms);  // its catch-up is over
  network.say(echo, wire::Bodies{{own}});
  ASSERT_TRUE(sender.has(own));
  if (crashes) {
    network.restart(sender);
    network.dial(sender, honest);
  }
  EXPECT_TRUE(network.run_until([&] { return honest.has(own); }, kPromised - kSettings.origin_embargo.least));
}

INSTANTIATE_TEST_SUITE_P(HomeOrPublicWithOrWithoutACrash, Echo,
                         ::testing::Combine(::testing::Bool(), ::testing::Bool()));

}  // namespace
}  // namespace larkspur::testing
