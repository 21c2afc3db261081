#include "lab/demo/scorekeeper.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/judge/judge.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr NodeIndex kNodes = 6;
constexpr std::size_t kSize = 300;

Plan unscripted_plan() {
  Scenario scenario{.network = {.public_nodes = 3, .home_nodes = 3}};
  scenario.load.clear();
  return make_plan(scenario);
}

TxId id_of(std::size_t number) {
  const std::string text = fmt::to_string(number);
  return TxId::of(Bytes(text.begin(), text.end()));
}

// Every node moves 1,000 bytes a second each way.
std::vector<Traffic> traffic_by(Duration at) {
  const auto bytes = static_cast<std::uint64_t>(at / 1ms);
  return std::vector(kNodes, Traffic{bytes, bytes});
}

class Scoring : public testing::Test {
 protected:
  Scoring() { logbook.mark(0s, traffic_by(0s)); }

  // It is acknowledged at once, and is a second later in every pool but that of `except`.
  TxId pay(Duration at, NodeIndex except = kNoNode) {
    const TxId id = id_of(paid++);
    logbook.sent(id, kSize, Origin::kPage, 0, at);
    logbook.answered(id, "", at);
    for (NodeIndex node = 0; node < kNodes; ++node) {
      if (node != except) logbook.delivered(id, node, at + 1s);
    }
    return id;
  }
  const Standing& standing_at(Duration now) {
    logbook.mark(now, traffic_by(now));
    scorekeeper.begin({.watched_until = now, .settled_until = now});
    scorekeeper.finish();
    return scorekeeper.standing();
  }

  Plan plan = unscripted_plan();
  Logbook logbook{plan};
  Scorekeeper scorekeeper{logbook};
  std::size_t paid = 0;
};

TEST_F(Scoring, ANodeThatMissesAPaymentMakesItLateAtTenSecondsAndLostAtThirty) {
  pay(1s, 5);
  EXPECT_EQ(standing_at(10s).whole.violations.total(), 0);
  EXPECT_EQ(standing_at(12s).whole.violations.count(Broken::kLate), 1);
  EXPECT_EQ(standing_at(30s).whole.violations.count(Broken::kLost), 0);
  EXPECT_EQ(standing_at(32s).whole.violations.count(Broken::kLost), 1);
  EXPECT_THAT(scorekeeper.standing().behind, testing::ElementsAre(0, 0, 0, 0, 0, 1));
}

TEST_F(Scoring, AKilledNodeIsExcusedUntilThirtySecondsAfterItsReturn) {
  const auto fault = logbook.begin_fault(FaultKind::kCrash, {5}, 0s);
  pay(1s, 5);
  EXPECT_EQ(standing_at(10min).whole.violations.total(), 0);
  logbook.end_fault(fault, 10min);
  EXPECT_EQ(standing_at(10min + 29s).whole.violations.total(), 0);
  EXPECT_EQ(standing_at(10min + 31s).whole.violations.count(Broken::kLost), 1);
}

TEST_F(Scoring, ASecondDeliveryIsADuplicateAndAnOutsidePaymentIsShownButNotJudged) {
  logbook.delivered(pay(1s), 2, 3s);
  logbook.delivered(id_of(99), 2, 3s);
  const Result& whole = standing_at(1min).whole;
  EXPECT_EQ(whole.submitted, 1);
  EXPECT_EQ(whole.violations.count(Broken::kDuplicate), 1);
  EXPECT_EQ(whole.violations.total(), 1);
  EXPECT_EQ(logbook.yours().back()->id, id_of(99));
}

TEST_F(Scoring, TheLastMinutesOverheadCountsOnlyThatMinutesBytesAndPayments) {
  for (Duration at = 0s; at < 1min; at += 100ms) pay(at);
  standing_at(1min);
  for (Duration at = 1min; at < 2min; at += 1s) pay(at);
  const Result& recent = standing_at(2min).last_minute;
  EXPECT_EQ(recent.submitted, 60);
  EXPECT_DOUBLE_EQ(*recent.overhead->home, 2000.0 / kSize - 1);
  EXPECT_DOUBLE_EQ(recent.reach99_seconds->max, 1);
}

TEST_F(Scoring, AFloodFromOutsideTakesNoMoreThanItsRoom) {
  for (std::size_t number = 0; number < Logbook::kMostOutside + 10; ++number)
    logbook.delivered(id_of(number), 0, 1s);
  EXPECT_EQ(logbook.yours().size(), Logbook::kMostFeatured);
  EXPECT_EQ(logbook.yours().back()->id, id_of(Logbook::kMostOutside - 1));
  standing_at(62min);
  standing_at(90min);
  EXPECT_TRUE(logbook.yours().empty());
}

// The model is a logbook that forgets nothing, judged once.
TEST_F(Scoring, OverHoursOfRandomTroubleForgettingBoundsTheLogbookAndChangesNoCount) {
  Logbook model(plan);
  model.mark(0s, traffic_by(0s));
  const auto both = [&](auto write) { write(logbook), write(model); };
  Dice dice(1, "trouble");
  Duration now = 0s;
  for (std::uint64_t faults = 0; now < 6h; now += 1min) {
    const NodeIndex struck = dice.below(kNodes);
    const FaultKind kind =
        dice.pick<FaultKind>({FaultKind::kCrash, FaultKind::kPause, FaultKind::kPartition});
    const Duration ends = now + from_seconds(dice.uniform(20, 50));
    both([&](Logbook& book) { book.begin_fault(kind, {struck}, now + 15s), book.end_fault(faults, ends); });
    ++faults;
    for (Duration at = now; at < now + 1min; at += 10s) {
      const TxId id = id_of(paid++);
      const NodeIndex sender = (struck + 1) % kNodes;
      both([&](Logbook& book) {
        book.sent(id, kSize, Origin::kBackground, sender, at), book.answered(id, "", at);
      });
      for (NodeIndex node = 0; node < kNodes; ++node) {
        const Duration arrives = at + (dice.chance(0.02) ? 20s : 1s);
        if (!dice.chance(0.01)) both([&](Logbook& book) { book.delivered(id, node, arrives); });
      }
    }
    standing_at(now + 1min);
    ASSERT_LE(logbook.all_sent().size(), 6 * (Scorekeeper::kRemembers / 1min + 1));
    ASSERT_TRUE(logbook.has_room_for_fault());
  }

  model.mark(now, traffic_by(now));
  Excerpt everything = model.excerpt({0s, now});
  everything.record.end = now;
  const Result expected = judge(everything.plan, everything.record);
  const Result& whole = scorekeeper.standing().whole;
  EXPECT_EQ(whole.acknowledged, paid);
  EXPECT_EQ(whole.cost.deliveries, expected.cost.deliveries);
  for (const Broken promise : {Broken::kLost, Broken::kLate}) {
    EXPECT_GT(expected.violations.count(promise), 0);
    EXPECT_EQ(whole.violations.count(promise), expected.violations.count(promise));
  }
}

}  // namespace
}  // namespace larkspur::lab
