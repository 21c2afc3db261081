#include "link/worker_pool.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "gated_chain.hpp"
#include "link/check_queue.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using enum WorkerPool::Party;

// Its first worker is stuck until `finish`.
struct StuckPool {
  explicit StuckPool(std::size_t threads) : workers(io, chain, threads) {
    chain.hold(0);
    queue(kWallets).push(0, 0, std::vector(WorkerPool::kJobSize + 1, chain.make(0)));
    while (chain.begun().empty()) std::this_thread::yield();
  }
  ~StuckPool() { chain.release(); }

  CheckQueue<int>& queue(WorkerPool::Party party) {
    return queues.emplace_back(workers, party, 1, [] {});
  }
  void finish() {
    chain.release();
    while (!workers.idle()) io.run_one();
  }

  GatedChain chain{8};
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> running{io.get_executor()};
  WorkerPool workers;
  std::deque<CheckQueue<int>> queues;
};

TEST(WorkerPool, FillsLanesAcrossClientsThatWaitAndDoesNotHoldTheRestForMore) {
  StuckPool pool(1);
  for (int number = 1; number <= 19; ++number)
    pool.queue(static_cast<WorkerPool::Party>(number % 3)).push(0, 0, {pool.chain.make(number)});
  pool.finish();
  EXPECT_THAT(pool.chain.groups(), testing::ElementsAre(1, 8, 8, 3));
}

TEST(CheckQueue, WaitsForAccountsInOrderWithOneFetchAtATimeAndOutlivesNone) {
  const GatedChain chain{8};
  boost::asio::io_context io;
  WorkerPool workers(io, chain, 0);
  std::deque<std::pair<std::size_t, std::function<void()>>> fetches;
  workers.account_reads().fetch = [&](const std::vector<Sender>& keys, bool for_stranger,
                                      std::function<void()> done) {
    EXPECT_TRUE(for_stranger);
    fetches.emplace_back(keys.size(), std::move(done));
  };
  int progress = 0;
  std::vector<int> chosen;
  std::optional<CheckQueue<int>> queue(std::in_place, workers, kInbound, 1, [&] { ++progress; });
  const auto choose = [&](int item) { return chosen.push_back(item), std::vector<RawTx>(); };
  for (const int accounts : {1, 0, 300, 2}) queue->push(accounts, 0, std::vector<Sender>(accounts), choose);
  EXPECT_FALSE(queue->ready() || queue->empty() || queue->has_room() || !chosen.empty());
  for (const std::size_t keys : {1, 300}) {
    ASSERT_EQ(fetches.size(), 1U);
    const auto [asked, done] = fetches.front();
    fetches.clear();
    EXPECT_EQ(asked, keys);
    done();
  }
  for (const int item : {1, 0, 300}) EXPECT_EQ(queue->pop(), item);
  EXPECT_EQ(queue->pop(), std::nullopt);
  queue.reset();
  fetches.at(0).second();
  EXPECT_EQ(progress, 2);
  EXPECT_THAT(chosen, testing::ElementsAre(1, 0, 300));
}

TEST(WorkerPool, AForgeryEndsItsOwnJobAndNoOtherThatSharesItsLanes) {
  StuckPool pool(1);
  std::vector<RawTx> forged = pool.chain.make_range(1, 21);
  forged.front() = pool.chain.make(1, false);
  const std::vector<RawTx> before = pool.chain.make_range(30, 33);
  const std::vector<RawTx> after = pool.chain.make_range(40, 45);
  for (const auto& job : {before, forged, after}) pool.queue(kInbound).push(0, 0, job);
  pool.finish();
  for (const auto& job : {before, after})
    EXPECT_THAT(job, testing::Each(testing::Property(&RawTx::verdict, true)));
  EXPECT_EQ(forged.front().verdict(), false);
  EXPECT_EQ(forged[8].verdict(), std::nullopt);
}

// A virtual machine charges a thread for the time in which its host ran something else.
TEST(WorkerPool, OneJobThatSeemedSlowIsNoHeavyLoadButARunOfThemIs) {
  GatedChain chain{8};
  boost::asio::io_context io;
  WorkerPool workers(io, chain, 1);
  const auto client = std::make_shared<WorkerPool::Client>(kInbound);
  const auto slow = [] {
    const Duration until = thread_cpu_time() + 8ms;
    while (thread_cpu_time() < until) continue;
  };
  const auto done_at_once = [&] { return workers.run(client, slow, [] {}); };
  EXPECT_TRUE(done_at_once());
  EXPECT_TRUE(done_at_once());
  int more = 0;
  while (more < 200 && done_at_once()) ++more;
  EXPECT_LT(more, 200);
}

TEST(WorkerPool, RunsEachTaskOnceOnAWorkerAndReportsItOnTheLoop) {
  StuckPool pool(4);
  const auto client = std::make_shared<WorkerPool::Client>(kInbound);
  const std::thread::id loop = std::this_thread::get_id();
  std::vector<int> runs(2000);
  int reports = 0;
  for (int& count : runs) {
    EXPECT_FALSE(pool.workers.run(
        client, [&] { count += std::this_thread::get_id() != loop ? 1 : 0; },
        [&] { reports += std::this_thread::get_id() == loop && count == 1 ? 1 : 0; }));
  }
  pool.finish();
  EXPECT_EQ(reports, 2000);
}

TEST(WorkerPool, ManyStrangersTasksDelayAWalletsCheckByAFewOfThem) {
  StuckPool pool(1);
  std::size_t before_the_check = 0;
  for (int stranger = 0; stranger < 100; ++stranger) {
    const auto work = [&] {
      before_the_check += pool.chain.begun().size() == 1 ? 1 : 0;
      for (const Duration start = thread_cpu_time(); thread_cpu_time() - start < 1ms;) continue;
    };
    EXPECT_FALSE(pool.workers.run(std::make_shared<WorkerPool::Client>(kInbound), work, [] {}));
  }
  pool.queue(kWallets).push(0, 0, {pool.chain.make(1)});
  pool.finish();
  EXPECT_LT(before_the_check, 10U);
}

}  // namespace
}  // namespace larkspur
