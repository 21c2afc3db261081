#include "lab/cluster/merge.hpp"

#include <fmt/format.h>
#include <oneapi/tbb/parallel_for.h>

#include "lab/adversary/spy_ring.hpp"
#include "lab/cluster/timeline.hpp"
#include "lab/estimators/assessment.hpp"
#include "lab/judge/judge.hpp"
#include "lab/judge/record/details.hpp"
#include "lab/sim/rehearsal.hpp"
#include "lab/testnet/clients/sent_transactions.hpp"
#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> record_files(const std::vector<fs::path>& paths) {
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    std::error_code error;
    if (!fs::is_directory(path, error)) files.push_back(path);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path, error)) {
      if (entry.path().extension() == ".record") files.push_back(entry.path());
    }
  }
  // A machine that failed before it had set its clock leaves an empty one.
  std::erase_if(files, [](const fs::path& file) { return fs::is_regular_file(file) && fs::is_empty(file); });
  return files;
}

class Merger {
 public:
  Merger(Plan plan, const MachineRecords& records, Duration unix_time_at_start)
      : plan_(std::move(plan)),
        records_(records),
        outages_(find_outages(records)),
        record_{.unix_time_at_start = unix_time_at_start,
                .end = plan_.end,
                .answers = std::vector<Answer>(plan_.submissions.size()),
                .traffic = std::vector<Traffic>(plan_.nodes.size())} {}

  ClusterResult judge_all(bool details) {
    ClusterConditions conditions{.outages = outages_, .end = plan_.end};
    std::vector<Fault> faults = plan_.faults.all();
    if (plan_.scenario.chain.exists()) {
      record_.settlements = records_[0]->lives.back().report->settlements;
      record_.settlements.heard.assign(plan_.nodes.size(), Settlements::Hearings(1));
    }
    record_.shops.sales_only = true;
    for (NodeIndex node = 0; node < plan_.nodes.size() && plan_.scenario.chain.sales > 0; ++node) {
      if (plan_.nodes[node].honest() && plan_.has_shop(node)) record_.shops.events[node] = {};
    }
    for (const std::optional<MachineRecord>& machine : records_) {
      conditions.machines.emplace_back();
      if (!machine) continue;
      conditions.machines.back() = MachineConditions::of(*machine, outages_);
      take(*machine, faults);
    }
    for (const Outage& outage : outages_) faults.push_back(as_fault(outage));
    plan_.faults = FaultSchedule(std::move(faults), plan_.nodes.size());
    conditions.presumed_submitted = presume_submissions();
    take_pools();
    discovered_.add_to(record_, plan_);
    if (spies_.exists())
      record_.privacy =
          assess_privacy(with_graph(plan_, discovered_.peers), spies_.log(record_), rehearse(plan_));

    conditions.timeline = timeline_of(plan_, record_);
    Result result = judge(plan_, record_);
    if (details) result.details = find_details(plan_, record_);
    // Nothing counts the bytes on direct links.
    if (std::ranges::all_of(record_.traffic, [](const Traffic& it) { return it.sent == 0; }))
      result.overhead.reset();
    result.submitted -= conditions.presumed_submitted;
    const Conditions overall = conditions.overall();
    result.cost.wall_seconds = overall.seconds;
    result.cost.cpu_seconds = overall.lab_cpu_seconds;
    for (const auto* nodes : {&overall.home_nodes, &overall.public_nodes}) {
      for (const ChildProcess::Usage& usage : *nodes) {
        result.cost.cpu_seconds += usage.cpu_seconds;
        result.cost.peak_mib += usage.private_mib;
      }
    }
    return {plan_, std::move(result), std::move(conditions)};
  }

 private:
  std::size_t machine_of_node(NodeIndex node) const { return machine_of(node, records_.size()); }

  void take(const MachineRecord& machine, std::vector<Fault>& faults) {
    const Placement placement{std::vector<Tcp::endpoint>(records_.size()), machine.launch.machine};
    for (const auto& [submission, answer] : machine.answers) record_.answers.at(submission) = answer;
    for (const MachineRecord::Life& life : machine.lives) {
      if (!life.report) continue;
      for (std::size_t slot = 0; const Traffic& more : life.report->traffic) {
        Traffic& traffic = record_.traffic.at(placement.node_in(slot++));
        traffic = traffic + more;
      }
      // A fault lasts until its last node is back, unless an outage is what kept that machine.
      for (std::size_t index = 0; const Span held : life.report->fault_spans) {
        const Duration planned = plan_.faults.all().at(index).span.end;
        Duration& end = faults[index++].span.end;
        if (held.end != kForever && !stopped(outages_, placement.index, planned, held.end))
          end = std::max(end, held.end);
      }
      std::ranges::copy(life.report->witnessed, std::back_inserter(record_.witnessed));
      for (const auto& [tx, sighting] : life.report->sightings) spies_.note(tx, sighting);
      discovered_.add(life.report->discovered);
      record_.shops.until = std::min(record_.shops.until, life.report->shops_until);
    }
    for (const Told& told : machine.told) record_.shops.events[told.node].push_back(told.event);
    for (const auto& [node, heard] : machine.heard) record_.settlements.heard.at(node) = heard;
    std::ranges::copy(machine.witnessed, std::back_inserter(record_.witnessed));
  }

  Fault as_fault(const Outage& outage) const {
    Fault fault{outage.kind, outage.span};
    for (NodeIndex node = 0; node < plan_.network_size(); ++node) {
      if (std::ranges::binary_search(outage.machines, machine_of_node(node))) fault.nodes.push_back(node);
    }
    return fault;
  }

  // A pool may hold what its sender's record had no time to note, or what another machine's wallet repeated.
  // So a turn at a node that was stopped counts as sent and never answered, which binds nobody.
  std::size_t presume_submissions() {
    std::size_t presumed = 0;
    for (TxIndex index = 0; index < plan_.submissions.size(); ++index) {
      const auto [at, node] = std::pair(plan_.submissions[index].at, plan_.submissions[index].node);
      if (record_.answers[index].sent != kForever) continue;
      if (plan_.faults.running(node, at) &&
          !stopped(outages_, machine_of_node(node), at, at + Stopwatch::kLongestStall))
        continue;
      record_.answers[index].sent = at;
      ++presumed;
    }
    return presumed;
  }

  PoolHistory history_of(NodeIndex node) const {
    PoolHistory history(plan_, node);
    if (const auto& machine = records_[machine_of_node(node)]) machine->recall(node, history);
    return history;
  }

  // The records stay packed, and a history is made again whenever it is wanted.
  void take_pools() {
    std::vector<std::vector<Witnessed>> witnessed(plan_.nodes.size());
    tbb::parallel_for(std::size_t{0}, witnessed.size(),
                      [&](NodeIndex node) { witnessed[node] = history_of(node).witnessed(); });
    for (const auto& at_node : witnessed) std::ranges::copy(at_node, std::back_inserter(record_.witnessed));
    record_.deliveries = [this](NodeIndex node, std::vector<Delivery>& out) {
      history_of(node).append_deliveries(out);
    };
  }

  Plan plan_;
  const MachineRecords& records_;
  std::vector<Outage> outages_;
  Record record_;
  Discovered discovered_;
  SentTransactions no_ids_;
  SpyRing spies_{plan_, no_ids_};
};

}  // namespace

tl::expected<MachineRecords, std::string> read_records(const std::vector<fs::path>& paths) {
  const std::vector<fs::path> files = record_files(paths);
  if (files.empty()) return tl::unexpected<std::string>("there is no record there");
  std::vector<tl::expected<MachineRecord, std::string>> read(files.size());
  tbb::parallel_for(std::size_t{0}, files.size(),
                    [&](std::size_t place) { read[place] = MachineRecord::read(files[place]); });
  if (!read[0]) return tl::unexpected(read[0].error());
  const Launch first = read[0]->launch;
  const auto scenario = parse_scenario(first.scenario, files[0].string());
  if (!scenario) return tl::unexpected(scenario.error());

  MachineRecords records(scenario->network.machines);
  for (std::size_t place = 0; place < files.size(); ++place) {
    if (!read[place]) return tl::unexpected(read[place].error());
    const std::size_t machine = read[place]->launch.machine;
    if (read[place]->launch.run != first.run || machine >= records.size()) {
      return tl::unexpected(
          fmt::format("{} and {} are of different runs", files[0].string(), files[place].string()));
    }
    if (records[machine]) return tl::unexpected(fmt::format("there are two records of machine {}", machine));
    records[machine] = std::move(*read[place]);
  }
  return records;
}

tl::expected<ClusterResult, std::string> merge(const MachineRecords& records, bool details) {
  const Launch& launch = (*std::ranges::find_if(records, &std::optional<MachineRecord>::has_value))->launch;
  const auto scenario = parse_scenario(launch.scenario, "the record's scenario");
  if (!scenario) return tl::unexpected(scenario.error());
  Plan plan = make_plan(*scenario);
  if (plan.submissions.size() != launch.submissions) {
    return tl::unexpected<std::string>("these records were made by another version of the lab");
  }
  if (scenario->chain.exists() && !(records[0] && records[0]->finished()))
    return tl::unexpected<std::string>("a run with a chain can be judged only if machine 0 has finished");
  return Merger(std::move(plan), records, launch.unix_time_at_start).judge_all(details);
}

}  // namespace larkspur::lab
