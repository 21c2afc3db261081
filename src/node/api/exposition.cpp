#include "node/api/exposition.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

namespace larkspur {
namespace {

constexpr std::string_view kOurs = "larkspur_";
constexpr std::string_view kProcess = "process_";

// NOLINTNEXTLINE(cert-err58-cpp): it cannot throw
const std::time_t kStartedAt = std::time(nullptr);

std::uint64_t resident_bytes() {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  return resident_pages * static_cast<std::uint64_t>(sysconf(_SC_PAGESIZE));
}

}  // namespace

void WaitHistogram::observe(Duration wait) {
  const double seconds = std::chrono::duration<double>(wait).count();
  ++counts[std::ranges::lower_bound(kBoundSeconds, seconds / scale) - kBoundSeconds.begin()];
  sum_seconds += seconds;
}

void Exposition::add(std::string_view name, std::string_view help, std::uint64_t value) {
  text_ += fmt::format("{} {}\n", describe(kOurs, name, help), value);
}

void Exposition::add(std::string_view name, std::string_view help, std::string_view label,
                     const Series& series) {
  const std::string metric = describe(kOurs, name, help);
  for (const auto& [which, value] : series) {
    text_ += fmt::format("{}{{{}=\"{}\"}} {}\n", metric, label, which, value);
  }
}

void Exposition::add(std::string_view name, std::string_view help, const WaitHistogram& histogram) {
  const std::string metric = describe(kOurs, name, help, "histogram");
  const auto& bounds = WaitHistogram::kBoundSeconds;
  std::uint64_t count = 0;
  for (std::size_t bucket = 0; bucket < histogram.counts.size(); ++bucket) {
    count += histogram.counts[bucket];
    const std::string bound =
        bucket < bounds.size() ? fmt::format("{:g}", bounds[bucket] * histogram.scale) : "+Inf";
    text_ += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", metric, bound, count);
  }
  text_ += fmt::format("{0}_sum {1:.6f}\n{0}_count {2}\n", metric, histogram.sum_seconds, count);
}

void Exposition::add_seconds(std::string_view name, std::string_view help, std::string_view label,
                             const std::map<std::string, Duration>& series) {
  const std::string metric = describe(kOurs, name, help);
  for (const auto& [which, value] : series)
    text_ += fmt::format("{}{{{}=\"{}\"}} {:.3f}\n", metric, label, which,
                         std::chrono::duration<double>(value).count());
}

void Exposition::add_info(std::string_view name, std::string_view help, const Labels& labels) {
  std::vector<std::string> pairs;
  for (const auto& [label, value] : labels) pairs.push_back(fmt::format("{}=\"{}\"", label, value));
  text_ += fmt::format("{}{{{}}} 1\n", describe(kOurs, name, help), fmt::join(pairs, ","));
}

void Exposition::add_process() {
  // In hundredths: a finer count would show the single signature check that a passing stem costs.
  text_ += fmt::format("{} {:.2f}\n", describe(kProcess, "cpu_seconds_total", "User and system CPU time."),
                       static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  text_ += fmt::format("{} {}\n", describe(kProcess, "resident_memory_bytes", "Resident memory."),
                       resident_bytes());
  text_ += fmt::format("{} {}\n", describe(kProcess, "start_time_seconds", "When it started, in Unix time."),
                       kStartedAt);
}

std::string Exposition::describe(std::string_view prefix, std::string_view name, std::string_view help,
                                 std::string_view type) {
  if (type.empty()) type = name.ends_with("_total") ? "counter" : "gauge";
  std::string metric = fmt::format("{}{}", prefix, name);
  text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", metric, help, type);
  return metric;
}

}  // namespace larkspur
