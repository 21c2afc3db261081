#include "lab/sim/simulator.hpp"

#include <gmock/gmock.h>
#include <tbb/task_arena.h>

#include "larkspur/protocol/codec.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Every delivery, answer, byte count and sighting of a run.
std::vector<std::int64_t> transcript(const Plan& plan, int threads) {
  std::vector<std::int64_t> facts;
  const auto note = [&](auto... values) { (facts.push_back(static_cast<std::int64_t>(values)), ...); };
  tbb::task_arena(threads).execute([&] {
    WatchedRun run(plan);
    for (NodeIndex node = 0; node < run.stage.nodes(); ++node) {
      for (const Delivery& delivery : run.deliveries(node)) note(delivery.tx, delivery.at.count());
    }
    for (const Answer& answer : run.stage.record.answers) note(answer.answered.count());
    for (const Traffic& traffic : run.stage.record.traffic) note(traffic.sent, traffic.received);
    for (const SpyLog::Entry& entry : run.stage.spies.log(run.stage.record).transactions) {
      for (const Sighting& seen : entry.sightings) note(seen.at.count(), seen.spy, seen.from, seen.passed_to);
    }
  });
  return facts;
}

TEST(Simulator, ASeedGivesOneRunOnAnyNumberOfThreadsAndAnotherSeedAnother) {
  Plan plan = small_plan({"network.public=60", "network.home=240", "drain=4", "adversary.0.role=spy",
                          "adversary.1.role=supernode", "adversary.2.role=black-hole",
                          "adversary.2.echoes=true", "fault.0.kind=partition", "fault.0.at=1",
                          "fault.0.seconds=2", "fault.1.kind=power-loss", "fault.1.at=2", "fault.1.seconds=2",
                          "fault.2.kind=pause", "fault.2.at=3", "fault.2.seconds=2"});
  const auto first = transcript(plan, 1);
  EXPECT_GT(first.size(), 100'000);
  for (const int threads : {1, 2, 3})
    EXPECT_TRUE(transcript(plan, threads) == first) << threads << " threads";
  ++plan.scenario.seed;  // the same topology and load, so only the simulator's own draws change
  EXPECT_FALSE(transcript(plan, 1) == first);
}

// Its hosts share what they hear, which no other hosts do.
TEST(Simulator, ACensorActsTheSameOnAnyNumberOfThreads) {
  const Plan plan = small_plan(
      {"network.public=60", "network.home=60", "load.seconds=2", "drain=3", "adversary.0.role=censor"});
  EXPECT_TRUE(transcript(plan, 3) == transcript(plan, 1));
}

TEST(Simulator, EachNodeChecksAboutOneSignatureForEachPaymentAndPublicNodesDoTheSending) {
  const Work work = simulate(small_plan(), {.threads = 1}).value().work.value();
  EXPECT_THAT(work.home->signature_checks, testing::AllOf(testing::Ge(1), testing::Lt(1.3)));
  EXPECT_GT(work.public_mean.bytes_sent, 300);
  EXPECT_LT(work.home->bytes_sent, 300);
  EXPECT_GT(work.public_most.messages, work.public_mean.messages);
}

TEST(Simulator, AJourneyGoesFromTheWalletByStemAndFluffToTheLastNode) {
  std::vector<std::string> lines;
  const Plan plan = small_plan();
  ASSERT_TRUE(
      simulate(plan, {.threads = 1, .trace = 5, .print = [&](const auto& line) { lines.push_back(line); }}));
  auto line = lines.begin();
  const std::string sender = std::to_string(plan.submissions[5].node);
  for (const std::string& step :
       std::vector<std::string>{"a wallet submits it", "acknowledged", " " + sender + " -> ",
                                "fluff starts at", "on the way to the last node"}) {
    line = std::find_if(line, lines.end(),
                        [&](const std::string& text) { return text.find(step) != std::string::npos; });
    ASSERT_NE(line, lines.end()) << step;
  }
  EXPECT_THAT(lines, Contains(HasSubstr("99% of its 60 deliveries")));
}

TEST(Simulator, TracingATransactionThatDoesNotExistIsAnError) {
  EXPECT_THAT(simulate(small_plan(), {.trace = 100'000}).error(), HasSubstr("no transaction 100000"));
}

TEST(Simulator, WitnessesSeeEveryBodyOfASmallRunAndNothingWrongDespiteJunkFromWallets) {
  const WatchedRun run(small_plan({"load.invalid=0.2", "load.duplicate=0.2"}));
  EXPECT_GT(run.simulation.examined(), 59 * run.deliveries(0).size());
  EXPECT_TRUE(run.stage.record.witnessed.empty());
}

TEST(Simulator, BytesBeforeTheFirstSubmissionAndAfterTheLastDeliveryAreNoOverhead) {
  const WatchedRun brief(small_plan({"drain=15"}));
  const WatchedRun lengthy(small_plan({"drain=60"}));
  EXPECT_EQ(brief.stage.record.message_bytes.network, lengthy.stage.record.message_bytes.network);
  const std::size_t links = brief.plan.nodes.size() * brief.plan.scenario.network.outbound;
  auto bytes = brief.stage.record.message_bytes.network;
  EXPECT_GT(bytes["bodies"], 0);
  EXPECT_LT(bytes["link"], links * wire::kHandshakeSize);
}

TEST(Simulator, NoNodeTakesMoreThanItsDownloadCarries) {
  const WatchedRun run(small_plan({"load.rate=200", "load.size=[500, 500]", "network.home_mbit=[0.4, 5]"}));
  Duration last{};
  for (NodeIndex node = 0; node < run.stage.nodes(); ++node)
    last = std::max(last, run.deliveries(node).back().at);
  const double capacity = 0.4e6 / 8 * to_seconds(last + 3 * run.stage.window);
  for (NodeIndex home = 20; home < run.stage.nodes(); ++home) {
    EXPECT_GT(run.stage.record.traffic[home].received, capacity / 2);
    EXPECT_LE(run.stage.record.traffic[home].received, capacity);
  }
}

TEST(Simulator, NoNodeTakesMoreThanItsProcessorCanCheck) {
  // At 52 us each, 25,000 payments a second are 1.3 s of work.
  const std::string cpu = std::to_string(1.0 * kPaymentTime / 52us);
  const WatchedRun run(
      small_plan({"network.public=4", "network.home=4", "network.home_mbit=[200, 200]", "load.seconds=1.5",
                  "load.rate=25000", "drain=10", "network.public_cpu=" + cpu, "network.home_cpu=" + cpu}));
  for (NodeIndex node = 0; node < 8; ++node) {
    const std::vector<Delivery> deliveries = run.deliveries(node);
    EXPECT_EQ(deliveries.size(), run.acknowledged());
    EXPECT_GE(deliveries.back().at, 52us * deliveries.size());
  }
}

class SmallNetworks : public testing::TestWithParam<std::string> {};

TEST_P(SmallNetworks, DeliverEverythingEverywhereOnceOnEverySeed) {
  for (int seed = 1; seed <= 12; ++seed) {
    const Result result = run_small({"protocol.design=" + GetParam(), "seed=" + std::to_string(seed),
                                     "drain=300", "load.rate=20", "network.public=12", "network.home=24"});
    EXPECT_GT(result.acknowledged, 80) << "seed " << seed;
    EXPECT_EQ(result.cost.deliveries, result.submitted * result.nodes) << "seed " << seed;
    // The baselines' timers are too slow for the deadlines.
    const Violations& broken = result.violations;
    const std::size_t slow =
        GetParam() == "default" ? 0 : broken.count(Broken::kLate) + broken.count(Broken::kLost);
    EXPECT_EQ(broken.total(), slow) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Designs, SmallNetworks,
                         testing::Values("default", "textbook", "diffusion", "no-stem"));

TEST(Simulator, NodesTooSlowForASpikeRecoverAfterwards) {
  const Scenario scenario = read_scenario(LARKSPUR_SOURCE_DIR "/scenarios/slow-links.toml").value();
  const Result result = simulate(make_plan(scenario), {.threads = 2}).value();
  EXPECT_EQ(result.violations.total(), 0);
  EXPECT_EQ(result.cost.deliveries, result.acknowledged * result.nodes);
}

TEST(Simulator, BlackHolesMakeTheTextbookEmbargoLateAndNotTheDefault) {
  for (int seed = 1; seed <= 4; ++seed) {
    const auto late = [&](Overrides overrides) {
      overrides.insert(overrides.end(), {"seed=" + std::to_string(seed), "drain=35"});
      return run_small(overrides).violations.count(Broken::kLate);
    };
    // With quick offers, only the embargo can make the textbook late.
    Overrides textbook{"protocol.design=textbook", "protocol.diffusion=0.1", "protocol.public_delay=0.1",
                       "protocol.fluff_chance=0.5"};
    const std::size_t unhindered = late(textbook);
    textbook.insert(textbook.end(), {"adversary.0.role=black-hole", "adversary.0.share=0.2"});
    EXPECT_GT(late(textbook), unhindered + 10) << "seed " << seed;
    EXPECT_EQ(late({"adversary.0.role=black-hole", "adversary.0.share=0.1"}), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace larkspur::lab
