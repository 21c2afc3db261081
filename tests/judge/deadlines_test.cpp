// Promises 1 and 2. Each test stands on both sides of the line that it draws.
#include <gmock/gmock.h>
#include <oneapi/tbb/task_arena.h>

#include "lab/scenario/plan/dice.hpp"
#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

using enum FaultKind;

// The verdict if transaction 0 also reaches these nodes at this time.
std::string with(MadeUpRun run, double at, const std::vector<NodeIndex>& nodes, std::uint32_t disk = 0) {
  run.deliver(0, at, nodes, disk);
  return run.broken();
}

MadeUpRun reaching_all_but(const std::vector<NodeIndex>& nodes, double acknowledged = 1,
                           const Overrides& overrides = {}) {
  MadeUpRun run(overrides);
  run.deliver_to_all_but(run.acknowledge(2, acknowledged), acknowledged + 1, nodes);
  return run;
}

TEST(Deadlines, LateIsAfterTenSecondsAndLostAfterThirty) {
  MadeUpRun run = reaching_all_but({5});
  EXPECT_EQ(with(run, 11, {5}), "");
  EXPECT_EQ(with(run, 11.01, {5}), "late");
  EXPECT_EQ(with(run, 31, {5}), "late");
  EXPECT_EQ(with(run, 31.01, {5}), "lost late");
  const Result result = run.result();
  EXPECT_TRUE(std::isinf(result.reach99_seconds->max));
  EXPECT_EQ(result.violations.examples().at(0),
            (Violation{Broken::kLost, 0, 5,
                       "acknowledged by node 2 at 1.000 s, and missing here at its deadline of 31.000 s; 1 "
                       "nodes missed theirs"}));
}

TEST(Deadlines, OneNodeInAHundredMayBeSlow) {
  EXPECT_EQ(with(reaching_all_but({5, 6}, 1, {"network.home=198"}), 20, {5, 6}), "");
  EXPECT_EQ(with(reaching_all_but({5, 6}, 1, {"network.home=197"}), 20, {5, 6}), "late");
}

TEST(Deadlines, NothingIsOwedToAnAdversary) {
  MadeUpRun run = reaching_all_but({5});
  run.plan.nodes[5].behaviour.role = Role::kSpy;
  EXPECT_EQ(run.broken(), "");
}

TEST(Deadlines, ANodeThatWasAwayHasThirtySecondsFromItsReturn) {
  for (const FaultKind kind : {kCrash, kPowerLoss, kPause, kPartition}) {
    MadeUpRun run = reaching_all_but({5});
    run.fault(kind, 5, 40, {5});
    EXPECT_EQ(with(run, 70, {5}), "");
    EXPECT_EQ(with(run, 70.01, {5}), "lost");
    run.deliver(0, 43, {5});
    EXPECT_EQ(run.result().catch_up_seconds, 3);
  }
}

TEST(Deadlines, AFaultAfterTheDeadlineOrElsewhereExcusesNothing) {
  MadeUpRun run = reaching_all_but({5});
  run.fault(kCrash, 11.5, 12, {5});
  run.fault(kCrash, 0, 50, {4});
  EXPECT_EQ(with(run, 13, {5}), "late");
}

TEST(Deadlines, FaultsAreTakenAtTheTimesWhenTheyReallyHeld) {
  MadeUpRun run = reaching_all_but({5});
  run.fault(kCrash, 0, 10, {5});
  EXPECT_EQ(with(run, 42, {5}), "lost");
  run.record.fault_spans = {{from_seconds(0), from_seconds(12)}};
  EXPECT_EQ(with(run, 42, {5}), "");
}

TEST(Deadlines, TheClockStartsAgainIfTheSenderWentDownBeforeItGotOut) {
  MadeUpRun run;
  run.deliver(run.acknowledge(2, 1), 1.5, {2});
  run.fault(kPowerLoss, 2, 50, {2});
  EXPECT_EQ(with(run, 60, {0, 1, 3, 4, 5}), "");
  EXPECT_EQ(with(run, 60.01, {0, 1, 3, 4, 5}), "late");
  EXPECT_EQ(run.broken(), "lost late");
}

TEST(Deadlines, WhatGetsOutWhileItsSenderIsAwayIsOwedFromThenAndAlsoFromTheSendersReturn) {
  MadeUpRun run;
  run.deliver(run.acknowledge(2, 1), 3, {0, 1, 3});
  run.fault(kCrash, 2, 50, {2});
  run.fault(kPause, 2, 49, {4});
  const auto verdict = [&](double awake, double woken, double sender) {
    MadeUpRun copy = run;
    copy.deliver(0, woken, {4});
    copy.deliver(0, sender, {2});
    return with(copy, awake, {5});
  };
  EXPECT_EQ(verdict(13, 60, 60), "");
  EXPECT_EQ(verdict(13.01, 60, 60), "late");
  EXPECT_EQ(verdict(13, 60.01, 60), "late");
  EXPECT_EQ(verdict(13, 60, 60.01), "late");
}

TEST(Deadlines, TheClockRunsOnIfItGotOutToANodeThatStaysConnected) {
  MadeUpRun run;
  run.deliver(run.acknowledge(2, 1), 1.5, {0});
  run.fault(kCrash, 2, 50, {2});
  EXPECT_EQ(with(run, 51, {1, 2, 3, 4, 5}), "lost late");
  run.fault(kCrash, 3, 50, {0});
  EXPECT_EQ(with(run, 51, {1, 2, 3, 4, 5}), "");
}

TEST(Deadlines, ASenderThatGoesDownAfterTheDeadlineIsStillLate) {
  MadeUpRun run;
  run.acknowledge(2, 1);
  run.fault(kCrash, 12, 50, {2});
  EXPECT_EQ(with(run, 51, {0, 1, 2, 3, 4, 5}), "late");
}

TEST(Deadlines, APartitionSuspendsTheClockOnlyForWhatWasAcknowledgedNearItsStart) {
  const auto verdict = [](double acknowledged, double delivered) {
    MadeUpRun run = reaching_all_but({3}, acknowledged);
    run.fault(kPartition, 20, 60, {1, 5});
    return with(run, delivered, {3});
  };
  EXPECT_EQ(verdict(9, 20), "late");
  EXPECT_EQ(verdict(14, 64), "");
  EXPECT_EQ(verdict(14, 64.01), "late");
  EXPECT_EQ(verdict(30, 70), "");
  EXPECT_EQ(verdict(30, 70.01), "late");
  EXPECT_EQ(verdict(31, 41), "");
  EXPECT_EQ(verdict(31, 41.01), "late");
}

TEST(Deadlines, APartitionNearTheSendersReturnDoesNotSuspendAnOldPaymentsClock) {
  MadeUpRun run;
  run.acknowledge(2, 1);
  run.fault(kCrash, 2, 50, {2});
  run.fault(kPartition, 55, 80, {1, 5});
  run.deliver(0, 81, {1, 5});
  EXPECT_EQ(with(run, 60, {0, 2, 3, 4}), "");
  EXPECT_EQ(with(run, 60.01, {0, 2, 3, 4}), "late");
}

TEST(Deadlines, OverlappingPartitionsMustAllHeal) {
  MadeUpRun run = reaching_all_but({1, 5}, 20);
  run.fault(kPartition, 0, 40, {1, 5});
  run.fault(kPartition, 35, 80, {1, 4, 5});
  EXPECT_EQ(with(run, 110, {1, 5}), "");
  EXPECT_EQ(with(run, 110.01, {1, 5}), "lost");
}

TEST(Deadlines, OnlyHavingNoHonestPublicNodeExcusesARunningNode) {
  MadeUpRun run;
  run.acknowledge(2, 1);
  run.fault(kCrash, 0, 50, {0});
  EXPECT_EQ(with(run, 55, {0, 1, 2, 3, 4, 5}), "lost late");
  run.plan.nodes[1].behaviour.role = Role::kWithholder;
  EXPECT_EQ(with(run, 55, {0, 2, 3, 4, 5}), "");
  EXPECT_EQ(with(run, 61, {0, 2, 3, 4, 5}), "late");
}

TEST(Deadlines, APublicNodeIsExcusedOnlyIfItIsAllAlone) {
  const auto verdict = [](const std::vector<NodeIndex>& down) {
    MadeUpRun run;
    run.deliver_to_all_but(run.acknowledge(0, 1), 51);
    run.fault(kCrash, 0, 50, down);
    return run.broken();
  };
  EXPECT_EQ(verdict({1, 2, 3, 4, 5}), "");
  EXPECT_EQ(verdict({1, 2, 3, 4}), "lost late");
}

TEST(Deadlines, AWipedNodeMustGetEverythingAgain) {
  MadeUpRun run = reaching_all_but({});
  run.fault(kWipe, 40, 50, {5});
  EXPECT_EQ(run.broken(), "lost");
  EXPECT_EQ(with(run, 80, {5}, 1), "");
}

TEST(Deadlines, SeedsThatAreAllDownExcuseAnEmptyDiskAndNothingElse) {
  const auto verdict = [](FaultKind kind, const std::vector<NodeIndex>& seeds, double dialled_at,
                          double arrives) {
    MadeUpRun run;
    run.plan.later_seeds = seeds;
    run.fault(kind, 1, 2, {5});
    run.fault(kCrash, 3, 50, {0});
    run.record.outbound.resize(run.plan.nodes.size());
    run.record.outbound[5].push_back({1, {from_seconds(dialled_at), kForever}});
    run.deliver_to_all_but(run.acknowledge(2, 4), 5, {0, 5});
    run.deliver(0, 51, {0});
    return with(run, arrives, {5}, kind == kWipe ? 1 : 0);
  };
  EXPECT_EQ(verdict(kWipe, {0}, 50, 80), "");
  EXPECT_EQ(verdict(kWipe, {0}, 50, 80.01), "lost");
  EXPECT_EQ(verdict(kCrash, {0}, 50, 80), "lost late");
  EXPECT_EQ(verdict(kWipe, {0, 1}, 50, 80), "lost late");
  EXPECT_EQ(verdict(kWipe, {0}, 2.5, 80), "lost late");
  EXPECT_EQ(verdict(kWipe, {0}, 3.5, 80), "lost late");
}

TEST(Deadlines, WhatAWipedSenderAcknowledgedIsExcusedUnlessAnotherPoolGetsIt) {
  MadeUpRun run;
  run.deliver(run.acknowledge(2, 1), 1.5, {2});
  run.fault(kWipe, 2, 5, {2});
  EXPECT_EQ(run.broken(), "");
  EXPECT_EQ(run.result().excused_by_reason["no_source"], 1);
  EXPECT_EQ(with(run, 3, {0}), "lost late");
  EXPECT_EQ(with(run, 50, {0}), "lost late");
}

TEST(Deadlines, AnAcknowledgementReadJustAfterAWipeBeganCameFromTheOldDisk) {
  MadeUpRun run;
  run.record.answers[run.acknowledge(2, 1.999)].answered = from_seconds(2.005);
  run.fault(kWipe, 2, 5, {2});
  EXPECT_EQ(run.broken(), "");
  EXPECT_EQ(with(run, 3, {0}), "lost late");
}

TEST(Deadlines, AWalletThatRanLateUntilAWipeWasOverSpokeToTheNewDisk) {
  MadeUpRun run;
  run.plan.submissions[run.acknowledge(2, 5.1)].at = from_seconds(1.999);
  run.fault(kWipe, 2, 5, {2});
  EXPECT_EQ(run.broken(), "lost late");
}

TEST(Deadlines, TheAcknowledgementOfARepeatIsAPromiseToo) {
  MadeUpRun run;
  run.acknowledge(2, 1);
  run.fault(kWipe, 2, 5, {2});
  const TxIndex repeat = run.acknowledge(3, 8);
  run.plan.submissions[repeat].tx = 0;
  EXPECT_EQ(run.broken(), "lost late");
}

TEST(Deadlines, ButARepeatOfWhatHasGotOutStartsNoNewClock) {
  MadeUpRun run = reaching_all_but({5});
  run.fault(kCrash, 0, 20, {5});
  run.plan.submissions[run.acknowledge(3, 21)].tx = 0;
  EXPECT_EQ(with(run, 50, {5}), "");
  EXPECT_EQ(with(run, 50.01, {5}), "lost");
  EXPECT_EQ(run.result().payments, 1);
  EXPECT_EQ(run.result().excused, 0);
}

TEST(Deadlines, ARetryOfWhatOnlyItsOwnNodeHoldsHasNotGotOut) {
  MadeUpRun run;
  run.fault(kCrash, 1.5, 5, {2});
  run.deliver(run.submit(2, 1, std::nullopt), 1.2, {2});
  run.plan.submissions[run.acknowledge(2, 8)].tx = 0;
  EXPECT_EQ(run.broken(), "lost late");
  EXPECT_EQ(with(run, 18, {0, 1, 3, 4, 5}), "");
}

TEST(Deadlines, AChainThatStartsLateExcusesNoNode) {
  MadeUpRun run = reaching_all_but({5});
  run.plan.scenario.chain.restart_lag = 12;
  run.fault(kCrash, 0, 40, {5});
  EXPECT_EQ(with(run, 70.01, {5}), "lost");
}

TEST(Deadlines, HostilePeersExcuseANodeOnlyWhileTheyHoldAllItsOutboundSlots) {
  const auto verdict = [](int hostile_links, double delivered, Role role = Role::kWithholder) {
    MadeUpRun run = reaching_all_but({5}, 1, {"network.public=3", "network.home=3", "network.outbound=2"});
    run.plan.nodes[0].behaviour.role = run.plan.nodes[1].behaviour.role = role;
    run.record.outbound.resize(run.plan.nodes.size());
    run.record.outbound[5] = {{0, {0s, kForever}}, {1, {0s, 40s}}};
    run.record.outbound[5].resize(hostile_links);
    return with(run, delivered, {5});
  };
  EXPECT_EQ(verdict(1, 70), "lost late");
  EXPECT_EQ(verdict(2, 70), "");
  EXPECT_EQ(verdict(2, 70, Role::kSpy), "lost late");
  EXPECT_EQ(verdict(2, 70.01), "lost");
}

TEST(Deadlines, ALinkIsExcusedOnlyIfThePayloadAloneIsTooMuchForIt) {
  const auto verdict = [](double down_mbit, double last_delivered) {
    MadeUpRun run;
    run.plan.nodes[5].mbit.down_mbit = down_mbit;
    for (int second = 0; second < 20; ++second) {  // 0.008 Mbit/s
      run.deliver_to_all_but(run.acknowledge(2, second, 1000), second + 1, {5});
      run.deliver(second, last_delivered, {5});
    }
    return run.broken();
  };
  EXPECT_EQ(verdict(0.0081, 25), "late");
  EXPECT_EQ(verdict(0.004, 70), "");  // the queue empties at 40 s
  EXPECT_EQ(verdict(0.004, 70.01), "lost");
}

TEST(Deadlines, ABacklogMayTakeLongerOnlyIfItCannotFitTheLinkAfterThreeRoundTrips) {
  const auto verdict = [](int transactions, const std::string& one_way_ms) {
    MadeUpRun run({"network.latency=" + one_way_ms, "network.jitter=0"});
    run.plan.nodes[5].mbit.down_mbit = 0.08;  // ten transactions a second
    run.fault(kCrash, 0, 100, {5});
    for (int tx = 0; tx < transactions; ++tx) {
      run.deliver_to_all_but(run.acknowledge(2, 0.2 * tx, 1000), 0.2 * tx + 1, {5});
      run.deliver(tx, 135, {5});
    }
    return run.broken();
  };
  EXPECT_EQ(verdict(299, "1"), "lost");
  EXPECT_EQ(verdict(301, "1"), "");
  EXPECT_EQ(verdict(287, "200"), "lost");
  EXPECT_EQ(verdict(289, "200"), "");
}

TEST(Deadlines, AFullPoolExcusesABacklogAndNothingElse) {
  const auto verdict = [](bool was_down, TxIndex held) {
    MadeUpRun run({"network.pool_mb=0.01"});  // ten transactions
    if (was_down) run.fault(kCrash, 0, 5, {5});
    for (TxIndex tx = 0; tx < 11; ++tx) {
      run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2, {5});
      if (tx < held) run.deliver(tx, 6, {5});
    }
    return run.broken();
  };
  EXPECT_EQ(verdict(true, 10), "");
  EXPECT_EQ(verdict(true, 9), "lost");
  EXPECT_EQ(verdict(false, 10), "lost late");
}

TEST(Deadlines, AFaultThatIsLongOverDoesNotExcuseAFullPool) {
  const auto verdict = [](double filled) {
    MadeUpRun run({"network.pool_mb=0.01"});
    run.fault(kCrash, 0, 5, {4});
    for (TxIndex tx = 0; tx < 11; ++tx) {
      run.deliver_to_all_but(run.acknowledge(2, filled - 1, 1000), filled, {5});
      if (tx < 10) run.deliver(tx, filled, {5});
    }
    return run.broken();
  };
  EXPECT_EQ(verdict(34), "");
  EXPECT_EQ(verdict(36), "lost late");
}

TEST(Deadlines, ThePromiseEndsWithTheTransactionOrTheRun) {
  const auto verdict = [](double back, double run_ends) {
    MadeUpRun run = reaching_all_but({5});
    run.fault(kCrash, 0, back, {5});
    run.record.end = from_seconds(run_ends);
    return run.broken();
  };
  EXPECT_EQ(verdict(1169, 2000), "lost");
  EXPECT_EQ(verdict(1171, 2000), "");
  EXPECT_EQ(verdict(100, 130), "lost");
  EXPECT_EQ(verdict(100, 129), "");
}

TEST(Deadlines, TheTimesToReachAreThoseOfSortingEveryDelayOnAnyNumberOfThreads) {
  MadeUpRun run({"network.public=20", "network.home=730"});
  Dice dice(1, "test");
  std::vector<double> to_most, to_all;
  for (int second = 0; second < 150; ++second) {
    const TxIndex tx = run.acknowledge(dice.below(750), second);
    std::vector<double> delays;
    for (NodeIndex node = 0; node < 750; ++node) {
      delays.push_back(std::round(dice.exponential(2000)) / 1000);
      run.deliver(tx, second + delays.back(), {node});
    }
    std::ranges::sort(delays);
    to_most.push_back(delays[742]);  // 743 of 750 is the first count that makes 99%
    to_all.push_back(delays.back());
  }
  const Result result = tbb::task_arena(4).execute([&] { return run.result(); });
  EXPECT_THAT(result.reach99_p99_by_second, testing::ElementsAreArray(to_most));
  EXPECT_EQ(result.reach100_seconds, Percentiles::of(to_all));
  EXPECT_EQ(result.violations.count(Broken::kLate),
            std::ranges::count_if(to_most, [](double delay) { return delay > 10; }));
  EXPECT_GT(result.violations.total(), 10);
  EXPECT_EQ(result.cost.deliveries, 150 * 750);
  EXPECT_EQ(result.violations, tbb::task_arena(1).execute([&] { return run.result(); }).violations);
}

}  // namespace
}  // namespace larkspur::lab
