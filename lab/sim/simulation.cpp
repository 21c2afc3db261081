#include "lab/sim/simulation.hpp"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "lab/sim/chain_driver.hpp"
#include "lab/sim/graph_watch.hpp"
#include "lab/sim/light_wallets.hpp"
#include "lab/sim/probe_watch.hpp"
#include "lab/sim/traffic_meter.hpp"

namespace larkspur::lab {
namespace {

// Time for every link to come up and catch up before the load starts.
constexpr Duration kSettling = 6s;
// Small enough that a group's nodes stay in a core's cache, and that the threads finish together.
constexpr std::size_t kGroupsPerThread = 4;
constexpr std::size_t kLeastHostsPerGroup = 48;

}  // namespace

Simulation::Simulation(Stage& stage)
    : stage_(stage),
      start_(stage.plan.discovers() ? -from_seconds(stage.plan.scenario.discovery.forming) : -kSettling),
      hosts_(stage.hosts()) {
  const auto threads = static_cast<std::size_t>(tbb::this_task_arena::max_concurrency());
  tbb::parallel_for(HostIndex{0}, stage.hosts(),
                    [&](HostIndex host) { hosts_[host] = std::make_unique<Host>(stage, host, start_); });
  for (TxIndex index = 0; index < stage.plan.transactions(); ++index) {
    if (!stage.plan.is_light(index)) hosts_[stage.plan.submission(index).node]->will_submit(index);
  }
  const std::size_t count =
      std::clamp<std::size_t>(hosts_.size() / kLeastHostsPerGroup, 1, threads * kGroupsPerThread);
  for (std::size_t group = 0; group < count; ++group)
    groups_.emplace_back(hosts_, group, count, start_, stage.window);
  for (std::uint32_t thread = 0; thread < threads; ++thread)
    mailbags_.emplace_back(stage.catalogue, thread, count, start_, stage.window);
}

void Simulation::run_window(Duration end) {
  for (Mailbag& mailbag : mailbags_) mailbag.turn();
  const auto run_group = [&](std::size_t group) {
    const auto thread = static_cast<std::size_t>(tbb::this_task_arena::current_thread_index());
    groups_[group].run(end, mailbags_, mailbags_[thread]);
  };
  if (groups_.size() == 1) return run_group(0);
  tbb::parallel_for(std::size_t{0}, groups_.size(), run_group, same_threads_);
}

void Simulation::run(const std::function<void(double)>& progress) {
  const Plan& plan = stage_.plan;
  TrafficMeter meter(stage_, hosts_);
  GraphWatch graph(stage_, hosts_, start_);
  ProbeWatch probes(stage_, hosts_);
  ChainDriver chain(stage_, hosts_);
  LightWallets light_wallets(stage_, hosts_);
  for (Duration end = start_ + stage_.window; end < plan.end + stage_.window; end += stage_.window) {
    chain.advance(end - stage_.window, end);
    run_window(end);
    stage_.censor_heard.publish();
    bool delivered = false;
    for (Group& group : groups_) delivered |= group.poll_delivered();
    meter.advance(end, delivered);
    graph.advance(end);
    probes.advance(end);
    light_wallets.advance(end, mailbags_.front());
    // Nearly all the work is done while there is load.
    if (progress && end > Duration{}) {
      progress(0.9 * std::min(1.0, to_seconds(end) / to_seconds(plan.load_end + 1s)) +
               0.1 * std::min(1.0, to_seconds(end) / to_seconds(plan.end)));
    }
  }
  Record& record = stage_.record;
  meter.finish(record);
  graph.finish();
  chain.finish();
  hear_witnesses();
  for (NodeIndex node = 0; node < stage_.nodes(); ++node) {
    record.outbound.push_back(hosts_[node]->outbound_history(false));
    record.quiet_links.push_back(hosts_[node]->outbound_history(true));
    record.unshown[node] = hosts_[node]->pool().unshown();
  }
  record.deliveries = [this](NodeIndex node, std::vector<Delivery>& out) {
    hosts_[node]->pool().deliveries(out);
  };
}

std::uint64_t Simulation::steps() const {
  std::uint64_t total = 0;
  for (const auto& host : hosts_) total += host->steps();
  return total;
}

void Simulation::hear_witnesses() {
  std::vector<Witnessed>& witnessed = stage_.record.witnessed;
  for (const auto& host : hosts_) {
    std::ranges::copy(host->testimony().wrongs, std::back_inserter(witnessed));
    examined_ += host->testimony().examined;
  }
  std::ranges::stable_sort(witnessed, {}, &Witnessed::at);
}

}  // namespace larkspur::lab
