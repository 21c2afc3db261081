#include <gtest/gtest.h>

#include "lab/judge/judge.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

// A wallet sends more than its upload carries, for a while.
Overrides overloaded(int retry_for) {
  return {"network.home_mbit=[25, 1]",
          "load.among=home",
          "load.senders=1",
          "load.rate=3000",
          "load.seconds=1.5",
          "drain=25",
          "load.retry_for=" + std::to_string(retry_for)};
}

TEST(Retries, GetRefusedPaymentsThroughAndCountTheWaitFromTheFirstTry) {
  const Result once = run_small(overloaded(0)), again = run_small(overloaded(15));
  ASSERT_GT(once.refused.at("queue-full"), 100);
  EXPECT_EQ(once.ever_refused, once.refused.at("queue-full"));
  EXPECT_EQ(once.retried, 0);
  EXPECT_TRUE(std::isinf(once.reach99_from_first_try.max));

  EXPECT_EQ(again.submitted, once.submitted);
  EXPECT_EQ(again.acknowledged, again.submitted);
  EXPECT_GE(again.retried, once.ever_refused);
  EXPECT_EQ(again.ever_refused, again.retried);
  EXPECT_LT(again.reach99_from_first_try.max, 25);
  EXPECT_GT(again.reach99_from_first_try.max, again.reach99_seconds.value().max + 1);
}

TEST(Retries, ComeEachSecondAndStopAtTheLimit) {
  const WatchedRun run(small_plan(overloaded(2)));
  std::size_t given_up = 0;
  for (const Answer& answer : run.stage.record.answers) {
    ASSERT_NEAR(to_seconds(answer.sent - answer.first_sent()), static_cast<double>(answer.earlier.size()),
                0.05);
    ASSERT_LE(answer.earlier.size(), 2);
    if (answer.acknowledged()) continue;
    ASSERT_EQ(answer.earlier.size(), 2);
    ++given_up;
  }
  EXPECT_GT(given_up, 0);
}

TEST(Retries, FollowACrashThatCutOffTheAnswer) {
  Overrides crash{"load.rate=3000", "load.seconds=1", "fault.kind=power-loss", "fault.among=home",
                  "fault.share=1",  "fault.at=0.5",   "fault.seconds=2"};
  EXPECT_TRUE(std::isinf(run_small(crash).reach99_from_first_try.max));
  crash.emplace_back("load.retry_for=10");
  const Result again = run_small(crash);
  EXPECT_GT(again.retried_after.at("no-answer"), 0);
  EXPECT_EQ(again.acknowledged, again.submitted);
  EXPECT_LT(again.reach99_from_first_try.max, 12);
}

TEST(Retries, ChangeNothingInARunWithoutARefusal) {
  const Result once = run_small(), again = run_small({"load.retry_for=30"});
  EXPECT_EQ(again.reach100_seconds, once.reach100_seconds);
  EXPECT_EQ(again.overhead.value().network, once.overhead.value().network);
  EXPECT_EQ(again.reach99_from_first_try, once.reach99_from_first_try);
}

TEST(Retries, ANeedlessRefusalIsReportedThoughTheNextTryGotThrough) {
  WatchedRun run(small_plan());
  ASSERT_EQ(judge(run.plan, run.stage.record).violations.total(), 0);
  Answer& answer = run.stage.record.answers.back();
  answer.earlier.push_back({answer.sent - 1s, answer.sent - 1s, "queue-full"});
  EXPECT_EQ(judge(run.plan, run.stage.record).violations.count(Broken::kRefusedNeedlessly), 1);
}

}  // namespace
}  // namespace larkspur::lab
