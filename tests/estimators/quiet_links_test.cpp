// A made-up protocol with quiet links, on a drawn graph. Each home node has two hops that are not its peers,
// and uses the first that is up. That hop passes the stem to a lasting one of its own peers, which launches
// it. A detour is two links longer.
#include <gtest/gtest.h>

#include <set>

#include "lab/estimators/assessment.hpp"
#include "lab/estimators/route_trials.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr NodeIndex kRelays = 100, kSenders = 300;

class QuietNetwork {
 public:
  explicit QuietNetwork(std::uint64_t seed, const Overrides& more = {}) : plan(make(seed, more)) {
    Dice dice(seed, "test");
    for (NodeIndex node = 0; node < kRelays + kSenders; ++node) {
      for (const NodeIndex peer : plan.nodes[node].linked()) add_link(log.links, node, peer);
      if (node < kRelays) continue;
      while (hops[node].size() < 2) {
        const auto hop = static_cast<NodeIndex>(dice.below(kRelays));
        if (std::ranges::count(hops[node], hop) + std::ranges::count(plan.nodes[node].linked(), hop) > 0)
          continue;
        hops[node].push_back(hop);
        add_link(log.quiet_links, node, hop);
      }
    }
    for (const Submission& submission : plan.submissions) pay(submission);
  }

  bool is_spy(NodeIndex node) const { return plan.nodes[node].behaviour.spies(); }

  Lessons lessons() const {
    Blinded blinded = blind(plan, log);
    Lessons lessons{std::move(blinded.knowledge), std::move(blinded.sightings)};
    for (const TxIndex tx : blinded.transactions) lessons.routes.push_back(routes_.at(tx));
    return lessons;
  }

  double named_by(const std::string& estimator) const {
    return assess_privacy(plan, log, QuietNetwork(99).lessons()).estimators.at(estimator).hit_rate.value();
  }

  // The share of payments whose key ever went straight to a spy.
  double handed() const {
    const auto count = std::ranges::count_if(
        routes_, [&](const auto& paid) { return handed_.contains(paid.second.source); });
    return static_cast<double>(count) / static_cast<double>(routes_.size());
  }

  Plan plan;
  SpyLog log;
  std::map<NodeIndex, std::vector<NodeIndex>> hops;

 private:
  static Plan make(std::uint64_t seed, const Overrides& more) {
    Overrides overrides = {"network.public=100",
                           "network.home=300",
                           "load.among=home",
                           "load.seconds=60",
                           "load.rate=60",
                           "adversary.0.role=spy",
                           "adversary.0.among=public",
                           "adversary.1.role=supernode",
                           "fault.among=public",
                           "fault.at=8",
                           "fault.every=12",
                           "fault.seconds=10",
                           "fault.share=0.1",
                           "seed=" + std::to_string(seed)};
    overrides.insert(overrides.end(), more.begin(), more.end());
    return make_plan(parse_scenario("", "", overrides).value());
  }

  bool is_up(NodeIndex node, Duration at) const { return plan.faults.running(node, at); }

  void add_link(std::vector<SpyLog::Link>& links, NodeIndex from, NodeIndex to) const {
    for (Duration at = -1s; at < 70s; at += 1s) {
      if (!is_up(from, at) || !is_up(to, at)) continue;
      const bool goes_on =
          !links.empty() && links.back().from == from && links.back().to == to && links.back().open.end == at;
      if (!goes_on) links.push_back({from, to, {at, at}});
      links.back().open.end += 1s;
    }
  }

  void pay(const Submission& sent) {
    const auto up = [&](NodeIndex node) { return is_up(node, sent.at); };
    const auto hop = std::ranges::find_if(hops[sent.node], up);
    if (hop == hops[sent.node].end()) return;
    Route& route = routes_[sent.tx] = {sent.node, {{sent.node, *hop}}};
    if (is_spy(*hop)) handed_.insert(sent.node);
    std::uint8_t to_follow = 1;
    for (; to_follow > 0 && !is_spy(route.stem.back().to); --to_follow) {
      const auto [from, relay] = route.stem.back();
      std::vector<NodeIndex> ranked(plan.nodes[relay].linked().begin(), plan.nodes[relay].linked().end());
      Dice(sent.node, "ranks", relay).shuffle(ranked);
      std::erase(ranked, from);
      const auto next = std::ranges::find_if(ranked, up);
      if (next == ranked.end()) break;  // so it launches
      if (!up(ranked.front()) && to_follow <= 2 && route.stem.size() < 6) to_follow += 2;
      route.stem.push_back({relay, *next});
    }
    const auto [from, last] = route.stem.back();
    route.launcher = last;
    const Duration at = sent.at + 100ms;
    const Sighting seen =
        is_spy(last) ? Sighting{.at = at, .spy = last, .from = from, .phase = Phase::kStem, .hops = to_follow}
                     : Sighting{.at = at, .spy = kRelays + kSenders, .from = last, .launch = true};
    log.transactions.push_back({sent.tx, {seen}});
  }

  std::map<TxIndex, Route> routes_;
  std::set<NodeIndex> handed_;
};

TEST(QuietLinks, SpiesAreToldOnlyOfThoseThatEndAtASpy) {
  const QuietNetwork network(1);
  const Knowledge knowledge = blind(network.plan, network.log).knowledge;
  for (const auto& [node, hops] : network.hops) {
    const KnownNode& known = knowledge.nodes[node];
    for (const NodeIndex hop : hops) {
      EXPECT_EQ(known.has_quiet_link_to(hop), network.is_spy(hop));
      EXPECT_EQ(std::ranges::count(knowledge.nodes[hop].links, node, &KnownLink::peer), 0);
      EXPECT_TRUE(knowledge.nodes[hop].passing.empty());
    }
    EXPECT_EQ(known.hidden_hops, known.quiet.empty() ? 2 : 1);
  }
}

TEST(QuietLinks, MovingTheHiddenOnesChangesNoGuess) {
  QuietNetwork network(1);
  const Lessons lessons = QuietNetwork(99).lessons();
  const Privacy before = assess_privacy(network.plan, network.log, lessons);
  for (SpyLog::Link& link : network.log.quiet_links) {
    if (network.is_spy(link.to)) continue;
    do link.to = (link.to + 1) % kRelays;
    while (network.is_spy(link.to));
  }
  const Privacy after = assess_privacy(network.plan, network.log, lessons);
  for (const auto& [name, figures] : before.estimators) {
    EXPECT_EQ(after.estimators.at(name).hit_rate, figures.hit_rate) << name;
    EXPECT_EQ(after.estimators.at(name).precision, figures.precision) << name;
  }
}

TEST(QuietLinks, WhileTheyAreHiddenSpiesNameEveryKeyThatWasEverHandedToThem) {
  const QuietNetwork network(1);
  for (const char* estimator : {"routes", "rivals", "restarts"}) {
    const double named = network.named_by(estimator);
    EXPECT_GE(named, network.handed()) << estimator;
    EXPECT_LT(named, network.handed() + 0.03) << estimator;
  }
}

TEST(QuietLinks, TheMoreOfThemAreKnownTheMoreSendersAreNamed) {
  const double hidden = QuietNetwork(1).named_by("restarts");
  const double half = QuietNetwork(1, {"adversary.0.knows_quiet_links=0.5"}).named_by("restarts");
  const QuietNetwork all(1, {"adversary.0.knows_quiet_links=1"});
  const double known = all.named_by("restarts");
  EXPECT_GT(half, hidden + 0.07);
  EXPECT_GT(known, half);
  EXPECT_GT(all.named_by("rivals"), hidden + 0.1);
}

// Two home nodes with hidden hops. Relay 0 leads to launcher 1, and relay 2 to launcher 3.
class TwoHiddenSenders : public testing::Test {
 protected:
  static constexpr NodeIndex kSpy = 20, kWithSpy = 21, kOther = 22;

  TwoHiddenSenders() {
    for (NodeIndex node = 0; node <= kOther; ++node) {
      knowledge_.nodes.push_back(
          {.kind = node <= kSpy ? NodeKind::kPublic : NodeKind::kHome, .spy = node == kSpy});
      if (node != kSpy) knowledge_.suspects.push_back(node);
    }
    for (NodeIndex node = 0; node < kSpy; ++node)
      knowledge_.nodes[node].dialled = {{{node ^ 1U, true}, {0s, 100s}}};
    knowledge_.nodes[kWithSpy].hidden_hops = 1;
    knowledge_.nodes[kOther].hidden_hops = 2;
  }

  // Its key is launched by 1 at first, and by `later` from 10 s on, when `down` has left for good.
  double chance_of_the_one_with_a_spy(Duration dialled, NodeIndex down, NodeIndex later) {
    knowledge_.nodes[kWithSpy].quiet = {{{kSpy, true}, {dialled, 100s}}};
    knowledge_.nodes[down].down = {{10s, kForever}};
    const Lessons lessons{knowledge_, {}, {{kOther, {{kOther, 0}, {0, 1}}}}};
    std::vector<double> priors(knowledge_.nodes.size());
    priors[kWithSpy] = priors[kOther] = 0.5;
    const std::vector<StemEnd> ends{{5s, 1}, {15s, later}, {25s, later}};
    return RouteTrials(lessons, knowledge_, 0s).senders(ends, priors).at(kWithSpy);
  }

 private:
  Knowledge knowledge_;
};

TEST_F(TwoHiddenSenders, AKeyThatKeepsItsHopMayBeEithers) {
  EXPECT_NEAR(chance_of_the_one_with_a_spy(-1s, 8, 1), 0.5, 0.01);
}

TEST_F(TwoHiddenSenders, AKeyThatChangesItsHopIsNotFromOneWhoseOtherHopIsASpy) {
  EXPECT_LT(chance_of_the_one_with_a_spy(-1s, 0, 3), 0.1);
}

TEST_F(TwoHiddenSenders, OneThatDialsASpyJustAfterTheKeysHopHasLeftOwnsThatKey) {
  EXPECT_GT(chance_of_the_one_with_a_spy(12s, 0, 3), 0.85);
}

TEST_F(TwoHiddenSenders, OneThatDialsASpyJustAfterAnotherRelayHasLeftIsLessLikelyTo) {
  EXPECT_LT(chance_of_the_one_with_a_spy(12s, 8, 1), 0.4);
}

}  // namespace
}  // namespace larkspur::lab
