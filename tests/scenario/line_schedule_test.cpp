#include <gmock/gmock.h>

#include "lab/scenario/plan/plan.hpp"
#include "lab/scenario/random_lines.hpp"
#include "lab/scenario/random_scenario.hpp"

namespace larkspur::lab {
namespace {

Plan plan_with_lines(const std::string& lines) {
  const std::string toml =
      "load = [{seconds = 1, rate = 1}]\n"
      "network = {public = 4, home = 40, home_mbit = [8, 2], transport = 'bbr', queue = 0.2}\n";
  return make_plan(parse_scenario(toml + lines, "x.toml").value());
}

TEST(LineSchedule, TroublesThatOverlapAddUpAndThenEnd) {
  const LineSchedule line = plan_with_lines(R"(line = [
      {share = 1, loss = 0.5, delay = 10},
      {share = 1, at = 5, seconds = 10, mbit = [4, 4], loss = 0.5, delay = 20, queue = 1},
      {share = 1, at = 10, speed = 0.5}])")
                                .line(4);
  EXPECT_THAT(line, testing::ElementsAre(LineState{Duration::min(), {8, 2}, 0.5, 10ms, 200ms},
                                         LineState{5s, {4, 2}, 0.75, 30ms, 1s},
                                         LineState{10s, {2, 1}, 0.75, 30ms, 1s},
                                         LineState{15s, {4, 1}, 0.5, 10ms, 200ms}));
  EXPECT_EQ(state_at(line, 5s - Duration(1)), line[0]);
  EXPECT_EQ(state_at(line, 5s), line[1]);
}

TEST(LineSchedule, BitsCrossAtTheRateOfEachMoment) {
  const LineSchedule line =
      plan_with_lines("line = [{share = 1, at = 2, seconds = 4, speed = 0.25}]").line(4);
  EXPECT_EQ(carried_by(line, &Bandwidth::down_mbit, 1s, 4e6), 1500ms);
  EXPECT_EQ(carried_by(line, &Bandwidth::down_mbit, 1s, 10e6), 3s);
  EXPECT_EQ(carried_by(line, &Bandwidth::down_mbit, 1s, 24e6), 7s);
  EXPECT_EQ(carried_by(line, &Bandwidth::up_mbit, 5s, 2.5e6), 7s);
}

TEST(LineSchedule, OnlyTroublesOfOneGroupHitTheSameNodes) {
  const auto hit_twice = [](const std::string& group) {
    const Plan plan = plan_with_lines("line = [{share = 0.5, group = " + group +
                                      "}, {share = 0.25, group = " + group + "}]");
    return std::ranges::count_if(plan.nodes, [](const NodePlan& node) { return node.troubles.size() == 2; });
  };
  EXPECT_EQ(hit_twice("1"), 10);
  EXPECT_LT(hit_twice("0"), 10);
}

TEST(LineSchedule, AnIdealLineTakesNoTrouble) {
  EXPECT_THAT(parse_scenario("[[line]]\nloss = 0.1", "x.toml").error(),
              testing::HasSubstr("line: needs network.transport"));
}

TEST(LineSchedule, ASwarmsLinesChangeNothingElseAndCanBePrinted) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    const Scenario ideal = random_scenario(seed);
    Scenario real = on_random_lines(ideal);
    EXPECT_EQ(parse_scenario(to_toml(real), "x.toml"), real);
    real.lines.clear();
    real.network.transport = ideal.network.transport;
    real.network.queue = ideal.network.queue;
    EXPECT_EQ(real, ideal);
  }
}

}  // namespace
}  // namespace larkspur::lab
