// What the promises ask of a sender with a send proxy.
#include <gtest/gtest.h>

#include "lab/scenario/plan/tor_world.hpp"
#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

// Tor is down from 10 to 40 s, which a sender may take until 45 s to notice. Only node 2 uses it.
MadeUpRun with_tor_down() {
  MadeUpRun run({"network.send_proxy=0.01", "tor.down_at=10", "tor.down_for=30"});
  run.plan.nodes[2].proxied = true;
  return run;
}

TEST(SendProxy, ARefusalIsExcusedOnlyForItsUsersAndOnlyWhileItIsDown) {
  const auto verdict = [](NodeIndex node, double at) {
    MadeUpRun run = with_tor_down();
    run.submit(node, at, at, "proxy-down");
    return run.broken();
  };
  EXPECT_EQ(verdict(2, 11), "");
  EXPECT_EQ(verdict(2, 44), "");
  EXPECT_EQ(verdict(2, 9), "refused_needlessly");
  EXPECT_EQ(verdict(2, 46), "refused_needlessly");
  EXPECT_EQ(verdict(3, 11), "refused_needlessly");
}

TEST(SendProxy, AFrozenNodeCannotNoticeThatItIsBack) {
  for (const double at : {54, 56}) {
    MadeUpRun run = with_tor_down();
    run.fault(FaultKind::kPause, 42, 50, {2});
    run.submit(2, at, at, "proxy-down");
    EXPECT_EQ(run.broken(), at < 55 ? "" : "refused_needlessly");
  }
}

TEST(SendProxy, APartitionExcusesOnlyASenderThatIsCutOffFromAllPublicNodes) {
  for (const NodeIndex cut_off : {2, 3}) {
    for (const char* code : {"proxy-down", "queue-full"}) {
      MadeUpRun run = with_tor_down();
      run.fault(FaultKind::kPartition, 2, 8, {cut_off});
      run.submit(2, 5, 5, code);
      EXPECT_EQ(run.broken(), cut_off == 2 ? "" : "refused_needlessly") << code;
    }
  }
}

TEST(SendProxy, OneHonestPublicNodeInReachLeavesASenderNoExcuse) {
  MadeUpRun run({"network.send_proxy=0.01", "network.public=3"});
  run.plan.nodes[4].proxied = true;
  run.fault(FaultKind::kCrash, 0, 100, {0, 1});
  run.deliver_to_all_but(run.acknowledge(4, 1), 12);
  run.submit(4, 5, 5, "proxy-down");
  EXPECT_EQ(run.broken(), "late refused_needlessly");
  run.fault(FaultKind::kCrash, 0, 100, {2});
  EXPECT_EQ(run.broken(), "");
}

TEST(SendProxy, SeedsThatAreAllDownExcuseOnlyASenderOnAnEmptyDisk) {
  const auto verdict = [](FaultKind kind, double seed_returns) {
    MadeUpRun run({"network.send_proxy=0.01", "network.public=3", "tor.seeds=1"});
    run.plan.nodes[4].proxied = true;
    run.fault(kind, 1, 2, {4});
    run.fault(FaultKind::kCrash, 0, seed_returns, TorWorld(run.plan).seeds());
    run.submit(4, 20, 20, "proxy-down");
    return run.broken();
  };
  EXPECT_EQ(verdict(FaultKind::kWipe, 30), "");
  EXPECT_EQ(verdict(FaultKind::kWipe, 14), "refused_needlessly");
  EXPECT_EQ(verdict(FaultKind::kCrash, 30), "refused_needlessly");
}

TEST(SendProxy, NoNumberOfKeysExcusesARefusal) {
  MadeUpRun run = with_tor_down();
  for (int key = 0; key < 200; ++key) run.deliver_to_all_but(run.acknowledge(2, 1), 2);
  run.submit(2, 3, 3, "queue-full");
  for (Submission& submission : run.plan.submissions) submission.fresh_key = true;
  EXPECT_EQ(run.broken(), "refused_needlessly");
}

TEST(SendProxy, TheClocksStartAgainWhenItWorksAgain) {
  const auto verdict = [](NodeIndex sender, double reaches_all) {
    MadeUpRun run = with_tor_down();
    run.deliver_to_all_but(run.acknowledge(sender, 9), reaches_all);
    return run.broken();
  };
  EXPECT_EQ(verdict(2, 50), "");
  EXPECT_EQ(verdict(2, 50.01), "late");
  EXPECT_EQ(verdict(2, 70.01), "lost late");
  EXPECT_EQ(verdict(3, 50), "lost late");
}

TEST(SendProxy, WhatGotOutBeforeItWentDownKeepsItsClock) {
  MadeUpRun run = with_tor_down();
  const TxIndex tx = run.acknowledge(2, 9);
  run.deliver(tx, 9.5, {0});
  run.deliver_to_all_but(tx, 20, {0});
  EXPECT_EQ(run.broken(), "late");
}

}  // namespace
}  // namespace larkspur::lab
