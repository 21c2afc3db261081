#include "lab/sim/host/line.hpp"

#include <gmock/gmock.h>

#include "larkspur/protocol/codec.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A home node's line, 50 ms from everywhere: a byte takes 8 us to go up and 1 us to come down.
class HomeLine {
 public:
  static constexpr HostIndex kHome = 20;
  static constexpr HostIndex kSupernode = 60 + kHome;

  explicit HomeLine(std::vector<Fault> faults = {}, const std::string& jitter = "0")
      : plan_(make(std::move(faults), jitter)) {
    line.use(mailbag_);
    line.power_on(0s);
  }

  PeerId open(HostIndex far_host) {
    const PeerId socket = line.accept(0s, {.from = far_host, .kind = Packet::Kind::kDial});
    arrivals();
    return socket;
  }
  // A frame of 1,000 bytes on the wire, and so 8 ms of the upload.
  void send(Duration now, PeerId socket) {
    line.send(now, socket, wire::Bodies{{larkspur_tx(Bytes(1000 - wire::kFrameOverhead - 2))}});
  }
  // When what has been sent since the last call arrives.
  std::vector<Duration> arrivals() {
    mailbag_.turn();
    std::vector<Duration> times;
    for (const Notice& notice : mailbag_.notices(0)) times.push_back(notice.at);
    return times;
  }
  Packet frame(Duration at, PeerId socket, std::uint32_t size) {
    return {.at = at, .from = line[socket].far_host, .size = size, .to_socket = socket};
  }

 private:
  static Plan make(std::vector<Fault> faults, const std::string& jitter) {
    Plan plan = small_plan({"adversary.0.role=supernode", "network.latency=50", "network.jitter=" + jitter,
                            "network.home_mbit=[8, 1]"});
    plan.faults = FaultSchedule(std::move(faults), plan.nodes.size());
    return plan;
  }

  Plan plan_;
  Stage stage_{plan_};
  Mailbag mailbag_{stage_.catalogue, 0, 1, 0s, 1ms};

 public:
  Line line{stage_, kHome};
};

TEST(Line, AFrameArrivesAfterItsTimeOnTheUploadAndTheLatency) {
  HomeLine home;
  home.send(1s, home.open(0));
  EXPECT_THAT(home.arrivals(), ElementsAre(1058ms));
  EXPECT_EQ(home.line.traffic().sent[wire::Message(wire::Bodies{}).index()], 1000);
}

TEST(Line, AllSocketsShareOneUploadWhichSavesNothingUpWhileIdle) {
  HomeLine home;
  const PeerId first = home.open(0);
  const PeerId second = home.open(1);
  for (const PeerId socket : {first, second, first}) home.send(1s, socket);
  home.send(2s, second);
  EXPECT_THAT(home.arrivals(), ElementsAre(1058ms, 1066ms, 1074ms, 2058ms));
}

TEST(Line, TheSupernodesLinkUsesTheUploadButItsBytesAreNotCounted) {
  HomeLine home;
  const PeerId socket = home.open(HomeLine::kSupernode);
  home.send(1s, socket);
  home.line.consumed(1s, home.frame(1s, socket, 1000));
  EXPECT_THAT(home.arrivals(), ElementsAre(1058ms));
  EXPECT_EQ(home.line.traffic().sent, BytesByType{});
  EXPECT_EQ(home.line.traffic().received, BytesByType{});
}

TEST(Line, ADialReachesTheListenerAfterOneAndAHalfRoundTrips) {
  HomeLine home;
  home.line.dial(1s, 0);
  EXPECT_THAT(home.arrivals(), ElementsAre(1150ms));
}

TEST(Line, JitterAddsUpToItsShareAndKeepsTheOrder) {
  HomeLine home({}, "0.5");
  const PeerId socket = home.open(0);
  for (int count = 0; count < 500; ++count) home.send(1s, socket);
  std::vector<Duration> times = home.arrivals();
  EXPECT_TRUE(std::ranges::is_sorted(times));
  for (int count = 0; count < 500; ++count) times.at(count) -= 1058ms + count * 8ms;
  EXPECT_GE(std::ranges::min(times), 0ms);
  EXPECT_LT(std::ranges::min(times), 3ms);
  EXPECT_GT(std::ranges::max(times), 22ms);
  EXPECT_LE(std::ranges::max(times), 25ms);
}

TEST(Line, ASocketWith16KiBUnsentWaitsUntilTheyHaveLeftAndOthersDoNot) {
  HomeLine home;
  const PeerId busy = home.open(0);
  const PeerId other = home.open(1);
  for (int count = 0; count < 17; ++count) {
    ASSERT_EQ(home.line.room_at(1s, busy), 1s);
    home.send(1s, busy);
  }
  EXPECT_EQ(home.line.room_at(1s, busy), 1s + 17 * 8ms);
  EXPECT_EQ(home.line.room_at(1s, other), 1s);
  EXPECT_EQ(home.line.room_at(1136ms, busy), 1136ms);
}

TEST(Line, AFarEndThatLeaves512KiBUnreadBlocksItsSocketUntilItReads) {
  HomeLine home;
  const PeerId socket = home.open(0);
  home.line.credit({.size = 1 << 20, .to_socket = socket, .kind = Packet::Kind::kWindow});
  for (int count = 0; count < 524; ++count) home.send(1s, socket);
  EXPECT_EQ(home.line.room_at(10s, socket), 10s);
  home.send(10s, socket);
  EXPECT_EQ(home.line.room_at(11s, socket), kForever);
  home.line.credit({.size = 64 << 10, .to_socket = socket, .kind = Packet::Kind::kCredit});
  EXPECT_EQ(home.line.room_at(11s, socket), 11s);
}

TEST(Line, ASenderHasNoMoreUnderWayThanItsWindow) {
  HomeLine home;
  const PeerId socket = home.open(0);
  for (int count = 0; count < 65; ++count) home.send(1s, socket);
  EXPECT_EQ(home.line.room_at(10s, socket), 10s);
  home.send(10s, socket);
  EXPECT_EQ(home.line.room_at(11s, socket), kForever);
  home.line.credit({.size = 16 << 10, .to_socket = socket, .kind = Packet::Kind::kWindow});
  EXPECT_EQ(home.line.room_at(11s, socket), 11s);
}

TEST(Line, AFrameOpensTheWindowOnceThoughItIsReadAfterAPause) {
  HomeLine home;
  Packet frame = home.frame(1s, home.open(0), 20'000);
  home.line.crossed(1s, frame);
  home.line.crossed(9s, frame);
  EXPECT_THAT(home.arrivals(), ElementsAre(1050ms));
}

TEST(Line, TheSenderIsToldOfEach64KiBThatIsRead) {
  HomeLine home;
  const PeerId socket = home.open(0);
  home.line.consumed(1s, home.frame(1s, socket, 65'000));
  EXPECT_THAT(home.arrivals(), IsEmpty());
  home.line.consumed(2s, home.frame(2s, socket, 1000));
  EXPECT_THAT(home.arrivals(), ElementsAre(2050ms));
}

TEST(Line, AFrameIsReadAtOnceOnlyIfTheDownloadAndTheProcessorAreNearlyFree) {
  HomeLine home;
  const PeerId socket = home.open(0);
  EXPECT_EQ(home.line.read_at_once(home.frame(1s, socket, 2000), 0s), 1002ms);
  EXPECT_EQ(home.line.read_at_once(home.frame(1s, socket, 2000), 0s), std::nullopt);
  EXPECT_EQ(home.line.read_at_once(home.frame(2s, socket, 100), 2010ms), std::nullopt);
}

TEST(Line, WaitingSocketsAreReadInRotationAtTheDownloadsRate) {
  HomeLine home;
  const PeerId busy = home.open(0);
  const PeerId other = home.open(1);
  for (const PeerId socket : {busy, busy, busy, other}) home.line.enqueue(home.frame(1s, socket, 10'000));
  using Read = std::pair<Duration, PeerId>;
  std::vector<Read> reads;
  for (Duration at{}; (at = home.line.next_read()) != kForever;)
    reads.emplace_back(at, home.line.read_queued(at).value().to_socket);
  EXPECT_THAT(reads,
              ElementsAre(Read{1010ms, busy}, Read{1020ms, other}, Read{1030ms, busy}, Read{1040ms, busy}));
}

TEST(Line, AcrossAPartitionAFrameWaitsForItsFirstRetransmissionAfterTheHeal) {
  HomeLine home({{FaultKind::kPartition, {1s, 2s}, {1, HomeLine::kHome}}});
  const PeerId across = home.open(0);
  const PeerId beside = home.open(1);
  home.send(1000ms, across);  // tried at 1,008, 1,208, 1,608 and 2,408 ms
  home.send(1100ms, beside);
  home.send(2100ms, across);  // behind the first
  EXPECT_THAT(home.arrivals(), ElementsAre(2458ms, 1158ms, 2458ms));
}

TEST(Line, ADialAcrossAPartitionGetsThroughOnlyIfItsSecondTryDoes) {
  HomeLine home({{FaultKind::kPartition, {1s, 3s}, {HomeLine::kHome}}});
  home.line.dial(1500ms, 0);
  home.line.dial(2500ms, 1);
  EXPECT_THAT(home.arrivals(), ElementsAre(3650ms));
}

TEST(Line, WhatHasNotLeftWhenThePowerGoesNeverArrives) {
  HomeLine home({{FaultKind::kPowerLoss, {1010ms, 2s}, {HomeLine::kHome}}});
  const PeerId socket = home.open(0);
  home.send(1s, socket);
  home.send(1s, socket);
  EXPECT_THAT(home.arrivals(), ElementsAre(1058ms));
}

// Real TCP delivers whatever waits in the line's queue, and a deep one holds a whole window.
// journal/bugs/flooder-on-a-slow-line.md
TEST(Line, WhatWasSentBeforeACloseStillTakesUpTheDownload) {
  HomeLine home;
  const PeerId socket = home.open(0);
  for (int frame = 0; frame < 100; ++frame) home.line.enqueue(home.frame(0s, socket, 4096));
  home.line.close(0s, socket, true);
  Duration last{};
  while (home.line.next_read() != kForever) EXPECT_FALSE(home.line.read_queued(last = home.line.next_read()));
  EXPECT_EQ(last, Duration(100 * 4096));
}

}  // namespace
}  // namespace larkspur::lab
