// Whom the relay asks for a missing transaction, and what hostile announcers can do about it.
#include <gmock/gmock.h>

#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;
constexpr Duration kSlack = 150ms;  // timers are rounded, and links have latency

wire::Offer short_offer(const RawTx& raw) { return {.short_ids = {raw.id().short_id()}}; }

Settings trusting() {
  Settings settings = listening();
  settings.quarantine_share = 0;
  return settings;
}

class Requests : public ::testing::Test {
 protected:
  bool asked(const TestLink& link) const { return link.out.carried<wire::Request>(wanted).has_value(); }
  // Offers `wanted` on that link, and returns how long it was until the node asked for it there.
  Duration wait_of(TestLink& honest, const std::function<void()>& meddle = [] {}) {
    network.say(honest, short_offer(wanted));
    const Time start = network.time();
    for (; !asked(honest) && network.time() < start + 30s; network.run(10ms)) meddle();
    return network.time() - start;
  }

  TestNetwork network;
  TestNode& node = network.add(trusting());
  const RawTx wanted = payment(1);
};

TEST_F(Requests, AStrangerThatHangsUpAndOffersAgainDelaysNobodyBeyondOneTimeout) {
  for (const Direction direction : {kOutbound, kInbound}) {
    TestLink& honest = network.script(node, direction);
    TestLink* censor = &network.script(node, kInbound);
    network.say(*censor, short_offer(wanted));
    const Duration waited = wait_of(honest, [&] {
      TestLink* next = &network.script(node, kInbound);
      network.say(*next, short_offer(wanted));
      network.hang_up(*std::exchange(censor, next));
    });
    EXPECT_LT(waited, kSettings.request_timeout + kSlack);
    network.hang_up(*censor);
    network.hang_up(honest);
  }
}

TEST_F(Requests, AHundredStrangersShareOneHeadStartOverAnOutboundPeer) {
  TestLink& honest = network.script(node, kOutbound);
  for (TestLink* censor : network.scripts(node, kInbound, 100)) network.say(*censor, short_offer(wanted));
  const Duration waited = wait_of(honest);
  EXPECT_GE(waited, kSettings.inbound_head_start);
  EXPECT_LT(waited, kSettings.inbound_head_start + kSlack);
}

TEST_F(Requests, AHundredStrangersShareOneTimeoutOverAnInboundPeer) {
  for (TestLink* censor : network.scripts(node, kInbound, 100)) network.say(*censor, short_offer(wanted));
  EXPECT_LT(wait_of(network.script(node, kInbound)), kSettings.request_timeout + kSlack);
}

TEST_F(Requests, WhenTheAskedPeerHangsUpAnOutboundAnnouncerIsAskedOnTheNextTimerStepAndInboundOnesAreNot) {
  TestLink& first = network.script(node, kOutbound);
  TestLink& inbound = network.script(node, kInbound);
  TestLink& outbound = network.script(node, kOutbound);
  for (TestLink* link : {&first, &inbound, &outbound}) network.say(*link, short_offer(wanted));
  network.run(100ms);
  EXPECT_FALSE(asked(outbound));
  network.hang_up(first);
  network.run(52ms);
  EXPECT_TRUE(asked(outbound));
  EXPECT_FALSE(asked(inbound));
}

TEST_F(Requests, OutboundPeersThatTakeTurnsToHangUpDelayNobodyBeyondFiveTimeouts) {
  TestLink* censor = &network.script(node, kOutbound);
  network.say(*censor, short_offer(wanted));
  const Duration waited = wait_of(network.script(node, kInbound), [&] {
    TestLink* next = &network.script(node, kOutbound);
    network.say(*next, short_offer(wanted));
    network.hang_up(*std::exchange(censor, next));
  });
  EXPECT_LT(waited, 5 * kSettings.request_timeout + kSlack);
}

TEST_F(Requests, APeerThatLeftARequestUnansweredLosesItsHeadStartEvenIfAnotherPeerDelivered) {
  TestLink& honest = network.script(node, kOutbound);
  TestLink& withholder = network.script(node, kInbound);
  const RawTx earlier = payment(2);
  network.say(withholder, offer_of({earlier}));
  network.say(honest, wire::Bodies{{earlier}});
  network.run(kSettings.request_timeout + kSlack);
  network.say(withholder, short_offer(wanted));
  EXPECT_LT(wait_of(honest), 20ms);
}

TEST_F(Requests, OffersThatHaveExpiredAtThePeerDoNotHoldUpLaterOnes) {
  TestNode& peer = network.add(trusting());
  TestLink& link = network.dial(node, peer);
  network.run(kSettle);
  for (std::uint32_t next = 0; next < 60'000;) {
    wire::Offer stale;
    while (stale.short_ids.size() < 3000) stale.short_ids.push_back(ShortId{next++});
    network.say(link, stale);
  }
  network.inject(peer, {wanted});
  EXPECT_TRUE(network.run_until([&] { return node.has(wanted); }, 2s));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Requests, APeerThatKeepsOfferingWhatItThenCannotFindIsAskedForLittleOfIt) {
  TestLink& link = network.dial(node, network.add(trusting()));
  for (std::uint32_t next = 0; next < 400'000; network.run(100ms)) {
    wire::Offer invented;
    while (invented.short_ids.size() < 3000) invented.short_ids.push_back(ShortId{next++});
    network.say(link, invented);
  }
  EXPECT_LT(link.out.bytes, 20'000) << "of 1,600,000 offered";
}

TEST_F(Requests, AnIdThatOneOfferRepeatsIsAskedForOnlyAFewTimes) {
  TestLink& link = network.script(node, kInbound);
  network.say(link, wire::Offer{.short_ids = std::vector(wire::kMaxShortIds, wanted.id().short_id())});
  network.run(kPromised);
  std::size_t ids = 0;
  for (const wire::Request& request : link.out.all<wire::Request>()) ids += request.short_ids.size();
  EXPECT_THAT(ids, ::testing::AllOf(::testing::Ge(1), ::testing::Le(3)));
}

TEST_F(Requests, OffersThatAreNeverHonouredCostAFewLookUpsForEachIdHoweverLongTheyStay) {
  constexpr std::size_t kLinks = 20;
  constexpr std::size_t kOffers = 4;
  std::uint32_t next = 0;
  for (TestLink* link : network.scripts(node, kInbound, kLinks)) {
    network.say(*link, wire::Subscribe{.offer = 1});
    for (std::size_t count = 0; count < kOffers; ++count) {
      wire::Offer offer{.short_ids = std::vector(wire::kMaxShortIds / 2, ShortId{7})};
      while (offer.short_ids.size() < wire::kMaxShortIds) offer.short_ids.push_back(ShortId{next++});
      network.say(*link, offer);
    }
  }
  for (std::uint64_t round = 0; round < 200; ++round) {
    network.inject(node, payments(1000 + round * 10, 10));
    network.run(100ms);
  }
  EXPECT_LT(node.pool.lookups, 3 * kLinks * kOffers * wire::kMaxShortIds);
}

TEST_F(Requests, AStrangersTimeoutOrHangUpCostsNoLookUpForTheOthersThatOfferedTheSameIds) {
  constexpr std::size_t kLinks = 100;
  wire::Offer offer;
  for (std::uint32_t id = 0; id < 64; ++id) offer.short_ids.push_back(ShortId{id});
  const std::vector<TestLink*> links = network.scripts(node, kInbound, kLinks);
  for (TestLink* link : links) {
    network.say(*link, offer);
    network.run(20ms);
  }
  for (TestLink* link : links) network.hang_up(*link);
  EXPECT_LT(node.pool.lookups, 3 * kLinks * offer.short_ids.size());
}

TEST_F(Requests, AfterATimeoutThePeerThatLastBroughtABodyIsAskedFirst) {
  const auto peers = network.scripts(node, kOutbound, 3);
  network.say(*peers[2], wire::Bodies{{payment(2)}});
  for (TestLink* link : peers) network.say(*link, short_offer(wanted));
  network.run(kSettings.request_timeout + kSlack);
  EXPECT_TRUE(asked(*peers[2]));
  EXPECT_FALSE(asked(*peers[1]));
}

TEST_F(Requests, APeerThatIsStillAnsweringEarlierOnesDoesNotTimeOut) {
  const auto peers = network.scripts(node, kOutbound, 2);
  const auto earlier = payments(2, 4);
  network.say(*peers[0], offer_of(earlier));
  for (TestLink* link : peers) network.say(*link, short_offer(wanted));
  for (const RawTx& raw : earlier) {
    network.run(500ms);
    network.say(*peers[0], wire::Bodies{{raw}});
  }
  EXPECT_FALSE(asked(*peers[1]));
}

// Each announcement is work to be done when its peer hangs up, which costs a stranger nothing.
TEST_F(Requests, AStrangerHasFewerAnnouncementsWaitingThanAnOutboundPeer) {
  wire::Offer all = short_offer(wanted);  // an offer is worked through from its end
  for (TestLink* link : network.scripts(node, kOutbound, 6)) {
    wire::Offer part;
    while (part.short_ids.size() < 200)
      part.short_ids.push_back(all.short_ids.emplace_back(static_cast<ShortId>(all.short_ids.size())));
    network.say(*link, part);
  }
  for (const Direction direction : {kInbound, kOutbound}) {
    TestLink& link = network.script(node, direction);
    network.say(link, all);
    network.run(10ms);
    EXPECT_EQ(asked(link), direction == kOutbound);
  }
}

TEST_F(Requests, APeerThatAnswersLateIsAskedForLessAtOnce) {
  TestLink& link = network.script(node, kOutbound);
  const auto all = payments(0, 1000);
  network.say(link, offer_of(all));
  network.run(500ms);
  network.say(link, wire::Bodies{{all.back()}});
  network.run(500ms);
  link.out.log.clear();
  network.say(link, wire::Bodies{payments(800, 199)});
  network.run(10ms);
  EXPECT_THAT(link.out.all<wire::Request>(), ::testing::IsEmpty());
}

TEST_F(Requests, APeerThatAnswersEverythingButOneDelaysItByOneTimeout) {
  const auto peers = network.scripts(node, kOutbound, 2);
  network.say(*peers[0], short_offer(wanted));
  std::uint64_t nonce = 2;
  const Duration waited = wait_of(*peers[1], [&] {
    network.say(*peers[0], offer_of({payment(nonce)}));
    network.say(*peers[0], wire::Bodies{{payment(nonce++)}});
  });
  EXPECT_LT(waited, kSettings.request_timeout + kSlack);
}

}  // namespace
}  // namespace larkspur::testing
