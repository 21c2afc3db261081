#include "lab/cluster/outages.hpp"

#include <algorithm>

#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// A cut that is made for many machines takes a moment to reach them all.
constexpr Duration kTogetherWithin = 3s;

void add_stops(std::size_t machine, const std::optional<MachineRecord>& record,
               std::vector<Outage>& outages) {
  Duration down_from = kBeforeTheRun;
  for (const MachineRecord::Life& life :
       record ? std::span(record->lives) : std::span<const MachineRecord::Life>()) {
    if (!life.report) continue;
    if (life.report->up_at > 0s)
      outages.push_back({FaultKind::kPowerLoss, {machine}, {down_from, life.report->up_at}});
    for (const Span pause : life.pauses) {
      if (pause.end > 0s) outages.push_back({FaultKind::kPause, {machine}, pause});
    }
    down_from = life.last_beat;
  }
  if (!record || !record->finished())
    outages.push_back({FaultKind::kPowerLoss, {machine}, {down_from, kForever}});
}

// While the machine's labs heard nothing from machine 0. One that lasts to the run's end has none.
std::vector<Span> silences(const MachineRecord& record, Duration asked_until) {
  std::vector<Span> spans;
  for (const MachineRecord::Life& life : record.lives) {
    if (!life.report) continue;
    Duration heard = std::max(life.report->up_at, -Stopwatch::kLongestStall);
    for (const ClockReading& reading : life.readings) {
      if (reading.at - heard > Stopwatch::kLongestStall) spans.push_back({heard, reading.at});
      heard = std::max(heard, reading.at);
    }
    const Duration until = std::min(life.last_beat, asked_until);
    if (until > heard + Stopwatch::kLongestStall)
      spans.push_back({heard, life.report->finished ? kForever : until});
  }
  return spans;
}

// What is left of a silence once the stops of the machine and of machine 0 have explained their parts.
std::vector<Span> unexplained(Span silence, std::size_t machine, const std::vector<Outage>& stops) {
  std::vector<Span> parts;
  for (const Outage& stop : stops) {
    if (stop.machines[0] != machine && stop.machines[0] != 0) continue;
    parts.push_back({silence.begin, std::min(silence.end, stop.span.begin)});
    silence.begin = std::max(silence.begin, stop.span.end);
  }
  parts.push_back(silence);
  std::erase_if(
      parts, [](Span part) { return part.end <= 0s || part.end - Stopwatch::kLongestStall <= part.begin; });
  return parts;
}

void add_cut(std::size_t machine, Span span, std::vector<Outage>& cuts) {
  const auto near = [](Duration a, Duration b) { return std::max(a, b) - kTogetherWithin <= std::min(a, b); };
  const auto same = std::ranges::find_if(cuts, [&](const Outage& cut) {
    return cut.machines.back() != machine && near(cut.span.begin, span.begin) && near(cut.span.end, span.end);
  });
  if (same == cuts.end()) return cuts.push_back({FaultKind::kPartition, {machine}, span});
  same->machines.push_back(machine);
  same->span = {std::min(same->span.begin, span.begin), std::max(same->span.end, span.end)};
}

}  // namespace

std::vector<Outage> find_outages(const MachineRecords& records) {
  std::vector<Outage> outages, cuts;
  for (std::size_t machine = 0; machine < records.size(); ++machine)
    add_stops(machine, records[machine], outages);
  std::ranges::stable_sort(outages, {}, &Outage::span);
  const Duration answered_until = records[0] ? records[0]->lives.back().last_beat : Duration::min();
  for (std::size_t machine = 1; machine < records.size(); ++machine) {
    for (const Span silence :
         records[machine] ? silences(*records[machine], answered_until) : std::vector<Span>()) {
      for (const Span part : unexplained(silence, machine, outages)) add_cut(machine, part, cuts);
    }
  }
  outages.insert(outages.end(), cuts.begin(), cuts.end());
  std::ranges::stable_sort(outages, {}, &Outage::span);
  return outages;
}

bool stopped(const std::vector<Outage>& outages, std::size_t machine, Duration first, Duration last) {
  return std::ranges::any_of(outages, [&](const Outage& outage) {
    return outage.kind != FaultKind::kPartition && outage.machines[0] == machine &&
           outage.span.touches(first, last);
  });
}

}  // namespace larkspur::lab
