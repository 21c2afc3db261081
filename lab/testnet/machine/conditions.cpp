#include "lab/testnet/machine/conditions.hpp"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <fstream>
#include <thread>

namespace larkspur::lab {
namespace {

using Usage = ChildProcess::Usage;

// About the latency of a short link.
constexpr double kTolerableLatenessSeconds = 0.02;
// A wallet may wait for two syncs, and must be answered within a second.
constexpr double kTolerableSyncSeconds = 0.4;
constexpr double kTolerableWaiting = 0.1;  // of the run, for a core

struct Spread {
  double mean = 0;
  double max = 0;
};

template <typename Item, typename Figure = std::identity>
Spread spread_of(const std::vector<Item>& items, Figure figure = {}) {
  Spread spread;
  for (const Item& item : items) {
    spread.mean += std::invoke(figure, item) / static_cast<double>(items.size());
    spread.max = std::max(spread.max, std::invoke(figure, item));
  }
  return spread;
}

boost::json::object json_of(Spread spread) { return {{"mean", spread.mean}, {"max", spread.max}}; }

boost::json::object json_of(Percentiles seconds) {
  return {{"p50", seconds.p50}, {"p99", seconds.p99}, {"max", seconds.max}};
}

boost::json::object json_of(const std::vector<Usage>& nodes) {
  return {{"cpu_seconds", json_of(spread_of(nodes, &Usage::cpu_seconds))},
          {"waited_for_core_seconds", json_of(spread_of(nodes, &Usage::waited_seconds))},
          {"private_mib", json_of(spread_of(nodes, &Usage::private_mib))}};
}

std::string line_for(std::string_view kind, const std::vector<Usage>& nodes, double seconds) {
  if (nodes.empty()) return "";
  const Spread cpu = spread_of(nodes, &Usage::cpu_seconds), memory = spread_of(nodes, &Usage::private_mib);
  return fmt::format(
      "A {} node used {:.2f} s of CPU in {:.0f} s (most {:.2f}) and {:.1f} MiB (most {:.1f}).\n", kind,
      cpu.mean, seconds, cpu.max, memory.mean, memory.max);
}

}  // namespace

bool Conditions::disk_stalled() const { return disk_sync.max > kTolerableSyncSeconds; }

bool Conditions::short_of_cores() const {
  const double waited = std::max(spread_of(home_nodes, &Usage::waited_seconds).mean,
                                 spread_of(public_nodes, &Usage::waited_seconds).mean);
  return std::max(link_lateness.p99, wallet_lateness.p99) > kTolerableLatenessSeconds ||
         waited > kTolerableWaiting * seconds;
}

boost::json::object Conditions::to_json() const {
  boost::json::object json;
  json["seconds"] = seconds;
  if (!home_nodes.empty()) json["home_node"] = json_of(home_nodes);
  if (!public_nodes.empty()) json["public_node"] = json_of(public_nodes);
  json["lab_cpu_seconds"] = lab_cpu_seconds;
  json["link_lateness_seconds"] = json_of(link_lateness);
  json["wallet_lateness_seconds"] = json_of(wallet_lateness);
  json["pools_watched_live"] = watched_live;
  json["live_lag_seconds"] = json_of(live_lag);
  json["examined_on_the_wire"] = examined;
  json["disk_sync_seconds"] = json_of(disk_sync);
  json["machine_busy"] = json_of(spread_of(busy));
  json["overloaded"] = overloaded();
  if (!footprint.empty()) json["footprint"] = footprint.to_json();
  return json;
}

std::string Conditions::summary() const {
  std::string text = line_for("home", home_nodes, seconds) + line_for("public", public_nodes, seconds);
  text += fmt::format(
      "The machine was {:.0f}% busy. At p99, links ran {:.1f} ms late, wallets {:.1f} ms, and a sync took "
      "{:.1f} ms.\n",
      100 * spread_of(busy).mean, 1000 * link_lateness.p99, 1000 * wallet_lateness.p99, 1000 * disk_sync.p99);
  text += footprint.summary();
  if (short_of_cores())
    text += "Warning: the cores were overloaded, so these times are worse than the nodes' own.\n";
  if (disk_stalled()) {
    text += fmt::format(
        "Warning: the disk that all nodes share stalled for {:.1f} s. TMPDIR=/dev/shm avoids it.\n",
        disk_sync.max);
  }
  return text;
}

Percentiles percentiles_of(const Lateness& lateness) {
  const auto seconds = [](Clock::duration late) { return std::chrono::duration<double>(late).count(); };
  return {seconds(lateness.quantile(0.5)), seconds(lateness.quantile(0.99)), seconds(lateness.greatest())};
}

double CpuGauge::busy_since_last_call() {
  std::ifstream stat("/proc/stat");
  std::string label;
  double user = 0, nice = 0, system = 0, idle = 0, waiting = 0, hard = 0, soft = 0, stolen = 0;
  stat >> label >> user >> nice >> system >> idle >> waiting >> hard >> soft >> stolen;
  const double total = user + nice + system + idle + waiting + hard + soft + stolen;
  const double busy = total > total_ ? 1 - (idle + waiting - idle_) / (total - total_) : 0;
  idle_ = idle + waiting;
  total_ = total;
  return busy;
}

}  // namespace larkspur::lab
