#include "relay/admission/agreed_clock.hpp"

#include <gtest/gtest.h>

#include <random>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Duration kOrigin = std::chrono::minutes(30'000'000);

// A machine whose wall clock is `error` ahead, beside a chain.
struct Machine {
  explicit Machine(Duration wall_error = {}) : error(wall_error) { start({}); }

  Now wall() const { return Now::at(Time(running), kOrigin + elapsed + error); }
  Minute true_minute() const { return Now::at({}, kOrigin + elapsed).minute; }
  Minute minute() const { return clock->read(wall()).minute; }
  void start(ClockMemory memory) { clock.emplace(wall(), settings, memory, newest); }
  Minute newest_minute() const { return Now::at({}, newest.value().time_since_epoch()).minute; }
  void restart_after(Duration stop) {
    const ClockMemory memory = clock->memory();
    elapsed += stop;
    running = {};
    ++settings.boot;
    start(memory);
  }
  void restart_in_the_same_boot(Duration stop) {
    const ClockMemory memory = clock->memory();
    elapsed += stop;
    running += stop;
    start(memory);
  }
  bool acknowledges(int minutes) const {
    const ExpiryRange sure = clock->for_wallets(wall()).sure;
    return sure.earliest <= true_minute() + minutes && true_minute() + minutes <= sure.latest;
  }
  void run(Duration time) {
    for (const Duration end = elapsed + time; elapsed < end; clock->follow(wall())) {
      elapsed += 1s;
      running += 1s;
    }
  }
  void block(Duration ahead = {}, bool fresh = true) {
    newest.emplace(std::chrono::floor<std::chrono::seconds>(kOrigin + elapsed + ahead));
    clock->hear(wall(), newest, {.newest = fresh, .has_blocks = true});
    clock->follow(wall());
  }
  void blocks(int count, Duration ahead = {}) {
    for (; count > 0; --count, run(2s)) block(ahead);
  }

  Settings settings{.chain_ledger = true, .boot = 1};
  Duration error;
  Duration elapsed{};
  Duration running{};
  AgreedClock::BlockTime newest;
  std::optional<AgreedClock> clock;
};

TEST(AgreedClock, TheWallClockIsInChargeWithinAMinuteOfChainTime) {
  for (const Duration error : {-55s, 0s, 55s}) {
    Machine machine(error);
    machine.blocks(5);
    EXPECT_EQ(machine.clock->read(machine.wall()).second, machine.wall().second);
    EXPECT_FALSE(machine.clock->status(machine.wall()).instead);
    EXPECT_TRUE(machine.clock->confirmed());
  }
}

TEST(AgreedClock, OnlyABlockExpiresAndDeletingTakesTheWallClockToo) {
  for (const Duration error : {-5h, 0h, 5h}) {
    Machine machine(error);
    machine.blocks(5);
    const Minute halted_at = machine.true_minute();
    machine.run(3h);
    EXPECT_EQ(machine.clock->expired(), halted_at);
    machine.restart_after(1h);
    EXPECT_EQ(machine.clock->expired(), halted_at);
    machine.block();
    EXPECT_EQ(machine.clock->expired(), machine.true_minute());
    EXPECT_EQ(machine.clock->gone(), std::min(machine.true_minute(), machine.wall().minute));
  }
}

TEST(AgreedClock, ADateThatOnlyOneOfTheTwoRejectsIsNeverRefusedForGood) {
  for (const Duration error : {-24h, -1h, 1h, 24h}) {
    Machine machine(error);
    for (int blocks = 1; blocks <= 5; ++blocks) {
      machine.blocks(1);
      const ExpiryRange possible = machine.clock->for_wallets(machine.wall()).possible;
      for (const Minute minute : {machine.true_minute(), machine.wall().minute})
        EXPECT_TRUE(possible.earliest <= minute + 5 && possible.latest >= minute + 60);
    }
    EXPECT_TRUE(machine.acknowledges(5) && machine.acknowledges(60));
    EXPECT_FALSE(machine.acknowledges(4) || machine.acknowledges(61));
  }
}

TEST(AgreedClock, AFirstBlockThatIsAsOldAsAChainMayLeaveItStopsNoWallet) {
  Machine machine;
  machine.block(-tuning::kLongestBlockGap);
  machine.restart_in_the_same_boot(1s);
  EXPECT_TRUE(machine.acknowledges(5) && machine.acknowledges(60));
}

TEST(AgreedClock, OneBlockShowsThatTheWallClockIsSlowAndThreeThatItIsFast) {
  Machine slow(-10min), fast(10min);
  slow.blocks(1);
  EXPECT_EQ(slow.minute(), slow.true_minute());
  fast.blocks(2);
  EXPECT_EQ(fast.minute(), fast.wall().minute);
  fast.blocks(1);
  EXPECT_EQ(fast.minute(), fast.true_minute());
  EXPECT_EQ(fast.clock->expired(), fast.true_minute());
}

TEST(AgreedClock, OldBlocksAndRepeatsDoNotPutTheTimeBack) {
  Machine machine;
  for (int repeat = 0; repeat < 10; ++repeat) machine.block(-30min, /*fresh=*/false);
  for (const Duration age : {40min, 30min, 20min, 10min, 8min}) machine.block(-age);
  EXPECT_EQ(machine.minute(), machine.true_minute());
}

TEST(AgreedClock, TwoWildBlocksInFiveMoveNoClockAndDeleteNothing) {
  for (const Duration wild : {-24h, 24h}) {
    Machine machine;
    machine.blocks(5);
    machine.blocks(2, wild);
    machine.run(10min);
    EXPECT_EQ(machine.minute(), machine.true_minute());
    EXPECT_LE(machine.clock->gone(), machine.true_minute());
  }
}

TEST(AgreedClock, AFastClockThatBlocksOverruleDoesNotVouchForAWildBlock) {
  Machine machine(40min);
  machine.blocks(5);
  machine.blocks(1, 7h);
  EXPECT_LE(machine.clock->gone(), machine.true_minute());
}

TEST(AgreedClock, WhatALostBlockSaidRefusesNoDateForGood) {
  Machine machine(40min);
  machine.blocks(1, 7h);
  machine.newest.reset();
  machine.restart_after(1s);
  EXPECT_LE(machine.clock->for_wallets(machine.wall()).possible.earliest, machine.true_minute() + 5);
  EXPECT_FALSE(machine.acknowledges(50));
}

TEST(AgreedClock, AChainThatLeapsAheadHidesPaymentsButDeletesNone) {
  Machine machine;
  machine.blocks(5);
  machine.blocks(5, 3h);
  machine.run(60min);
  EXPECT_EQ(machine.clock->expired(), machine.true_minute() + 120);
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
  machine.blocks(1);
  EXPECT_EQ(machine.clock->expired(), machine.true_minute());
}

TEST(AgreedClock, AWildFirstBlockDeletesNothingHoweverLongTheChainThenHalts) {
  Machine machine;
  machine.blocks(1, 5h);
  machine.run(3h);
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
}

TEST(AgreedClock, AWallClockThatStaysAheadForHoursHidesNothingThoughTheChainHalts) {
  Machine machine;
  machine.blocks(5);
  machine.error = 3h;
  machine.run(5h);
  EXPECT_EQ(machine.minute(), machine.true_minute());
  EXPECT_EQ(machine.clock->expired(), machine.newest_minute());
  EXPECT_EQ(machine.clock->gone(), machine.newest_minute());
}

TEST(AgreedClock, AfterAPausedVirtualMachineOneBlockBearsTheWallClockOut) {
  Machine machine;
  machine.blocks(5);
  machine.elapsed += 20min;
  machine.blocks(1);
  EXPECT_EQ(machine.minute(), machine.true_minute());
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
}

TEST(AgreedClock, AWallClockThatIsJustAMinuteOffDoesNotChangeSidesWithEveryBlock) {
  Machine machine(62s);
  machine.blocks(5);
  for (int block = 0; block < 100; ++block) {
    machine.blocks(1, std::chrono::seconds(block % 5));
    ASSERT_TRUE(machine.clock->status(machine.wall()).instead);
  }
}

TEST(AgreedClock, WithoutChainTimeOnlyALongStopIsDoubtedAndForSeventyMinutes) {
  Machine machine;
  machine.run(71min);
  machine.restart_after(10s);
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
  machine.restart_after(30min);
  machine.run(69min);
  EXPECT_EQ(machine.clock->expired(), machine.true_minute());
  EXPECT_EQ(machine.clock->gone(), machine.true_minute() - 30);
  machine.run(1min);
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
}

TEST(AgreedClock, AStartUnderASlightlyFastClockDeletesNothingEarly) {
  for (const int blocks : {0, 5}) {
    for (const Duration error : {10s, 20s, 50s, 80s}) {
      Machine machine;
      machine.blocks(blocks);
      machine.run(71min);
      machine.error = error;
      machine.restart_after(1s);
      for (Duration ran{}; ran < 69min; ran += 1s) {
        ASSERT_LE(machine.clock->gone(), machine.true_minute());
        ASSERT_GE(machine.clock->gone() + 1, blocks > 0 ? machine.newest_minute() : machine.true_minute());
        machine.run(1s);
      }
    }
  }
}

TEST(AgreedClock, AStartNeverGoesBehindWhatTheChainHadBorneOut) {
  Machine machine;
  machine.blocks(5);
  machine.error = -3h;
  machine.restart_after(0s);
  EXPECT_EQ(machine.minute(), machine.true_minute());
}

TEST(AgreedClock, ARestartInTheSameBootCarriesTheAgreedTimeOn) {
  for (const Duration error : {-3h, 0h}) {
    Machine machine;
    machine.blocks(error == 0h ? 1 : 3);
    machine.error = error;
    for (int restart = 0; restart < 2; ++restart) {
      machine.restart_in_the_same_boot(5h);
      EXPECT_FALSE(machine.clock->in_doubt());
      EXPECT_EQ(machine.minute(), machine.true_minute());
      EXPECT_TRUE(machine.acknowledges(5) && machine.acknowledges(60));
      EXPECT_FALSE(machine.acknowledges(4) || machine.acknowledges(61));
    }
  }
}

TEST(AgreedClock, ANewNodeStopsTrustingItsClockWithTheFirstBlockThatHasATime) {
  Machine machine(3h);
  machine.clock.emplace(machine.wall(), machine.settings, ClockMemory{}, std::nullopt,
                        /*holds_nothing=*/true);
  machine.blocks(1);
  EXPECT_EQ(machine.clock->gone(), machine.true_minute());
  machine.restart_after(1s);
  EXPECT_TRUE(machine.clock->in_doubt());
}

TEST(AgreedClock, ARestartCannotTellAFastClockFromAPauseOfTheMachine) {
  for (const bool was_paused : {false, true}) {
    Machine machine;
    machine.blocks(3);
    (was_paused ? machine.elapsed : machine.error) += 20min;
    machine.restart_in_the_same_boot(1s);
    EXPECT_TRUE(machine.acknowledges(30));
    EXPECT_FALSE(machine.acknowledges(4) || machine.acknowledges(61));
    machine.blocks(1);
    EXPECT_TRUE(machine.acknowledges(5) && machine.acknowledges(60));
  }
}

TEST(AgreedClock, AnOldBlockThatIsAheadShowsThatBothClocksOfAMachineStoodStill) {
  Machine machine;
  machine.blocks(5);
  machine.elapsed += 1h;
  machine.error = -1h;
  machine.block(-30min, /*fresh=*/false);
  EXPECT_FALSE(machine.acknowledges(-10));
}

TEST(AgreedClock, OneBlockDoesNotOverruleTheClockThatItBoreOut) {
  Machine machine(-30min);
  machine.blocks(1, -30min);
  machine.error = {};
  EXPECT_EQ(machine.minute(), machine.true_minute());
  EXPECT_FALSE(machine.acknowledges(-10));
  EXPECT_TRUE(machine.acknowledges(20));
}

TEST(AgreedClock, AnOpenLedgerWaitsForNoBlockAfterABoot) {
  Machine machine;
  machine.settings.chain_ledger = false;
  machine.blocks(5);
  machine.restart_after(3h);
  EXPECT_TRUE(machine.acknowledges(5));
}

TEST(AgreedClock, AfterABootInAHaltNothingIsAcknowledgedUntilANewBlock) {
  for (const Duration error : {-30min, 0min}) {
    Machine machine;
    machine.blocks(5);
    machine.error = error;
    machine.restart_after(30min);
    machine.clock->hear(machine.wall(), machine.newest, {.newest = true});
    machine.run(5min);
    for (int minutes = -60; minutes <= 60; ++minutes) EXPECT_FALSE(machine.acknowledges(minutes));
    machine.block();
    EXPECT_TRUE(machine.acknowledges(20));
    EXPECT_FALSE(machine.acknowledges(-10));
  }
}

TEST(AgreedClock, OldBlocksThatAgreeWithAClockThatStoodStillDoNotBearItOut) {
  Machine machine;
  machine.blocks(5);
  machine.error = -1h;
  machine.restart_after(1h);
  for (int block = 0; block < 5; ++block) machine.block(-1h, /*fresh=*/false);
  EXPECT_TRUE(machine.clock->in_doubt());
  EXPECT_FALSE(machine.acknowledges(-30));
}

// The wall clock is wrong by any amount and for any time, through boots, restarts and absences of the chain.
TEST(AgreedClock, NothingFinalRestsOnAWrongWallClock) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](int least, int most) { return std::uniform_int_distribution(least, most)(random); };
    Machine machine(1min * draw(-600, 600));
    machine.settings.dated_blocks = true;
    machine.settings.clock_probation = 2min;
    machine.start({});
    for (int step = 0; step < 300; ++step) {
      const int act = draw(0, 5);
      if (act == 0) machine.error = draw(0, 1) * (draw(0, 1) * 2 - 1) * draw(2, 600) * 1min;
      if (act == 1) machine.restart_after(draw(0, 7200) * 1s);
      if (act == 2) machine.restart_in_the_same_boot(draw(0, 7200) * 1s);
      if (act == 3 && machine.error == 0s) machine.block();  // after a boot, only the next one is new
      if (act == 3) machine.blocks(draw(1, 3));
      if (act == 4) machine.block(-draw(0, 600) * 1min, /*fresh=*/false);
      machine.run(act == 5 ? 3min : 1s);

      const Minute minute = machine.true_minute();
      const auto [possible, sure] = machine.clock->for_wallets(machine.wall());
      ASSERT_LE(machine.clock->expired(), minute) << "seed " << seed;
      ASSERT_LE(machine.clock->gone(), minute) << "seed " << seed;
      ASSERT_TRUE(possible.earliest <= minute + 5 && possible.latest >= minute + 60) << "seed " << seed;
      ASSERT_GE(sure.earliest, minute + 5) << "seed " << seed << ", step " << step << ", act " << act;
      ASSERT_LE(sure.latest, minute + 70) << "seed " << seed;
      ASSERT_TRUE(machine.clock->in_doubt() || machine.minute() == minute) << "seed " << seed;
      ASSERT_FALSE(act == 3 && machine.error == 0s && machine.clock->in_doubt()) << "seed " << seed;
    }
  }
}

// One clock at a time goes wrong, for less than the probation, through restarts and halts of the chain.
TEST(AgreedClock, NoOneWrongClockDeletesALivePayment) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw = [&](int least, int most) { return std::uniform_int_distribution(least, most)(random); };
    const bool dated = seed % 3 != 0;
    Machine machine;
    for (int spell = 0; spell < 6; ++spell) {
      const Duration error = std::chrono::minutes(draw(4, 600) * (draw(0, 1) * 2 - 1));
      const bool chain_is_wrong = dated && draw(0, 2) == 0;
      for (const bool wrong : {false, true}) {
        machine.error = wrong && !chain_is_wrong ? error : Duration{};
        for (int step = wrong ? draw(1, 60) : 75; step > 0; --step) {
          if (draw(0, 30) == 0) machine.restart_after(std::chrono::seconds(draw(0, 3600)));
          if (dated && draw(0, 3) > 0)
            machine.blocks(draw(1, 4), wrong && chain_is_wrong ? error : Duration{});
          machine.run(std::chrono::seconds(draw(1, 55)));
          ASSERT_LE(machine.clock->gone(), machine.true_minute()) << "seed " << seed;
          ASSERT_LE(machine.clock->gone(), machine.clock->expired());
          ASSERT_LE(machine.clock->expired(), machine.newest ? machine.newest_minute() : machine.minute());
        }
      }
    }
  }
}

}  // namespace
}  // namespace larkspur
