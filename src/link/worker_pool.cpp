#include "link/worker_pool.hpp"

#include <sched.h>

#include <boost/asio/post.hpp>

#include "program/signal_stack.hpp"
#include "tx/check_group.hpp"

namespace larkspur {
namespace {

// The load is light while all jobs together take one part in this many of a core. A home node's usual load
// is, even with no lanes.
constexpr int kLightLoadParts = 16;
// They may take this much at a stretch.
constexpr Duration kLightBurst = std::chrono::milliseconds(5);
// A heavy load counts as over this long after its last job.
constexpr Duration kHeavyLoadLingers = std::chrono::milliseconds(250);
// Jobs that come sooner than this after the event loop woke a worker wait until it has ended what it is
// doing.
constexpr Duration kBetweenWakes = std::chrono::microseconds(500);

}  // namespace

std::size_t WorkerPool::usual_threads() {
  cpu_set_t allowed;
  const std::size_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                                ? static_cast<std::size_t>(CPU_COUNT(&allowed))
                                : std::thread::hardware_concurrency();
  return cores > 1 ? std::min(cores, kMostUsefulThreads) : 0;
}

WorkerPool::WorkerPool(boost::asio::io_context& io, const Chain& chain, std::size_t most_threads)
    : io_(io), chain_(chain), most_threads_(most_threads) {}

WorkerPool::~WorkerPool() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

// Two jobs may share a transaction. Whichever comes to it first checks it, and the other waits at its end.
void WorkerPool::check(std::span<const JobPtr> jobs) const {
  CheckGroup group(chain_);
  for (const JobPtr& job : jobs) {
    for (const RawTx& raw : job->transactions) {
      group.add(raw, job->forged);
      if (job->forged && job->client->party != Party::kWallets) break;
    }
  }
  group.finish();
  for (const JobPtr& job : jobs) {
    for (const RawTx& raw : job->transactions) raw.verdict();
  }
}

void WorkerPool::carry_out(std::span<const JobPtr> jobs) const {
  // Not the wall clock, or a busy machine would make a light load look heavy.
  const Duration before = thread_cpu_time();
  jobs.front()->work ? jobs.front()->work() : check(jobs);
  const Duration cost = thread_cpu_time() - before;
  std::ptrdiff_t all = 0;
  for (const JobPtr& job : jobs) all += std::ssize(job->transactions);
  for (const JobPtr& job : jobs) job->cost = all == 0 ? cost : cost * std::ssize(job->transactions) / all;
}

void WorkerPool::add_load(Time now, Duration cost) {
  if (!load_.exceeds(now, kHeavyLoadLingers)) load_.spend(now, kLightLoadParts * cost);
}

std::shared_ptr<const WorkerPool::Job> WorkerPool::start(const ClientPtr& client,
                                                         std::vector<RawTx> transactions) {
  if (transactions.empty()) return nullptr;
  const auto job = std::make_shared<Job>(Job{.client = client, .transactions = std::move(transactions)});
  return begin(job) ? nullptr : job;
}

bool WorkerPool::run(const ClientPtr& client, std::function<void()> work, std::function<void()> then) {
  return begin(
      std::make_shared<Job>(Job{.client = client, .work = std::move(work), .then = std::move(then)}));
}

bool WorkerPool::is_loaded(Time now) const { return load_.exceeds(now, kLightLoadParts * kLightBurst); }

bool WorkerPool::begin(const JobPtr& job) {
  const Time now = monotonic_time();
  const bool hand_over = !idle() || job->transactions.size() > kJobSize || is_loaded(now);
  if (hand_over && unfinished_ >= threads_.size()) add_thread();
  if (!hand_over || threads_.empty()) {
    carry_out({&job, 1});
    // One slow job proves no heavy load. On a virtual machine, its time may include the host's own work.
    add_load(now, std::min(job->cost, std::max(kLightBurst / 2, std::exchange(last_cost_, job->cost))));
    return true;
  }
  {
    const std::scoped_lock lock(mutex_);
    queue_of(*job).push(job->client->party, job->client, job);
    kinds_.push(&queue_of(*job));
  }
  ++unfinished_;
  rouse_soon(now);
  return false;
}

void WorkerPool::add_thread() {
  try {
    if (threads_.size() < most_threads_ && monotonic_time() >= next_thread_at_)
      threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    next_thread_at_ = monotonic_time() + std::chrono::seconds(1);  // the system allows no more for now
  }
}

void WorkerPool::rouse_soon(Time now) {
  if (now >= roused_at_ + kBetweenWakes) {
    roused_at_ = now;
    return rouse(std::unique_lock(mutex_));
  }
  if (std::exchange(rouse_posted_, true)) return;
  boost::asio::post(io_, [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    rouse_posted_ = false;
    rouse(std::unique_lock(mutex_));
  });
}

void WorkerPool::rouse(std::unique_lock<std::mutex> lock) {
  if (!has_jobs() || asleep_ == 0 || std::exchange(waking_, true)) return;
  lock.unlock();
  has_work_.notify_one();
}

void WorkerPool::dismiss(const ClientPtr& client) {
  client->job_done = nullptr;
  for (Queue* queue : {&checks_, &tasks_}) {
    std::unique_lock lock(mutex_);
    const Fifo<JobPtr> forgotten = queue->remove(client->party, client);
    if (queue->empty()) kinds_.withdraw(queue);
    lock.unlock();
    unfinished_ -= forgotten.size();
  }
}

void WorkerPool::work() {
  pthread_setname_np(pthread_self(), "worker");
  const SignalStack spare;
  for (auto jobs = take(); !jobs.empty(); jobs = take()) {
    carry_out(jobs);
    finish(std::move(jobs));
  }
}

std::vector<WorkerPool::JobPtr> WorkerPool::take() {
  std::unique_lock lock(mutex_);
  while (!stopping_ && !has_jobs()) {
    ++asleep_;
    has_work_.wait(lock);
    --asleep_;
    waking_ = false;
  }
  if (stopping_) return {};
  Queue& queue = *kinds_.pop();
  std::vector<JobPtr> jobs{queue.pop()};
  std::size_t size = jobs.front()->transactions.size();
  while (size % CheckGroup::lanes_of(chain_) != 0 && size < kJobSize && !queue.empty())
    size += jobs.emplace_back(queue.pop())->transactions.size();
  if (!queue.empty()) kinds_.push(&queue);
  rouse(std::move(lock));
  return jobs;
}

void WorkerPool::finish(std::vector<JobPtr> jobs) {
  std::unique_lock lock(mutex_);
  const bool report_is_due = !finished_.empty();
  for (JobPtr& job : jobs) {
    kinds_.charge(&queue_of(*job), job->cost);
    queue_of(*job).charge(job->client->party, job->client, job->cost);
    finished_.push_back(std::move(job));
  }
  if (report_is_due) return;
  lock.unlock();
  boost::asio::post(io_, [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) report_finished();
  });
}

void WorkerPool::report_finished() {
  std::vector<JobPtr> finished;
  {
    const std::scoped_lock lock(mutex_);
    finished.swap(finished_);
  }
  unfinished_ -= finished.size();
  const Time now = monotonic_time();
  for (const JobPtr& job : finished) {
    job->done = true;
    add_load(now, job->cost);
  }
  for (const JobPtr& job : finished) {
    // A copy, since the call may dismiss the client.
    if (const auto tell = job->work ? std::move(job->then) : job->client->job_done) tell();
  }
}

}  // namespace larkspur
