#include "chain/fee_estimator.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <utility>

namespace larkspur {
namespace {

constexpr std::int64_t kBidSize = 300;
constexpr int kTicksPerBlock = 20;

// A chain whose blocks take the best of the bids that have waited for `delay` ticks.
struct Auction {
  struct Bid {
    FeeBand band = 0;
    int tick = 0;
    bool follows = false;  // the suggestion
  };

  // In each block's time, `load` blocks' worth come. That share of them follows the suggestion.
  void run(int blocks, double load, double usual_fee, double share = 0.03) {
    for (const int end = tick + blocks * kTicksPerBlock; tick < end;) {
      const std::uint64_t suggested = suggestion();
      highest = std::max(highest, suggested);
      const double mean = load * static_cast<double>(room) / kTicksPerBlock;
      for (int count = std::poisson_distribution(mean)(random); count > 0; --count) {
        const bool follows = std::bernoulli_distribution(share)(random);
        const double own = usual_fee * std::exp(spread * std::normal_distribution()(random));
        bid(follows ? suggested : static_cast<std::uint64_t>(std::max(own, 1.0)), follows);
      }
      if (++tick % kTicksPerBlock == 0) make_block();
    }
  }
  void bid(std::uint64_t fee, bool follows = false) {
    waiting.push_back({band_of(fee), tick, follows});
    estimator.add(band_of(fee), kBidSize, true);
    followed += follows ? 1 : 0;
  }
  void make_block() {
    std::ranges::stable_sort(waiting, std::greater(), &Bid::band);
    std::int64_t taken = 0;
    std::erase_if(waiting, [&](const Bid& each) {
      if (taken == room || tick - each.tick <= delay) return false;
      ++taken;
      estimator.add(each.band, -kBidSize, false);
      in_time += each.follows && tick - each.tick <= 3 * kTicksPerBlock ? 1 : 0;
      return true;
    });
    estimator.block_ended(taken * kBidSize);
  }
  std::uint64_t suggestion() const { return std::max<std::uint64_t>(estimator.suggested(), 1); }
  double share_in_time() {
    run(3, 0.3, 1, 0);
    return in_time / followed;
  }

  std::int64_t room = 200;
  int delay = 3;
  double spread = 0.7;
  FeeEstimator estimator{};
  std::vector<Bid> waiting{};
  std::mt19937 random{static_cast<unsigned>(room)};
  int tick = 0;
  double followed = 0;
  double in_time = 0;
  std::uint64_t highest = 0;
};

TEST(FeeBands, EachFeeIsInTheBandThatBeginsAtItsFirstTwoDigits) {
  for (FeeBand band = 1; band <= band_of(UINT64_MAX / 163); ++band) {
    EXPECT_EQ(band_of(least_in(band)), band);
    EXPECT_EQ(band_of(least_in(band) - 1), band - 1);
  }
  EXPECT_EQ(least_in(band_of(99)), 99);
  EXPECT_EQ(least_in(band_of(12'999)), 12'000);
}

TEST(FeeEstimator, NineInTenWhoFollowItAreInOneOfTheNextThreeBlocks) {
  const std::vector<std::function<void(Auction&)>> spikes{[](Auction& chain) { chain.run(20, 3, 40); },
                                                          [](Auction& chain) { chain.run(40, 1.2, 10); },
                                                          [](Auction& chain) { chain.run(20, 2, 30, 0.3); },
                                                          [](Auction& chain) {
                                                            for (int block = 0; block < 20; ++block)
                                                              chain.run(1, 2, 5 * std::pow(1.15, block));
                                                          },
                                                          [](Auction& chain) {
                                                            chain.spread = 0.3;
                                                            for (int block = 0; block < 60; ++block)
                                                              chain.run(1, 3, 5 * std::pow(1.1, block));
                                                          },
                                                          [](Auction& chain) {
                                                            chain.spread = 0;
                                                            chain.run(20, 4, 50);
                                                          }};
  for (const std::int64_t room : {50, 200, 1000}) {
    for (const auto& spike : spikes) {
      Auction chain{.room = room};
      chain.run(10, 0.5, 2, 0);
      spike(chain);
      EXPECT_GT(chain.share_in_time(), 0.9) << room << " spike " << &spike - spikes.data();
    }
  }
}

TEST(FeeEstimator, WhileBlocksHaveRoomItSuggestsTheLeastHoweverMuchOthersPay) {
  for (const double load : {0.01, 0.3, 0.8}) {
    Auction chain;
    chain.run(3, load, 500);
    chain.highest = 0;
    chain.run(100, load, 500);
    EXPECT_EQ(chain.highest, 1) << load;
  }
}

TEST(FeeEstimator, ItOutbidsABacklogByTheLeastStepAndFallsBackOnceThatIsGone) {
  Auction chain;
  for (int count = 0; count < 4000; ++count) chain.bid(50);
  chain.bid(1'000'000);
  EXPECT_EQ(chain.suggestion(), 51);
  chain.run(5, 0.3, 1, 1);
  EXPECT_EQ(chain.highest, 51);
  chain.run(30, 0.3, 1, 1);
  EXPECT_EQ(chain.suggestion(), 1);
}

TEST(FeeEstimator, ARushOfWalletsThatFollowItDoesNotRaiseItBeforeAnyBlockIsFull) {
  Auction chain{.room = 100'000, .delay = 0};
  chain.run(5, 0.00002, 1);
  chain.run(1, 0.04, 1, 1);
  EXPECT_LE(chain.highest, 2);
}

TEST(FeeEstimator, ItFallsBackOnceABacklogHasExpiredThoughNoBlockTakesAnything) {
  Auction chain;
  chain.run(5, 3, 40);
  for (const Auction::Bid& each : std::exchange(chain.waiting, {}))
    chain.estimator.add(each.band, -kBidSize, false);
  EXPECT_EQ(chain.suggestion(), 1);
  chain.make_block();
  chain.bid(1);
  EXPECT_EQ(chain.suggestion(), 1);
}

TEST(FeeEstimator, WalletsThatAllFollowItDoNotOutbidEachOtherForEverOnAChainThatIsOnlySlow) {
  for (const int blocks : {0, 1, 2, 3, 5, 15}) {
    for (const double load : {0.02, 0.7}) {
      Auction chain{.delay = blocks * kTicksPerBlock + 5};
      chain.run(2000, load, 1, 1);
      EXPECT_LT(chain.highest, 2 * (blocks + 2)) << blocks << " blocks, load " << load;
    }
  }
}

}  // namespace
}  // namespace larkspur
