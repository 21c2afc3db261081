#include "link/peer_socket.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "gated_chain.hpp"
#include "link/check_queue.hpp"
#include "link/listener.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// Both ends of a link. One worker is stuck, so the load counts as heavy, and all that may go to a worker
// does.
struct BusyPair final : PeerSocket::Owner {
  explicit BusyPair(std::size_t threads) : workers(io, chain, threads) {
    chain.hold(0);
    blocker.push(0, 0, std::vector(WorkerPool::kJobSize + 1, chain.make(0)));
    const auto listener = Listener::open(io, {"127.0.0.1", 0}, [&](Tcp::socket socket) {
      far = std::make_shared<PeerSocket>(context, std::move(socket));
      far->answer(1min);
    });
    near->dial(listener.value()->address(), 0, 1min);
    EXPECT_TRUE(run_until([&] { return ends_up == 2 && !chain.begun().empty(); }));
  }
  ~BusyPair() override {
    chain.release();
    near->close();
    far->close();
  }

  bool run_until(const std::function<bool()>& done) {
    for (const Time end = monotonic_time() + 60s; !done() && monotonic_time() < end;) io.run_for(1ms);
    return done();
  }
  static Bytes bytes_of(const wire::Message& message) {
    Bytes bytes;
    wire::encode(message, bytes);
    return bytes;
  }
  wire::Message large() const { return wire::Bodies{std::vector(wire::kMaxBodies, chain.make(1))}; }
  void send(const std::vector<wire::Message>& messages) {
    for (const wire::Message& message : messages) sent.push_back(bytes_of(unsent.emplace_back(message)));
    writable(*near);
  }

  void established(PeerSocket& /*link*/) override { ++ends_up; }
  void readable(PeerSocket& link) override {
    do {
      const auto message = link.take();
      if (!message) return failed(link, message.error());
      if (*message) arrived.push_back(bytes_of(**message));
    } while (link.has_message());
  }
  void writable(PeerSocket& link) override {
    const auto next = [&]() -> std::optional<wire::Message> {
      if (unsent.empty()) return std::nullopt;
      wire::Message message = std::move(unsent.front());
      unsent.pop_front();
      return message;
    };
    while (&link == near.get() && link.has_room() && !unsent.empty()) ASSERT_TRUE(link.send(next));
  }
  void failed(PeerSocket& link, CloseReason why) override {
    ending = ending.value_or(why);
    link.close();
  }

  GatedChain chain;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> running{io.get_executor()};
  WorkerPool workers;
  CheckQueue<int> blocker{workers, WorkerPool::Party::kWallets, 1, [] {}};
  PeerSocket::Context context{.owner = *this, .chain = chain, .workers = &workers};
  std::shared_ptr<PeerSocket> near = std::make_shared<PeerSocket>(context, Tcp::socket(io));
  std::shared_ptr<PeerSocket> far;
  int ends_up = 0;
  std::deque<wire::Message> unsent;
  std::vector<Bytes> sent, arrived;
  std::optional<CloseReason> ending;
};

TEST(PeerSocket, KeepsItsOrderWhileWorkersTakeTheLargeReadsAndWritesAndTheLoopTheSmall) {
  BusyPair link(4);
  std::mt19937 random(1);
  for (std::uint32_t round = 0; round < 200; ++round) {
    std::vector<wire::Message> messages(random() % 2 * (random() % 60), link.large());
    messages.emplace_back(wire::Offer{{ShortId{round}}});
    if (random() % 8 == 0) messages.emplace_back(wire::Unknown{.fields = Bytes(random() % 65'000)});
    link.send(messages);
    if (random() % 2 == 0) link.run_until([&] { return link.arrived.size() == link.sent.size(); });
  }
  ASSERT_TRUE(
      link.run_until([&] { return link.arrived.size() == link.sent.size() && link.near->has_room(); }));
  EXPECT_TRUE(link.arrived == link.sent);
  EXPECT_EQ(link.near->traffic().sent, link.far->traffic().received);
  EXPECT_GT(link.chain.read_by_workers, 0);
}

TEST(PeerSocket, CarriesASmallMessageThoughEveryWorkerIsBusy) {
  BusyPair link(1);
  link.send({wire::Stem{{link.chain.make(1)}}});
  EXPECT_TRUE(link.run_until([&] { return link.arrived == link.sent; }));
}

TEST(PeerSocket, LeavesEvenASmallWriteToAWorkerWhileTheLoopIsFull) {
  BusyPair link(1);
  link.context.loop_is_full = true;
  link.send({wire::Stem{{link.chain.make(1)}}});
  EXPECT_FALSE(link.near->has_room());
  link.chain.release();
  EXPECT_TRUE(link.run_until([&] { return link.arrived == link.sent && link.near->has_room(); }));
}

TEST(PeerSocket, StillWritesWhatWaitedForAWorkerWhenItWasClosed) {
  BusyPair link(1);
  link.send(std::vector(8, link.large()));
  EXPECT_FALSE(link.near->has_room());
  link.near->close();
  link.chain.release();
  ASSERT_TRUE(link.run_until([&] { return link.ending == CloseReason::kHungUp; }));
  EXPECT_TRUE(link.arrived == link.sent);
}

TEST(PeerSocket, GivesAllThatCameBeforeABadMessageAndNothingAfter) {
  BusyPair link(2);
  std::vector messages(9, link.large());
  messages[7] = wire::Unknown{.type = wire::KeepAlive::kType, .fields = Bytes(1)};
  link.send(messages);
  ASSERT_TRUE(link.run_until([&] { return link.ending == CloseReason::kBadMessage; }));
  EXPECT_EQ(link.arrived.size(), 7U);
}

TEST(PeerSocket, ThrowsOnTheLoopWhatTheChainThrewOnAWorker) {
  BusyPair link(2);
  std::vector messages(8, link.large());
  messages.back() = wire::Bodies{{link.chain.make(2)}};
  link.chain.throws_at = 2;
  link.send(messages);
  EXPECT_THROW(link.run_until([] { return false; }), std::length_error);
  EXPECT_EQ(link.arrived.size(), 7U);
}

TEST(PeerSocket, LeavesTheWaitForAWorkerOutOfAReceipt) {
  BusyPair link(1);
  link.send(std::vector(8, link.large()));
  link.near->owe_receipt();
  std::optional<Duration> took;
  const auto is_owed = [&] {
    return link.near->give_receipts(monotonic_time(), [&](Duration given) { took = given; });
  };
  std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(is_owed());
  const Time released = monotonic_time();
  link.chain.release();
  ASSERT_TRUE(link.run_until([&] { return !is_owed(); }));
  EXPECT_LE(took.value_or(1h), monotonic_time() - released);
}

TEST(WriteSize, IsTheLeastOnAThinLineAndAFewMillisecondsOfAFastOne) {
  const auto settled_at = [](double bytes_a_second, Duration pause = {}) {
    WriteSize size;
    Time now{};
    while (now < Time{} + 2s) {
      const std::size_t bytes = size.next(now);
      size.pulled(bytes);
      size.blocked();
      now += std::chrono::microseconds(std::lround(1e6 * static_cast<double>(bytes) / bytes_a_second));
    }
    return size.next(now + pause);
  };
  EXPECT_EQ(settled_at(10e6 / 8), WriteSize::kLeast);
  EXPECT_GT(settled_at(10e6), 10e6 * 0.005);
  EXPECT_LT(settled_at(10e6), 10e6 * 0.025);
  EXPECT_EQ(settled_at(1e9), WriteSize::kMost);
  EXPECT_EQ(settled_at(1e8, 1s), WriteSize::kLeast);
}

TEST(WriteSize, GrowsWhileTheKernelTakesAllHoweverSlowlyTheNodeComesBack) {
  WriteSize size;
  Time now{};
  for (int write = 0; write < 20; ++write) size.pulled(size.next(now += 200ms));
  EXPECT_EQ(size.next(now + 200ms), WriteSize::kMost);
}

}  // namespace
}  // namespace larkspur
