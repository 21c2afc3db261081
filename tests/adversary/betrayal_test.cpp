// The fixed kinds of sabotage, against real relays.
#include "fuzz/betrayal.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

using enum Treatment::Edit;

struct Outcome {
  fuzz::Strains strains;
  bool kept;
  bool pushes;
};

Outcome betray(const Sabotage& sabotage) {
  fuzz::Betrayal betrayal({.traitor = true, .sabotage = sabotage}, 10s, 200);
  const fuzz::Strains strains = betrayal.run();
  for (const auto& [what, strain] : strains)
    EXPECT_FALSE(strain.broken()) << what << ": " << strain.amount << ", with " << sabotage.describe();
  return {strains, betrayal.traitor_was_kept(), betrayal.traitor_pushes()};
}

TEST(Betrayal, ADelayingSpyKeepsItsShareAndDelaysPaymentsWithinTheLimit) {
  Random random({});
  const Outcome outcome = betray(Sabotage::delaying({}, random));
  EXPECT_TRUE(outcome.kept && outcome.pushes);
  const std::string_view added = "ms added to a payment's way in";
  EXPECT_GT(outcome.strains.at(added).amount, betray({.claims_to_be_near = true}).strains.at(added).amount);
}

TEST(Betrayal, APeerThatPushesNothingAndNeverAnswersLosesItsShareAndBreaksNoLimit) {
  const Outcome outcome =
      betray({.pushes = {kFalsify}, .answers = {kEmpty, Treatment::kNeverSent}, .claims_to_be_near = true});
  EXPECT_TRUE(outcome.kept && !outcome.pushes);
}

TEST(Betrayal, APeerWhoseListingNeverEndsBreaksNoLimit) {
  EXPECT_TRUE(betray({.tallies = {kFalsify}, .pages = {kFalsify}}).kept);
}

}  // namespace
}  // namespace larkspur::lab
