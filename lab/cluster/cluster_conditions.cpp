#include "lab/cluster/cluster_conditions.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <numeric>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

// Each way, it is what the lab's own timers are allowed.
constexpr double kTolerableRoundTripSeconds = 0.04;
constexpr Duration kTolerableClockError = 20ms;

void worsen(Percentiles& times, Percentiles other) {
  times = {std::max(times.p50, other.p50), std::max(times.p99, other.p99), std::max(times.max, other.max)};
}

void append(auto& items, const auto& more) { items.insert(items.end(), more.begin(), more.end()); }

// All but the nodes and the time, which add up one way for two machines and another for two labs of one.
void add_shared(Conditions& sum, const Conditions& part) {
  for (const auto times : {&Conditions::link_lateness, &Conditions::wallet_lateness, &Conditions::live_lag,
                           &Conditions::disk_sync}) {
    worsen(sum.*times, part.*times);
  }
  append(sum.busy, part.busy);
  sum.examined += part.examined;
  sum.lab_cpu_seconds += part.lab_cpu_seconds;
}

void add_later_life(Conditions& sum, const Conditions& life) {
  add_shared(sum, life);
  sum.seconds += life.seconds;
  sum.watched_live = life.watched_live;
  sum.footprint = life.footprint;
  for (const auto kind : {&Conditions::home_nodes, &Conditions::public_nodes}) {
    (sum.*kind).resize((life.*kind).size());
    for (std::size_t node = 0; const ChildProcess::Usage& more : life.*kind) {
      ChildProcess::Usage& usage = (sum.*kind)[node++];
      usage = {.cpu_seconds = usage.cpu_seconds + more.cpu_seconds,
               .waited_seconds = usage.waited_seconds + more.waited_seconds,
               .private_mib = std::max(usage.private_mib, more.private_mib)};
    }
  }
}

std::vector<std::size_t> machines_where(const ClusterConditions& cluster, auto holds) {
  std::vector<std::size_t> found;
  for (std::size_t index = 0; index < cluster.machines.size(); ++index) {
    if (cluster.machines[index] && std::invoke(holds, *cluster.machines[index])) found.push_back(index);
  }
  return found;
}

std::vector<std::size_t> lost_in(const std::vector<Outage>& outages) {
  std::vector<std::size_t> lost;
  for (const Outage& outage : outages) {
    if (outage.lost()) lost.push_back(outage.machines[0]);
  }
  std::ranges::sort(lost);
  return lost;
}

std::string_view word_for(const Outage& outage) {
  if (outage.kind == FaultKind::kPartition) return "cut off";
  if (outage.kind == FaultKind::kPause) return "paused";
  return outage.lost() ? "lost" : "down";
}

json::object json_of(const MachineConditions& machine) {
  const Conditions& conditions = machine.conditions;
  const std::vector<double>& busy = conditions.busy;
  json::object out{{"processor", machine.hardware.processor},
                   {"cores", machine.hardware.cores},
                   {"memory_mib", machine.hardware.memory_mib},
                   {"kernel", machine.hardware.kernel},
                   {"honest_nodes", conditions.home_nodes.size() + conditions.public_nodes.size()},
                   {"unsettled", machine.unsettled},
                   {"busy_median", busy.empty() ? 0 : Percentiles::of(busy).p50},
                   {"busy_max", busy.empty() ? 0 : std::ranges::max(busy)},
                   {"lab_cpu_seconds", conditions.lab_cpu_seconds},
                   {"link_lateness_p99", conditions.link_lateness.p99},
                   {"wallet_lateness_p99", conditions.wallet_lateness.p99},
                   {"disk_sync_max", conditions.disk_sync.max},
                   {"round_trip_p50", machine.round_trip.p50},
                   {"round_trip_p99", machine.round_trip.p99},
                   {"clock_ahead", to_seconds(machine.clock_ahead)},
                   {"clock_uncertainty", to_seconds(machine.clock_uncertainty)},
                   {"overloaded", machine.overloaded()}};
  if (!conditions.footprint.empty()) out["footprint"] = conditions.footprint.to_json();
  if (!machine.failures.empty()) out["failures"] = json::value_from(machine.failures);
  return out;
}

}  // namespace

MachineConditions MachineConditions::of(const MachineRecord& record, const std::vector<Outage>& outages) {
  const ClockReading& first = record.launch.clock;
  MachineConditions machine{.hardware = record.launch.hardware, .clock_ahead = first.ahead};
  Duration moved{};
  std::vector<double> round_trips;
  for (const MachineRecord::Life& life : record.lives) {
    if (life.failure) machine.failures.push_back(*life.failure);
    if (!life.report) continue;
    add_later_life(machine.conditions, life.report->conditions);
    machine.unsettled += life.report->unsettled;
    for (const ClockReading& reading : life.readings) {
      moved = std::max(moved, std::chrono::abs(reading.ahead - first.ahead) - reading.round_trip / 2);
      const Duration asked = reading.at - reading.round_trip;
      if (asked < 0s || stopped(outages, 0, asked, reading.at) ||
          stopped(outages, record.launch.machine, asked, reading.at))
        continue;
      round_trips.push_back(to_seconds(reading.round_trip));
    }
  }
  machine.clock_uncertainty = first.round_trip / 2 + moved;
  if (round_trips.empty()) return machine;
  machine.least_round_trip = std::ranges::min(round_trips);
  machine.round_trip = Percentiles::of(std::move(round_trips));
  return machine;
}

bool MachineConditions::overloaded() const {
  return conditions.overloaded() || round_trip.p99 - least_round_trip > kTolerableRoundTripSeconds;
}
bool MachineConditions::clock_is_doubtful() const { return clock_uncertainty > kTolerableClockError; }

Conditions ClusterConditions::overall() const {
  Conditions sum;
  for (const auto& machine : machines) {
    if (!machine) continue;
    const Conditions& part = machine->conditions;
    add_shared(sum, part);
    append(sum.home_nodes, part.home_nodes);
    append(sum.public_nodes, part.public_nodes);
    sum.watched_live += part.watched_live;
    sum.seconds = std::max(sum.seconds, part.seconds);
  }
  return sum;
}

bool ClusterConditions::whole() const {
  const auto amiss = [](const MachineConditions& machine) {
    return machine.unsettled > 0 || !machine.failures.empty();
  };
  return lost_in(outages).empty() && machines_where(*this, amiss).empty();
}

json::object ClusterConditions::to_json() const {
  json::array listed, each;
  for (const Outage& outage : outages) {
    listed.push_back({{"what", word_for(outage)},
                      {"machines", json::value_from(outage.machines)},
                      {"from", to_seconds(outage.span.begin)},
                      {"to", outage.span.end == kForever ? json::value() : to_seconds(outage.span.end)}});
  }
  for (const auto& machine : machines)
    each.push_back(machine ? json::value(json_of(*machine)) : json::value());
  return {{"whole", whole()},
          {"lost", json::value_from(lost_in(outages))},
          {"overloaded", json::value_from(machines_where(*this, &MachineConditions::overloaded))},
          {"doubtful_clocks", json::value_from(machines_where(*this, &MachineConditions::clock_is_doubtful))},
          {"outages", listed},
          {"presumed_submitted", presumed_submitted},
          {"machines", each},
          {"timeline", timeline}};
}

std::string ClusterConditions::summary() const {
  std::size_t cores = 0;
  Duration ahead{}, uncertainty{};
  Percentiles round_trip;
  std::string trouble;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    const std::optional<MachineConditions>& machine = machines[index];
    if (!machine) continue;
    cores += machine->hardware.cores;
    ahead = std::max(ahead, std::chrono::abs(machine->clock_ahead));
    uncertainty = std::max(uncertainty, machine->clock_uncertainty);
    worsen(round_trip, machine->round_trip);
    for (const std::string& why : machine->failures)
      trouble += fmt::format("Machine {} GAVE UP: {}\n", index, why);
    if (machine->unsettled > 0)
      trouble += fmt::format("Machine {} had {} nodes UNSETTLED at time 0.\n", index, machine->unsettled);
  }
  for (const Outage& outage : outages) {
    trouble += fmt::format(
        "Outage: machine {} {} from {:.1f} s{}.{}\n", fmt::join(outage.machines, ", "), word_for(outage),
        to_seconds(outage.span.begin),
        outage.span.end == kForever ? " on" : fmt::format(" to {:.1f} s", to_seconds(outage.span.end)),
        outage.span.end > end - kReachAllLimit ? " The run ended too soon to hold it to catching up." : "");
  }
  for (const auto& [what, holds] :
       {std::pair("were overloaded", &MachineConditions::overloaded),
        std::pair("have doubtful clocks", &MachineConditions::clock_is_doubtful)}) {
    const std::vector<std::size_t> found = machines_where(*this, holds);
    if (!found.empty())
      trouble += fmt::format("Warning: {} machines {}: {}.\n", found.size(), what, fmt::join(found, ", "));
  }
  return fmt::format(
      "{} machines with {} cores. Clocks were corrected by up to {:.1f} ms, to within {:.1f} ms. The worst "
      "round trip took {:.1f} ms at p99.\n{}",
      machines.size(), cores, 1000 * to_seconds(ahead), 1000 * to_seconds(uncertainty), 1000 * round_trip.p99,
      trouble);
}

}  // namespace larkspur::lab
