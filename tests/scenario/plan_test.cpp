#include "lab/scenario/plan/plan.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "lab/scenario/plan/dice.hpp"
#include "lab/scenario/random_scenario.hpp"
#include "tx/validity.hpp"

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

Plan plan_with(const Overrides& overrides) {
  return make_plan(parse_scenario("[network]\npublic = 200\nhome = 1200", "x.toml", overrides).value());
}

std::vector<std::uint32_t> inbound_of(const Plan& plan) {
  std::vector<std::uint32_t> inbound(plan.scenario.network.public_nodes);
  for (const NodePlan& node : plan.nodes) {
    for (const NodeIndex to : node.linked()) ++inbound.at(to);
  }
  return inbound;
}

TEST(Plan, EveryNodeHasSixPeersAndTwoQuietLinksAndNoPairIsLinkedTwice) {
  const Plan plan = plan_with({"network.crowded=0.1"});
  std::set<std::pair<NodeIndex, NodeIndex>> pairs;
  for (NodeIndex from = 0; from < plan.nodes.size(); ++from) {
    EXPECT_EQ(plan.nodes[from].links, 6);
    const std::vector<NodeIndex>& hops = plan.nodes[from].hops;
    EXPECT_TRUE(hops.size() == 2 && (std::set{from, hops[0], hops[1]}.size() == 3));
    EXPECT_EQ(plan.nodes[from].connect.size(), 200 - (plan.nodes[from].kind == NodeKind::kPublic));
    for (const NodeIndex to : plan.nodes[from].linked())
      EXPECT_TRUE(pairs.insert(std::minmax(from, to)).second);
  }
  EXPECT_EQ(std::ranges::count(inbound_of(plan), 120), 20);
  EXPECT_EQ(std::ranges::max(inbound_of(plan)), 120);
}

TEST(Plan, ASmallNetworkGetsAsManyLinksAsItCanHave) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Plan plan = make_plan(random_scenario(seed));
    for (NodeIndex from = 0; from < plan.network_size(); ++from) {
      const NodePlan& node = plan.nodes[from];
      const std::size_t others = plan.scenario.network.public_nodes - (node.kind == NodeKind::kPublic);
      const std::set<NodeIndex> listed(node.connect.begin(), node.connect.end());
      ASSERT_EQ(node.links + node.hops.size(), std::min<std::size_t>(8, others)) << seed;
      ASSERT_EQ(node.connect.size(), others);
      ASSERT_EQ(listed.size(), others);
      ASSERT_FALSE(listed.contains(from));
    }
  }
}

TEST(Plan, AdversariesTakeTheirShareOfEachKindAndOfTheSpareSlots) {
  const Plan plan =
      plan_with({"adversary.0.share=0.1", "adversary.0.fills_slots=1", "adversary.1.role=supernode",
                 "adversary.2.role=flooder", "adversary.2.among=home"});
  std::map<std::pair<Role, NodeKind>, int> counts;
  for (const NodePlan& node : plan.nodes) ++counts[{node.behaviour.role, node.kind}];
  EXPECT_EQ((counts[{Role::kSpy, NodeKind::kPublic}]), 20);
  EXPECT_EQ((counts[{Role::kSpy, NodeKind::kHome}]), 120);
  EXPECT_EQ((counts[{Role::kFlooder, NodeKind::kPublic}]), 0);
  EXPECT_EQ((counts[{Role::kFlooder, NodeKind::kHome}]), 120);
  EXPECT_EQ(plan.supernode, 1400);
  EXPECT_THAT(inbound_of(plan), testing::Each(120));
  for (const Submission& submission : plan.submissions) ASSERT_TRUE(plan.nodes[submission.node].honest());
}

TEST(Plan, LatencyIsHalfTheRoundTripPlusEachHomeEnd) {
  Plan plan = plan_with({});
  plan.nodes[0].region = 0;
  plan.nodes[1].region = plan.nodes[200].region = 1;
  EXPECT_EQ(plan.latency(0, 1), 51ms);
  EXPECT_EQ(plan.latency(200, 0), 61ms);
  EXPECT_EQ(plan_with({"network.latency=7"}).latency(200, 0), 7ms);
}

TEST(Plan, TheLoadHasItsRateItsSkewAndItsJunk) {
  const Plan plan = plan_with({"load.rate=2000", "load.skew=1", "load.invalid=0.1", "load.duplicate=0.05"});
  EXPECT_TRUE(std::ranges::is_sorted(plan.submissions, {}, &Submission::at));
  std::vector<int> sent(plan.nodes.size());
  int valid = 0, invalid = 0, duplicates = 0;
  for (TxIndex index = 0; index < plan.submissions.size(); ++index) {
    const Submission& submission = plan.submissions[index];
    if (submission.tx != index) {
      ASSERT_TRUE(submission.tx < index && plan.submissions[submission.tx].valid());
      ++duplicates;
    } else if (submission.valid()) {
      ++valid, ++sent[submission.node];
    } else {
      ++invalid;
    }
  }
  EXPECT_NEAR(valid, 60'000, 1000);
  EXPECT_NEAR(invalid, 6000, 300);
  EXPECT_NEAR(duplicates, 3000, 220);
  std::ranges::sort(sent, std::greater());
  EXPECT_NEAR(sent[0], 60'000 / 7.82, 350);  // the 1,400th harmonic number
  EXPECT_NEAR(sent[1], 30'000 / 7.82, 250);
}

TEST(Plan, BurstsKeepTheRateAndOnceEachIsExactlyOnce) {
  const Plan bursts = plan_with({"load.burst=10"});
  EXPECT_NEAR(bursts.submissions.size(), 12'000, 1400);
  EXPECT_EQ(bursts.submissions[0].node, bursts.submissions[9].node);
  const Plan once_each = plan_with({"load.once_each=true", "load.among=public"});
  std::multiset<NodeIndex> senders;
  for (const Submission& submission : once_each.submissions) senders.insert(submission.node);
  EXPECT_EQ(senders.size(), 200);
  for (NodeIndex node = 0; node < 200; ++node) EXPECT_EQ(senders.count(node), 1);
}

TEST(Plan, OnlySoManySendersPayAndFreshKeysPayOnce) {
  for (const bool fresh : {false, true}) {
    const Plan plan =
        plan_with({"load.senders=50", "load.among=home", fresh ? "load.keys=fresh" : "load.keys=one"});
    std::set<NodeIndex> senders;
    std::set<Payer> keys;
    for (const Submission& submission : plan.submissions) {
      senders.insert(submission.node);
      keys.insert(spend_of(plan, submission.tx).payer);
    }
    EXPECT_EQ(senders.size(), 50);
    EXPECT_GE(*senders.begin(), 200);
    EXPECT_EQ(keys.size(), fresh ? plan.submissions.size() : 50);
  }
}

TEST(Plan, TraitorsArePublicNodesAndCountAsSpies) {
  const Plan plan = plan_with({"adversary.0.role=traitor"});
  const auto spies = [](const NodePlan& node) { return node.behaviour.spies(); };
  EXPECT_EQ(std::ranges::count_if(std::span(plan.nodes).first(200), spies), 20);
  EXPECT_EQ(std::ranges::count_if(plan.nodes, spies), 20);
}

TEST(Plan, APaymentWithoutAFlawIsWellSigned) {
  const Plan plan = plan_with({"load.seconds=1"});
  ASSERT_FALSE(plan.submissions.empty());
  for (const Submission& submission : plan.submissions)
    EXPECT_TRUE(larkspur_chain().verify(sign_planned(plan, submission.tx, 30'000'000)));
}

TEST(Plan, AmountsFeesAndMemosVaryAsRealOnesDo) {
  const Plan plan = plan_with({"load.seconds=2", "load.size=[300, 300]"});
  std::set<std::uint64_t> fees, memos;
  std::array<int, 9> by_digits{};
  for (const Submission& submission : plan.submissions) {
    const RawTx raw = sign_planned(plan, submission.tx, 30'000'000);
    ++by_digits.at(std::to_string(load<std::uint64_t>(raw.bytes(), layout::kAmount)).size() - 1);
    fees.insert(load<std::uint64_t>(raw.bytes(), layout::kFee));
    memos.insert(load<std::uint64_t>(raw.bytes(), 200));
  }
  EXPECT_THAT(by_digits, testing::Each(testing::Gt(50)));
  EXPECT_GT(fees.size(), 200);
  EXPECT_GE(*fees.begin(), 300);
  EXPECT_LT(*fees.rbegin(), 600);
  EXPECT_EQ(memos.size(), plan.submissions.size());
}

TEST(Plan, AGraphFromAFileGivesEveryLinkAndMustBeOneThatTheNodesCouldMake) {
  const auto folder = std::filesystem::temp_directory_path() / ("larkspur-graph-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  const auto read = [&](std::string_view rows) {
    std::ofstream(folder / "links.csv") << "from,to\n" << rows;
    return parse_scenario("[network]\npublic = 3\nhome = 1\ngraph = 'links.csv'",
                          (folder / "x.toml").string());
  };
  const Scenario scenario = read("0,1\n2,1\r\n\n3,2\n3,0\n").value();
  EXPECT_EQ(parse_scenario(to_toml(scenario), "elsewhere.toml").value(), scenario);
  const Plan plan = make_plan(scenario);
  EXPECT_THAT(inbound_of(plan), testing::ElementsAre(1, 2, 1));
  EXPECT_EQ(plan.nodes[1].links, 0);
  EXPECT_EQ(plan.nodes[3].links, 2);
  for (const auto& [rows, problem] : {std::pair("0,1\n1,3", "links.csv:3: to: is a home node"),
                                      std::pair("0,1\n0,1", "links.csv:3: to: this link is listed twice"),
                                      std::pair("4,0", "links.csv:2: from: must be a whole number below 4"),
                                      std::pair("0,1\n3,2", "no path joins node 2 to node 0")}) {
    EXPECT_THAT(read(rows).error(),
                testing::AllOf(testing::HasSubstr("x.toml:4: network.graph: "), testing::HasSubstr(problem)));
  }
  std::filesystem::remove_all(folder);
}

TEST(Plan, AWalletWhoseNodeIsDownSkipsItsTurn) {
  const Plan plan = plan_with({"fault.share=1", "fault.seconds=30"});
  EXPECT_LT(plan.submissions.back().at, 10s);
  EXPECT_EQ(plan.end, 75s);
}

TEST(Plan, ASignedSubmissionIsValidUnlessItBreaksItsOneRule) {
  const Plan plan = plan_with({"load.seconds=1", "load.invalid=1"});
  const std::map<Flaw, Invalid> refusals = {
      {Flaw::kVersion, Invalid::kMalformed},       {Flaw::kTruncated, Invalid::kMalformed},
      {Flaw::kTooLarge, Invalid::kTooLarge},       {Flaw::kNetwork, Invalid::kWrongNetwork},
      {Flaw::kZeroAmount, Invalid::kMalformed},    {Flaw::kOverflow, Invalid::kMalformed},
      {Flaw::kSignature, Invalid::kBadSignature},  {Flaw::kExpired, Invalid::kBadExpiry},
      {Flaw::kExpiresTooLate, Invalid::kBadExpiry}};
  constexpr Minute kMinute = 30'000'000;
  std::set<Flaw> flaws;
  for (const Submission& submission : plan.submissions) {
    const RawTx raw = sign_planned(plan, submission.tx, kMinute);
    const auto checked = validate(larkspur_chain(Network::kTest), raw, ExpiryRange::from_wallet(kMinute));
    ASSERT_EQ(raw.size(), submission.size);
    ASSERT_EQ(checked.has_value(), submission.valid());
    if (!checked) {
      EXPECT_EQ(checked.error(), refusals.at(submission.flaw));
    }
    flaws.insert(submission.flaw);
  }
  EXPECT_EQ(flaws.size(), refusals.size() + 1);
}

TEST(Plan, ARecurringFaultStrikesAtItsTimeAndThenAtRandomUntilTheLoadEnds) {
  const Plan plan =
      plan_with({"load.seconds=1005", "load.rate=0", "fault.at=5", "fault.seconds=7", "fault.every=2"});
  const std::vector<Fault>& strikes = plan.faults.all();
  EXPECT_EQ(strikes.front().span.begin, 5s);
  EXPECT_LT(strikes.back().span.begin, plan.load_end);
  EXPECT_NEAR(static_cast<double>(strikes.size()), 500, 75);
  EXPECT_NE(strikes.front().nodes, strikes.back().nodes);
  for (const Fault& strike : strikes) EXPECT_NEAR(to_seconds(strike.span.end - strike.span.begin), 7, 1e-5);
}

TEST(FaultSchedule, AgreesWithSteppingThroughOverlappingFaults) {
  Dice dice(1, "test");
  for (int round = 0; round < 200; ++round) {
    std::vector<Fault> faults(6);
    for (Fault& fault : faults) {
      const Duration begin(dice.below(20));
      fault = {static_cast<FaultKind>(std::min(4U, dice.below(7))),
               {begin, begin + Duration(dice.between(1, 8))}};
      for (const NodeIndex node : {0, 1}) {
        if (dice.chance(0.5)) fault.nodes.push_back(node);
      }
    }
    const FaultSchedule schedule(faults, 2);
    Duration running_from{}, joined_from{};
    for (Duration at(30); at >= Duration(0); --at) {
      bool down = false, paused = false, cut = false;
      for (const Fault& fault : faults) {
        if (!fault.span.contains(at)) continue;
        if (fault.kind == FaultKind::kPartition) {
          cut |= fault.nodes.size() == 1;
        } else if (std::ranges::count(fault.nodes, 0) > 0) {
          (fault.kind == FaultKind::kPause ? paused : down) = true;
        }
      }
      if (!down && !paused) running_from = at;
      if (!cut) joined_from = at;
      ASSERT_EQ(schedule.state(0, at), down     ? NodeState::kDown
                                       : paused ? NodeState::kPaused
                                                : NodeState::kRunning);
      ASSERT_EQ(schedule.running_from(0, at), running_from);
      ASSERT_EQ(schedule.joined_from(0, 1, at), joined_from);
      ASSERT_EQ(schedule.cut(1, 0, at), cut);
    }
  }
}

}  // namespace
}  // namespace larkspur::lab
