#include "lab/testnet/testnet.hpp"

#include <algorithm>
#include <ctime>

#include "lab/estimators/assessment.hpp"
#include "lab/judge/judge.hpp"
#include "lab/sim/rehearsal.hpp"
#include "lab/testnet/chain/local_chain.hpp"
#include "lab/testnet/chain/shop_watch.hpp"
#include "lab/testnet/chain/spam_wallets.hpp"
#include "lab/testnet/links/traffic_window.hpp"
#include "lab/testnet/machine/disk_gauge.hpp"
#include "lab/testnet/nodes/fault_director.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 5ms;
constexpr Duration kLookEvery = 50ms;
constexpr Duration kMeasureEvery = 1s;
// A pool is read without a break for this long before it is wiped.
constexpr Duration kReadBeforeWipe = 100ms;
// With everything everywhere, the drain still waits this long for a late second delivery or forwarding.
constexpr Duration kQuiet = 3s;

double own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Run {
 public:
  Run(const Plan& plan, const TestnetOptions& options, Stopwatch& stopwatch)
      : plan_(plan),
        options_(options),
        share_(options.network.share),
        stopwatch_(stopwatch),
        network_(plan, options.network, stopwatch_),
        faults_(plan, stopwatch_, network_.links(), network_.members()),
        traffic_(network_.links(), share_.placement, plan.nodes.size(),
                 plan.submissions.empty() ? 0s : plan.submissions[0].at),
        end_(plan.end),
        footprint_(plan.end) {
    network_.gang().spam.sign(network_.sent());
    if (plan.scenario.chain.exists()) chain_.emplace(plan, stopwatch, network_);
    if (ShopWatch::is_needed(plan)) shops_.emplace(plan, stopwatch, network_);
  }

  // False if it was stopped before it had anything to judge.
  bool carry_out(const std::atomic<bool>& stop) {
    if (!(share_.placement.alone() ? network_.settle(stop) : join(stop))) return false;
    if (plan_.discovers()) {
      discovered_ = {network_.formed_after(), network_.graph()};
      discovered_.note_hops(Duration::min(), network_.graph(true));
    }
    begin();
    for (Duration next_look{}, next_measure = kMeasureEvery; stopwatch_.now() < end_ || !faults_.over();) {
      if (stop) return false;
      if (chain_) chain_->check_health();
      read_pools_about_to_be_wiped();
      faults_.step();
      if (due(next_look, kLookEvery) && look()) break;
      if (due(next_measure, kMeasureEvery)) measure();
      std::this_thread::sleep_for(kStep);
    }
    measure();
    stopped_at_ = stopwatch_.now();
    if (plan_.discovers()) discovered_.peers_at_end = network_.graph();
    if (spam_) spam_->stop();
    if (chain_) chain_->stop();
    if (shops_) shops_->stop();
    network_.stop_observing();
    traffic_.sample(stopwatch_.now(), last_delivery());
    return true;
  }

  Record record();
  Conditions conditions();
  ShareReport report(bool finished);

 private:
  bool join(const std::atomic<bool>& stop) {
    // The time that this lab needs belongs to the outage, and not to its nodes' catching up.
    while (share_.rejoins && chain_ && !chain_->is_current() && !stop && stopwatch_.now() < end_)
      std::this_thread::sleep_for(kStep);
    if (!network_.start_on_time(stop)) return false;
    up_at_ = stopwatch_.now();
    if (up_at_ < 0s) unsettled_ = network_.count_unsettled(stop);
    faults_.skip_the_past();
    return !stop;
  }

  void begin() {
    if (share_.placement.alone()) network_.wallets().sign_ahead();
    std::map<NodeIndex, std::uint16_t> ports;
    for (HonestNode* node : network_.honest()) {
      ports[node->index()] = node->api_port();
      usage_at_start_[node->index()] = node->measure();
    }
    if (options_.on_start) options_.on_start(ports);
    cpu_.busy_since_last_call();
    disk_.emplace(network_.folder() / "disk-gauge");
    share_.placement.alone() ? stopwatch_.start() : std::this_thread::sleep_until(stopwatch_.when(0s));
    began_at_ = stopwatch_.now();
    own_cpu_at_start_ = own_cpu_seconds();
    traffic_.sample(0s, 0s);
    faults_.step();
    network_.wallets().start();
    if (!plan_.spam.empty()) spam_.emplace(plan_, stopwatch_, network_);
    if (share_.on_report) share_.on_report(report(false));
  }

  bool due(Duration& next, Duration every) const {
    if (stopwatch_.now() < next) return false;
    next = stopwatch_.now() + every;
    return true;
  }

  void read_pools_about_to_be_wiped() const {
    const Duration now = stopwatch_.now();
    for (const Fault& fault : plan_.faults.all()) {
      const Span just_before{fault.span.begin - kReadBeforeWipe, fault.span.begin};
      if (fault.kind != FaultKind::kWipe || !just_before.contains(now)) continue;
      for (const HonestNode* node : network_.honest()) {
        if (std::ranges::binary_search(fault.nodes, node->index())) node->reader().hurry();
      }
    }
  }

  // True once more waiting could not change the verdict.
  bool look() {
    network_.check_health();
    const Duration now = stopwatch_.now(), delivered = last_delivery();
    traffic_.sample(now, delivered);
    if (!share_.placement.alone() || !faults_.over() || !network_.wallets().finished()) return false;
    const Scenario::Chain& chain = plan_.scenario.chain;
    if (!plan_.spam.empty() || chain.sales > 0 || chain.reorg_chance > 0 || chain.unrelayed > 0) return false;
    if (!calm_since_) calm_since_ = now;
    return now >= std::max(*calm_since_, delivered) + kQuiet && everything_is_everywhere();
  }

  Duration last_delivery() const {
    Duration last{};
    for (const HonestNode* node : network_.honest()) {
      last = std::max(last, node->reader().inspect(std::mem_fn(&PoolHistory::last_delivery)));
    }
    return last;
  }

  bool everything_is_everywhere() {
    const std::vector<Answer>& answers = network_.wallets().answers();
    for (; nodes_complete_ < network_.honest().size(); ++nodes_complete_) {
      const bool complete =
          network_.honest()[nodes_complete_]->reader().inspect([&](const PoolHistory& pool) {
            for (std::size_t index = 0; index < answers.size(); ++index) {
              if (answers[index].acknowledged() && !pool.holds(plan_.submissions[index].tx)) return false;
            }
            return true;
          });
      if (!complete) return false;
    }
    return true;
  }

  void measure() {
    if (plan_.discovers()) discovered_.note_hops(stopwatch_.now(), network_.graph(true));
    busy_.push_back(cpu_.busy_since_last_call());
    if (share_.on_report) share_.on_report(report(false));
    for (HonestNode* node : network_.honest()) node->measure();
    if (!footprint_.begin_sample(stopwatch_.now())) return;
    for (const HonestNode* node : network_.honest())
      footprint_.add(node->index(), node->private_mib(), node->folder());
  }

  const Plan& plan_;
  const TestnetOptions& options_;
  const Share& share_;
  Stopwatch& stopwatch_;
  LocalNetwork network_;
  FaultDirector faults_;
  TrafficWindow traffic_;
  CpuGauge cpu_;
  std::optional<DiskGauge> disk_;
  Duration end_;  // stopping before it means that every deadline up to it has been met already
  Duration up_at_{}, began_at_{}, stopped_at_ = kForever;
  std::size_t unsettled_ = 0;
  double own_cpu_at_start_ = 0;
  std::optional<Duration> calm_since_;  // when the last fault was over and the last submission answered
  std::size_t nodes_complete_ = 0;
  std::vector<double> busy_;
  Discovered discovered_;
  std::map<NodeIndex, ChildProcess::Usage> usage_at_start_;
  Footprint footprint_;
  std::optional<LocalChain> chain_;
  std::optional<ShopWatch> shops_;
  std::optional<SpamWallets> spam_;
};

Record Run::record() {
  Record record{.unix_time_at_start = stopwatch_.unix_time_at_start(),
                .end = std::max(end_, stopped_at_),
                .answers = network_.wallets().answers(),
                .fault_spans = faults_.spans(),
                .traffic = traffic_.traffic(),
                .spam_answers = network_.gang().spam.answers()};
  discovered_.add_to(record, plan_);
  if (chain_) chain_->add_to(record.settlements, record.witnessed);
  if (share_.placement.alone()) {
    for (const Submission& spam : plan_.spam)
      record.spam_expiries.push_back(network_.gang().spam.raw(spam.tx).header().expiry);
  }
  if (shops_) shops_->add_to(record);
  const auto streams = std::make_shared<std::vector<std::vector<Delivery>>>(plan_.nodes.size());
  for (const HonestNode* node : network_.honest()) {
    std::vector<Delivery>& stream = (*streams)[node->index()];
    node->reader().inspect([&](const PoolHistory& pool) {
      pool.append_deliveries(stream);
      std::ranges::copy(pool.witnessed(), std::back_inserter(record.witnessed));
    });
  }
  for (const HostileNode* node : network_.gang().members) {
    std::ranges::copy(node->testimony().wrongs, std::back_inserter(record.witnessed));
  }
  if (SpyRing& spies = network_.gang().spies; spies.exists())
    record.privacy = assess_privacy(with_graph(plan_, discovered_.peers), spies.log(record), rehearse(plan_));
  record.deliveries = [streams](NodeIndex node, std::vector<Delivery>& out) {
    std::ranges::copy((*streams)[node], std::back_inserter(out));
  };
  return record;
}

Conditions Run::conditions() {
  Conditions conditions{.link_lateness = percentiles_of(network_.links().lateness()),
                        .wallet_lateness = percentiles_of(network_.wallets().lateness()),
                        .live_lag = percentiles_of(network_.live_lag()),
                        .disk_sync = percentiles_of(disk_->sync_times()),
                        .busy = busy_,
                        .watched_live = network_.watched_live(),
                        .lab_cpu_seconds = own_cpu_seconds() - own_cpu_at_start_,
                        .seconds = to_seconds(std::min(stopped_at_, stopwatch_.now()) - began_at_),
                        .footprint = footprint_};
  for (HonestNode* node : network_.honest()) {
    ChildProcess::Usage usage = node->measure();
    usage.cpu_seconds -= usage_at_start_[node->index()].cpu_seconds;
    usage.waited_seconds -= usage_at_start_[node->index()].waited_seconds;
    const bool home = plan_.nodes[node->index()].kind == NodeKind::kHome;
    (home ? conditions.home_nodes : conditions.public_nodes).push_back(usage);
  }
  if (stopped_at_ == kForever) return conditions;  // the adversaries are still at work
  for (const HostileNode* node : network_.gang().members) conditions.examined += node->testimony().examined;
  return conditions;
}

ShareReport Run::report(bool finished) {
  ShareReport report{up_at_, unsettled_, conditions(), traffic_.traffic(), faults_.spans(), finished};
  if (!finished) {
    report.conditions.footprint = {};
    return report;
  }
  if (shops_) report.shops_until = shops_->until();
  for (const HostileNode* node : network_.gang().members) {
    std::ranges::copy(node->testimony().wrongs, std::back_inserter(report.witnessed));
  }
  if (chain_ && share_.placement.index == 0) report.settlements = chain_->settlements();
  report.discovered = discovered_;
  report.sightings = network_.gang().spies.notes();
  return report;
}

}  // namespace

tl::expected<TestnetResult, std::string> run_testnet(const Plan& plan, const TestnetOptions& options,
                                                     const std::atomic<bool>& stop) try {
  Stopwatch stopwatch;
  auto run = std::make_unique<Run>(plan, options, stopwatch);
  if (!run->carry_out(stop)) return tl::unexpected<std::string>("interrupted");
  Conditions conditions = run->conditions();
  const Record record = run->record();
  run.reset();
  Result result = judge(plan, record);
  if (options.details) result.details = find_details(plan, record);
  return TestnetResult{std::move(result), std::move(conditions)};
} catch (const std::runtime_error& error) {
  return tl::unexpected<std::string>(error.what());
}

tl::expected<void, std::string> run_share(const Plan& plan, const TestnetOptions& options,
                                          Stopwatch& stopwatch, const std::atomic<bool>& stop) try {
  const auto run = std::make_unique<Run>(plan, options, stopwatch);
  if (!run->carry_out(stop)) return tl::unexpected<std::string>("interrupted");
  options.network.share.on_report(run->report(true));
  return {};
} catch (const std::runtime_error& error) {
  return tl::unexpected<std::string>(error.what());
}

}  // namespace larkspur::lab
