#include <gtest/gtest.h>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

constexpr std::size_t kHeavy = 6000;

void edit_pulses(Pipe& pipe, const std::function<void(wire::Pulse&)>& edit) {
  pipe.tamper = [edit](wire::Message& message) {
    if (auto* pulse = std::get_if<wire::Pulse>(&message)) edit(*pulse);
    return true;
  };
}

void feign_lag(Star& star, std::size_t hubs) {
  for (TestLink* feed : std::span(star.feeds).first(hubs))
    edit_pulses(feed->back, [](wire::Pulse& pulse) { pulse = {.rate = UINT32_MAX, .lag = UINT8_MAX}; });
}

// How many of the leaf's 200 payments a second are refused.
int refused_under(Star& star, std::size_t load) {
  int refused = 0;
  for (int step = 0; step < 100; ++step) {
    star.load(20ms, load);
    for (int each = 0; each < 4; ++each)
      refused += star.network.submit(star.leaf, payment(star.nonce++)) ? 0 : 1;
  }
  return refused;
}

wire::Pulse last_pulse(const Pipe& pipe) {
  const auto all = pipe.all<wire::Pulse>();
  return all.at(all.size() - 1);
}

class Pulses : public OfEitherKind {};
INSTANTIATE_TEST_SUITE_P(HomeAndPublic, Pulses, ::testing::Bool());

TEST_P(Pulses, OfHalfThePeersGetNoWalletRefusedButThoseOfMostDo) {
  for (const std::size_t lagging : {2, 3}) {
    Star star(kind(), 4);
    feign_lag(star, lagging);
    EXPECT_EQ(refused_under(star, kHeavy) > 0, lagging == 3);
  }
}

TEST_P(Pulses, AreNotSentAtThePeakAndLiesThenCountForNothing) {
  Star star(kind(), 3);
  for (TestLink* feed : star.feeds) {
    star.leaf.relay->receive(star.network.now(star.leaf), feed->near_id,
                             wire::Pulse{.rate = UINT32_MAX, .lag = UINT8_MAX});
  }
  EXPECT_EQ(refused_under(star, tuning::kPeakRate - 200), 0);
  for (const TestLink* feed : star.feeds) EXPECT_TRUE(feed->back.all<wire::Pulse>().empty());
}

TEST(Overloaded, ANodeRefusesANewPaymentBeforeItsSignatureButStillAnswersARepeat) {
  Star star(home(), 3);
  feign_lag(star, 3);
  const RawTx first = payment(2'000'000);
  ASSERT_TRUE(star.network.submit(star.leaf, first));
  star.load(1s, kHeavy);
  for (const RawTx& raw : payments(1'000'000, 100)) std::ignore = star.network.submit(star.leaf, raw);
  const RawTx genuine = payment(3'000'000);
  Bytes forged(genuine.bytes().begin(), genuine.bytes().end());
  forged.back() ^= 1;
  EXPECT_EQ(answer(star.network, star.leaf, larkspur_tx(forged)), "queue-full");
  EXPECT_TRUE(star.network.submit(star.leaf, first));
}

TEST(Lag, ANodeWhoseLineIsTooSlowSaysSoButRefusesNobodyAndIsNoMajority) {
  Star star(home(), 3);
  for (TestLink* feed : star.feeds) feed->back.bytes_per_second = 150'000;
  EXPECT_EQ(refused_under(star, kHeavy), 0);
  EXPECT_GE(last_pulse(star.feeds[0]->out).lag * wire::Pulse::kUnit, tuning::kTooMuchLag);
  for (const wire::Pulse& pulse : star.mesh[0]->back.all<wire::Pulse>()) EXPECT_EQ(pulse.diallers_lag, 0);
}

TEST(Lag, AFewPaymentsThatKeepWaitingBehindFreshOnesCountForMoreAndMoreButNotForEver) {
  Star star(home(), 3);
  const auto lag_after = [&](Duration time) {
    star.load(time, 4000);
    return last_pulse(star.feeds[0]->out).lag * wire::Pulse::kUnit;
  };
  ASSERT_EQ(lag_after(2s), 0s);
  // The other samples are long in the pool, or the push timers' dice would decide how many more it lacks.
  const ShortId held = payment(star.nonce - 4000).id().short_id();
  for (TestLink* feed : star.feeds) {
    edit_pulses(feed->back, [held, left = 2](wire::Pulse& pulse) mutable {
      std::ranges::fill(pulse.ids, held);
      if (left > 0 && !pulse.ids.empty()) pulse.ids.front() = static_cast<ShortId>(left--);
    });
  }
  EXPECT_EQ(lag_after(400ms), 0s);
  EXPECT_GE(lag_after(2s), tuning::kTooMuchLag);
  EXPECT_EQ(lag_after(3200ms), 0s);
}

TEST(Lag, APublicNodePassesOnWhatMostOfItsHomeNodesReport) {
  Star star(home(), 1);
  std::vector<TestLink*> homes;
  while (homes.size() < 4)
    homes.push_back(&star.network.script(*star.hubs[0], Direction::kInbound, 0, false, wire::kPulses));
  const auto passed_on = [&](std::size_t lagging) {
    for (TestLink* each : std::span(homes).first(lagging)) star.network.say(*each, wire::Pulse{.lag = 50});
    star.load(1s, kHeavy);
    return last_pulse(star.feeds[0]->back).diallers_lag;
  };
  EXPECT_EQ(passed_on(2), 0);
  EXPECT_GE(passed_on(3), 50);
  passed_on(0);
  EXPECT_EQ(passed_on(0), 0) << "a report is not kept";
}

TEST_P(Pulses, AreTheSameWhetherOrNotTheNodeHasPaymentsOfItsOwnAndRefusesSome) {
  const auto pulses = [](bool pays) {
    Star star(kind(), 3);
    feign_lag(star, 3);
    for (TestLink* feed : star.feeds)
      feed->out.tamper = [](wire::Message& message) { return !std::holds_alternative<wire::Stem>(message); };
    star.load(1s, kHeavy);
    int refused = 0;
    for (const RawTx& raw : payments(1'000'000, pays ? 100 : 0))
      refused += star.network.submit(star.leaf, raw) ? 0 : 1;
    EXPECT_EQ(refused > 0, pays);
    star.load(400ms, kHeavy);
    Bytes said;
    for (const wire::Pulse& pulse : star.feeds[0]->out.all<wire::Pulse>()) wire::encode(pulse, said);
    return said;
  };
  const Bytes idle = pulses(false);
  EXPECT_FALSE(idle.empty());
  EXPECT_EQ(pulses(true), idle);
}

}  // namespace
}  // namespace larkspur::testing
