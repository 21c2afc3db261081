// When a node may say `first-hop-away`.
#include <gtest/gtest.h>

#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

// Node 2's quiet links go to nodes 0 and 1. The first closes at 10 s, and the second is open in these spans.
std::string verdict_on_hops(const std::vector<Span>& second, const std::vector<double>& refusals,
                            const std::string& code = "first-hop-away", bool has_peer = true) {
  MadeUpRun run;
  run.record.outbound.resize(run.plan.nodes.size());
  run.record.quiet_links.resize(run.plan.nodes.size());
  if (has_peer) run.record.outbound[2] = {{0, {0s, kForever}}};
  run.record.quiet_links[2] = {{0, {0s, 10s}}};
  for (const Span span : second) run.record.quiet_links[2].push_back({1, span});
  for (const double at : refusals) run.submit(2, at, at, code);
  return run.broken();
}

TEST(AbsentHops, ExcuseOnlyThatRefusalAndOnlyWhileBothAreAwayAndThereIsAPeer) {
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {13}), "");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {11}), "refused_needlessly");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}, {14s, kForever}}, {15}), "refused_needlessly");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {13}, "queue-full"), "refused_needlessly");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {13}, "first-hop-away", false), "refused_needlessly");
}

TEST(AbsentHops, ExcuseTwentySecondsOfEachOutage) {
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {13, 32}), "");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}}, {13, 34}), "refused_needlessly");
  EXPECT_EQ(verdict_on_hops({{0s, 12s}, {20s, 21s}}, {13, 34}), "");
}

TEST(AbsentHops, AHopThatIsPausedIsAwayThoughItsLinkIsOpen) {
  for (const double at : {5, 11, 40}) {
    MadeUpRun run;
    run.plan.nodes[2].hops = {0, 1};
    run.fault(FaultKind::kPause, 1, 20, {0});
    run.fault(FaultKind::kPause, 10, 20, {1});
    run.submit(2, at, at, "first-hop-away");
    EXPECT_EQ(run.broken(), at == 11 ? "" : "refused_needlessly");
  }
}

TEST(AbsentHops, AnOutageEndsOnceAHopIsBackHoweverBriefly) {
  for (const double gap : {0, 2}) {
    MadeUpRun run;
    run.plan.nodes[2].hops = {0, 1};
    run.fault(FaultKind::kPause, 1, 14 - gap, {0, 1});
    run.fault(FaultKind::kPause, 14, 30, {0, 1});
    for (const double at : {5, 27}) run.submit(2, at, at, "first-hop-away");
    EXPECT_EQ(run.broken(), gap > 0 ? "" : "refused_needlessly");
  }
}

}  // namespace
}  // namespace larkspur::lab
