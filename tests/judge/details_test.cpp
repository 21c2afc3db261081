#include "lab/judge/record/details.hpp"

#include <gmock/gmock.h>

#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

Details details_of(MadeUpRun& run, std::optional<TxIndex> asked_for = {}) {
  run.result();  // which gives the record its streams
  return find_details(run.plan, run.record, asked_for);
}

std::vector<std::pair<Showpiece::Why, TxIndex>> chosen(const Details& details) {
  std::vector<std::pair<Showpiece::Why, TxIndex>> all;
  for (const Showpiece& piece : details.showpieces) all.emplace_back(piece.why, piece.journey.tx);
  return all;
}

TEST(Details, TheBacklogIsWhatWasAcknowledgedAndHasYetToArriveForTheFirstTime) {
  MadeUpRun run;
  run.fault(FaultKind::kWipe, 10, 11, {4});
  run.deliver_to_all_but(run.acknowledge(0, 1), 5, {4, 5});
  run.deliver(0, 9, {4});
  run.deliver(0, 12, {4}, 1);
  run.deliver_to_all_but(run.acknowledge(0, 3), 7);
  run.deliver_to_all_but(run.submit(0, 3, std::nullopt), 4);
  const Backlog backlog = details_of(run).backlog;
  const auto at = [&](double seconds) {
    const auto step = static_cast<std::size_t>(from_seconds(seconds) / backlog.step);
    return std::pair(std::lround(6 * backlog.mean.at(step)), backlog.worst.at(step));
  };
  EXPECT_THAT(
      (std::vector{at(0.5), at(2), at(4.5), at(6), at(8), at(10), at(30)}),
      ElementsAre(Pair(0, 0), Pair(6, 1), Pair(12, 2), Pair(8, 2), Pair(2, 1), Pair(1, 1), Pair(1, 1)));
}

TEST(Details, TheTypicalJourneyIsTheMedianAndOneThatNeverArrivesIsTheSlowest) {
  MadeUpRun run;
  for (const double seconds : {9, 3, 2, 5}) run.deliver_to_all_but(run.acknowledge(0, 1), seconds);
  run.deliver_to_all_but(run.acknowledge(0, 1), 1.5, {5});
  run.submit(0, 1, 1, "pool-full");
  using enum Showpiece::Why;
  EXPECT_THAT(chosen(details_of(run)), ElementsAre(Pair(kTypical, 3), Pair(kSlowest, 4)));
  EXPECT_THAT(chosen(details_of(run, 4)), ElementsAre(Pair(kAskedFor, 4), Pair(kTypical, 3)));
}

TEST(Details, TheTypicalJourneyHasItsSenderNamedOnlyIfMostDo) {
  MadeUpRun run;
  for (const double seconds : {2, 3, 4, 5, 6}) run.deliver_to_all_but(run.acknowledge(0, 1), seconds);
  const auto chosen_when_spies_name = [&](std::initializer_list<TxIndex> named) {
    run.result();
    run.record.privacy.emplace();
    for (const TxIndex tx : named) run.record.privacy->accusations[tx] = {.accused = 0};
    return chosen(find_details(run.plan, run.record));
  };
  using enum Showpiece::Why;
  EXPECT_THAT(chosen_when_spies_name({2}),
              ElementsAre(Pair(kTypical, 3), Pair(kNamed, 2), Pair(kSlowest, 4)));
  EXPECT_THAT(chosen_when_spies_name({0, 1, 3}),
              ElementsAre(Pair(kTypical, 1), Pair(kNamed, 3), Pair(kSlowest, 4)));
}

TEST(Details, ARunWithNoPaymentsHasNoJourneyAndNoBacklog) {
  MadeUpRun run;
  const Details details = details_of(run);
  EXPECT_TRUE(details.showpieces.empty());
  EXPECT_THAT(details.backlog.worst, testing::Each(0));
}

}  // namespace
}  // namespace larkspur::lab
