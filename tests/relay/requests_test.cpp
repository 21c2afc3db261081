// Whom the relay asks for a missing transaction, and what hostile announcers can do about it.
#include <gmock/gmock.h>

#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

const Settings kSettings;
constexpr Duration kSlack = 150ms;  // timers are rounded, and links have latency

class Requests : public ::testing::Test {
 protected:
  bool asked(const TestLink& link) const { return link.out.carried<wire::Request>(wanted).has_value(); }
  // Links that the node has said hello on, and asked for offers.
  std::vector<TestLink*> peers(Direction direction, std::size_t count) {
    auto made = network.scripts(node, direction, count);
    network.run(tuning::kReviewInterval + 1ms);
    return made;
  }
  TestLink& peer(Direction direction) { return *peers(direction, 1)[0]; }
  // Names `wanted` in the way that is acted on at once.
  void announce(TestLink& link) { network.say(link, unasked(link, {wanted})); }
  // Replaces the censor with a new link, which announces `wanted` before the old one goes.
  void take_turns(TestLink*& censor, Direction direction) {
    TestLink& next = network.script(node, direction);
    network.run(1ms);
    announce(next);
    network.hang_up(*std::exchange(censor, &next));
  }
  // Announces `wanted` on that link, and returns how long it was until the node asked for it there.
  Duration wait_of(TestLink& honest, const std::function<void()>& meddle = [] {}) {
    announce(honest);
    const Time start = network.time();
    for (; !asked(honest) && network.time() < start + 30s; network.run(10ms)) meddle();
    return network.time() - start;
  }

  TestNetwork network;
  TestNode& node = network.add(listening());
  const RawTx wanted = payment(1);
};

TEST_F(Requests, AnOfferIsLeftToThePushersForAMoment) {
  for (const Settings& settings : {home(), listening()}) {
    const Duration wait = settings.listens ? settings.public_offer_wait : settings.home_offer_wait;
    TestLink& link = network.script(network.add(settings), kOutbound);
    network.run(1s);
    network.say(link, offer_of({wanted, payment(2)}));
    network.run(wait - 1ms);
    EXPECT_FALSE(asked(link));
    network.say(link, wire::Bodies{{payment(2)}});
    network.run(tuning::kTimerStep + 2ms);
    EXPECT_TRUE(asked(link));
    EXPECT_EQ(ids_in<wire::Request>(link.out), 1);
  }
}

TEST_F(Requests, OneGoesToOnePeerAtATimeAndOthersAreAskedWhenItLapses) {
  const auto links = peers(kOutbound, 2);
  announce(*links[0]);
  const Duration waited = wait_of(*links[1]);
  EXPECT_GE(waited, kSettings.request_timeout);
  EXPECT_LT(waited, kSettings.request_timeout + kSlack);
  network.say(*links[1], answer_to({.ids = {wanted.id().short_id()}}, {wanted}));
  EXPECT_TRUE(node.has(wanted));
}

TEST_F(Requests, PeersThatTakeTurnsToOfferAndHangUpDelayNobodyBeyondOneTimeout) {
  for (const Direction of_censors : {kOutbound, kInbound}) {
    for (const Direction direction : {kOutbound, kInbound}) {
      TestLink& honest = peer(direction);
      TestLink* censor = &peer(of_censors);
      announce(*censor);
      EXPECT_LT(wait_of(honest, [&] { take_turns(censor, of_censors); }), kSettings.request_timeout + kSlack);
      network.hang_up(*censor);
      network.hang_up(honest);
    }
  }
}

TEST_F(Requests, AHundredStrangersDoNotMakeAnOutboundPeerWait) {
  TestLink& honest = peer(kOutbound);
  for (TestLink* censor : peers(kInbound, 100)) announce(*censor);
  EXPECT_LT(wait_of(honest), 20ms);
}

TEST_F(Requests, AHundredStrangersShareOneTimeoutOverAnInboundPeer) {
  TestLink& honest = peer(kInbound);
  for (TestLink* censor : peers(kInbound, 100)) announce(*censor);
  EXPECT_LT(wait_of(honest), kSettings.request_timeout + kSlack);
}

TEST_F(Requests, WhenTheAskedPeerHangsUpOrDeniesHavingItAnotherIsAskedWithinTwoTimerSteps) {
  for (const bool hangs_up : {false, true}) {  // two links lost beforehand would be an outage
    const auto links = peers(kOutbound, 2);
    for (TestLink* link : links) announce(*link);
    network.run(100ms);
    EXPECT_FALSE(asked(*links[1]));
    hangs_up ? network.hang_up(*links[0]) : network.say(*links[0], answer_to({}));
    network.run(2 * tuning::kTimerStep + 2ms);
    EXPECT_TRUE(asked(*links[1]));
    network.hang_up(*links[1]);
  }
}

TEST_F(Requests, APeerThatLeftOneUnansweredMakesNobodyWaitEvenIfAnotherPeerDelivered) {
  const auto links = peers(kOutbound, 2);
  network.say(*links[0], unasked(*links[0], {payment(2)}));
  network.say(*links[1], wire::Bodies{{payment(2)}});
  network.run(2 * kSettings.request_timeout + kSlack);
  announce(*links[0]);
  EXPECT_LT(wait_of(*links[1]), 20ms);
  EXPECT_TRUE(asked(*links[0]));
}

TEST_F(Requests, APeerThatAnswersEverythingButOneDelaysItByOneTimeout) {
  const auto links = peers(kOutbound, 2);
  std::uint64_t nonce = 2;
  announce(*links[0]);
  const Duration waited = wait_of(*links[1], [&] {
    network.say(*links[0], answer_to({}));
    network.say(*links[0], unasked(*links[0], {wanted, payment(nonce)}));
    network.say(*links[0], wire::Bodies{{payment(nonce++)}});
  });
  EXPECT_LT(waited, kSettings.request_timeout + kSlack);
  EXPECT_TRUE(links[0]->open);
}

TEST_F(Requests, OffersThatHaveExpiredAtThePeerDoNotHoldUpLaterOnes) {
  TestNode& other = network.add(listening());
  TestLink& link = network.dial(node, other);
  network.run(kSettle);
  for (std::uint32_t next = 0; next < 60'000; next += 3000) network.say(link, invented_ids(next, 3000));
  slip_in(other, wanted);
  network.run(1s);
  network.say(link, offer_of({wanted}));
  EXPECT_TRUE(network.run_until([&] { return node.has(wanted); }, kSettings.public_offer_wait + kSlack));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Requests, WhatAPeerKeepsOfferingAndThenCannotFindIsAskedForOutOfItsBudget) {
  TestLink& link = peer(kInbound);
  answer_from(network, link);
  for (std::uint32_t next = 0; next < 400'000; next += 3000, network.run(100ms))
    network.say(link, invented_ids(next, 3000));
  EXPECT_LT(link.out.bytes, (tuning::kMostSavedUp + 14 * tuning::kPublicAllowance) / 2)
      << "of 1,600,000 offered";
}

TEST_F(Requests, APeerThatDoesNotAnswerIsAskedForOneWindowAndNoMore) {
  TestLink& link = peer(kInbound);
  network.say(link, wire::Offer{std::vector(wire::kMaxIds, wanted.id().short_id())});
  network.say(link, invented_ids(0, wire::kMaxIds));
  network.run(kPromised);
  EXPECT_THAT(ids_in<wire::Request>(link.out),
              ::testing::AllOf(::testing::Ge(1), ::testing::Le(tuning::kFirstRequestWindow)));
}

TEST_F(Requests, OffersThatAreNeverHonouredCostAFewLookUpsForEachIdHoweverLongTheyStay) {
  constexpr std::size_t kLinks = 20;
  constexpr std::size_t kOffers = 4;
  std::uint32_t next = 0;
  for (TestLink* link : peers(kInbound, kLinks)) {
    network.say(*link, wire::Subscribe{.offer = 1});
    for (std::size_t count = 0; count < kOffers; ++count, next += wire::kMaxIds) {
      wire::Offer offer = invented_ids(next, wire::kMaxIds / 2);
      offer.ids.resize(wire::kMaxIds, ShortId{7});
      network.say(*link, offer);
    }
  }
  for (std::uint64_t round = 0; round < 200; ++round) {
    network.inject(node, payments(1000 + round * 10, 10));
    network.run(100ms);
  }
  EXPECT_LT(node.pool.lookups, 3 * kLinks * kOffers * wire::kMaxIds);
}

TEST_F(Requests, AnIdThatManyStrangersOfferCostsAFewLookUpsForEachWhateverTheOthersDo) {
  constexpr std::size_t kLinks = 100;
  const wire::Offer offer = invented_ids(0, 64);
  const std::vector<TestLink*> links = peers(kInbound, kLinks);
  for (TestLink* link : links) {
    network.say(*link, offer);
    network.run(20ms);
  }
  for (TestLink* link : links) network.hang_up(*link);
  // One when it is offered, and one at each timer step for as long as it waits.
  const std::size_t each = 2 + kSettings.request_timeout / tuning::kTimerStep;
  EXPECT_LT(node.pool.lookups, each * kLinks * offer.ids.size());
}

TEST_F(Requests, APeerCanMakeUsKeepOnlySoManyOfItsOffers) {
  TestLink& link = peer(kInbound);
  for (std::uint32_t next = 0; next < 10 * tuning::kMostOfferedIds; next += wire::kMaxIds)
    network.say(link, invented_ids(next, wire::kMaxIds));
  answer_from(network, link);
  network.run(kPromised);
  EXPECT_NEAR(ids_in<wire::Request>(link.out), tuning::kMostOfferedIds, wire::kMaxIds);
}

TEST_F(Requests, OffersThatWereNotInvitedAreIgnored) {
  peers(kOutbound, tuning::kEnoughOutbound);
  TestLink& stranger = peer(kInbound);
  network.say(stranger, offer_of({wanted}));
  network.run(kPromised);
  EXPECT_FALSE(asked(stranger));
}

TEST_F(Requests, APeerThatAnswersLateIsAskedForLessAtOnceAndAPromptOneForMore) {
  const auto size_after_a_while = [&](Duration queue) {
    TestLink& link = peer(kInbound);
    answer_from(network, link);
    network.say(link, invented_ids(0, 1));
    network.run(1s);  // the round trip has been measured
    link.out.latency += queue;
    network.say(link, invented_ids(0, wire::kMaxIds));
    network.run(5s);
    network.hang_up(link);
    return link.out.all<wire::Request>().at(8).ids.size();
  };
  EXPECT_LT(size_after_a_while(2 * tuning::kLongestQueue), tuning::kFirstRequestWindow / 4);
  EXPECT_GT(size_after_a_while(0ms), tuning::kFirstRequestWindow);
}

TEST_F(Requests, APeerThatHasWithheldWhatItOfferedKeepsNobodyWaitingTheNextTime) {
  const auto links = peers(kOutbound, 2);
  network.say(*links[0], offer_of({payment(2)}));
  network.run(kSlack);
  network.say(*links[0], answer_to({}));
  announce(*links[0]);
  EXPECT_LT(wait_of(*links[1]), 20ms);
}

TEST_F(Requests, JustAfterAnOutageThreePeersAreAskedAtOnceAndNoMore) {
  for (TestLink* lost : peers(kOutbound, tuning::kOutageLinks)) network.hang_up(*lost);
  const auto links = peers(kOutbound, 5);
  for (TestLink* link : links) announce(*link);
  network.run(20ms);
  EXPECT_EQ(std::ranges::count_if(links, [&](const TestLink* link) { return asked(*link); }), 3);
}

}  // namespace
}  // namespace larkspur::testing
