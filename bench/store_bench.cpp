// What the store costs on a real disk, in the system's temporary folder. journal/store.md has the figures.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <semaphore>

#include "store/store.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr std::uint64_t kPerMinute = 400 * 60;
constexpr std::uint64_t kEntries = 20 * kPerMinute;
constexpr std::uint64_t kAccounts = 100'000;

Transaction numbered(std::uint64_t serial) {
  return make({.serial = serial,
               .expiry = static_cast<Minute>(1 + serial / kPerMinute),
               .payee = static_cast<std::uint8_t>(serial),
               .is_noted = false});
}

double private_bytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "RssAnon:") {
  }
  double kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

struct Scratch {
  explicit Scratch(std::uint64_t entries) {
    std::string pattern = std::filesystem::temp_directory_path() / "larkspur-bench-XXXXXX";
    options.folder = ::mkdtemp(pattern.data());
    options.wall_ms = [] { return 0; };
    options.wake = [this] { woken.release(); };
    store = Store::open(larkspur_chain(), options).value();
    fill(entries);
  }
  ~Scratch() {
    store.reset();
    std::filesystem::remove_all(options.folder);
  }

  // Waits for the disk now and then, so that unsynced bodies don't count as the pool's memory.
  void fill(std::uint64_t entries) const {
    Pool& pool = store->pool();
    for (; entries > 0; --entries) {
      pool.append(numbered(pool.end()), false);
      if (pool.end() % 4000 != 0) continue;
      store->hurry_pool();
      eventually([&] { return store->poll().pool_synced == pool.end(); });
    }
  }

  // Posts a block that confirms these entries and names as many accounts, and does the relay's part. Returns
  // the longest that a call took.
  Milliseconds confirm(Position from, Position to, std::uint64_t accounts) const {
    const ChainState state = store->steps().chain_state();
    Step step{state.version, state.newest, {{state.newest.height + 1}}};
    step.blocks[0].time = std::chrono::sys_seconds(std::chrono::minutes(to / kPerMinute));
    for (Position position = from; position < to; ++position)
      step.blocks[0].transactions.push_back(numbered(position).raw());
    for (std::uint64_t number = 0; number < accounts; ++number)
      step.accounts.push_back({numbered((from + number) % kAccounts).id().bytes, {1, 1}});
    std::ranges::sort(step.accounts, {}, &AccountUpdate::key);
    bool is_done = false;
    auto start = Clock::now();
    store->steps().take(std::move(step), [&](const StepOutcome& outcome) { is_done = outcome.has_value(); });
    Milliseconds longest = Clock::now() - start;
    eventually([&] {
      start = Clock::now();
      for (const TxId& id : store->poll().taken.value_or(Block{}).confirmed)
        store->pool().settle(store->pool().find(id).value(), Fate::kConfirmed);
      longest = std::max<Milliseconds>(longest, Clock::now() - start);
      return is_done;
    });
    return longest;
  }

  double disk_bytes(std::string_view prefix) const {
    std::uintmax_t total = 0;
    std::error_code gone;
    for (const auto& file : std::filesystem::recursive_directory_iterator(options.folder)) {
      const std::uintmax_t size = file.file_size(gone);
      if (!gone && file.path().lexically_relative(options.folder).string().starts_with(prefix)) total += size;
    }
    return static_cast<double>(total);
  }

  std::counting_semaphore<> woken{0};
  StoreOptions options;
  std::unique_ptr<Store> store;
};

Store& full_store() {
  static const Scratch scratch(kEntries);
  return *scratch.store;
}

// It comes first, while the process's heap is fresh.
void memory_holding_twenty_minutes(benchmark::State& state) {
  for ([[maybe_unused]] auto _ : state) {
    const double before = private_bytes();
    const Scratch scratch(kEntries);
    state.counters["filled_MiB"] = (private_bytes() - before) / (1 << 20);
    Milliseconds longest{};
    for (Minute minute = 1; minute <= 20; ++minute) {
      const auto start = Clock::now();
      scratch.store->pool().expire(minute);
      longest = std::max<Milliseconds>(longest, Clock::now() - start);
      scratch.fill(kPerMinute);
    }
    state.counters["turned_over_MiB"] = (private_bytes() - before) / (1 << 20);
    state.counters["longest_expiry_ms"] = longest.count();
  }
}
BENCHMARK(memory_holding_twenty_minutes)->Iterations(1)->Unit(benchmark::kSecond);

void append(benchmark::State& state) {
  std::vector<Transaction> transactions;
  for (std::uint64_t serial = 0; serial < kEntries; ++serial) transactions.push_back(numbered(serial));
  const Scratch scratch(0);
  Pool& pool = scratch.store->pool();
  for ([[maybe_unused]] auto _ : state) pool.append(transactions[pool.end()], false);
}
BENCHMARK(append)->Iterations(kEntries)->MeasureProcessCPUTime();

// The argument is the first of 65,536 serial numbers to look for; those from `kEntries` on are absent.
void find_short_id(benchmark::State& state) {
  const Pool& pool = full_store().pool();
  std::vector<ShortId> ids(65'536);
  for (std::size_t i = 0; i < ids.size(); ++i) ids[i] = numbered(state.range(0) + i).id().short_id();
  std::uint16_t next = 0;
  for ([[maybe_unused]] auto _ : state) benchmark::DoNotOptimize(pool.find(ids[next++]));
}
BENCHMARK(find_short_id)->Arg(kEntries - 65'536)->Arg(kEntries);

void read_64_entries(benchmark::State& state) {
  const Pool& pool = full_store().pool();
  std::array<PoolEntry, 64> entries;
  for ([[maybe_unused]] auto _ : state) {
    pool.read(kEntries - entries.size(), entries);
    benchmark::DoNotOptimize(entries);
  }
}
BENCHMARK(read_64_entries);

// The argument is how many of the newest entries are drawn from.
void body(benchmark::State& state) {
  const Pool& pool = full_store().pool();
  std::minstd_rand random(1);
  for ([[maybe_unused]] auto _ : state)
    benchmark::DoNotOptimize(pool.body(kEntries - 1 - random() % state.range(0)));
}
BENCHMARK(body)->Arg(1000)->Arg(50'000)->Arg(kEntries);

void page_of_one_payee(benchmark::State& state) {
  const Store& store = full_store();
  for ([[maybe_unused]] auto _ : state)
    benchmark::DoNotOptimize(store.page({.limit = 10'000, .filter = {.payee = PublicKey{1}}}));
}
BENCHMARK(page_of_one_payee)->Unit(benchmark::kMillisecond);

void restart(benchmark::State& state) {
  Scratch scratch(kEntries);
  for ([[maybe_unused]] auto _ : state) {
    scratch.store.reset();
    scratch.store = Store::open(larkspur_chain(), scratch.options).value();
  }
}
BENCHMARK(restart)->Iterations(3)->Unit(benchmark::kMillisecond);

// The argument is how many of a million entries have been settled.
void restart_with_a_million(benchmark::State& state) {
  Scratch scratch(1'000'000);
  for (Position from = 0; from < static_cast<Position>(state.range(0)); from += 100'000)
    scratch.confirm(from, from + 100'000, kAccounts);
  for ([[maybe_unused]] auto _ : state) {
    scratch.store.reset();
    scratch.store = Store::open(larkspur_chain(), scratch.options).value();
  }
  state.counters["open"] = static_cast<double>(scratch.store->pool().count());
}
BENCHMARK(restart_with_a_million)->Arg(0)->Arg(1'000'000)->Iterations(3)->Unit(benchmark::kMillisecond);

void block_of_a_minutes_spike(benchmark::State& state) {
  const Scratch scratch(180'000);
  for ([[maybe_unused]] auto _ : state)
    state.counters["longest_call_ms"] = scratch.confirm(0, 180'000, kAccounts).count();
}
BENCHMARK(block_of_a_minutes_spike)->Iterations(1)->Unit(benchmark::kMillisecond);

// 400 payments a second that last 20 minutes, and a block every 10 s. Run it alone, for a fresh heap.
void four_hours_of_blocks(benchmark::State& state) {
  constexpr std::uint64_t kPerBlock = kPerMinute / 6;
  for ([[maybe_unused]] auto _ : state) {
    const double before = private_bytes();
    const Scratch scratch(kEntries);
    Pool& pool = scratch.store->pool();
    for (Minute minute = 1; minute <= 240; ++minute) {
      pool.expire(minute);
      for (int block = 0; block < 6; ++block) {
        scratch.fill(kPerBlock);
        scratch.confirm(pool.end() - kPerBlock, pool.end(), kPerBlock);
      }
      if (minute % 60 != 0) continue;
      const std::string hour = std::to_string(minute / 60);
      state.counters["memory_MiB_" + hour] = (private_bytes() - before) / (1 << 20);
      state.counters["ledger_MiB_" + hour] = scratch.disk_bytes("ledger") / (1 << 20);
    }
  }
}
BENCHMARK(four_hours_of_blocks)->Iterations(1)->Unit(benchmark::kSecond);

// Each payment is saved on schedule, enters the pool when acknowledged, and is retired two seconds later.
void acknowledge_3000_a_second(benchmark::State& state) {
  constexpr std::uint64_t kPayments = 30'000;
  Scratch scratch(0);
  std::vector<double> waits;
  for ([[maybe_unused]] auto _ : state) {
    const auto start = Clock::now();
    const auto due = [&](std::uint64_t serial) {
      return start + std::chrono::microseconds(serial * 1000 / 3);
    };
    for (std::uint64_t sent = 0; waits.size() < kPayments;) {
      for (; sent < kPayments && due(sent) <= Clock::now(); ++sent) {
        scratch.store->save(numbered(sent));
        if (sent >= 6000) scratch.store->retire({numbered(sent - 6000).id()});
      }
      std::ignore = scratch.woken.try_acquire_until(due(sent));
      for (std::size_t saved = scratch.store->poll().saved.size(); saved > 0; --saved) {
        scratch.store->pool().append(numbered(waits.size()), false);
        waits.push_back(Milliseconds(Clock::now() - due(waits.size())).count());
      }
    }
  }
  std::ranges::sort(waits);
  state.counters["p50_ms"] = waits[kPayments / 2];
  state.counters["p99_ms"] = waits[kPayments * 99 / 100];
  state.counters["max_ms"] = waits.back();
}
BENCHMARK(acknowledge_3000_a_second)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace larkspur::store
