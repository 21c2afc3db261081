#include "lab/testnet/links/flow.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr double kUncapped = std::numeric_limits<double>::infinity();
const Clock::time_point kStart = Clock::time_point() + 1h;

// Senders that always have more, and receivers that take everything, woken only every `step`.
std::vector<double> bytes_each_second(std::deque<Flow>& flows, Clock::duration step) {
  std::vector<double> carried(flows.size());
  for (auto now = kStart; now < kStart + 20s; now += step) {
    for (std::size_t index = 0; index < flows.size(); ++index) {
      Flow& flow = flows[index];
      flow.accept(now, flow.room());
      flow.advance(now);
      carried[index] += static_cast<double>(flow.arrived()) / 20;
      flow.taken(now, flow.arrived());
    }
  }
  return carried;
}

TEST(Flow, APacketTakesTheLatencyAndUpToItsJitterMore) {
  SharedLine up(kUncapped), down(kUncapped);
  Flow flow({up, down, 100ms, 0.1}, 1);
  Clock::duration least = 1h, most = 0s;
  for (auto sent = kStart; sent < kStart + 500s; sent += 1s) {
    flow.accept(sent, 300);
    flow.advance(sent);
    const auto due = flow.deadline().value();
    flow.advance(due - 1us);
    ASSERT_EQ(flow.arrived(), 0);
    flow.advance(due);
    ASSERT_EQ(flow.arrived(), 300);
    flow.taken(due, 300);
    least = std::min(least, due - sent);
    most = std::max(most, due - sent);
  }
  EXPECT_TRUE(least >= 100ms && least < 101ms);
  EXPECT_TRUE(most > 109ms && most <= 110ms);
}

TEST(Flow, FlowsShareAnUplinkEquallyAndFillIt) {
  SharedLine up(625'000), down(kUncapped);
  std::deque<Flow> flows;
  for (const auto latency : {5ms, 20ms, 80ms, 150ms})
    flows.emplace_back(Flow::Path{up, down, latency, 0.1}, 1);
  for (const double rate : bytes_each_second(flows, 250us)) EXPECT_NEAR(rate, 625'000 / 4.0, 3000);
}

TEST(Flow, FlowsShareADownlinkEquallyAndFillIt) {
  SharedLine up(kUncapped), down(3'000'000);
  std::deque<Flow> flows;
  for (const auto latency : {5ms, 50ms, 150ms}) flows.emplace_back(Flow::Path{up, down, latency, 0.1}, 1);
  for (const double rate : bytes_each_second(flows, 250us)) EXPECT_NEAR(rate, 1'000'000, 30'000);
}

TEST(Flow, WhatASlowFlowLeavesOfAnUplinkGoesToTheOthers) {
  SharedLine up(1'000'000), slow(100'000), fast(kUncapped);
  std::deque<Flow> flows;
  flows.emplace_back(Flow::Path{up, slow, 20ms}, 1);
  flows.emplace_back(Flow::Path{up, fast, 20ms}, 2);
  const auto rates = bytes_each_second(flows, 250us);
  EXPECT_NEAR(rates[0], 100'000, 2000);
  EXPECT_NEAR(rates[1], 900'000, 10'000);
}

TEST(Flow, ThreadsThatWakeMillisecondsLateLoseNoCapacity) {
  SharedLine up(625'000), down(3'000'000);
  std::deque<Flow> flows;
  flows.emplace_back(Flow::Path{up, down, 50ms, 0.1}, 1);
  EXPECT_NEAR(bytes_each_second(flows, 3ms)[0], 625'000, 5000);
}

TEST(Flow, AReceiverThatTakesNothingStopsTheSenderWithinAWindow) {
  SharedLine up(1'000'000), down(1'000'000);
  Flow flow({up, down, 50ms}, 1);
  std::size_t accepted = 0;
  for (auto now = kStart; now < kStart + 10s; now += 1ms) {
    accepted += flow.room();
    flow.accept(now, flow.room());
    flow.advance(now);
  }
  EXPECT_LT(accepted, 100'000);
  EXPECT_EQ(flow.deadline(), std::nullopt);

  flow.taken(kStart + 10s, flow.arrived());
  flow.advance(kStart + 10s + 49ms);
  EXPECT_EQ(flow.arrived(), 0) << "what was held back still has to travel";
}

TEST(Flow, TheEndArrivesBehindTheLastByte) {
  SharedLine up(kUncapped), down(kUncapped);
  Flow flow({up, down, 10ms, 1.0}, 1);
  flow.accept(kStart, 10);
  flow.accept_end(kStart);
  flow.advance(kStart + 1s);
  EXPECT_FALSE(flow.ended());
  flow.taken(kStart + 1s, 10);
  EXPECT_TRUE(flow.ended());
}

TEST(SharedLine, WithoutACapAPacketDoesNotWaitForOneThatWasBookedForLater) {
  SharedLine line(kUncapped);
  const Clock::time_point now = Clock::now();
  line.book(now + 1s, 1000);
  EXPECT_EQ(line.book(now, 1000), now);
}

}  // namespace
}  // namespace larkspur::lab
