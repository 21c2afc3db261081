// Whole networks in which some lines are too thin for what is asked of them.
#include <gtest/gtest.h>

#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

class ThinUploads : public ::testing::TestWithParam<int> {
 protected:
  static Result run(Overrides overrides) {
    overrides.insert(overrides.end(), {"seed=" + std::to_string(GetParam()), "drain=40", "load.rate=400"});
    return run_small(overrides);
  }
};

TEST_P(ThinUploads, OfPublicNodesMakeNoPaymentLate) {
  const Result result =
      run({"network.public=10", "network.home=6", "network.latency=20", "network.home_mbit=[8, 0.5]",
           "slow.0.among=public", "slow.0.share=0.3", "slow.0.mbit=[200, 1]", "load.seconds=60"});
  EXPECT_EQ(result.violations.total(), 0);
}

TEST_P(ThinUploads, OfAHomeNodeTakeNoMoreFromItsWalletThanTheyCarry) {
  const Result result = run({"network.public=8", "network.home=4", "network.home_mbit=[25, 0.4]",
                             "load.seconds=30", "load.among=home", "load.senders=1"});
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_GT(result.acknowledged, 30 * 50'000 / 300 * 8 / 10);
}

INSTANTIATE_TEST_SUITE_P(Seed, ThinUploads, ::testing::Range(1, 5));

using ThinDownloads = ThinUploads;

TEST_P(ThinDownloads, ThatFreshPaymentsNearlyFillCostAReturningNodeNoPeerAndNoDeadline) {
  const Result result =
      run({"network.public=8", "network.home=2", "chain.interval=2", "chain.confirms_after=2",
           "chain.spread=0.5", "chain.fresh_funds=0", "chain.keys=4", "load.seconds=80", "fault.at=10",
           "fault.seconds=30", "fault.kind=crash", "fault.among=home", "fault.share=0.5", "slow.0.among=home",
           "slow.0.share=1", "slow.0.mbit=[1.05, 1.05]"});
  EXPECT_EQ(result.violations.total(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, ThinDownloads, ::testing::Range(1, 5));

}  // namespace
}  // namespace larkspur::lab
