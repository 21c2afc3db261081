#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"

namespace larkspur::lab {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

Result with_a_loss() {
  Result result{.scenario = "a \"name\"", .reach99_seconds = Percentiles{1.25, 2, to_seconds(kForever)}};
  result.violations.add({Broken::kLost, 7, 12, "gone"});
  result.privacy = Privacy{.best = {.hit_rate = 0.5}, .estimators = {{"first-spy", {.hit_rate = 0.25}}}};
  result.replay = "larkspur-lab sim x.toml --seed 3";
  return result;
}

TEST(Report, TheJsonHasNullForNeverAndLeavesOutWhatDoesNotApply) {
  const boost::json::value json = boost::json::parse(pretty(to_json(with_a_loss())));
  EXPECT_EQ(json.at("scenario"), "a \"name\"");
  EXPECT_EQ(json.at("reach99_seconds"), boost::json::parse(R"({"p50": 1.25, "p99": 2, "max": null})"));
  EXPECT_EQ(json.at("violations"), boost::json::parse(R"({"lost": 1, "late": 0, "invalid": 0, "duplicate": 0,
      "unanswered": 0, "refused_needlessly": 0, "private": 0, "silent_rival": 0, "missed_sale": 0, "stale_answer": 0,
      "unpaid_sale": 0})"));
  EXPECT_EQ(json.at("refused"), boost::json::parse("{}"));
  EXPECT_EQ(json.at("privacy").at("best"), boost::json::parse(R"({"hit_rate": 0.5})"));
  EXPECT_EQ(json.at("privacy").at("estimators").at("first-spy").at("hit_rate"), 0.25);
  EXPECT_FALSE(json.as_object().contains("catch_up_seconds"));
  EXPECT_FALSE(json.as_object().contains("overhead"));
}

TEST(Report, ABrokenPromiseComesWithItsTransactionItsNodeAndItsReplay) {
  EXPECT_THAT(
      summary(with_a_loss()),
      HasSubstr(
          "BROKEN: 1 lost\n  transaction 7, node 12: gone\nReplay with: larkspur-lab sim x.toml --seed 3\n"));
  EXPECT_THAT(summary(Result{}), HasSubstr("No promise was broken."));
}

TEST(Report, SeveralRunsShowTheirMeanAndBothExtremes) {
  const std::vector<Result> results = {
      {.catch_up_seconds = 1}, {.catch_up_seconds = 8}, {.catch_up_seconds = 3}};
  EXPECT_THAT(summary_of_runs(results), ContainsRegex("catch-up +4.000 s +1.000 s +8.000 s"));
}

TEST(Report, AFileThatCannotBeWrittenIsAnError) {
  EXPECT_THAT(write_json({}, "/no/such/folder.json").error(), HasSubstr("cannot write /no/such/folder.json"));
}

}  // namespace
}  // namespace larkspur::lab
