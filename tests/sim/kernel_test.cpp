#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/scenario/plan/dice.hpp"
#include "tests/sim/two_kernels.hpp"

namespace larkspur::lab {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;
using testing::Pair;
using enum Packet::Kind;

// The overrides for a [[line]] entry that hits both ends.
Overrides with_line(Overrides overrides, int index, const std::vector<std::string>& keys) {
  for (const char* key : {"among=public", "share=1"})
    overrides.push_back(fmt::format("line.{}.{}", index, key));
  for (const std::string& key : keys) overrides.push_back(fmt::format("line.{}.{}", index, key));
  return overrides;
}

auto about(Duration time) { return AllOf(Ge(time), Le(time + 1ms)); }

TEST(Kernel, ADialTakesTwoRoundTripsAndAFrameHalfOfOne) {
  TwoKernels two({});
  two.send(1000);
  two.run_until(1s);
  EXPECT_THAT(two.news[1], ElementsAre(Pair(kDial, about(-970ms))));
  EXPECT_THAT(two.news[0], ElementsAre(Pair(kAccept, about(-960ms))));
  EXPECT_THAT(two.frames, ElementsAre(testing::Field(&Packet::at, about(10ms))));
}

TEST(Kernel, AReceiptComesWhenTheLastByteOfAWriteIsAcknowledged) {
  TwoKernels two({});
  two.send(3000);
  two.dialler.owe_receipt(0s, TwoKernels::kToListener);
  two.run_until(1s);
  EXPECT_THAT(two.news[0], ElementsAre(testing::_, Pair(kReceipt, AllOf(Ge(20ms), Le(25ms)))));
}

TEST(Kernel, HeadersTakeTheirTimeOnBothLines) {
  TwoKernels two({"network.public_mbit=[2, 1]"});
  two.run_until(1s);
  two.send(1000 - Segment::kHeaders);
  two.run_until(2s);
  EXPECT_THAT(two.frames, ElementsAre(testing::Field(&Packet::at, about(1s + 8ms + 10ms + 4ms))));
}

TEST(Kernel, AcrossAPartitionTheWaitsDouble) {
  TwoKernels two({"fault.kind=partition", "fault.share=0.5", "fault.at=1", "fault.seconds=4"});
  two.run_until(1s);
  two.send(100);
  two.run_until(20s);
  // A probe after a timeout of 0.22 s, and then waits of 1, 2, 4, 8 and 16 such timeouts.
  EXPECT_THAT(two.frames, ElementsAre(testing::Field(&Packet::at, AllOf(Ge(8s), Le(8100ms)))));
}

TEST(Kernel, AProgramThatDoesNotReadStopsTheSenderUntilItDoes) {
  TwoKernels two({});
  two.listener_reads = false;
  std::size_t written = 0;
  for (Duration at = 0s; at < 5s; at += 1ms) {
    for (two.run_until(at); two.dialler.has_room(TwoKernels::kToListener); ++written) two.send(1000);
  }
  EXPECT_THAT(two.frames.size(), AllOf(Ge(64), Le(68)));
  EXPECT_THAT(written - two.frames.size(), AllOf(Ge(24), Le(34)));
  two.read_again();
  two.run_until(5100ms);
  EXPECT_EQ(two.frames.size(), written);
  EXPECT_THAT(two.news[0].back(), Pair(kCredit, Ge(5s)));
}

TEST(Kernel, AClampedWindowLetsThatMuchComeInARoundTrip) {
  TwoKernels two({"network.latency=100"});
  two.listener.clamp_window(TwoKernels::kToDialler, 10'000);
  for (int frame = 0; frame < 1000; ++frame) two.send(1000);
  two.run_until(2s);
  const std::size_t before = two.frames.size();
  two.run_until(6s);
  EXPECT_THAT(two.frames.size() - before, AllOf(Ge(160), Le(200)));
}

TEST(Kernel, ACloseComesAfterAllThatWasWritten) {
  TwoKernels two(with_line({}, 0, {"at=0.001", "loss=0.05"}));
  for (int frame = 0; frame < 30; ++frame) two.send(1000);
  two.write(two.dialler, kClose, 0);
  two.run_until(60s);
  ASSERT_EQ(two.frames.size(), 30);
  EXPECT_THAT(two.news[1].back(), Pair(kClose, Ge(two.frames.back().at)));
  EXPECT_EQ(two.dialler.next_due(), kForever);
}

TEST(Kernel, AMachineThatLostPowerIsSilentAndThenResets) {
  TwoKernels two({});
  two.listener.set_power(false);
  two.send(100);
  two.run_until(3s);
  EXPECT_EQ(two.news[0].size(), 1);
  two.listener.set_power(true);
  two.run_until(10s);
  EXPECT_THAT(two.frames, testing::IsEmpty());
  EXPECT_THAT(two.news[0].back(), Pair(kClose, Ge(3s)));
}

TEST(Kernel, WhateverALineDoesForAWhileEveryFrameComesOnceAndInOrder) {
  for (int seed = 1; seed <= 200; ++seed) {
    Dice dice(seed, "test");
    Overrides overrides{fmt::format("seed={}", seed),
                        dice.chance(0.5) ? "network.transport=bbr" : "network.transport=cubic"};
    for (int index = 0; index < 3; ++index) {
      overrides = with_line(
          overrides, index,
          {fmt::format("at={}", dice.uniform(0.1, 5)), fmt::format("seconds={}", dice.uniform(1, 5)),
           fmt::format("mbit=[{}, {}]", dice.uniform(0.1, 5), dice.uniform(0.1, 5)),
           fmt::format("loss={}", dice.uniform(0, 0.2)), fmt::format("delay={}", dice.uniform(0, 300)),
           fmt::format("queue={}", dice.uniform(0.01, 2))});
    }
    TwoKernels two(overrides);
    std::vector<std::uint32_t> sent;
    for (Duration at = 0s; at < 10s; at += from_seconds(dice.exponential(0.05))) {
      two.run_until(at);
      if (dice.chance(0.02)) two.listener_reads = false;
      if (dice.chance(0.02)) two.read_again();
      two.send(sent.emplace_back(dice.chance(0.1) ? dice.between(1, 100'000) : dice.between(1, 2000)));
    }
    two.read_again();
    two.run_until(600s);
    std::vector<std::uint32_t> received;
    for (const Packet& frame : two.frames) received.push_back(frame.size);
    ASSERT_EQ(received, sent) << "seed " << seed;
    ASSERT_EQ(two.dialler.next_due(), kForever) << "seed " << seed;
  }
}

// A case of bench/tcp_streams.py.
struct Stream {
  std::uint32_t bytes_a_second = 0;
  Overrides overrides;
  Duration counts_from{};

  // The delay of the slowest write, in seconds, on the median of some seeds.
  double slowest(std::string_view transport) const {
    std::vector<double> by_seed;
    for (int seed = 1; seed <= 15; ++seed) {
      Overrides all = overrides;
      all.insert(all.end(), {fmt::format("seed={}", seed), fmt::format("network.transport={}", transport)});
      by_seed.push_back(to_seconds(slowest(TwoKernels(all))));
    }
    std::ranges::sort(by_seed);
    return by_seed[by_seed.size() / 2];
  }
  Duration slowest(TwoKernels&& two) const {
    constexpr int kWrites = 800;
    constexpr Duration kGap = 50ms;
    for (int write = 0; write < kWrites; ++write) {
      two.run_until(write * kGap);
      two.send(bytes_a_second / 20);
    }
    two.run_until(55s);
    Duration most{};
    for (auto write = counts_from / kGap; write < kWrites; ++write)
      most = std::max(most, (write < std::ssize(two.frames) ? two.frames[write].at : 55s) - write * kGap);
    return most;
  }
};

// The range of eight connections on Linux, in seconds, and the share by which the model may lie outside it.
auto like_linux(double least, double most, double slack = 0.1) {
  return AllOf(Ge(least * (1 - slack)), Le(most * (1 + slack)));
}
// The model is slower than Linux there. journal/simulated-tcp.md
constexpr double kCubicAtGrowingDelay = 0.5;

TEST(LikeLinux, WhenTheRouteGrowsLongerBbrStarvesForLongerThanCubic) {
  const Stream stream{120'000,
                      with_line({"network.latency=20", "network.jitter=0.05"}, 0, {"at=8", "delay=270"})};
  EXPECT_THAT(stream.slowest("bbr"), like_linux(6.6, 18.9));
  EXPECT_THAT(stream.slowest("cubic"), like_linux(3.3, 3.5, kCubicAtGrowingDelay));
}

TEST(LikeLinux, AfterASpellOfLossCubicIsFurtherBehind) {
  const Stream stream{40'000, with_line({"network.latency=40"}, 0, {"at=8", "seconds=12", "loss=0.1"}), 20s};
  EXPECT_THAT(stream.slowest("bbr"), like_linux(0.1, 3.5));
  EXPECT_THAT(stream.slowest("cubic"), like_linux(1.6, 6.4));
}

TEST(LikeLinux, UnderSteadyLossOnlyBbrKeepsUp) {
  const Stream stream{225'000, with_line({"network.latency=60"}, 0, {"loss=0.01"})};
  EXPECT_THAT(stream.slowest("bbr"), like_linux(0.4, 0.6));
  EXPECT_THAT(stream.slowest("cubic"), like_linux(27.4, 34.6));
}

Stream through_thin_line(const std::string& queue) {
  return {120'000, with_line({"network.latency=20", "network.public_mbit=[10000, 2]"}, 0,
                             {"at=8", "seconds=12", "mbit=[10000, 0.7]", "queue=" + queue})};
}

TEST(LikeLinux, ALineThatTurnsThinStaysFullWhateverItsQueue) {
  EXPECT_THAT(through_thin_line("1").slowest("bbr"), like_linux(3.7, 3.8));
  EXPECT_THAT(through_thin_line("1").slowest("cubic"), like_linux(3.9, 4.3, kCubicAtGrowingDelay));
  EXPECT_THAT(through_thin_line("0.02").slowest("bbr"), like_linux(3.7, 3.8));
  EXPECT_THAT(through_thin_line("0.02").slowest("cubic"), like_linux(3.7, 3.8));
}

}  // namespace
}  // namespace larkspur::lab
