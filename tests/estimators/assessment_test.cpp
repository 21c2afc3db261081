// Hand-made sightings. How the estimators do against the real relay is in tests/sim/teeth_test.cpp.
#include "lab/estimators/assessment.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "lab/estimators/matching.hpp"
#include "lab/estimators/sightings_folder.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

Plan spied_on() {
  const Overrides overrides = {"network.public=40", "network.home=240", "load.once_each=true",
                               "adversary.0.role=spy", "adversary.1.role=supernode"};
  return make_plan(parse_scenario("", "", overrides).value());
}

SpyLog log_of(const Plan& plan, auto sightings_of) {
  SpyLog log;
  for (const Submission& submission : plan.submissions)
    log.transactions.push_back({submission.tx, sightings_of(submission)});
  return log;
}

TEST(Assessment, SightingsThatSayNothingLeaveEveryEstimatorAtChance) {
  const Plan plan = spied_on();
  Dice dice(1, "test");
  const SpyLog noise = log_of(plan, [&](const Submission& submission) {
    return std::vector<Sighting>{{submission.at, *plan.supernode, dice.pick(plan.submissions).node}};
  });
  const SpyLog nothing = log_of(plan, [](const Submission&) { return std::vector<Sighting>(); });
  EXPECT_LT(assess_privacy(plan, noise, {}).best.hit_rate.value(), 0.03);
  EXPECT_LT(assess_privacy(plan, nothing, {}).best.hit_rate.value(), 0.03);
}

TEST(Assessment, FirstSpyPassesOverSpiesAndFirstStemOverFluff) {
  const Plan plan = spied_on();
  const auto spy = static_cast<NodeIndex>(
      std::ranges::find(plan.nodes, Role::kSpy, [](const NodePlan& node) { return node.behaviour.role; }) -
      plan.nodes.begin());
  const NodeIndex decoy = plan.submissions[0].node;
  const Privacy privacy =
      assess_privacy(plan,
                     log_of(plan,
                            [&](const Submission& submission) {
                              return std::vector<Sighting>{{3s, spy, submission.node, Phase::kStem},
                                                           {2s, spy, decoy},
                                                           {1s, *plan.supernode, spy, Phase::kStem}};
                            }),
                     {});
  EXPECT_EQ(privacy.senders, 252);
  EXPECT_EQ(privacy.estimators.at("first-stem").hit_rate, 1);
  EXPECT_EQ(privacy.estimators.at("first-spy").hit_rate, 1.0 / 252);
}

TEST(Assessment, TheFloorCountsFirstStemsToSpiesAndNotSecondOnes) {
  const Plan plan = spied_on();
  const SpyLog log = log_of(plan, [&](const Submission& submission) {
    const Duration sent = submission.at + (submission.tx % 4 == 0 ? 0ms : 800ms);
    return std::vector<Sighting>{
        {sent + plan.latency(submission.node, 280), 280, submission.node, Phase::kStem}};
  });
  EXPECT_EQ(assess_privacy(plan, log, {}).floor.hit_rate, 0.25);
}

TEST(Assessment, PaymentsShareAPayerOnlyIfTheyShareAKey) {
  for (const auto& [keys, payers] : {std::pair("load.keys=one", 10), std::pair("load.keys=fresh", 0)}) {
    const Plan plan = make_plan(
        parse_scenario("", "", {"network.public=10", "network.home=0", "load.seconds=1", keys}).value());
    std::set<std::uint32_t> found;
    const SpyLog log = log_of(plan, [](const Submission&) { return std::vector<Sighting>(); });
    for (const SeenTransaction& seen : blind(plan, log).sightings) found.insert(seen.payer);
    EXPECT_EQ(found.size(), payers > 0 ? payers : plan.submissions.size());
  }
}

TEST(Assessment, AKeyThatMustHaveANodeTakesItFromOneThatHasAChoice) {
  const Knowledge knowledge{.nodes = std::vector<KnownNode>(2), .suspects = {0, 1}};
  const Beliefs keys = {{{0, 0.6F}, {1, 0.4F}}, {{0, 1}}};
  const Beliefs beliefs = weigh_claims(knowledge, keys);
  for (const auto blame : {blame_likeliest, blame_once_each}) {
    const std::vector<Guess> guesses = blame(knowledge, beliefs, std::nullopt);
    EXPECT_EQ(guesses[0].source, 1);
    EXPECT_EQ(guesses[1].source, 0);
  }
}

std::vector<std::string> lines_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::vector<std::string> lines;
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

TEST(Assessment, TheExportKeepsEveryStemAndLaunchAndThirtyTwoFluffSightings) {
  const Plan plan = spied_on();
  const NodeIndex from = plan.submissions[0].node;
  std::vector<Sighting> sightings(40, {1s, 280, from});
  sightings.push_back({2s, 280, from, Phase::kStem, 7});
  sightings.push_back({.at = 3s, .spy = 280, .from = 9, .launch = true});
  const auto folder =
      std::filesystem::temp_directory_path() / ("larkspur-sightings-" + std::to_string(getpid()));
  ASSERT_TRUE(export_sightings(blind(plan, {{{0, sightings}}}), {}, folder));

  const std::string source = std::to_string(from) + (from < 40 ? ",public" : ",home");
  const std::vector<std::string> seen = lines_of(folder / "sightings.csv");
  ASSERT_EQ(seen.size(), 1 + 32 + 1);
  EXPECT_EQ(seen.front(), "tx,payer,seconds,spy,from,from_kind,phase");
  EXPECT_THAT(seen.back(), testing::EndsWith(",2.000000,280," + source + ",stem"));
  EXPECT_THAT(lines_of(folder / "truth.csv"), testing::ElementsAre("tx,source,source_kind", "0," + source));
  EXPECT_EQ(lines_of(folder / "links.csv").size(), 1 + 252 * 6 + 28 * 8 + 280);
  EXPECT_EQ(lines_of(folder / "stems.csv").back(), "0,2.000000,280," + std::to_string(from) + ",7,0");
  EXPECT_EQ(lines_of(folder / "launches.csv").back(), "0,3.000000,280,9");
  EXPECT_EQ(lines_of(folder / "nodes.csv").back(), "280,public,dropping-spy");
  EXPECT_FALSE(export_sightings({}, {}, folder / "truth.csv" / "inside"));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace larkspur::lab
