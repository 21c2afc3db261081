#include "lab/testnet/nodes/local_network.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::chrono::seconds kSettlesWithin = 60s;
constexpr std::chrono::seconds kReadsWithin = 30s;
// For what nodes agree on just after they connect, such as who feeds whom.
constexpr Duration kRestAfterSettling = 1s;
constexpr double kBytesInMbit = 1e6 / 8;

// Enough that each thread sleeps most of the time, and so is woken promptly on a busy machine.
std::size_t link_threads() { return std::clamp<std::size_t>(usable_cores() / 2, 1, 16); }
std::size_t client_threads() { return std::clamp<std::size_t>(usable_cores() / 4, 1, 8); }

void make_room_for(const Plan& plan, const Placement& placement) {
  if (!LinkEmulator::has_addresses_for(plan.nodes.size(), placement, plan.discovers())) {
    throw std::runtime_error(
        fmt::format("{} nodes are too many for real processes on {}; use `sim`, more machines, or --set "
                    "network.public=10 --set network.home=60",
                    plan.nodes.size(), placement.alone() ? "one machine" : "so few machines"));
  }
  rlim_t needed = 2 * ApiClient::kMostConnections + 6 * placement.machines.size();
  for (NodeIndex index = 0; index < plan.nodes.size(); ++index) {
    const NodePlan& node = plan.nodes[index];
    if (plan.supernode && (placement.here(index) || placement.here(*plan.supernode))) needed += 3;
    if (plan.censor && node.kind == NodeKind::kPublic &&
        (placement.here(index) || placement.here(*plan.censor)))
      needed += 3 * rlim_t{plan.scenario.network.max_inbound};
    for (const auto peers : {node.linked(), std::span(node.hops)}) {
      for (const NodeIndex peer : peers)
        needed += (placement.here(index) ? 1 : 0) + (placement.here(peer) ? 1 : 0);
    }
    if (placement.here(index)) needed += node.honest() ? 4 : 12 + 3 * node.links;
  }
  if (const std::size_t allowed = raise_open_files_limit(); allowed < needed) {
    throw std::runtime_error(
        fmt::format("this network needs {} open files, and `ulimit -Hn` allows {}", needed, allowed));
  }
}

LinkEmulator::Shape shape_of(const Plan& plan, const Placement& placement, const Stopwatch& stopwatch) {
  make_room_for(plan, placement);
  LinkEmulator::Shape shape{.latency = [&plan](NodeIndex a, NodeIndex b) { return plan.latency(a, b); },
                            .jitter = plan.scenario.network.jitter,
                            .seed = plan.scenario.seed,
                            .placement = placement,
                            .zero = stopwatch.when(0s)};
  if (plan.discovers() && !placement.alone()) shape.port = placement.machines[0].port() + 1;
  for (const NodePlan& node : plan.nodes) {
    shape.hosts.push_back({node.mbit.down_mbit * kBytesInMbit, node.mbit.up_mbit * kBytesInMbit,
                           node.behaviour.role != Role::kSupernode});
  }
  return shape;
}

}  // namespace

LocalNetwork::LocalNetwork(const Plan& plan, const Options& options, const Stopwatch& stopwatch)
    : plan_(plan),
      stopwatch_(stopwatch),
      share_(options.share),
      links_(shape_of(plan, share_.placement, stopwatch), link_threads()),
      sent_(plan.transactions()),
      workers_(client_threads(), "wallets"),
      reading_workers_(client_threads(), "readers"),
      wallets_(plan, stopwatch, sent_, share_, workers_),
      status_client_(workers_.next()),
      reading_{plan, stopwatch, sent_, share_, live_lag_, options.on_delivery},
      site_{plan, options.programs, {}, links_, wallets_, share_.rejoins},
      gang_{plan, stopwatch, sent_, links_, options.on_overheard} {
  const char* shim = fs::exists(options.programs / kShimmedNode) ? kShimmedNode : kShim;
  for (const fs::path& program : {node_program(plan, options.programs), options.programs / shim}) {
    if (!fs::exists(program)) throw std::runtime_error(program.string() + " is missing; run `make`");
  }
  if (options.keep) fs::create_directories(*options.keep);
  if (options.keep && !share_.rejoins && !fs::is_empty(*options.keep))
    throw std::runtime_error(options.keep->string() + " is not empty");
  site_.folder = options.keep ? fs::absolute(*options.keep) : scratch_.emplace().path();
  write_node_configuration(site_);
  add_members(options.watched_live);
  if (!share_.placement.alone())
    wallets_.lay_in_stock(share_.stock.empty() ? site_.folder / "payments" : share_.stock);
}

void LocalNetwork::add_members(std::size_t watched_live) {
  std::size_t honest = 0;
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    honest += share_.placement.here(node) && plan_.nodes[node].honest() ? 1 : 0;
  }
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    if (!share_.placement.here(node)) {
      members_.push_back(std::make_unique<Elsewhere>());
      continue;
    }
    // A refused dial would move a node on to its backups, so dials wait until the public nodes listen.
    links_.set_power(node, false);
    if (!plan_.nodes[node].honest()) {
      members_.push_back(
          std::make_unique<HostileNode>(gang_, node, site_.folder / fmt::format("adversary-{}", node)));
      continue;
    }
    const bool live = watched_live > 0 && watched_live_ * honest <= honest_.size() * watched_live;
    watched_live_ += live ? 1 : 0;
    auto member = std::make_unique<HonestNode>(
        site_, node, readers_.emplace_back(reading_, node, reading_workers_.next(), live));
    honest_.push_back(member.get());
    members_.push_back(std::move(member));
  }
}

LocalNetwork::~LocalNetwork() { stop_threads(); }

void LocalNetwork::stop_threads() {
  workers_.stop();
  reading_workers_.stop();
  for (HostileNode* node : gang_.members) node->pause();
}

void LocalNetwork::start(NodeKind kind) {
  for (NodeIndex node = 0; node < members_.size(); ++node) {
    if (plan_.nodes[node].kind == kind) members_[node]->run();
  }
  for (NodeIndex node = 0; node < members_.size(); ++node) {
    while (plan_.nodes[node].kind == kind && !members_[node]->poll_up()) std::this_thread::sleep_for(2ms);
  }
}

void LocalNetwork::start_public_nodes() {
  start(NodeKind::kPublic);
  for (NodeIndex node = 0; node < members_.size(); ++node) links_.set_power(node, true);
}

bool LocalNetwork::start_on_time(const std::atomic<bool>& give_up) {
  const auto wait_until = [&](Duration time) {
    while (!give_up && stopwatch_.now() < time) std::this_thread::sleep_for(5ms);
    return !give_up;
  };
  if (!wait_until(share_.nodes_start)) return false;
  start_public_nodes();
  // Home nodes follow a machine at a time, which spreads their handshakes at the public nodes.
  const Placement& placement = share_.placement;
  const double turn = static_cast<double>(placement.index) / static_cast<double>(placement.machines.size());
  if (!wait_until(from_seconds(to_seconds(share_.nodes_start) * (0.9 - 0.2 * turn)))) return false;
  start(NodeKind::kHome);
  return true;
}

std::size_t LocalNetwork::count_unsettled(const std::atomic<bool>& give_up) {
  std::vector<HonestNode*> unsettled = honest_;
  // A question may take a second, and the wallets must not start late.
  const auto may_ask = [&] { return stopwatch_.now() < -kRestAfterSettling; };
  while (!give_up && may_ask()) {
    check_health();
    std::erase_if(unsettled, [&](const HonestNode* node) { return may_ask() && !why_unsettled(*node); });
    if (unsettled.empty()) formed_after_ = std::min(formed_after_, stopwatch_.now() - share_.nodes_start);
    std::this_thread::sleep_for(200ms);
  }
  return unsettled.size();
}

bool LocalNetwork::settle(const std::atomic<bool>& give_up) {
  start_public_nodes();
  const auto started = Clock::now();
  start(NodeKind::kHome);
  if (plan_.discovers()) return form(give_up, started);

  const auto deadline = Clock::now() + kSettlesWithin;
  for (const HonestNode* node : honest_) {
    while (const auto why = why_unsettled(*node)) {
      if (give_up) return false;
      check_health();
      if (Clock::now() > deadline)
        node->fail(fmt::format("had not settled after {} s: {}", kSettlesWithin.count(), *why));
      std::this_thread::sleep_for(50ms);
    }
  }
  std::this_thread::sleep_for(kRestAfterSettling);
  return !give_up;
}

bool LocalNetwork::form(const std::atomic<bool>& give_up, Clock::time_point started) {
  while (!give_up && Clock::now() < started + from_seconds(plan_.scenario.discovery.forming)) {
    check_health();
    if (formed_after_ == kForever && is_formed(plan_, graph()))
      formed_after_ = std::chrono::duration_cast<Duration>(Clock::now() - started);
    std::this_thread::sleep_for(500ms);
  }
  return !give_up;
}

Graph LocalNetwork::graph(bool quiet) {
  Graph graph(plan_.network_size());
  for (const HostileNode* node : gang_.members) {
    if (!quiet && node->index() < graph.size()) graph[node->index()] = node->outbound();
  }
  std::map<NodeIndex, std::future<std::string>> answers;
  for (HonestNode* node : honest_) {
    if (node->poll_up()) answers[node->index()] = ask(*node, "/v1/peers");
  }
  const auto deadline = Clock::now() + 2s;
  for (auto& [node, answer] : answers) {
    if (answer.wait_until(deadline) != std::future_status::ready) continue;
    ErrorCode error;
    const boost::json::value table = boost::json::parse(answer.get(), error);
    if (error) continue;
    for (const boost::json::value& peer : table.at(quiet ? "quiet_links" : "peers").as_array()) {
      if (quiet ? peer.as_object().contains("reserve") : peer.at("direction") != "outbound") continue;
      graph[node].push_back(links_.host_at(Address::parse(peer.at("address").as_string()).value()));
    }
  }
  return graph;
}

std::future<std::string> LocalNetwork::ask(const HonestNode& node, const char* target) {
  const auto promise = std::make_shared<std::promise<std::string>>();
  std::future<std::string> answer = promise->get_future();
  asio::post(status_client_.loop(), [this, promise, target, port = node.api_port()] {
    status_client_.get(port, target, [promise](const std::optional<ApiClient::Reply>& reply) {
      promise->set_value(reply ? reply->body : "no answer");
    });
  });
  return answer;
}

std::optional<std::string> LocalNetwork::why_unsettled(const HonestNode& node) {
  std::future<std::string> answer = ask(node, "/v1/status");
  const std::string body = answer.wait_for(1s) == std::future_status::ready ? answer.get() : "no answer";
  const NodePlan& plan = plan_.nodes[node.index()];
  // A flooder gets itself dropped, and a small network may have no backup for its slot.
  const auto lasts = [&](NodeIndex peer) { return plan_.nodes[peer].behaviour.role != Role::kFlooder; };
  const std::size_t wanted =
      plan_.discovers() ? std::min<std::size_t>(plan.links, plan_.peer_slots(node.index())) : plan.links;
  const auto links = std::min<std::size_t>(wanted, std::ranges::count_if(plan.connect, lasts));
  try {
    const boost::json::value status = boost::json::parse(body);
    const bool linked = status.at("peers").at("outbound").to_number<unsigned>() >= links;
    // A node that is to have no peers never gets ready.
    if (linked && (links == 0 || status.at("ready").as_bool())) return std::nullopt;
  } catch (const std::exception&) {
    return "GET /v1/status gave " + body;
  }
  return fmt::format("it is to have {} outbound links, and its status is {}", links, body);
}

void LocalNetwork::check_health() {
  for (const auto& member : members_) member->poll_up();
  for (const HonestNode* node : honest_) {
    if (const auto complaint = node->reader().complaint()) node->fail(*complaint);
  }
  if (links_.failures() > 0)
    throw std::runtime_error("the link emulator ran out of sockets; see `ulimit -Hn`");
}

void LocalNetwork::stop_observing() {
  const Duration now = stopwatch_.now();
  for (PoolReader& reader : readers_) reader.hurry();
  for (HonestNode* node : honest_) {
    while (node->poll_up() && node->reader().read_through() < now) {
      check_health();
      if (stopwatch_.now() > now + kReadsWithin) node->fail("does not let its pool be read");
      std::this_thread::sleep_for(5ms);
    }
  }
  check_health();
  stop_threads();
}

}  // namespace larkspur::lab
