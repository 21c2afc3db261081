// What the policy, the pool and the ledger cost under a heavy load: journal/cold-entries.md.
//
//   store_pool_bench [FOLDER [RATE [MINUTES [LIFE_IN_MINUTES]]]]
//
// Time is virtual, so the run takes as long as the work does. A million accounts pay under Zipf 0.8, and
// every two seconds a block confirms what came before the last. It ends with a restart and a check of the
// answers. The folder must not exist. It takes about 500 bytes a payment, and is removed.
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

#include "chain/account_policy.hpp"
#include "chain/larkspur_chain.hpp"
#include "program/roomy_heap.hpp"
#include "store/store.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kAccounts = 1'000'000;
constexpr std::size_t kInMessage = 32;
constexpr Minute kFirstMinute = 30'000'000;

struct Plan {
  std::filesystem::path folder = std::filesystem::temp_directory_path() / "store-pool-bench";
  std::uint64_t rate = 10'000;
  Minute minutes = 2;
  Minute life = 60;
};

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::size_t resident_mib() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * static_cast<std::size_t>(getpagesize()) >> 20;
}

// Stands in for a key.
Sender scrambled(std::uint64_t number) {
  std::array<std::uint64_t, 4> words{};
  for (std::size_t each = 0; each < words.size(); ++each) words.at(each) = SaltedHasher{each}(number);
  return std::bit_cast<Sender>(words);
}

// The store and the policy, joined as `Admission` joins them.
class Node final : FateSink {
 public:
  Node(const Plan& plan, std::chrono::seconds age)
      : age_(age),
        store_(
            Store::open(larkspur_chain(), {.folder = plan.folder,
                                           .wall_ms = [this] { return (kFirstMinute * 1min + age_) / 1ms; },
                                           .warm_segments = StoreOptions::kWarmSegments})
                .value()),
        policy_({settings_, pool(), store_->ledger(), *this, 1}, larkspur_chain()) {
    policy_.set_time(now());
    policy_.reload();
    work();
  }

  const Store& store() const { return *store_; }
  Now now() const { return Now::at(Time{age_}, kFirstMinute * 1min + age_); }

  void admit(std::span<const Transaction> message) {
    while (!pool().takes_more()) std::this_thread::sleep_for(10ms);
    for (const Transaction& payment : message) {
      pool().prefetch(payment.id());
      policy_.prefetch(payment.header());
    }
    for (const Transaction& payment : message) {
      if (pool().find(payment.id()) || store_->ledger().confirmed(payment.id()) ||
          policy_.judge(payment.header()) != Verdict::kAccept)
        throw std::runtime_error("a payment was turned away");
      pool().append(payment, false);
      policy_.appended(pool().end() - 1, payment.header());
    }
  }
  // It has one block, whose time this sets.
  void take(Step step) {
    const ChainState state = store_->steps().chain_state();
    step.version = state.version;
    step.keep = state.newest;
    step.blocks.at(0).time = std::chrono::sys_seconds(std::chrono::minutes(now().minute));
    std::ranges::sort(step.accounts, {}, &AccountUpdate::key);
    is_taking_ = true;
    store_->steps().take(std::move(step), [this](const StepOutcome& outcome) {
      if (!outcome) throw std::runtime_error("a step was refused");
      is_taking_ = false;
    });
    work();
  }
  void pass(std::chrono::seconds time) {
    age_ += time;
    policy_.set_time(now());
    if (now().second != 0) return;
    pool().expire(now().minute);
    policy_.expired(now().minute);
  }

 private:
  Pool& pool() { return store_->pool(); }
  void set_fate(Position position, Fate fate) override { pool().settle(position, fate); }
  void work() {
    while (is_taking_ || policy_.has_work()) {
      const StoreNews news = store_->poll();
      if (news.failure) throw std::runtime_error(*news.failure);
      if (news.taken) policy_.block_added(*news.taken);
      if (!news.taken && is_taking_) std::this_thread::sleep_for(1ms);
      policy_.work();
    }
  }

  std::chrono::seconds age_;
  bool is_taking_ = false;
  // The busiest payer would pass the default cap at 30,000 a second.
  Settings settings_{.chain_ledger = true, .sender_cap = 8 * tuning::kSenderCap};
  std::unique_ptr<Store> store_;
  AccountPolicy policy_;
};

class Payers {
 public:
  static Step genesis() {
    Step block{.blocks = {{1}}};
    for (std::size_t payer = 0; payer < kAccounts; ++payer)
      block.accounts.push_back({scrambled(payer), kRich});
    return block;
  }

  Transaction pay(Minute expiry) {
    // This inverts the integral of Zipf's law.
    const double rank = std::pow(0.87 + std::generate_canonical<double, 53>(random_) * 14.97, 5);
    const auto payer = static_cast<std::size_t>(rank - 0.49);
    Bytes bytes(300);
    const auto put = [&](std::size_t at, const auto& value) {
      std::memcpy(&bytes[at], &value, sizeof value);
    };
    put(layout::kPayer, scrambled(payer));
    put(layout::kNonce, nonces_.at(payer)++);
    put(layout::kFee, bytes.size());
    put(layout::kExpiry, expiry);
    put(layout::kMemoLength, static_cast<std::uint16_t>(bytes.size() - layout::kMinSize));
    auto payment = Transaction::checked_earlier(larkspur_tx(bytes));
    block_.blocks[0].transactions.push_back(payment.raw());
    changed_.insert(changed_.end(), {payer, random_() % kAccounts});
    return payment;
  }

  // Of all that has been paid since the last.
  Step block() {
    std::ranges::sort(changed_);
    changed_.erase(std::ranges::unique(changed_).begin(), changed_.end());
    for (const std::size_t key : std::exchange(changed_, {}))
      block_.accounts.push_back({scrambled(key), Account{kRich.balance, nonces_[key]}});
    return std::exchange(block_, {.blocks = {{block_.blocks[0].height + 1}}});
  }

 private:
  static constexpr Account kRich{.balance = std::uint64_t{1} << 40};

  std::mt19937_64 random_{std::random_device{}()};
  std::uint64_t serial_ = 0;
  std::vector<std::uint32_t> nonces_ = std::vector<std::uint32_t>(kAccounts);
  std::vector<std::size_t> changed_;
  Step block_{.blocks = {{2}}};
};

void carry_load(const Plan& plan) {
  Node node(plan, 0s);
  node.take(Payers::genesis());
  Payers payers;
  std::optional<Step> due;
  std::ofstream samples(plan.folder / "samples");
  fmt::print("minute  admitting us  confirming us  memory MiB\n");
  for (Minute minute = 1; minute <= plan.minutes; ++minute) {
    double admitting = 0;
    double confirming = 0;
    for (int block = 0; block < 30; ++block) {
      for (std::size_t left = 2 * plan.rate; left > 0;) {
        std::vector<Transaction> message;
        for (; left > 0 && message.size() < kInMessage; --left)
          message.push_back(payers.pay(node.now().minute + plan.life));
        admitting -= seconds_on(CLOCK_THREAD_CPUTIME_ID);
        node.admit(message);
        admitting += seconds_on(CLOCK_THREAD_CPUTIME_ID);
      }
      std::optional<Step> posted = std::exchange(due, payers.block());
      if (minute + plan.life > plan.minutes + 1)
        samples << due.value().blocks[0].transactions.back().id().hex() << ' ' << due.value().blocks[0].height
                << '\n';
      confirming -= seconds_on(CLOCK_THREAD_CPUTIME_ID);
      node.pass(2s);
      if (posted) node.take(std::move(*posted));
      confirming += seconds_on(CLOCK_THREAD_CPUTIME_ID);
    }
    const double millions = 60e-6 * static_cast<double>(plan.rate);
    fmt::print("{:6}  {:12.2f}  {:13.2f}  {:10}\n", minute, admitting / millions, confirming / millions,
               resident_mib());
  }
  node.take(due.value());
}

void restart(const Plan& plan) {
  const double begun = seconds_on(CLOCK_MONOTONIC);
  std::optional<RoomyHeap> heap(std::in_place);
  const Node node(plan, plan.minutes * 1min);
  heap.reset();
  fmt::print("A restart takes {:.1f} s ({:.1f} s of the processor), and then {} MiB.\n",
             seconds_on(CLOCK_MONOTONIC) - begun, seconds_on(CLOCK_PROCESS_CPUTIME_ID), resident_mib());
  std::ifstream samples(plan.folder / "samples");
  std::uint64_t height = 0;
  for (std::string id; samples >> id >> height;) {
    const TxHistory history = node.store().history(TxId::parse(id).value());
    if (history.fate != Fate::kConfirmed || history.height != height || !history.raw)
      throw std::runtime_error("an answer is wrong");
  }
}

// In a process of its own, so that its memory is its own too.
bool run(void (*part)(const Plan&), const Plan& plan) {
  if (fork() == 0) {
    part(plan);
    std::_Exit(0);
  }
  int status = 0;
  wait(&status);
  return status == 0;
}

}  // namespace
}  // namespace larkspur

int main(int argc, char** argv) {
  using namespace larkspur;
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  Plan plan;
  if (!arguments.empty()) plan.folder = arguments[0];
  if (arguments.size() > 1) plan.rate = std::stoul(arguments[1]);
  if (arguments.size() > 2) plan.minutes = static_cast<Minute>(std::stoul(arguments[2]));
  if (arguments.size() > 3) plan.life = static_cast<Minute>(std::stoul(arguments[3]));
  if (std::filesystem::exists(plan.folder)) {
    fmt::print(stderr, "{} exists already\n", plan.folder.string());
    return 2;
  }
  setlinebuf(stdout);
  const bool passed = run(carry_load, plan) && run(restart, plan);
  std::filesystem::remove_all(plan.folder);
  return passed ? 0 : 1;
}
