#include "link/signature_workers.hpp"

#include <sched.h>

#include <boost/asio/post.hpp>

namespace larkspur {
namespace {

// The load is light while all checks together take one part in this many of a core. The designed peak is.
constexpr int kLightLoadParts = 4;
// They may take this much at a stretch.
constexpr Duration kLightBurst = std::chrono::milliseconds(5);
// A heavy load counts as over this long after its last job.
constexpr Duration kHeavyLoadLingers = std::chrono::milliseconds(250);

}  // namespace

std::size_t SignatureWorkers::usual_threads() {
  cpu_set_t allowed;
  const std::size_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                                ? static_cast<std::size_t>(CPU_COUNT(&allowed))
                                : std::thread::hardware_concurrency();
  return cores > 1 ? std::min(cores, kMostUsefulThreads) : 0;
}

SignatureWorkers::SignatureWorkers(boost::asio::io_context& io, const Chain& chain, std::size_t most_threads)
    : io_(io), chain_(chain), most_threads_(most_threads) {}

SignatureWorkers::~SignatureWorkers() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

// Two jobs may share a transaction. Whichever comes to it first checks it, and the other waits at its end.
Duration SignatureWorkers::check(Party party, const std::vector<RawTx>& transactions) const {
  // Not the wall clock, or a busy machine would make a light load look heavy.
  const Duration before = thread_cpu_time();
  const bool ends_at_forgery = party != Party::kWallets;
  for (const RawTx& raw : transactions) {
    if (!raw.verify_ahead(chain_) && ends_at_forgery) break;
  }
  for (const RawTx& raw : transactions) raw.verdict();
  return thread_cpu_time() - before;
}

bool SignatureWorkers::loop_has_time(Time now, std::size_t transactions) const {
  return idle() && transactions <= kJobSize && !load_.exceeds(now, kLightLoadParts * kLightBurst);
}

void SignatureWorkers::add_load(Time now, Duration cost) {
  if (!load_.exceeds(now, kHeavyLoadLingers)) load_.spend(now, kLightLoadParts * cost);
}

std::shared_ptr<const SignatureWorkers::Job> SignatureWorkers::start(const ClientPtr& client,
                                                                     std::vector<RawTx> transactions) {
  if (transactions.empty()) return nullptr;
  const Time now = monotonic_time();
  const bool hand_over = !loop_has_time(now, transactions.size());
  if (hand_over && unfinished_ >= threads_.size()) add_thread();
  if (!hand_over || threads_.empty()) {
    add_load(now, check(client->party, transactions));
    return nullptr;
  }
  auto job = std::make_shared<Job>(Job{std::move(transactions)});
  {
    const std::scoped_lock lock(mutex_);
    client->waiting.push(job);
    clients_of(client->party).push(client);
    parties_.push(client->party);
  }
  has_work_.notify_one();
  ++unfinished_;
  return job;
}

void SignatureWorkers::add_thread() {
  try {
    if (threads_.size() < most_threads_) threads_.emplace_back([this] { work(); });
  } catch (const std::system_error&) {
    most_threads_ = threads_.size();  // the system allows no more
  }
}

void SignatureWorkers::dismiss(const ClientPtr& client) {
  client->job_done = nullptr;
  const std::scoped_lock lock(mutex_);
  unfinished_ -= std::exchange(client->waiting, {}).size();
  clients_of(client->party).remove(client);
}

void SignatureWorkers::work() {
  pthread_setname_np(pthread_self(), "signatures");
  while (auto taken = take()) {
    taken->cost = check(taken->client->party, taken->job->transactions);
    finish(std::move(*taken));
  }
}

std::optional<SignatureWorkers::Taken> SignatureWorkers::take() {
  std::unique_lock lock(mutex_);
  for (;;) {
    has_work_.wait(lock, [this] { return stopping_ || !parties_.empty(); });
    if (stopping_) return std::nullopt;
    const Party party = parties_.pop();
    FairQueue<ClientPtr>& clients = clients_of(party);
    if (clients.empty()) continue;  // they were dismissed
    Taken taken{clients.pop()};
    taken.job = *taken.client->waiting.pop();
    if (!taken.client->waiting.empty()) clients.push(taken.client);
    if (!clients.empty()) parties_.push(party);
    return taken;
  }
}

void SignatureWorkers::finish(Taken taken) {
  std::unique_lock lock(mutex_);
  parties_.charge(taken.client->party, taken.cost);
  clients_of(taken.client->party).charge(taken.client, taken.cost);
  finished_.push_back(std::move(taken));
  if (finished_.size() > 1) return;  // a report is on its way
  lock.unlock();
  boost::asio::post(io_, [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) report_finished();
  });
}

void SignatureWorkers::report_finished() {
  std::vector<Taken> finished;
  {
    const std::scoped_lock lock(mutex_);
    finished.swap(finished_);
  }
  unfinished_ -= finished.size();
  for (const Taken& taken : finished) {
    taken.job->done = true;
    add_load(monotonic_time(), taken.cost);
  }
  for (const Taken& taken : finished) {
    // A copy, since the call may dismiss the client.
    if (const auto job_done = taken.client->job_done) job_done();
  }
}

}  // namespace larkspur
