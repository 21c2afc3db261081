#include "peers/outbound_selector.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "peers/dialer.hpp"
#include "relay/containers/timers.hpp"
#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using Kind = wire::Addresses::Kind;

// A selector in a world where every dial ends at once. The seed is group 0, and all tell of all that are up.
struct World {
  explicit World(unsigned nodes, bool listens = false) : options{.seeds = 1, .listens = listens} {
    for (unsigned group = 0; group < nodes; ++group) up.insert(in_group(group));
    selector.emplace(now, options, std::nullopt, random);
  }

  void run(Duration duration) {
    const Time end = now + duration;
    for (; deadline() <= end; now = std::max(now, std::min(deadline(), end))) {
      while (const auto ticket = unanswered.poll(now)) selector->failed(now, *ticket, failure);
      while (const auto dial = selector->poll_dial(now)) carry_out(*dial);
    }
    now = end;
  }

  Time deadline() const { return std::min(selector->deadline(), unanswered.deadline()); }

  void carry_out(const Dial& dial) {
    const NetAddress address = dial.seed ? in_group(0) : dial.address;
    ++dials;
    if (!up.contains(address)) {
      ++failures;
      if (cut) return unanswered.set(now + Dialer::kDialTimeout, DialTicket{dial.ticket});
      return selector->failed(now, dial.ticket, failure);
    }
    const wire::Introduce introduction = selector->reached(now, dial.ticket, address);
    const bool insists = introduction.purpose == wire::Introduce::Purpose::kLinkUrgently;
    urgent |= insists;
    const bool refused = full.contains(address) || (crowded.contains(address) && !insists);
    wire::Addresses answer{dial.visit || refused ? Kind::kGoodbye : Kind::kWelcome, {up.begin(), up.end()}};
    for (std::size_t left = answer.addresses.size(); left > 1; --left)
      std::swap(answer.addresses[left - 1], answer.addresses[random.below(left)]);
    if (gang.contains(address)) answer.addresses.assign(gang.begin(), gang.end());
    if (address == liar)
      std::ranges::generate(answer.addresses, [&] { return in_group(1000 + random.below(9000)); });
    answer.addresses.resize(std::min<std::size_t>(answer.addresses.size(), introduction.wanted));
    const OutboundSelector::Outcome outcome = selector->answered(now, dial.ticket, answer);
    std::erase_if(links, [&](const auto& link) { return link.second == outcome.displaced; });
    if (outcome.linked) links[address] = dial.ticket;
  }

  void take_down(const NetAddress& address, bool misbehaved = false) {
    if (!misbehaved) up.erase(address);
    if (auto link = links.extract(address)) selector->lost(now, link.mapped(), misbehaved);
  }

  void restart() {
    const SavedBook saved = selector->save();
    links.clear();
    selector.emplace(now, options, saved, random);
  }

  std::set<NetAddress> peers() const {
    std::set<NetAddress> all;
    for (const auto& [address, ticket] : links) all.insert(address);
    return all;
  }

  // The naive model: sort everything that would have us.
  std::set<NetAddress> best() const {
    std::vector<NetAddress> open;
    std::ranges::set_difference(up, full, std::back_inserter(open));
    std::ranges::sort(open, {}, [&](const NetAddress& address) { return selector->book().rank_of(address); });
    open.resize(std::min(open.size(), options.slots));
    return {open.begin(), open.end()};
  }

  Time now{};
  Random random{{1}};
  OutboundSelector::Options options;
  std::optional<OutboundSelector> selector;
  std::set<NetAddress> up, full, gang;
  std::set<NetAddress> crowded;  // they are full, but evict somebody for a node that insists
  NetAddress liar;
  std::map<NetAddress, DialTicket> links;
  int dials = 0, failures = 0;
  DialFailure failure = DialFailure::kAbsent;
  bool urgent = false;
  bool cut = false;  // dials that fail then take their whole timeout
  Timers<DialTicket> unanswered;
};

TEST(OutboundSelector, UnderRandomComingsAndGoingsItsPeersAreTheBestRankedThatAreUp) {
  World world(60, true);
  Random dice({2});
  for (int step = 0; step < 200; ++step) {
    for (int change = 0; change < 3; ++change) world.up.insert(in_group(dice.below(60)));
    world.take_down(in_group(dice.below(60)));
    if (!world.links.empty()) world.take_down(*world.peers().begin());
    world.run(1s);
    ASSERT_EQ(world.links.size(), 8) << step;
    world.run(31min);
    ASSERT_EQ(world.peers(), world.best()) << step;
  }
}

TEST(OutboundSelector, LinksToOneAddressOfAGroupAtMost) {
  World world(3);
  for (std::uint8_t machine = 2; machine < 100; ++machine) world.up.insert(in_group(1, machine));
  world.run(10min);
  EXPECT_EQ(world.links.size(), 3);
}

TEST(OutboundSelector, InOneGroupItHasThreePeersAndTheSparesGiveWayToOtherGroups) {
  World world(1, true);
  for (std::uint8_t machine = 2; machine < 100; ++machine) world.up.insert(in_group(0, machine));
  world.run(1min);
  const auto before = world.peers();
  EXPECT_EQ(before.size(), 3);
  world.restart();
  world.run(2s);
  EXPECT_EQ(world.peers(), before);
  world.up.insert({in_group(1), in_group(2)});
  world.run(10min);
  EXPECT_THAT(world.peers(), testing::ElementsAre(in_group(0), in_group(1), in_group(2)));
}

TEST(OutboundSelector, InOneGroupItFindsPeersThoughItsSeedIsFull) {
  World world(1);
  world.full = world.up;
  for (std::uint8_t machine = 2; machine < 10; ++machine) world.up.insert(in_group(0, machine));
  world.run(5s);
  EXPECT_EQ(world.links.size(), 3);
}

TEST(OutboundSelector, AfterARestartItReturnsToTheSamePeersWithoutItsSeed) {
  World world(200);
  world.run(1min);
  world.take_down(in_group(0));
  world.run(1min);
  const auto before = world.peers();
  world.restart();
  world.dials = 0;
  world.run(2s);
  EXPECT_EQ(world.peers(), before);
  EXPECT_EQ(world.dials, 8);
}

TEST(OutboundSelector, APublicNodeGoesBackToItsPeersWithinSecondsOfTheEndOfADayLongPartition) {
  World world(100, true);
  world.run(1min);
  const auto before = world.peers();
  for (const NetAddress& peer : before) world.take_down(peer);
  world.run(24h);
  ASSERT_EQ(world.links.size(), 8);
  world.up.insert(before.begin(), before.end());
  world.run(9s);
  EXPECT_EQ(world.peers(), before);
}

TEST(OutboundSelector, AmongFewGroupsItGoesBackToItsPeersHoweverManyOfTheirGroupsStoodIn) {
  for (const unsigned groups : {1U, 3U}) {
    World world(groups, true);
    world.run(1min);
    const auto before = world.peers();
    for (std::uint8_t machine = 2; machine < 5; ++machine) {
      for (unsigned group = 0; group < groups; ++group) {
        world.take_down(in_group(group, machine - 1));
        world.up.insert(in_group(group, machine));
        world.selector->hear_caller(world.now, in_group(group, machine), in_group(group, machine));
      }
      world.run(1min);
      world.restart();
      world.run(1min);
      ASSERT_EQ(world.links.size(), groups);
    }
    const auto stand_ins = world.peers();
    world.up.insert(before.begin(), before.end());
    world.full = before;
    world.run(1min);
    EXPECT_EQ(world.peers(), stand_ins);
    world.full.clear();
    world.run(9s);
    auto kept = before;
    if (groups < kFewestLinks) kept.insert(stand_ins.begin(), stand_ins.end());
    EXPECT_EQ(world.peers(), kept);
    EXPECT_TRUE(world.selector->book().seniors().empty());
  }
}

TEST(OutboundSelector, ANodeThatWasOfflineForADayForgetsNobodyAndIsBackWithinSeconds) {
  World world(100);
  world.run(5min);
  const auto everyone = world.up;
  for (const NetAddress& node : everyone) world.take_down(node);
  world.run(24h);
  world.up = everyone;
  world.up.erase(in_group(0));
  world.run(3s);
  EXPECT_EQ(world.links.size(), 8);
}

TEST(OutboundSelector, AHomeNodeFindsItsSideOfAPartitionThoughNoneOfItsBestRankedAreThere) {
  World world(500);
  world.run(10min);
  std::vector<NetAddress> by_rank(world.up.begin(), world.up.end());
  std::ranges::sort(by_rank, {},
                    [&](const NetAddress& each) { return world.selector->book().rank_of(each); });
  std::erase(by_rank, in_group(0));
  world.take_down(in_group(0));
  for (const NetAddress& address : std::span(by_rank).first(480)) world.take_down(address);
  ASSERT_TRUE(world.links.empty());
  world.run(15s);
  EXPECT_FALSE(world.links.empty());
}

TEST(OutboundSelector, AnAddressThatFailedItsOnlyDialIsTriedAgainWhileTheNodeIsShortOfLinks) {
  for (const unsigned others : {0U, 1U}) {
    World world(1 + others);
    world.run(1min);
    const NetAddress restarting = in_group(7);
    world.selector->hear(world.now, in_group(0), std::array{restarting});
    world.run(400ms);
    world.take_down(in_group(0));
    world.up.insert(restarting);
    world.gang = {in_group(1)};  // it names nobody else
    world.run(3s);
    EXPECT_TRUE(world.links.contains(restarting)) << others;
  }
}

TEST(OutboundSelector, ALiarCannotMakeANodeThatIsAloneDialOneNetworkOverAndOver) {
  const auto dials_in_a_minute = [](std::uint8_t machines) {
    World world(1);
    world.run(1min);
    std::vector<NetAddress> victims;
    for (std::uint8_t machine = 1; machine <= machines; ++machine) victims.push_back(in_group(7, machine));
    world.selector->hear(world.now, in_group(0), victims);
    world.take_down(in_group(0));
    world.run(1min);
    return world.failures;
  };
  EXPECT_LE(dials_in_a_minute(32), dials_in_a_minute(1) + 2);
}

// Silence takes 3 s to notice, and payments are due on the side 20 s after the cut.
TEST(OutboundSelector, OnASideWithOneNodeInAHundredItFindsTwoOfThemInTime) {
  for (const bool listens : {false, true}) {
    for (unsigned side = 1; side <= 20; ++side) {
      World world(400, listens);
      world.random = Random({static_cast<std::uint8_t>(side)});
      world.run(10min);
      world.cut = true;
      for (unsigned group = 0; group < 400; ++group) {
        if (group % 100 != side) world.take_down(in_group(group));
      }
      world.run(14s);
      EXPECT_GE(world.links.size(), 2) << listens << " " << side;
    }
  }
}

TEST(OutboundSelector, AHomeNodeThatRestartsOnSuchASideFindsOneOfThemInTime) {
  for (unsigned side = 1; side <= 20; ++side) {
    World world(400);
    world.random = Random({static_cast<std::uint8_t>(side)});
    world.run(10min);
    world.cut = true;
    std::erase_if(world.up, [&](const NetAddress& address) {
      return std::ranges::none_of(std::array{0U, 100U, 200U, 300U},
                                  [&](unsigned first) { return address == in_group(first + side); });
    });
    world.restart();
    world.run(20s);
    EXPECT_GE(world.links.size(), 1) << side;
  }
}

// It can try 32 addresses a second, and keeps about 500.
TEST(KnownIssue, OnASideWithOneNodeInAThousandAHomeNodeFindsOneOfThemInTime) {
  int alone = 0;
  for (unsigned side = 1; side <= 5; ++side) {
    World world(2000);
    world.run(10min);
    world.cut = true;
    for (unsigned group = 0; group < 2000; ++group) {
      if (group % 1000 != side) world.take_down(in_group(group));
    }
    world.run(30s);
    alone += world.links.empty() ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(alone, 0), "alone");
}

TEST(OutboundSelector, WithNoBookItFindsItsSeedSoonAfterAnOutageAndSparesOneThatStaysAway) {
  for (const Duration outage : {Duration(3s), Duration(13s), Duration(1min), Duration(1h)}) {
    World world(20);
    const auto everyone = std::exchange(world.up, {});
    world.run(outage);
    EXPECT_LT(world.dials, 150 + outage / 7s);
    world.up = everyone;
    world.run(std::clamp<Duration>(outage / 20, 400ms, 12s));
    EXPECT_EQ(world.links.size(), 8) << outage.count();
  }
}

TEST(OutboundSelector, ItBacksOffFromASeedThatIsTooBusyToAnswer) {
  World world(0);
  world.failure = DialFailure::kBusy;
  world.run(30s);
  EXPECT_NEAR(world.dials, 9, 3);
}

TEST(OutboundSelector, ManyMissingSeedsTakeOnlyHalfOfItsDials) {
  World world(0);
  world.options.seeds = 30;
  world.restart();
  world.run(10s);
  EXPECT_NEAR(world.dials, 24 + 100, 1);
}

TEST(OutboundSelector, TheFirstHopKeepsItsSlotWhenBetterRankedNodesAppearAndAcrossARestart) {
  World world(8);
  world.run(1min);
  const NetAddress hop = world.selector->book().tried().back().address;
  world.selector->keep_as_first_hop(world.links.at(hop));
  for (unsigned group = 8; group < 400; ++group) world.up.insert(in_group(group));
  world.run(10min);
  ASSERT_FALSE(world.best().contains(hop));
  EXPECT_TRUE(world.links.contains(hop));
  world.restart();
  world.run(1min);
  EXPECT_TRUE(world.links.contains(hop));
}

TEST(OutboundSelector, ALiarCostsAFewDialsAMinuteAndNoLink) {
  World world(200, true);
  world.run(1min);
  world.liar = *world.peers().rbegin();
  for (int minute = 0; minute < 10; ++minute) {
    std::vector<NetAddress> lies(wire::kMaxAddresses);
    std::ranges::generate(lies, [&] { return in_group(1000 + world.random.below(9000)); });
    world.selector->hear(world.now, world.liar, lies);
    world.run(1min);
  }
  EXPECT_THAT(world.failures, testing::AllOf(testing::Gt(8), testing::Le(8 + 4 * 10)));
  EXPECT_EQ(world.peers(), world.best());
}

TEST(OutboundSelector, AHomeNodeWhoseSeedFirstKnewOnlyAGangGetsAwayFromIt) {
  World world(1);
  world.full = {in_group(0)};
  for (unsigned group = 1; group <= 100; ++group) world.gang.insert(in_group(group));
  world.up.insert(world.gang.begin(), world.gang.end());
  world.run(5s);
  for (unsigned group = 101; group < 500; ++group) world.up.insert(in_group(group));
  world.run(1min);
  EXPECT_EQ(world.peers(), world.best());
}

TEST(OutboundSelector, APeerThatMisbehavedIsLeftAloneForTenMinutes) {
  World world(20, true);
  world.run(1min);
  const NetAddress peer = *world.peers().rbegin();
  world.take_down(peer, true);
  world.run(599s);
  EXPECT_FALSE(world.links.contains(peer));
  world.run(1min);
  EXPECT_TRUE(world.links.contains(peer));
}

TEST(OutboundSelector, WithSlotsFreeItInsistsOnlyWhileItHasFewerThanTwoLinks) {
  for (const unsigned with_room : {1U, 2U}) {
    World world(40);
    for (unsigned group = with_room; group < 40; ++group) world.full.insert(in_group(group));
    world.run(5min);
    world.urgent = false;
    world.run(1min);
    EXPECT_EQ(world.links.size(), with_room);
    EXPECT_EQ(world.urgent, with_room == 1);
  }
}

TEST(OutboundSelector, AGangThatFillsEveryOtherNodeWinsNoMoreLinksThanItsRanksGiveIt) {
  World world(100);
  for (unsigned group = 10; group < 100; ++group) world.crowded.insert(in_group(group));
  world.run(1min);
  EXPECT_EQ(world.peers(), world.best());
}

TEST(OutboundSelector, ItSoonStopsInsistingAtANodeThatKeepsEvictingIt) {
  World world(40);
  world.run(1min);
  const NetAddress peer = *world.peers().begin();
  world.crowded.insert(peer);
  int evictions = 0;
  for (int minute = 0; minute < 120; ++minute, world.run(1min)) {
    const auto link = world.links.extract(peer);
    if (link) world.selector->lost(world.now, link.mapped(), false), ++evictions;
  }
  EXPECT_GT(evictions, 1);
  EXPECT_LT(evictions, 10);
  EXPECT_EQ(world.links.size(), 8);
}

TEST(OutboundSelector, ItInsistsAgainLongAfterItWasEvictedTooOften) {
  World world(40);
  world.run(1min);
  const NetAddress peer = *world.peers().begin();
  world.crowded.insert(peer);
  const auto evict = [&] {
    if (const auto link = world.links.extract(peer)) world.selector->lost(world.now, link.mapped(), false);
  };
  for (int minute = 0; minute < 20; ++minute, world.run(1min)) evict();
  ASSERT_FALSE(world.links.contains(peer));
  world.run(2h);
  ASSERT_TRUE(world.links.contains(peer));
  world.run(6h);
  for (int minute = 0; minute < 5; ++minute, world.run(1min)) evict();
  EXPECT_TRUE(world.links.contains(peer));
}

TEST(OutboundSelector, ASettledHomeNodeDialsAboutTwiceAnHour) {
  World world(500);
  world.run(24h);
  world.dials = 0;
  world.run(24h);
  EXPECT_NEAR(world.dials, 48, 8);
}

}  // namespace
}  // namespace larkspur
