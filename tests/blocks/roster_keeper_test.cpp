#include "lab/blocks/roster_keeper.hpp"

#include <gtest/gtest.h>

#include <map>

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// A block each second, of which the last two are not final.
class RosterKeeperTest : public ::testing::Test {
 protected:
  void blocks(int count) {
    for (; count > 0; --count, now += 1s, ++height) {
      for (const auto& [seat, key] : present) keeper.heard_from(seat, {key}, now);
      keeper.update(now, height, std::max<std::uint64_t>(height, 2) - 2,
                    [&](const RawTx&) { return settled; });
    }
  }
  std::vector<int> keys() const {
    std::vector<int> firsts;
    for (const Roster roster = keeper.roster().value_or(Roster{}); const MakerKey& key : roster.keys)
      firsts.push_back(key[0]);
    return firsts;
  }

  RosterKeeper keeper{3};
  std::map<std::size_t, std::uint8_t> present{{0, 10}, {1, 11}, {2, 12}};
  Duration now{};
  std::uint64_t height = 0;
  bool settled = false;
  RawTx payment{Header{}, ByteView{}};
};

TEST_F(RosterKeeperTest, AnAbsentMakerStopsBuildingAndLeavesOnceItsLastBlockIsFinal) {
  blocks(1);
  present.erase(1);
  blocks(4);
  EXPECT_TRUE(keeper.may_build(1));
  blocks(2);
  EXPECT_FALSE(keeper.may_build(1));
  EXPECT_EQ(keys(), (std::vector{10, 11, 12}));
  blocks(1);
  EXPECT_EQ(keys(), (std::vector{10, 12}));
  EXPECT_EQ(keeper.roster()->epoch, 2);
}

TEST_F(RosterKeeperTest, ANewcomerSignsAtOnceAndBuildsOnceADraftIsSettledForGood) {
  blocks(1);
  present[1] = 21;
  blocks(5);
  EXPECT_EQ(keys(), (std::vector{10, 21, 12}));
  EXPECT_TRUE(keeper.awaits_handover());
  keeper.hand_over({payment}, height);
  blocks(5);
  EXPECT_FALSE(keeper.may_build(1));
  settled = true;
  blocks(1);
  EXPECT_TRUE(keeper.may_build(1));
}

// That block may have confirmed a pledge, which the draft then lacks.
TEST_F(RosterKeeperTest, AHandoverCountsOnlyOnceTheBlockThatItWasDraftedOnIsFinal) {
  blocks(5);
  present[1] = 21;
  blocks(5);
  keeper.hand_over({}, height);
  blocks(1);
  EXPECT_FALSE(keeper.may_build(1));
  keeper.dropped_above(height -= 2);
  blocks(5);
  EXPECT_FALSE(keeper.may_build(1));
  keeper.hand_over({}, height);
  blocks(3);
  EXPECT_TRUE(keeper.may_build(1));
}

TEST_F(RosterKeeperTest, IfEveryMakerIsWipedNobodyBuildsUntilAllPledgesHaveExpired) {
  blocks(1);
  present = {{0, 20}, {1, 21}, {2, 22}};
  blocks((70 * 60) - 1);
  EXPECT_EQ(keys(), (std::vector{10, 11, 12}));
  EXPECT_FALSE(keeper.may_build(0));
  blocks(1);
  EXPECT_EQ(keys(), (std::vector{20, 21, 22}));
  EXPECT_TRUE(keeper.may_build(0));
}

// What makes pledges sound: whoever may build has signed every pledge that no handover has settled.
TEST_F(RosterKeeperTest, WhoeverMayBuildWasOnEveryRosterSinceBeforeItsHandover) {
  Dice dice(1, "roster");
  std::uint8_t next_key = 13;
  std::vector<std::vector<int>> rosters;
  std::size_t settled_before = 0, handed_before = 0, builders = 0;
  for (int turn = 0; turn < 1500; ++turn) {
    const std::size_t seat = dice.below(3);
    if (dice.chance(0.1)) present.erase(seat);
    if (dice.chance(0.2) && !present.contains(seat))
      present[seat] = seat == 0 || dice.chance(0.7) ? 10 + seat : next_key++;
    settled = dice.chance(0.2);
    if (settled) settled_before = handed_before;
    blocks(1);
    rosters.push_back(keys());
    for (const auto& [each, key] : present) {
      if (!keeper.may_build(each)) continue;
      ++builders;
      for (const std::vector<int>& roster : std::span(rosters).subspan(settled_before))
        ASSERT_EQ(std::ranges::count(roster, key), 1) << turn;
      if (!keeper.awaits_handover() || dice.chance(0.5)) continue;
      keeper.hand_over({payment}, height);
      handed_before = rosters.size() - 1;
    }
  }
  EXPECT_GT(builders, 500);
  EXPECT_GT(keeper.roster()->epoch, 20);
}

}  // namespace
}  // namespace larkspur::lab
