#include "lab/estimators/scoring.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

constexpr TrueSource kShop{1, NodeKind::kPublic}, kAnna{2, NodeKind::kHome}, kBen{3, NodeKind::kHome};

TEST(Scoring, HitRateCountsTransactionsAndPrecisionAveragesOverSenders) {
  const std::vector<TrueSource> truth = {kShop, kShop, kAnna, kBen};
  const std::vector<Guess> guesses = {{1}, {2}, {2}, {2}};
  const PrivacyFigures figures = score(guesses, truth);
  EXPECT_EQ(figures.hit_rate, 0.5);
  EXPECT_EQ(figures.hit_rate_public, 0.5);
  EXPECT_EQ(figures.precision_public, 1);
  EXPECT_DOUBLE_EQ(*figures.precision_home, (1.0 / 3 + 0) / 2);
  EXPECT_DOUBLE_EQ(*figures.precision, (1 + 1.0 / 3 + 0) / 3);
  EXPECT_EQ(figures.senders_unmasked, std::nullopt);
}

TEST(Scoring, TheSurestFivePercentAreChosenByConfidenceAlone) {
  const std::vector<TrueSource> truth(40, kAnna);
  std::vector<Guess> guesses(40, {2, 0.5});
  guesses[30] = {3, 0.9};
  const PrivacyFigures figures = score(guesses, truth);
  EXPECT_EQ(figures.surest_5, 0.5);
  EXPECT_EQ(figures.curve.back().right, 39.0 / 40);
  EXPECT_EQ(figures.hit_rate_public, std::nullopt);
}

TEST(Scoring, AKeyWithFivePaymentsIsUnmaskedIfItsOwnNodeIsBlamedMost) {
  const std::vector<TrueSource> truth = {kAnna, kAnna, kAnna, kAnna, kAnna, kBen,
                                         kBen,  kBen,  kBen,  kBen,  kShop};
  const std::vector<Guess> guesses = {{2}, {2}, {7}, {8}, {9}, {3}, {3}, {7}, {7}, {7}, {1}};
  EXPECT_EQ(score(guesses, truth).senders_unmasked, 0.5);
}

TEST(Scoring, FreshKeysAreNeverUnmaskedHoweverOftenTheirNodePays) {
  std::vector<TrueSource> truth(10, kAnna);
  for (std::uint32_t tx = 0; tx < truth.size(); ++tx) truth[tx].key = tx;
  EXPECT_EQ(score(std::vector<Guess>(10, {2}), truth).senders_unmasked, std::nullopt);
}

TEST(Scoring, AnIntervalNarrowsWithMoreSendersAndNotWithMorePaymentsEach) {
  const auto interval = [](NodeIndex senders, NodeIndex payments_each) {
    std::vector<TrueSource> truth;
    std::vector<Guess> guesses;
    for (NodeIndex tx = 0; tx < senders * payments_each; ++tx) {
      truth.push_back({tx % senders});
      guesses.push_back({tx % 10 == 0 ? tx % senders : kNoNode});
    }
    return score(guesses, truth).intervals.at("hit_rate");
  };
  for (const NodeIndex payments_each : {1, 60}) {
    EXPECT_NEAR(interval(100, payments_each).low, 0.0552, 1e-4);  // Wilson's, for 10 of 100
    EXPECT_NEAR(interval(100, payments_each).high, 0.1744, 1e-4);
  }
  EXPECT_NEAR(interval(1000, 1).high, 0.1202, 1e-4);
}

TEST(Scoring, SendersWhoseNodeWentDownAreAlsoScoredApart) {
  const std::vector<TrueSource> truth = {kShop, kAnna, {.node = 4, .went_down = true}};
  const Privacy privacy = score_all({{"any", {{1}, {4}, {4}}}}, truth);
  EXPECT_DOUBLE_EQ(privacy.best.hit_rate.value(), 2.0 / 3);
  EXPECT_EQ(privacy.by_uptime.value().stayed_up.hit_rate, 0.5);
  EXPECT_EQ(privacy.by_uptime->went_down.hit_rate, 1);
  EXPECT_EQ(privacy.by_uptime->went_down.precision, 0.5);
  EXPECT_EQ(privacy.by_uptime->senders_down, 1);
}

TEST(Scoring, TheBestIsTakenFigureByFigure) {
  PrivacyFigures best{.hit_rate = 0.3, .precision = 0.1};
  keep_best(best, {.hit_rate = 0.2, .precision = 0.2, .surest_5 = 0.4});
  EXPECT_EQ(best.hit_rate, 0.3);
  EXPECT_EQ(best.precision, 0.2);
  EXPECT_EQ(best.surest_5, 0.4);
}

}  // namespace
}  // namespace larkspur::lab
