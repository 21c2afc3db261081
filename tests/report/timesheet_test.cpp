#include "lab/report/timesheet.hpp"

#include <gmock/gmock.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using Arrival = Journey::Arrival;

// Node 0 pays. Node 1 swallows the stem, node 2 launches the second try, and pushes it to node 3. The sender
// has to ask that one for it.
TEST(Timesheet, EachMicrosecondOfAPathIsBookedToWhatTookIt) {
  const Plan plan = [] {
    Plan made = make_plan(parse_scenario("network = {public = 4, home = 0, outbound = 2}", "four").value());
    made.submissions[0].node = 0;
    return made;
  }();
  const Answer answer{.sent = 1s, .answered = 1002ms, .earlier = {{.sent = 0s}}};
  constexpr Journey::Passage kFrame{.sending_us = 3000, .latency_us = 40'000, .computing_us = 1000};
  constexpr Journey::Passage kAnswer{.latency_us = 10'000, .requested = 1};
  const Journey journey{
      .stem = {{1046ms, 0, 1, kFrame}, {1546ms, 0, 2, kFrame}},
      .arrivals = {{1900ms, 3, kAnswer}, {}, {1546ms, Arrival::kStemEnded}, {1600ms, 2, kFrame}}};

  const boost::json::value sheet = timesheet(plan, journey, answer);
  const auto milliseconds = [&](std::string_view field) {
    return 1000 * sheet.at_pointer(field).as_double();
  };
  EXPECT_NEAR(milliseconds("/reach/50"), 1600, 1e-6);
  EXPECT_NEAR(milliseconds("/reach/100"), 1900, 1e-6);
  const std::map<std::string, double> last_node{
      {"refused", 1000},      {"saving", 2},          {"stem_timers", 500}, {"stem_batching", 0},
      {"stem_computing", 1},  {"stem_sending", 3},    {"stem_latency", 40}, {"fluff_requests", 290},
      {"fluff_batching", 10}, {"fluff_computing", 1}, {"fluff_sending", 3}, {"fluff_latency", 50}};
  for (const auto& [use, expected] : last_node)
    EXPECT_NEAR(milliseconds("/last_1/" + use), expected, 1e-6) << use;
}

}  // namespace
}  // namespace larkspur::lab
