// Promises 3, 4 and 5, and the overhead.
#include <gmock/gmock.h>

#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

TEST(Clean, AnIdAppearsOnceOnADiskEvenAcrossARestart) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1), 2);
  run.fault(FaultKind::kCrash, 5, 6, {5});
  EXPECT_EQ(run.broken(), "");
  run.deliver(0, 7, {5});
  EXPECT_EQ(run.broken(), "duplicate");
}

TEST(Clean, JunkMayBeRefusedButNeitherAcknowledgedNorDelivered) {
  MadeUpRun run;
  run.submit(2, 1, 1, "bad-signature");
  run.plan.submissions[0].flaw = Flaw::kSignature;
  EXPECT_EQ(run.broken(), "");
  for (const TxIndex tx : {TxIndex{0}, kUnknownTx}) {
    MadeUpRun delivered = run;
    delivered.deliver(tx, 2, {4});
    EXPECT_EQ(delivered.broken(), "invalid");
  }
  run.record.answers[0].refusal.clear();
  EXPECT_EQ(run.broken(), "invalid");
}

TEST(Clean, WhatHasExpiredByANodesOwnClockIsInvalid) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1), 2, {5});
  run.fault(FaultKind::kCrash, 0, 1205, {5});
  run.deliver(0, 1210, {5});
  EXPECT_EQ(run.broken(), "invalid");
  run.plan.nodes[5].clock_skew = from_seconds(-20);
  EXPECT_EQ(run.broken(), "");
}

TEST(Clean, WhatAnHonestNodeIsSeenToDoCounts) {
  using enum Witnessed::What;
  for (const auto& [what, kind] :
       {std::pair(kForwardedInvalid, "invalid"), std::pair(kForwardedDuplicate, "duplicate"),
        std::pair(kStreamChanged, "duplicate")}) {
    MadeUpRun run;
    run.record.witnessed.push_back({.what = what, .node = 3});
    EXPECT_EQ(run.broken(), kind);
    run.plan.nodes[3].behaviour.role = Role::kFlooder;
    EXPECT_EQ(run.broken(), "");
  }
}

TEST(Explicit, AnAnswerIsDueWithinASecondUnlessTheNodeStopsMeanwhile) {
  const auto verdict = [](std::optional<double> answered, FaultKind kind, double fault_begins) {
    MadeUpRun run;
    run.deliver_to_all_but(run.submit(2, 1, answered), 3);
    run.fault(kind, fault_begins, 20, {2});
    return run.broken();
  };
  EXPECT_EQ(verdict(2, FaultKind::kCrash, 10), "");
  EXPECT_EQ(verdict(2.01, FaultKind::kCrash, 10), "unanswered");
  EXPECT_EQ(verdict(std::nullopt, FaultKind::kCrash, 2.01), "unanswered");
  EXPECT_EQ(verdict(std::nullopt, FaultKind::kCrash, 1.99), "");
  EXPECT_EQ(verdict(20, FaultKind::kPause, 1.5), "");
  EXPECT_EQ(verdict(std::nullopt, FaultKind::kPartition, 0), "unanswered");
}

MadeUpRun refusing(const Overrides& overrides = {}) {
  MadeUpRun run(overrides);
  run.submit(2, 5, 5, "queue-full");
  return run;
}

TEST(Explicit, AValidSubmissionMayBeRefusedOnlyAboveThePromisedRate) {
  MadeUpRun run = refusing();
  run.plan.scenario.load = {{.seconds = 10, .rate = 3000}, {.rate = 9000}};
  EXPECT_EQ(run.broken(), "refused_needlessly");
  EXPECT_EQ(run.result().refused.at("queue-full"), 1);
  run.plan.scenario.load[0].rate = 10'001;
  EXPECT_EQ(run.broken(), "");
}

TEST(Explicit, UpToTheNationalRateOnlyUnderAttackOrWithTooLittleToSpare) {
  const auto verdict = [](double rate, Overrides overrides = {}) {
    overrides.insert(overrides.begin(), {"network.public_mbit=[73, 1000]", "network.home_mbit=[37, 5]"});
    MadeUpRun run = refusing(overrides);
    run.plan.scenario.load = {{.seconds = 10, .rate = rate}};
    return run.broken();
  };
  EXPECT_EQ(verdict(10'000), "refused_needlessly");
  EXPECT_EQ(verdict(10'001), "");
  for (const char* excuse :
       {"network.home_mbit=[35, 5]", "network.public_mbit=[71, 1000]", "network.public_mbit=[73, 30]",
        "network.home_cpu=0.1", "network.public_cpu=0.1", "adversary.0.role=censor"}) {
    EXPECT_EQ(verdict(10'000, {excuse}), "") << excuse;
    EXPECT_EQ(verdict(3000, {excuse}), "refused_needlessly") << excuse;
  }
  for (const char* none :
       {"adversary.0.role=black-hole", "adversary.0.role=spy", "adversary.0.role=malingerer"})
    EXPECT_EQ(verdict(10'000, {none}), "refused_needlessly") << none;
}

TEST(Explicit, UpToThePeakASlowProcessorExcusesOnlyItsOwnNode) {
  for (const NodeIndex slow : {0, 2, 3}) {
    MadeUpRun run = refusing();
    run.plan.scenario.load = {{.seconds = 10, .rate = 3000}};
    run.plan.nodes[slow].cpu = 0.01;
    EXPECT_EQ(run.broken(), slow == 2 ? "" : "refused_needlessly") << slow;
  }
}

TEST(Explicit, OrWhenThatNodesPoolIsHalfFull) {
  MadeUpRun run = refusing({"network.pool_mb=0.01"});
  for (int held = 0; held < 5; ++held) run.deliver_to_all_but(run.acknowledge(3, 1, 1000), 2);
  const TxIndex sixth = run.acknowledge(3, 1, 1000);
  run.deliver_to_all_but(sixth, 2, {2});
  run.deliver(sixth, 6, {2});
  EXPECT_EQ(run.broken(), "refused_needlessly");
  run.streams[2].back().at = from_seconds(4);
  EXPECT_EQ(run.broken(), "");
}

TEST(Explicit, AnEntryThatNeverShowedTakesRoomOnceAndOnlyUntilItIsLost) {
  const auto verdict = [](NodeIndex last_sender, int held, double lost_at) {
    MadeUpRun run({"network.pool_mb=0.01"});
    for (int count = 0; count < held; ++count) run.deliver_to_all_but(run.acknowledge(3, 1, 1000), 2);
    const TxIndex last = run.acknowledge(last_sender, 4, 1000);
    run.deliver_to_all_but(last, 6);
    run.submit(2, 5, 5, "fee-too-low");
    run.record.unshown[2] = {{{last, 0, from_seconds(4.98)}, from_seconds(lost_at)}};
    return run.broken();
  };
  EXPECT_EQ(verdict(3, 5, 5.01), "");
  EXPECT_EQ(verdict(3, 5, 4.99), "refused_needlessly");
  EXPECT_EQ(verdict(2, 4, 5.01), "refused_needlessly");
}

TEST(Explicit, AHalfFullPoolExcusesOnlyRefusalsForWantOfRoom) {
  for (const std::string code :
       {"pool-full", "queue-full", "fee-too-low", "conflict", "unfunded", "bad-expiry", "disk-failed"}) {
    MadeUpRun run({"network.pool_mb=0.01"});
    for (int held = 0; held < 6; ++held) run.deliver_to_all_but(run.acknowledge(3, 1, 1000), 2);
    run.submit(2, 5, 5, code);
    EXPECT_EQ(run.broken(), code.ends_with("-full") || code == "fee-too-low" ? "" : "refused_needlessly")
        << code;
  }
}

TEST(Explicit, OrAsPoolFullWhenPublicNodesPoolsAreHalfFull) {
  const auto verdict = [](const std::string& refusal, int held_elsewhere) {
    MadeUpRun run({"network.pool_mb=0.01"});
    run.submit(2, 5, 5, refusal);
    for (int held = 0; held < held_elsewhere; ++held) {
      const TxIndex tx = run.acknowledge(3, 1, 1000);
      run.deliver_to_all_but(tx, 2, {2});
      run.deliver(tx, 6, {2});
    }
    return run.broken();
  };
  EXPECT_EQ(verdict("pool-full", 6), "");
  EXPECT_EQ(verdict("pool-full", 5), "refused_needlessly");
  EXPECT_EQ(verdict("queue-full", 6), "refused_needlessly");
}

// Node 2 refuses at 5 s, when node 0 is half full and node 1 is not.
MadeUpRun refusing_beside_one_full_peer() {
  MadeUpRun run({"network.pool_mb=0.01"});
  run.submit(2, 5, 5, "pool-full");
  for (int held = 0; held < 6; ++held) {
    const TxIndex tx = run.acknowledge(3, 1, 1000);
    run.deliver_to_all_but(tx, 2, {1, 2});
    run.deliver(tx, 6, {1, 2});
  }
  return run;
}

TEST(Explicit, ButOneFullPeerOfTwoIsNotMostUnlessAFaultHasTakenTheOther) {
  for (const auto& [paused, broken] : {std::pair(1U, ""), {4U, "refused_needlessly"}}) {
    MadeUpRun run = refusing_beside_one_full_peer();
    run.fault(FaultKind::kPause, 4, 5.5, {paused});
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Explicit, WhereTheLinksAreKnownOnlyTheNodesOwnPeersCount) {
  for (const auto& [other_left, broken] : {std::pair(4900ms, ""), {5100ms, "refused_needlessly"}}) {
    MadeUpRun run = refusing_beside_one_full_peer();
    run.record.outbound.resize(run.plan.nodes.size());
    run.record.outbound[2] = {{0, {0s, kForever}}, {1, {0s, other_left}}};
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Explicit, AdversariesExcuseAFullPoolOnlyAtANodeThatDialsThem) {
  for (const auto& [dialled, broken] : {std::pair(0U, ""), {1U, "refused_needlessly"}}) {
    MadeUpRun run;
    run.plan.nodes[0].behaviour.role = Role::kSpy;
    run.plan.nodes[2].connect = {dialled};
    run.plan.nodes[2].links = 1;
    run.submit(2, 5, 5, "pool-full");
    EXPECT_EQ(run.broken(), broken);
  }
}

TEST(Explicit, OrOnceThatNodesDiskHasFailed) {
  MadeUpRun run;
  run.submit(2, 5, 5, "disk-failed");
  run.record.failed_disks = {{2, from_seconds(6)}, {3, from_seconds(0)}};
  EXPECT_EQ(run.broken(), "refused_needlessly");
  run.record.failed_disks[2] = from_seconds(4);
  EXPECT_EQ(run.broken(), "");
}

TEST(Explicit, OrWhenThatNodesUploadCannotCarryItsWallets) {
  MadeUpRun run = refusing();
  for (int more = 0; more < 9; ++more) run.submit(2, 5, 5, "queue-full");  // 0.024 Mbit in all
  run.plan.nodes[2].mbit.up_mbit = 0.025;
  EXPECT_EQ(run.broken(), "refused_needlessly");
  run.plan.nodes[2].mbit.up_mbit = 0.023;
  EXPECT_EQ(run.broken(), "");
}

// The broken promises, and then the notes on what was not judged.
std::string privacy_verdict(const Privacy& privacy, const Overrides& overrides = {}) {
  Overrides all = {"network.public=10", "network.home=10", "adversary.share=0.1"};
  all.insert(all.end(), overrides.begin(), overrides.end());
  MadeUpRun run(all);
  run.record.privacy = privacy;
  std::string text = run.broken();
  for (const std::string& note : run.result().privacy_notes) text += "|" + note;
  return text;
}

Privacy of_senders(std::size_t at_home, std::size_t in_public, const PrivacyFigures& best) {
  return {.senders = at_home + in_public, .best = best, .senders_of = {{in_public, at_home}}};
}

TEST(Private, TwentyPercentBreaksThePromiseOnlyWhereItIsMade) {
  EXPECT_EQ(privacy_verdict(of_senders(1000, 0, {.hit_rate = 0.1, .precision_home = 0.2})), "private");
  EXPECT_EQ(privacy_verdict(of_senders(1000, 0, {.precision_home = 0.199, .surest_5 = 1})), "");
  EXPECT_EQ(privacy_verdict(of_senders(999, 0, {.hit_rate = 0.9})),
            "|Privacy was not judged: 999 nodes sent, and it takes 1000.");
  const Privacy exposed = of_senders(1000, 0, {.hit_rate = 0.9});
  EXPECT_TRUE(privacy_verdict(exposed, {"load.skew=1"}).starts_with("|Privacy was not judged: with skew"));
  EXPECT_EQ(privacy_verdict(exposed, {"adversary.among=public", "adversary.share=0.2"}),
            "|Privacy was not judged: 20% of the public nodes spied, and the promise is for 10%.");
  EXPECT_EQ(privacy_verdict(exposed, {"adversary.role=black-hole"}),
            "|Privacy was not judged: no spies were listening.");
}

TEST(Private, AKindOfSenderIsJudgedByItselfOnlyWithAThousandOfThatKind) {
  EXPECT_EQ(privacy_verdict(of_senders(1000, 1000, {.hit_rate_public = 0.3})), "private");
  EXPECT_EQ(privacy_verdict(of_senders(1000, 999, {.hit_rate_public = 0.3})),
            "|The privacy of public senders was not judged by itself: 999 sent, and it takes 1000.");
  EXPECT_TRUE(privacy_verdict(of_senders(500, 500, {.hit_rate = 0.3})).starts_with("private|"));
}

TEST(Private, SendersWhoseOwnNodeWentDownCountLikeAnyOther) {
  Privacy privacy = of_senders(1000, 0, {.hit_rate = 0.22});
  privacy.by_uptime = Privacy::ByUptime{{.hit_rate = 0.15}, {.hit_rate = 0.85}, 100};
  EXPECT_EQ(privacy_verdict(privacy), "private");
  privacy.best.hit_rate = 0.19;
  EXPECT_EQ(privacy_verdict(privacy), "");
  privacy.by_uptime->stayed_up.hit_rate = 0.2;
  EXPECT_EQ(privacy_verdict(privacy), "private");
}

TEST(Private, ARunIsJudgedThoughEverySendersNodeWentDown) {
  Privacy privacy = of_senders(1000, 0, {.hit_rate = 0.22});
  privacy.by_uptime = Privacy::ByUptime{{}, {.hit_rate = 0.22}, 1000};
  EXPECT_EQ(privacy_verdict(privacy), "private");
}

TEST(Private, AThousandSendersWithASendProxyAreJudgedAsAKindOfTheirOwn) {
  const auto verdict = [](std::size_t direct, std::size_t proxied, double named) {
    Privacy privacy = of_senders(direct, 0, {.hit_rate_proxied = named});
    privacy.senders_proxied = proxied;
    return privacy_verdict(privacy);
  };
  EXPECT_EQ(verdict(0, 1000, 0.2), "private");
  EXPECT_EQ(verdict(1000, 1000, 0.2), "private");
  EXPECT_EQ(verdict(0, 1000, 0.199), "");
  EXPECT_EQ(verdict(1000, 999, 0.9),
            "|The privacy of proxied senders was not judged by itself: 999 sent, and it takes 1000.");
}

TEST(Private, AnEstimatorThatReachedItsBudgetIsNotedAndExcusesNothing) {
  Privacy privacy = of_senders(1000, 0, {.hit_rate = 0.22});
  privacy.over_budget = {.thinned = 3, .given_up = 1};
  EXPECT_TRUE(privacy_verdict(privacy).starts_with("private|The restarts estimator reached its budget"));
}

TEST(Overhead, CountsHonestNodesBytesOverWhatWasDeliveredToThem) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
  run.plan.nodes[5].behaviour.role = Role::kSpy;
  run.record.traffic = {{2850, 9}, {2850, 9}, {100, 1400}, {100, 1400}, {100, 1400}, {9999, 9999}};
  run.record.message_bytes.home = {{"offers", 300}};
  const Overhead overhead = run.result().overhead.value();
  EXPECT_DOUBLE_EQ(overhead.home.value(), 0.5);
  EXPECT_NEAR(overhead.network, 0.2, 1e-9);
  EXPECT_DOUBLE_EQ(overhead.home_by_message.at("offers"), 0.1);
}

TEST(Overhead, OnTheWireEachPacketOfAHomeNodeAdds66Bytes) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
  run.record.traffic = {{9, 9, 9}, {9, 9, 9}, {1300, 0, 2}, {0, 900, 4}, {0, 900, 2}, {0, 900, 2}};
  EXPECT_NEAR(run.result().overhead.value().home_wire.value(), 0.165, 1e-9);
}

TEST(Overhead, AWriteTakesAPacketForEach1448BytesAndAnAcknowledgementForEachTwo) {
  for (const auto& [bytes, packets] : std::map<int, int>{{0, 0}, {1, 2}, {1448, 2}, {1449, 3}, {2897, 5}})
    EXPECT_EQ(packets_for_write(bytes), packets);
}

TEST(Overhead, AlsoCountsWhatASpyHandedOver) {
  MadeUpRun run;
  run.deliver_to_all_but(run.acknowledge(2, 1, 1000), 2);
  run.record.traffic = {{2000, 1100}, {2000, 1100}, {0, 1100}, {0, 1100}, {0, 1100}, {2600, 1100}};
  EXPECT_FALSE(run.result().overhead.value().network_received);
  run.plan.nodes[5].behaviour.role = Role::kSpy;
  const Overhead overhead = run.result().overhead.value();
  EXPECT_NEAR(overhead.network, -0.2, 1e-9);
  EXPECT_NEAR(overhead.network_received.value(), 0.1, 1e-9);
}

}  // namespace
}  // namespace larkspur::lab
