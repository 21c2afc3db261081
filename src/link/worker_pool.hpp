// The threads that do for the event loop whatever takes no decision.
//
// Work comes in *jobs* of two kinds. A *check* is of a few transactions' signatures. It leaves each verdict
// in the `RawTx`, where the relay finds it, and the relay itself checks whatever has none. A *task* is
// anything else, such as a link's ciphers. So nothing here can change what the relay decides, only how soon.
//
// A worker takes as many small checks as are waiting, from any clients, to fill the chain's lanes. It never
// waits for more.
//
// Jobs come from *clients*, such as a link. Wallets, outbound links and inbound links are three *parties*,
// which get equal time while all have work. So do the clients of one party, and so do checks and tasks.
// However many strangers there are, together they get no more of either than the outbound links.
//
// Waking a thread costs as much as sealing 16 KiB. So under a light load the event loop does each job at
// once, and threads start only when they are first needed. Under a heavy load it does none. It then wakes one
// worker now and then, and each worker that leaves jobs waiting wakes the next. journal/worker-pool.md
//
// Everything here is called from the event loop's thread, and so are the callbacks. Jobs are destroyed there.
#pragma once

#include <condition_variable>
#include <thread>

#include "larkspur/chain.hpp"
#include "link/account_reads.hpp"
#include "link/clock.hpp"
#include "link/party_queue.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class WorkerPool {
 public:
  // The most transactions that a check should have. With no lanes they take 2 ms.
  static constexpr std::size_t kJobSize = 32;
  // The event loop can't keep more threads than this busy, even with no lanes.
  static constexpr std::size_t kMostUsefulThreads = 16;

  enum class Party : std::uint8_t { kWallets, kOutbound, kInbound };
  struct Client {
    Party party;
    std::function<void()> job_done;  // after each of its checks, which may finish in any order
  };
  using ClientPtr = std::shared_ptr<Client>;
  struct Job {
    ClientPtr client;
    std::vector<RawTx> transactions;  // of a check
    std::function<void()> work;       // of a task
    std::function<void()> then;
    bool forged = false;
    Duration cost{};
    bool done = false;
  };

  // One for each core that the process may use, within reason. None if there is only one core.
  static std::size_t usual_threads();

  // With no threads, every job is done at once. `chain` must outlive this, and so must `io`.
  WorkerPool(boost::asio::io_context& io, const Chain& chain, std::size_t most_threads);
  ~WorkerPool();

  // Returns nothing if the check is done already. A link's ends at its first forgery, since the link will.
  std::shared_ptr<const Job> start(const ClientPtr& client, std::vector<RawTx> transactions);
  // Returns true if `work` is done already. Otherwise `then` is called once it is. `work` must not throw.
  [[nodiscard]] bool run(const ClientPtr& client, std::function<void()> work, std::function<void()> then);
  // Forgets the client's jobs that have not begun. Its `job_done` is not called again.
  void dismiss(const ClientPtr& client);
  bool idle() const { return unfinished_ == 0; }
  // Whether the load is too heavy for the event loop to do the jobs itself.
  bool is_loaded(Time now) const;
  // They wait for the disk, so they have threads of their own.
  AccountReads& account_reads() { return account_reads_; }

 private:
  using JobPtr = std::shared_ptr<Job>;
  using Queue = PartyQueue<Party, ClientPtr, JobPtr>;

  // Returns whether it is done already.
  bool begin(const JobPtr& job);
  // One task, or any number of checks.
  void carry_out(std::span<const JobPtr> jobs) const;
  void check(std::span<const JobPtr> jobs) const;
  void add_load(Time now, Duration cost);
  void add_thread();
  void rouse_soon(Time now);
  void rouse(std::unique_lock<std::mutex> lock);
  void report_finished();
  Queue& queue_of(const Job& job) { return job.work ? tasks_ : checks_; }
  bool has_jobs() const { return !checks_.empty() || !tasks_.empty(); }
  // These three run on the workers.
  void work();
  std::vector<JobPtr> take();
  void finish(std::vector<JobPtr> jobs);

  boost::asio::io_context& io_;
  const Chain& chain_;
  AccountReads account_reads_;
  std::size_t most_threads_;
  std::size_t unfinished_ = 0;  // jobs
  TokenBucket load_;
  Duration last_cost_{};  // of a job that the event loop did
  Time roused_at_ = kLongAgo;
  bool rouse_posted_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // for what is posted and has not run
  std::vector<std::thread> threads_;
  Time next_thread_at_ = kLongAgo;

  std::mutex mutex_;  // guards the rest
  std::condition_variable has_work_;
  Queue checks_;
  Queue tasks_;
  FairQueue<Queue*> kinds_;
  std::vector<JobPtr> finished_;
  std::size_t asleep_ = 0;
  bool waking_ = false;  // one of those has been told to wake
  bool stopping_ = false;
};

}  // namespace larkspur
