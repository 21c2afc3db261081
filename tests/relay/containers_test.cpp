#include <deque>
#include <random>

#include "relay/containers/arrivals.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/position_set.hpp"
#include "relay/containers/timers.hpp"
#include "tests/relay/test_node.hpp"

namespace larkspur::testing {
namespace {

TEST(Fifo, AgreesWithADeque) {
  std::mt19937_64 dice(1);
  Fifo<std::string> fifo;
  std::deque<std::string> model;
  for (int step = 0; step < 50'000; ++step) {
    if (dice() % 100 < (step / 300 % 2 == 0 ? 65U : 30U)) {
      model.push_back("too long to be stored in place " + std::to_string(step));
      fifo.push(model.back());
    } else if (model.empty()) {
      ASSERT_FALSE(fifo.pop());
    } else {
      ASSERT_EQ(fifo.front(), model.front());
      ASSERT_EQ(fifo.back(), model.back());
      ASSERT_EQ(fifo.pop(), model.front());
      model.pop_front();
    }
    ASSERT_EQ(fifo.empty(), model.empty());
    ASSERT_EQ(fifo.size(), model.size());
    ASSERT_TRUE(std::ranges::equal(fifo, model));
  }
}

TEST(Timers, AgreeWithAnOrderedMapAndKeepTheOrderOfTies) {
  std::mt19937_64 dice(1);
  Timers<int> timers;
  std::multimap<Time, int> model;
  Time now{};
  for (int step = 0; step < 50'000; ++step) {
    now += dice() % 8 / 7 * 1ms;
    if (dice() % 5 < 2) {
      const Time due = now + Duration(1ms) * static_cast<int>(dice() % 20);
      timers.set(due, step);
      model.emplace(due, step);
    } else if (model.empty() || model.begin()->first > now) {
      ASSERT_FALSE(timers.poll(now));
    } else {
      ASSERT_EQ(timers.poll(now), model.extract(model.begin()).mapped());
    }
    ASSERT_EQ(timers.deadline(), model.empty() ? kNever : model.begin()->first);
  }
}

TEST(PositionSet, AgreesWithASetFromWhereItLastForgot) {
  std::mt19937_64 dice(1);
  PositionSet set;
  std::set<Position> model;
  Position start = 0;
  const auto somewhere = [&] { return start + (dice() % 4 == 0 ? 100'000 : 0) + dice() % 600; };
  for (int step = 0; step < 100'000; ++step) {
    const Position position = somewhere();
    if (dice() % 200 == 0) {
      set.forget_before(start = position);
      ASSERT_FALSE(set.contains(position - 64));
    } else if (dice() % 4 == 0) {
      set.erase(position);
      model.erase(position);
    } else {
      set.insert(position);
      model.insert(position);
    }
    const Position asked = somewhere();
    ASSERT_EQ(set.contains(asked), model.contains(asked));
  }
}

TEST(Arrivals, NeverSayThatAnEntryCameEarlierThanItDidWhileTheyRememberThatTime) {
  Arrivals arrivals(Time{}, 0);
  for (Position end = 1; end <= 100; ++end) arrivals.note(Time(end * 1s), end);
  EXPECT_EQ(arrivals.end_at(Time(99s)), 99);
  EXPECT_EQ(arrivals.end_at(Time(99s - 1ms)), 98);
  EXPECT_EQ(arrivals.end_at(Time(1h)), 100);
  EXPECT_GT(arrivals.end_at(Time{}), 0) << "its memory is bounded";
}

}  // namespace
}  // namespace larkspur::testing
