// What the records of own payments cost at 10,000 payments a second: journal/records.md.
//
//   store_records_bench FOLDER [SECONDS]
//
// Time is virtual, so the run takes as long as the work does. Each payment is saved, retired a second later
// and confirmed a second after that.
#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>

#include "store/disk/data_folder.hpp"
#include "store/records/records.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

constexpr std::uint64_t kRate = 10'000;
constexpr std::uint64_t kCommitsPerSecond = 20;

class LogRecords {
 public:
  explicit LogRecords(Folder& folder)
      : records_(larkspur_chain(), folder, alarm_, {.monotonic = [this] { return time_; }}) {}

  void save(const Transaction& payment) {
    PaymentRecord record = PaymentRecord::of(payment.header());
    record.own = {.in_outbox = true};
    records_.update(record, payment);
  }
  void retire(const Transaction& payment) {
    PaymentRecord record = records_.find(payment.id().fingerprint()).value();
    record.own = {.body = record.own.body, .witnessed = true};
    records_.update(record);
  }
  void confirm(const TxId& id, std::uint64_t height) {
    PaymentRecord record = records_.find(id.fingerprint()).value();
    record.settlement = {.height = height, .kind = Settlement::Kind::kConfirmed};
    records_.update(record);
  }
  // Returns once the wallets could be told.
  void commit() {
    records_.own_log().write(/*urgent=*/true);
    while (!records_.own_log().is_synced_up_to(records_.own_log().end())) {
      if (const auto failure = alarm_.take()) throw DiskError(*failure);
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }
  void pass_a_second() { time_ += std::chrono::seconds(1); }
  // Its body, and the height of its block.
  std::optional<std::pair<TxId, std::uint64_t>> find(const TxId& id) {
    const auto record = records_.find(id.fingerprint());
    const auto body = record ? records_.body(*record) : std::nullopt;
    return record && body ? std::optional(std::pair(body->id(), record->settlement.height)) : std::nullopt;
  }
  bool reports_loss() { return records_.own_log().loss().has_value(); }

 private:
  Time time_;
  Alarm alarm_{[] {}};
  PaymentRecords records_;
};

using Clock = std::chrono::steady_clock;
double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// The number after this word, in a file of /proc.
double reading(const char* file, std::string_view word) {
  std::ifstream in(file);
  for (std::string each; in >> each && each != word;) continue;
  double value = 0;
  in >> value;
  return value;
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Transaction payment(std::uint64_t serial) {
  return make({.serial = serial,
               .expiry = static_cast<Minute>(30 + serial / kRate / 60),
               .payer = static_cast<std::uint8_t>(serial),
               .is_noted = false});
}

void acknowledge(Folder& folder) {
  LogRecords records(folder);
  std::vector<double> waits;
  std::uint64_t serial = 0;
  for (; serial < 1000; ++serial) {
    std::this_thread::sleep_for(std::chrono::milliseconds(3));
    const auto start = Clock::now();
    records.save(payment(serial));
    records.commit();
    waits.push_back(seconds_since(start) * 1e3);
  }
  std::ranges::sort(waits);
  const auto start = Clock::now();
  for (; serial < 301'000; ++serial) {
    records.save(payment(serial));
    if (serial % 1000 == 999) records.commit();
  }
  fmt::print("one wallet waits {:.2f} ms, p99 {:.2f}; batches of 1,000 go at {:.0f} a second\n", waits[500],
             waits[990], 300'000 / seconds_since(start));
}

void run_long(Folder& folder, std::uint64_t seconds) {
  LogRecords records(folder);
  std::deque<Transaction> open;
  std::vector<double> waits;
  const double written = reading("/proc/self/io", "wchar:");
  const double cpu = cpu_seconds();
  const auto start = Clock::now();
  for (std::uint64_t serial = 0; serial < seconds * kRate; ++serial) {
    records.save(open.emplace_back(payment(serial)));
    if (open.size() > kRate) records.retire(open[open.size() - 1 - kRate]);
    if (open.size() > 2 * kRate) {
      records.confirm(open.front().id(), serial / kRate);
      open.pop_front();
    }
    if (serial % kRate == 0) records.pass_a_second();
    if ((serial + 1) % (kRate / kCommitsPerSecond) != 0) continue;
    const auto begun = Clock::now();
    records.commit();
    waits.push_back(seconds_since(begun) * 1e3);
  }
  std::ranges::sort(waits);
  const auto count = static_cast<double>(seconds * kRate);
  fmt::print(
      "{} s of traffic took {:.0f} s; a payment costs {:.1f} us of CPU and {:.0f} bytes written; a commit "
      "{:.1f} ms, p99 {:.1f}, at most {:.0f}; {:.0f} MiB of memory\n",
      seconds, seconds_since(start), (cpu_seconds() - cpu) / count * 1e6,
      (reading("/proc/self/io", "wchar:") - written) / count, waits[waits.size() / 2],
      waits[waits.size() * 99 / 100], waits.back(), reading("/proc/self/status", "VmRSS:") / 1024);
}

void restart(Folder& folder, std::uint64_t seconds) {
  std::size_t bytes = 0;
  for (const std::string& name : folder.list()) bytes += folder.open(name)->size();
  const auto start = Clock::now();
  LogRecords records(folder);
  const double took = seconds_since(start);
  std::mt19937_64 random(2);
  const auto asked = Clock::now();
  for (int count = 0; count < 10'000; ++count) {
    const std::uint64_t serial = random() % ((seconds - 2) * kRate);
    const TxId id = payment(serial).id();
    if (records.find(id) != std::pair(id, serial / kRate + 2)) throw DiskError("a wrong answer");
  }
  fmt::print("{} MiB on disk; a restart takes {:.2f} s; a lookup {:.0f} us\n", bytes >> 20, took,
             seconds_since(asked) * 100);
}

// Cuts the power at each of the first operations, and then flips one bit of an acknowledged body.
void mistreat() {
  std::map<std::string, int> outcomes;
  for (std::uint64_t run = 0; run < 600; ++run) {
    FragileFolder folder;
    std::mt19937_64 random(run);
    const bool flips = run >= 300;
    std::uint64_t acknowledged = 0;
    try {
      LogRecords records(folder);
      if (!flips) folder.fail_after(run);
      for (; acknowledged < 10; ++acknowledged) {
        records.save(payment(acknowledged));
        records.commit();
      }
      folder.fail_after(0);
    } catch (const DiskError&) {
      folder.fail_after(0);
    }
    folder.lose_power(random);
    folder.repair();
    const Transaction hit = payment(random() % 10);
    bool flipped = !flips;
    for (const std::string& name : folder.list()) {
      folder.tamper(name, [&](Bytes& bytes) {
        const auto found = std::ranges::search(bytes, hit.raw().bytes());
        if (!found.empty() && !std::exchange(flipped, true)) found.front() ^= 1;
      });
    }
    LogRecords records(folder);
    bool lost = false;
    for (std::uint64_t serial = 0; serial < acknowledged; ++serial)
      lost |= records.find(payment(serial).id()) != std::pair(payment(serial).id(), std::uint64_t{0});
    ++outcomes[fmt::format("{}: {}{}", flips ? "a flipped bit" : "a power cut", lost ? "a loss" : "no loss",
                           records.reports_loss() ? ", reported" : "")];
  }
  for (const auto& [outcome, count] : outcomes) fmt::print("{} times {}\n", count, outcome);
}

void measure(const std::filesystem::path& path, std::uint64_t seconds) {
  run_long(*open_data_folder(path / "long"), seconds);
  restart(*open_data_folder(path / "long"), seconds);
  std::filesystem::remove_all(path / "long");
  acknowledge(*open_data_folder(path / "short"));
  std::filesystem::remove_all(path / "short");
  mistreat();
}

}  // namespace
}  // namespace larkspur::store

int main(int count, char** words) try {
  using namespace larkspur::store;
  const std::filesystem::path path =
      count > 1 ? words[1] : std::filesystem::temp_directory_path() / "larkspur-records";
  const std::uint64_t seconds = count > 2 ? std::stoull(words[2]) : 60;
  measure(path, seconds);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
