// A bounded part of the swarm. `larkspur-lab swarm --seeds 1..10000` runs the rest.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "lab/scenario/random_scenario.hpp"
#include "lab/sim/simulator.hpp"

namespace larkspur::lab {
namespace {

void expect_promises_kept(const Scenario& scenario) {
  const Result result = simulate(make_plan(scenario), {.threads = 1, .estimators = false}).value();
  EXPECT_EQ(result.violations.total(), 0) << "larkspur-lab swarm --seed " << scenario.seed;
}

// A node can judge no payment until its chain's software has started, which may be after the deadline
// (docs/limits.md). It must then take the payment at once, in less time than any request would need.
void expect_no_wait_but_for_a_first_block(const Scenario& scenario) {
  const Plan plan = make_plan(scenario);
  const Violations found = simulate(plan, {.threads = 1, .estimators = false}).value().violations;
  const auto came_with_a_first_block = [&](const Violation& late) {
    constexpr std::string_view kThere = "there at ";
    const std::size_t place = late.detail.find(kThere);
    if (late.promise != Broken::kLate || place == std::string::npos) return false;
    const std::chrono::duration<double> started(std::stod(late.detail.substr(place + kThere.size())) -
                                                scenario.chain.restart_lag);
    return std::ranges::any_of(plan.faults.all(), [&](const Fault& fault) {
      return std::ranges::binary_search(fault.nodes, late.node) &&
             std::chrono::abs(started - fault.span.end) < std::chrono::milliseconds(8);
    });
  };
  EXPECT_EQ(std::ranges::count_if(found.examples(), came_with_a_first_block), found.total()) << scenario.seed;
}

// For findings that are older than the searcher, and than send proxies.
Scenario without_searcher(Scenario scenario) {
  scenario.network.send_proxy = 0;
  std::erase_if(scenario.adversaries,
                [](const auto& each) { return each.behaviour.role == Role::kSearcher; });
  return scenario;
}

// A finding keeps the discovery that it was found with, and has no chain, whatever its seed now draws.
void expect_promises_kept(std::uint64_t seed, const Scenario::Discovery& discovery = {}) {
  Scenario scenario = without_searcher(random_scenario(seed, Cheats::kNever));
  scenario.discovery = discovery;
  expect_promises_kept(scenario);
}

class Swarm : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Swarm, KeepsEveryPromiseThroughRandomFaults) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 10; ++seed)
    expect_promises_kept(random_scenario(seed));
}

TEST_P(Swarm, KeepsEveryPromiseThroughOverspendersAndReorganisations) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 2; ++seed) {
    SCOPED_TRACE("with --shops");
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
  }
}

TEST_P(Swarm, KeepsEveryPromiseWhereClocksAndBlocksDifferBySeconds) {
  SCOPED_TRACE("with --shops --edges");
  expect_promises_kept(scenario_at_the_edges(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(TenSeedsFrom, Swarm, ::testing::Range<std::uint64_t>(1, 201, 10));

TEST(SwarmWithOneSeed, KeepsEveryPromiseThroughFaultsThatOverlapAWipe) {
  int tried = 0;
  for (std::uint64_t seed = 1; seed <= 3000; ++seed) {
    Scenario scenario = random_scenario(seed, Cheats::kNever);
    const auto overlaps = [&](const Scenario::Fault& wipe) {
      const double back = wipe.at + wipe.seconds;
      return wipe.kind == FaultKind::kWipe && std::ranges::any_of(scenario.faults, [&](const auto& other) {
               return &other != &wipe && other.at < back + 5 && other.at + other.seconds > back;
             });
    };
    if (scenario.discovery.seeds == 0 || std::ranges::none_of(scenario.faults, overlaps)) continue;
    scenario.discovery.seeds = 1;
    const Plan plan = make_plan(scenario);
    const auto takes_the_seed = [&](const Fault& fault) {
      return fault.kind == FaultKind::kPartition ||
             std::ranges::binary_search(fault.nodes, plan.seeds.front());
    };
    // Every tenth of those, for time's sake.
    if (std::ranges::any_of(plan.faults.all(), takes_the_seed) && seed % 10 != 0) continue;
    ++tried;
    expect_promises_kept(scenario);
  }
  EXPECT_GE(tried, 10);
}

// One seed of a finding's scenario would pass or fail by luck.
class SwarmFindingWithOtherDice : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(SwarmFindingWithOtherDice, KeepsEveryPromiseOnSixtySeeds) {
  const std::uint64_t found = GetParam();
  Scenario scenario =
      without_searcher(random_scenario(found, found == 52758 ? Cheats::kSometimes : Cheats::kNever));
  if (found != 52758) scenario.discovery = {.seeds = found < 200 ? 1U : 0U};
  for (scenario.seed = 1; scenario.seed <= 60; ++scenario.seed) expect_promises_kept(scenario);
}

INSTANTIATE_TEST_SUITE_P(Of, SwarmFindingWithOtherDice, ::testing::Values(52758, 52, 126));

TEST(SwarmFinding, ASenderWithAFullUploadStartsItsFluffsWithOneCopy) { expect_promises_kept(2285); }
TEST(SwarmFinding, ABurstOfFluffsAfterARestartGoesToEveryPeer) { expect_promises_kept(4542); }
TEST(SwarmFinding, ANodeThatLosesMostPeersAtOnceDialsManySpares) { expect_promises_kept(6836); }
TEST(SwarmFinding, ANodeThatAPowerCutLeavesWithOnlyAWithholderFindsOthersInTime) {
  expect_promises_kept(without_searcher(random_scenario(52758)));
}
TEST(SwarmFinding, ARepeatIsNotCalledUnfundedAtANodeThatIsABlockBehind) {
  expect_promises_kept(random_scenario(14113631, Cheats::kAlways));
}
TEST(SwarmFinding, AWipedNodeTellsItsShopInTimeThoughItsOnlySeedIsCutOff) {
  expect_promises_kept(random_scenario(12101897, Cheats::kAlways));
}
TEST(SwarmFinding, APaymentIsInTimeThoughHalfOfTheNodesFailAsItGetsOut) {
  for (const std::uint64_t seed : {141787, 605731}) expect_promises_kept(random_scenario(seed));
  expect_promises_kept(random_scenario(7203419, Cheats::kAlways));
}
// With other dice it has failed since: tests/known_issues/scenarios/burst-after-a-heal.toml.
TEST(SwarmFinding, ABurstThatIsLaunchedAtItsDeadlineIsInTime) {
  expect_promises_kept(random_scenario(124328));
}
TEST(SwarmFinding, AWipedNodeIsInTimeOnceItsOnlySeedHasReturned) {
  for (const std::uint64_t seed : {879, 966}) {
    Scenario scenario = random_scenario(seed);
    scenario.discovery.seeds = 1;
    expect_promises_kept(scenario);
  }
}
TEST(SwarmFinding, NoShopShipsBesideARivalThatStoppedAtItsPeers) {
  for (const std::uint64_t seed : {706440, 7201038, 7201817})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
}
TEST(SwarmFinding, PaymentsThroughTorAreInTimeWhileRecipientsAreAway) {
  for (const std::uint64_t seed : {482, 949, 23226, 619811}) expect_promises_kept(random_scenario(seed));
  for (const std::uint64_t seed : {482, 576, 949, 1196, 706944, 708995})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
}
TEST(SwarmFinding, APaymentThroughTorIsInTimeThoughBadExitsAnswerForASeed) {
  expect_promises_kept(random_scenario(9506));
}
TEST(SwarmFinding, APaymentThroughTorIsInTimeThoughItsFirstCircuitsHaveBadExits) {
  expect_promises_kept(random_scenario(3500141));
}
TEST(SwarmFinding, ABusyKeyIsInTimeThoughOnlySpiesAnswerItsRoutes) {
  Scenario scenario = random_scenario(41012);
  scenario.network.send_proxy = 0.8;
  expect_promises_kept(scenario);
}
TEST(SwarmFinding, NoWalletIsRefusedWhileTorCarriesPaymentsToAnybody) {
  for (const std::uint64_t seed : {3959, 9489, 25576}) expect_promises_kept(random_scenario(seed));
}
TEST(SwarmFinding, ANewNodeWithAWrongClockRefusesNoWalletAfterItsFirstBlock) {
  expect_promises_kept(random_scenario(30376, Cheats::kAlways));
}
TEST(SwarmFinding, NoCoverIsDemandedForTheSurplusOfAPayerOverTheCap) {
  for (const std::uint64_t seed : {9200848, 9210001})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
}
TEST(SwarmFinding, PaymentsAreInTimeAtANodeWhoseChainStartsLate) {
  for (const std::uint64_t seed : {701053, 702167, 703949, 708995, 800361, 900118, 7203183, 9210100})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
  expect_promises_kept(scenario_at_the_edges(9110432));
}
// Its chain starts 9.87 s late, and then needs 0.2 s to reach the block that has confirmed them.
TEST(KnownIssue, ConfirmedPaymentsAreInTimeAtAWipedNodeWhoseChainStartsJustBeforeTheDeadline) {
  Scenario scenario = scenario_at_the_edges(9110361);
  const Plan plan = make_plan(scenario);
  const Violations found = simulate(plan, {.threads = 1, .estimators = false}).value().violations;
  EXPECT_GT(found.total(), 0);
  EXPECT_EQ(found.count(Broken::kLate), found.total());
  scenario.chain.restart_lag -= 0.1;  // none is later than that
  expect_promises_kept(scenario);
}
TEST(SwarmFinding, AWrongClockAndACrashJustAfterTheFirstBlockGetNobodyRefused) {
  for (const std::uint64_t seed : {91431082, 91432081}) expect_promises_kept(random_scenario(seed));
}
TEST(SwarmFinding, ANodeWhosePeersAllLackALedgerFindsOthers) {
  expect_no_wait_but_for_a_first_block(random_scenario(708652, Cheats::kAlways));
}
TEST(SwarmFinding, AnOldLedgerKeepsNoHighNonceOut) {
  for (const std::uint64_t seed : {7202779, 12104616})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
}
TEST(SwarmFinding, ANodeWithNoLedgerNeedsNoSecondFetchThoughItsPeersLeave) {
  expect_no_wait_but_for_a_first_block(random_scenario(9210135, Cheats::kAlways));
  expect_promises_kept(random_scenario(9210242, Cheats::kAlways));
}
TEST(SwarmFinding, APaymentIsInTimeThoughNoNodeHearsOfBlocks) {
  expect_promises_kept(scenario_at_the_edges(12100144));
}
TEST(SwarmFinding, AFeeMayRiseForEntriesThatAWipeThenHides) {
  expect_promises_kept(scenario_at_the_edges(12104640));
}
TEST(SwarmFinding, AFlooderMakesNoPaymentLateOnASlowLine) {
  for (const std::uint64_t seed : {121399, 616270, 12205685}) expect_promises_kept(random_scenario(seed));
}
TEST(SwarmFinding, AFlooderMakesNoPaymentLateOnASlowLineAmongShops) {
  for (const std::uint64_t seed : {222414, 707890, 12109534})
    expect_promises_kept(random_scenario(seed, Cheats::kAlways));
}
TEST(SwarmFinding, ANodeThatFetchesAnUnfundedBacklogKeepsItsPeers) {
  Scenario scenario = random_scenario(12109789, Cheats::kAlways);
  scenario.seed = 12;
  expect_promises_kept(scenario);
}
// Two payments are 0.13 s late. Nothing else may be broken, and above all no peer may be dropped.
TEST(KnownIssue, PaymentsThatATraitorSwallowsAreInTimeThoughHalfOfTheNodesCrash) {
  Scenario scenario = random_scenario(12109789, Cheats::kAlways);
  scenario.seed = 18;
  const Plan plan = make_plan(scenario);
  const Violations found = simulate(plan, {.threads = 1, .estimators = false}).value().violations;
  EXPECT_LE(found.total(), 2);
  EXPECT_EQ(found.count(Broken::kLate), found.total());
}
TEST(SwarmFinding, ASenderWithAFullPoolDoesNotRepeatAStemOverAndOver) {
  for (const std::uint64_t seed : {12102121, 12105484}) expect_promises_kept(scenario_at_the_edges(seed));
}
TEST(SwarmFinding, AFullPoolHearsOfARivalThatItHasNoRoomFor) {
  expect_promises_kept(scenario_at_the_edges(12105181));
}
TEST(SwarmFinding, AShortPartitionIsNotTakenForAFullUpload) {
  Scenario scenario = random_scenario(820187);
  for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) expect_promises_kept(scenario);
}
TEST(SwarmFinding, ACountGoesOnThoughAWholeRoundComesBetweenThePeersBlockAndTheShops) {
  expect_promises_kept(random_scenario(830541, Cheats::kAlways));
}
TEST(SwarmFinding, ASaleOfAPayerAtItsCapIsCountedThoughItIsCoveredLate) {
  Scenario scenario = random_scenario(3300672, Cheats::kAlways);
  scenario.seed = 4;
  expect_promises_kept(scenario);
}
TEST(SwarmFinding, NoRivalStaysSilentWhileABacklogFillsThePools) {
  Scenario scenario = random_scenario(120, Cheats::kAlways);
  scenario.network.pool_mb = 0.1;
  expect_promises_kept(scenario);
}
TEST(SwarmFinding, AWipedNodeIsInTimeThoughItsOnlySeedLostPowerAsItAnswered) {
  expect_promises_kept(random_scenario(14017366));
}
TEST(SwarmFinding, AStemLeavesInTimeAfterTheOnlySeedOfAWipedNetworkReturns) {
  expect_promises_kept(random_scenario(14116222, Cheats::kAlways));
}
TEST(SwarmFinding, ANewNodeKeepsAnHonestPeerWhoseFirstBlockComesAMomentLater) {
  for (const std::uint64_t seed : {701298, 14012995, 14025724, 14035140})
    expect_promises_kept(random_scenario(seed));
}
TEST(SwarmFinding, WipedNodesFindTheirOnlySeedAsSoonAsItIsBack) {
  for (const std::uint64_t seed : {52, 71, 126}) expect_promises_kept(seed, {.seeds = 1});
}

}  // namespace
}  // namespace larkspur::lab
