#include "lab/testnet/nodes/honest_node.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iomanip>

#include "lab/testnet/shim/synced_disk.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kStartsWithin{30};
constexpr std::size_t kLogLinesShown = 20;
constexpr const char* kConfiguration = "node.toml";
constexpr const char* kApiAddress = "api.address";
constexpr const char* kListenAddress = "listen.address";

std::optional<std::uint16_t> port_in(const fs::path& file) {
  std::ifstream address(file);
  std::uint16_t port = 0;
  return address.ignore(64, ':') >> port ? std::optional(port) : std::nullopt;
}

}  // namespace

fs::path node_program(const Plan& plan, const fs::path& programs) {
  if (make_settings(plan.scenario.protocol_keys())) return programs / "larkspur";
  return programs / (fs::exists(programs / kShimmedNode) ? kShimmedNode : "larkspur-baseline");
}

void write_node_configuration(const HonestNode::Site& site) {
  std::ofstream file(site.folder / kConfiguration);
  file << "[protocol]\n";
  for (const auto& [key, value] : site.plan.scenario.protocol_keys()) {
    file << key << " = " << std::quoted(value) << '\n';
  }
}

HonestNode::HonestNode(const Site& site, NodeIndex node, PoolReader& reader)
    : site_(site),
      node_(node),
      reader_(reader),
      data_(site.folder / fmt::format("node-{}", node)),
      may_lose_power_(std::ranges::any_of(site.plan.faults.of(node), [&](std::uint32_t fault) {
        return site.plan.faults.all()[fault].kind == FaultKind::kPowerLoss;
      })) {
  disk_is_blank_ = !site.has_disks || !fs::exists(data_);
  if (!disk_is_blank_ && may_lose_power_) SyncedDisk(data_).sync_everything();
}

ChildProcess::Command HonestNode::command() const {
  const NodePlan& plan = site_.plan.nodes[node_];
  const Scenario::Network& network = site_.plan.scenario.network;
  ChildProcess::Command command{.arguments = {node_program(site_.plan, site_.programs), "node"},
                                .log = data_.string() + ".log",
                                .kind = plan.kind};
  const auto flag = [&](const char* name, std::string value) {
    command.arguments.emplace_back(name);
    command.arguments.push_back(std::move(value));
  };
  flag("--data", data_);
  flag("--config", site_.folder / kConfiguration);
  flag("--network", "test");
  flag("--api", "127.0.0.1:0");
  flag("--pool-mb", fmt::format("{}", network.pool_mb));
  flag("--outbound", std::to_string(site_.plan.discovers() ? network.outbound : plan.links));
  if (site_.plan.settings.chain_ledger) flag("--ledger", "chain");
  if (site_.plan.is_maker(node_)) flag("--make-blocks", std::to_string(site_.plan.maker_bytes()));
  if (plan.kind == NodeKind::kPublic) {
    flag("--listen", site_.links.listen_address(node_).text());
    flag("--max-inbound", std::to_string(network.max_inbound));
  }
  if (site_.plan.discovers()) {
    flag("--dial-from", LinkEmulator::source(node_).to_string());
    if (plan.kind == NodeKind::kPublic) flag("--advertise", site_.links.public_address(node_).text());
    for (const NodeIndex seed : was_killed_ ? site_.plan.later_seeds : site_.plan.seeds)
      flag("--seed-node", site_.links.public_address(seed).text());
  } else {
    for (const NodeIndex peer : plan.connect) flag("--connect", site_.links.route(node_, peer).text());
    for (const NodeIndex hop : plan.hops) flag("--quiet-hop", site_.links.route(node_, hop).text());
  }
  if (site_.plan.supernode) flag("--dial-as-inbound", site_.links.route(node_, *site_.plan.supernode).text());

  if (may_lose_power_ || plan.clock_skew != Duration::zero()) {
    command.environment = {
        fmt::format("LARKSPUR_SHIM_SKEW_MS={}", plan.clock_skew / std::chrono::milliseconds(1)),
        "ASAN_OPTIONS=verify_asan_link_order=0"};  // a sanitized node otherwise refuses any preloaded library
    if (fs::exists(site_.programs / kShimmedNode)) {
      command.arguments[0] = site_.programs / kShimmedNode;
    } else {
      command.environment.push_back("LD_PRELOAD=" + (site_.programs / kShim).string());
    }
    if (may_lose_power_) command.environment.push_back("LARKSPUR_SHIM_FOLDER=" + data_.string());
  }
  return command;
}

void HonestNode::prepare_disk() {
  if (disk_is_blank_) {
    fs::remove_all(data_);
    fs::create_directory(data_);
    if (may_lose_power_) SyncedDisk(data_).sync_everything();
  } else if (disk_lost_power_) {
    SyncedDisk(data_).lose_power();
  }
  disk_is_blank_ = disk_lost_power_ = false;
  fs::remove(data_ / kApiAddress);
  fs::remove(data_ / kListenAddress);
}

void HonestNode::run() {
  if (state_ == NodeState::kDown) {
    process_.reset();
    prepare_disk();
    process_.emplace(command());
  } else if (state_ == NodeState::kPaused) {
    process_->signal(SIGCONT);
    if (api_port_ != 0) announce();
  }
  state_ = NodeState::kRunning;
  running_since_ = Clock::now();
}

void HonestNode::pause() {
  if (state_ != NodeState::kRunning) return;
  state_ = NodeState::kPaused;
  site_.wallets.set_port(node_, 0);
  reader_.paused();
  process_->signal(SIGSTOP);
}

void HonestNode::kill(FaultKind kind) {
  if (state_ != NodeState::kDown) {
    poll_up();  // so that the kill can't hide an earlier death
    earlier_ = measure();
    site_.wallets.set_port(node_, 0);
    site_.links.set_port(node_, std::nullopt);
    process_->signal(SIGKILL);
  }
  state_ = NodeState::kDown;
  api_port_ = 0;
  reader_.killed(kind == FaultKind::kWipe);
  was_killed_ = true;
  disk_is_blank_ |= kind == FaultKind::kWipe;
  disk_lost_power_ |= kind == FaultKind::kPowerLoss;
}

bool HonestNode::poll_up() {
  if (state_ == NodeState::kDown) return false;
  if (const auto ending = process_->ending()) fail(*ending + ", unasked");
  if (state_ == NodeState::kPaused) return false;
  if (api_port_ != 0) return true;

  const auto api = port_in(data_ / kApiAddress);
  const auto listens = port_in(data_ / kListenAddress);
  if (!api || (!listens && site_.plan.nodes[node_].kind == NodeKind::kPublic)) {
    if (Clock::now() - running_since_ > kStartsWithin)
      fail(fmt::format("took over {} s to start", kStartsWithin.count()));
    return false;
  }
  api_port_ = *api;
  site_.links.set_port(node_, listens);
  announce();
  return true;
}

void HonestNode::announce() {
  site_.wallets.set_port(node_, api_port_);
  reader_.running(api_port_);
}

ChildProcess::Usage HonestNode::measure() {
  const auto usage = state_ == NodeState::kDown ? ChildProcess::Usage{} : process_->usage();
  earlier_.private_mib = std::max(earlier_.private_mib, usage.private_mib);
  return {.cpu_seconds = earlier_.cpu_seconds + usage.cpu_seconds,
          .waited_seconds = earlier_.waited_seconds + usage.waited_seconds,
          .private_mib = earlier_.private_mib};
}

double HonestNode::private_mib() const {
  return state_ == NodeState::kDown ? 0 : process_->usage().private_mib;
}

void HonestNode::fail(const std::string& what) const {
  std::deque<std::string> lines;
  std::ifstream log(data_.string() + ".log");
  for (std::string line; std::getline(log, line);) {
    lines.push_back("\n  " + line);
    if (lines.size() > kLogLinesShown) lines.pop_front();
  }
  throw std::runtime_error(fmt::format("node {} {}. Its log ends:{}", node_, what, fmt::join(lines, "")));
}

}  // namespace larkspur::lab
