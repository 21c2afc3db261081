#include "lab/cluster/machine_run.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "lab/cluster/host_list.hpp"
#include "lab/cluster/machine_record.hpp"
#include "lab/cluster/recorder.hpp"
#include "lab/testnet/testnet.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// However wrong this machine's clock is, machine 0 gets this long to answer.
constexpr Duration kLeastPatience = 10s;
constexpr std::size_t kWatchedLive = 8;

template <typename Value>
Value value_of(tl::expected<Value, std::string> outcome) {
  if (!outcome) throw std::runtime_error(outcome.error());
  return std::move(*outcome);
}

std::uint64_t name_of_run(const Scenario& scenario, const MachineOptions& options) {
  const std::string text = fmt::format("{} {} {} {}", options.start.count(), options.settle.count(),
                                       options.direct, to_toml(scenario));
  return XXH3_64bits(text.data(), text.size());
}

std::optional<MachineRecord> read_earlier(const fs::path& file, const Plan& plan, const Placement& placement,
                                          bool has_disks) {
  if (fs::file_size(file) == 0) return std::nullopt;
  MachineRecord earlier = value_of(MachineRecord::read(file));
  if (earlier.launch.run != placement.run) throw std::runtime_error(file.string() + " is of another run");
  if (earlier.finished()) throw std::runtime_error(file.string() + " is finished already");
  if (!has_disks)
    throw std::runtime_error("only a machine that keeps its nodes' folders can rejoin; use --keep");
  if (plan.scenario.chain.exists() && placement.index == 0)
    throw std::runtime_error("machine 0 makes the blocks, and can't rejoin a run that has a chain");
  for (const Fault& fault : plan.faults.all()) {
    const auto here = [&](NodeIndex node) { return placement.here(node); };
    if (fault.kind == FaultKind::kWipe && std::ranges::any_of(fault.nodes, here)) {
      throw std::runtime_error("a machine can't rejoin a run that wipes its nodes");
    }
  }
  return earlier;
}

ClockReading read_clock(ClockExchange& exchange, Duration time_zero, const std::atomic<bool>& stop) {
  const Duration gives_up = std::max(time_zero, unix_time() + kLeastPatience);
  const auto reading = exchange.best_reading([&] { return stop || unix_time() > gives_up; });
  if (reading) return *reading;
  throw std::runtime_error(
      "machine 0 did not answer. Is it running, with the same scenario, hosts and start?");
}

void tell(Recorder& recorder, Share& share) {
  share.on_answer = [&](TxIndex submission, const Answer& answer) {
    recorder.add(encode(Answered{submission, {answer.sent, answer.answered, answer.refusal}}));
  };
  share.on_pool_step = [&](NodeIndex node, const PoolHistory::Step& step) {
    recorder.add(encode(node, step));
  };
  share.on_hearing = [&](const Hearing& hearing) { recorder.add(encode(hearing)); };
  share.on_witnessed = [&](const Witnessed& witnessed) { recorder.add(encode(witnessed)); };
  share.on_told = [&](const Told& told) { recorder.add(encode(told)); };
  share.on_news = [&](std::string_view bytes) { recorder.add(encode(PieceOfNews{bytes})); };
  share.on_report = [&](const ShareReport& report) { recorder.add(encode(report)); };
}

void recall(const MachineRecord& earlier, Share& share) {
  share.recall = std::bind_front(&MachineRecord::recall, &earlier);
  share.heard = earlier.heard;
  share.told = earlier.told;
  share.news = earlier.news;
}

}  // namespace

std::optional<std::string> objection_to_spanning(const Scenario& scenario, bool direct) {
  if (direct && (scenario.discovery.seeds > 0 || !scenario.adversaries.empty() ||
                 std::ranges::count(scenario.faults, FaultKind::kPartition, &Scenario::Fault::kind) > 0))
    return "--direct: [discovery], adversaries and planned partitions need emulated links";
  if (scenario.chain.unrelayed > 0 || !scenario.overspenders.empty())
    return "chain.unrelayed and [[overspender]] work on one machine only";
  if (scenario.spam.rate > 0) return "[spam] works on one machine only";
  for (const Scenario::Load& load : scenario.load) {
    if (load.double_spend > 0) return "load.double_spend works on one machine only";
  }
  for (const Scenario::Adversary& adversary : scenario.adversaries) {
    if (adversary.behaviour.echoes)
      return "adversaries that echo act as one, which works on one machine only";
  }
  return std::nullopt;
}

tl::expected<fs::path, std::string> run_machine(const Scenario& scenario, const MachineOptions& options,
                                                const std::atomic<bool>& stop) try {
  const std::string name = fmt::format("machine-{}", options.index);
  const Placement placement{value_of(resolve_hosts(options.hosts)), options.index,
                            name_of_run(scenario, options), options.direct};
  fs::path file = options.records / (name + ".record");
  fs::create_directories(options.records);
  Stopwatch stopwatch;
  Recorder recorder(file);
  ClockExchange exchange(placement);
  const Plan plan = make_plan(scenario);
  const std::optional<MachineRecord> earlier = read_earlier(file, plan, placement, options.keep.has_value());

  // Pools are compared to the microsecond, so a machine keeps its first correction, and notes any drift.
  const Duration zero = options.start + options.settle;
  const ClockReading clock = earlier ? earlier->launch.clock : read_clock(exchange, zero, stop);
  stopwatch.start_at(zero, clock.ahead);
  if (stopwatch.now() >= plan.end) throw std::runtime_error("the run is over by now; check --start");
  recorder.start(earlier ? earlier->whole_size : 0,
                 {placement.run, to_toml(scenario), plan.submissions.size(), options.index, zero, clock,
                  Hardware::of_this_machine()},
                 stopwatch);
  exchange.keep_reading([&](ClockReading reading) {
    reading.at = stopwatch.now();
    recorder.add(encode(reading));
  });

  TestnetOptions testnet{
      .network = {.programs = options.programs,
                  .watched_live = options.live.value_or((kWatchedLive - 1) / options.hosts.size() + 1),
                  .share = {placement, -options.settle, earlier.has_value()}}};
  if (options.keep) testnet.network.keep = *options.keep / name;
  tell(recorder, testnet.network.share);
  if (earlier) recall(*earlier, testnet.network.share);
  if (options.keep) testnet.network.share.stock = *options.keep / (name + ".payments");
  const auto done = run_share(plan, testnet, stopwatch, stop);
  if (!done) recorder.add(encode(Failure{done.error()}));
  if (!recorder.close()) return tl::unexpected("could not write all of " + file.string());
  return done.map([&] { return file; });
} catch (const std::runtime_error& error) {
  return tl::unexpected<std::string>(error.what());
}

}  // namespace larkspur::lab
