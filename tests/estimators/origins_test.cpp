// A made-up protocol on a drawn graph: a stem goes to the sender's first hop, and on to one of that node's
// home peers, which is seen to launch it. The estimators are told none of this, and must learn it from
// examples.
#include <gtest/gtest.h>

#include "lab/estimators/blinding.hpp"
#include "lab/estimators/estimators.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

class MadeUpStems {
 public:
  explicit MadeUpStems(std::uint64_t seed) : dice_(seed, "test") {
    const Overrides overrides = {"network.public=1000", "network.home=3000", "load.rate=0",
                                 "adversary.0.role=supernode", "seed=" + std::to_string(seed)};
    run.knowledge = blind(make_plan(parse_scenario("", "", overrides).value()), {}).knowledge;
  }

  static NodeIndex sender_of(std::uint32_t key) { return 1000 + key; }
  NodeIndex first_hop(std::uint32_t key, std::size_t which) const {
    return run.knowledge.nodes[sender_of(key)].side(true)[which].peer;
  }

  // By the same launcher at each of these seconds.
  void pay(std::uint32_t key, std::size_t which_hop, const std::vector<int>& seconds) {
    const NodeIndex sender = sender_of(key), hop = first_hop(key, which_hop);
    NodeIndex launcher = sender;
    while (launcher == sender || run.knowledge.nodes[launcher].kind != NodeKind::kHome)
      launcher = dice_.pick(run.knowledge.nodes[hop].links).peer;
    for (const int second : seconds) {
      run.sightings.push_back({key, {{.at = second * 1s, .spy = 4000, .from = launcher, .launch = true}}});
      run.routes.push_back({sender, {{sender, hop}, {hop, launcher}}, launcher});
    }
  }

  double share_named() const {
    MadeUpStems rehearsal(99);
    for (std::uint32_t key = 0; key < 500; ++key) rehearsal.pay(key, 0, {1, 2});
    const std::vector<Guess> guesses =
        run_estimators(rehearsal.run, run.knowledge, run.sightings).at("routes");
    double named = 0;
    for (std::size_t tx = 0; tx < guesses.size(); ++tx) named += guesses[tx].source == run.routes[tx].source;
    return named / static_cast<double>(guesses.size());
  }

  Lessons run;

 private:
  Dice dice_;
};

constexpr std::uint32_t kKeys = 100;

TEST(Origins, OneRouteHidesItsSenderHoweverOftenItIsTaken) {
  MadeUpStems stems(1);
  for (std::uint32_t key = 0; key < kKeys; ++key) stems.pay(key, 0, {1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_LT(stems.share_named(), 0.05);
}

TEST(Origins, ThreeFirstHopsMostlyLeaveOnlyTheSender) {
  MadeUpStems stems(1);
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    for (const int hop : {0, 1, 2}) stems.pay(key, hop, {hop});
  }
  EXPECT_GT(stems.share_named(), 0.5);
}

TEST(Origins, ARouteThatChangesWhileItsFirstHopIsDownGivesThatHopAway) {
  MadeUpStems stems(1);
  for (std::uint32_t key = 0; key < kKeys; ++key) {
    stems.pay(key, 0, {1, 5, 30});
    stems.pay(key, 1, {14, 18});
  }
  const double without_outages = stems.share_named();
  for (std::uint32_t key = 0; key < kKeys; ++key)
    stems.run.knowledge.nodes[stems.first_hop(key, 0)].down = {{10s, 20s}};
  EXPECT_GT(stems.share_named(), without_outages + 0.15);
}

TEST(Origins, AKeyThatFallsSilentWhileOneSuspectIsDownBelongsToIt) {
  MadeUpStems stems(1);
  for (std::uint32_t key = 0; key < 3000; key += 10) {
    const bool goes_down = key < 200;
    stems.pay(key, 0,
              goes_down ? std::vector{1, 2, 3, 4, 5, 6, 7, 8} : std::vector{1, 13, 14, 15, 16, 17, 18, 19});
    if (goes_down) stems.run.knowledge.nodes[MadeUpStems::sender_of(key)].down = {{10s, 20s}};
  }
  EXPECT_GT(stems.share_named(), 0.035);  // of the 6.7% that went down; by chance it would be 0.5%
}

}  // namespace
}  // namespace larkspur::lab
