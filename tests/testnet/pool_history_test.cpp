#include "lab/testnet/clients/pool_history.hpp"

#include <gmock/gmock.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;
using What = Witnessed::What;
using Page = std::vector<PoolHistory::Entry>;

class History : public testing::Test {
 protected:
  std::vector<Delivery> deliveries() const {
    std::vector<Delivery> out;
    history.append_deliveries(out);
    return out;
  }
  std::vector<What> complaints() const {
    std::vector<What> kinds;
    for (const Witnessed& witnessed : history.witnessed()) kinds.push_back(witnessed.what);
    return kinds;
  }
  void restart_after_two() {
    history.read(Page{{1, 0, 1s}, {2, 1, 2s}}, 3s, true);
    history.restarted();
    history.resumed(10s);
    ASSERT_EQ(history.cursor(), 0);
  }

  Plan plan{.submissions = std::vector<Submission>(4)};
  PoolHistory history{plan, 0};
};

TEST_F(History, AStreamThatIsTheSameAfterARestartIsDeliveredOnce) {
  restart_after_two();
  history.read(Page{{1, 0, 1s}}, 11s, false);
  history.read(Page{{2, 1, 2s}, {3, 2, 2900ms}}, 11s, true);
  EXPECT_THAT(complaints(), IsEmpty());
  EXPECT_THAT(deliveries(), ElementsAre(FieldsAre(0, 0, 1s), FieldsAre(1, 0, 2s), FieldsAre(2, 0, 2900ms)));
}

TEST_F(History, ASeqThatMeansSomethingElseAfterARestartIsWitnessed) {
  restart_after_two();
  history.read(Page{{1, 0, 1s}, {2, 3, 2s}}, 11s, true);
  EXPECT_THAT(complaints(), ElementsAre(What::kStreamChanged));
}

TEST_F(History, EntriesMissingAfterARestartAreWitnessedUnlessTheyHaveExpired) {
  restart_after_two();
  history.read(Page{}, 11s, true);
  EXPECT_THAT(complaints(), ElementsAre(What::kStreamChanged, What::kStreamChanged));
  history.restarted();
  history.read(Page{}, 21min, true);
  EXPECT_EQ(complaints().size(), 2);
}

TEST_F(History, AWipedDiskStartsAStreamOfItsOwn) {
  history.read(Page{{1, 0, 1s}}, 2s, true);
  history.wiped();
  EXPECT_FALSE(history.holds(0));
  history.read(Page{{1, 1, 5s}, {2, 0, 5s}}, 6s, true);
  EXPECT_THAT(complaints(), IsEmpty());
  EXPECT_THAT(deliveries(), ElementsAre(FieldsAre(0, 0, 1s), FieldsAre(1, 1, 5s), FieldsAre(0, 1, 5s)));
}

TEST_F(History, ANodeThatBackdatesAnEntryIsCaughtLiveAndNotBelieved) {
  EXPECT_EQ(history.shown({1, 0, 1s}, 1100ms), 100ms);
  history.shown({2, 1, 1s}, 4s);
  history.read(Page{{1, 0, 1s}, {2, 1, 1s}}, 5s, true);
  EXPECT_THAT(complaints(), ElementsAre(What::kShownLate));
  EXPECT_THAT(deliveries(), ElementsAre(FieldsAre(0, 0, 1s), FieldsAre(1, 0, 3750ms)));
}

TEST_F(History, ANodeThatBackdatesAnEntryIsCaughtByPagesAlone) {
  history.read(Page{}, 4s, true);
  history.read(Page{{1, 0, 1s}}, 5s, true);
  EXPECT_THAT(complaints(), ElementsAre(What::kShownLate));
}

TEST_F(History, APauseExcusesTheWaitForAnEntry) {
  history.resumed(9s);
  EXPECT_EQ(history.shown({1, 0, 1s}, 9100ms), std::nullopt);
  EXPECT_THAT(complaints(), IsEmpty());
  EXPECT_THAT(deliveries(), ElementsAre(FieldsAre(0, 0, 1s)));
}

TEST_F(History, WhatIsForgottenIsNotReadAgainAfterARestartAndTheRestIsStillCompared) {
  history.read(Page{{1, 0, 1s}, {2, 1, 2s}, {3, 2, 3s}}, 4s, true);
  history.forget_before(2s);
  EXPECT_EQ(deliveries().size(), 2);
  history.restarted();
  history.resumed(10s);
  EXPECT_EQ(history.cursor(), 1);
  history.read(Page{{2, 1, 2s}}, 11s, true);
  EXPECT_THAT(complaints(), ElementsAre(What::kStreamChanged));
  history.forget_before(1h);
  EXPECT_EQ(history.last_seq(), 3);
}

}  // namespace
}  // namespace larkspur::lab
