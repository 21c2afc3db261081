#include <gtest/gtest.h>

#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

// Node 5's line carries twice the load, but for this trouble. It gets each payment 15 s after the others.
std::string verdict_with(const Scenario::LineTrouble& trouble) {
  MadeUpRun run;
  run.plan.nodes[5].mbit.down_mbit = 0.016;
  run.plan.nodes[5].troubles = {trouble};
  for (int second = 0; second < 20; ++second) {
    run.deliver_to_all_but(run.acknowledge(2, second, 1000), second + 1, {5});
    run.deliver(second, second + 16, {5});
  }
  return run.broken();
}

TEST(ChangingLine, IsExcusedOnlyWhileItsRateIsTooLowForThePayload) {
  EXPECT_EQ(verdict_with({.speed = 0.25}), "");
  EXPECT_EQ(verdict_with({.speed = 0.75}), "late");
  EXPECT_EQ(verdict_with({.at = 60, .speed = 0.25}), "late");
  EXPECT_EQ(verdict_with({.at = 15, .speed = 0.1}), "late");
}

TEST(ChangingLine, IsNotExcusedByLossOrDelay) {
  EXPECT_EQ(verdict_with({.loss = 0.9, .delay_ms = 20'000}), "late");
}

}  // namespace
}  // namespace larkspur::lab
