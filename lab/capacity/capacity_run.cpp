#include "lab/capacity/capacity_run.hpp"

#include <fmt/format.h>

#include <future>

#include "lab/capacity/busy_chain.hpp"
#include "lab/capacity/wallet_load.hpp"

namespace larkspur::lab {
namespace {

constexpr auto kPollEvery = std::chrono::milliseconds(100);
constexpr auto kColdEvery = std::chrono::seconds(5);
constexpr double kReadyWithinSeconds = 60;
// Reading a pool costs its node time, so only the first is read during a run. But entries expire.
constexpr double kReadAllPoolsFromSeconds = 1200;
// Of one client of wallets, or the lab would be the limit. A gateway holds each answer for a quarter of a
// second.
constexpr std::size_t kWalletConnections = 2048;
constexpr double kGatewayConnectionsByRate = 0.3;

double own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

auto in_background(auto work) { return std::async(std::launch::async, std::move(work)); }

class CapacityRun {
 public:
  explicit CapacityRun(const CapacityOptions& options) : options_(options), workload_(options.load) {}
  CapacityRun(const CapacityRun&) = delete;
  CapacityRun& operator=(const CapacityRun&) = delete;

  CapacityResult run() {
    raise_open_files_limit();
    start_nodes();
    feed_all();
    result_.snapshot_seconds = std::ranges::max(block_seconds_);
    // By now the first block may be old.
    chain_.make_block();
    feed_all();
    block_seconds_.clear();
    for (const Member& member : members_) {
      if (options_.shape == Shape::kAlone) break;  // it needs a peer that it has dialled to be ready
      const double give_up_at = wall_seconds() + kReadyWithinSeconds;
      for (; !member.node.get("/v1/status").at("ready").as_bool(); std::this_thread::sleep_for(kPollEvery)) {
        if (wall_seconds() > give_up_at) throw std::runtime_error("a node did not become ready");
      }
    }
    if (options_.away_seconds > 0) add_absent_node();
    for (Member& member : members_) member.at_start = member.node.usage();
    workload_.start_at(wall_seconds() + 1);
    if (absent_) absent_->come_back_at(workload_.start() + options_.away_seconds);
    send_and_drain();
    check();
    return std::move(result_);
  }

 private:
  using Shape = CapacityOptions::Shape;
  struct Member {
    Member(CapacityRun& run, std::string its_role, std::vector<std::string> flags, bool under_test)
        : node(run.options_.program, run.folder_.path() / fmt::format("node-{}", run.members_.size()),
               std::move(flags),
               under_test && run.options_.cores > 0 ? std::optional(take_cores(run.options_.cores))
                                                    : std::nullopt),
          audit(run.workload_, node, run.members_.empty()),
          figures{.role = std::move(its_role)} {}

    MeasuredNode node;
    PoolAudit audit;
    CapacityResult::Node figures;
    ChildProcess::Usage at_start;
  };

  // It dials these of the nodes before it.
  void add_node(const std::string& role, const std::vector<std::size_t>& peers, bool under_test) {
    std::vector<std::string> flags = options_.node_flags;
    if (role != "home") flags.emplace_back("--listen=127.0.0.1:0");
    // All of its wallets have one address here.
    if (role == "gateway")
      flags.insert(flags.end(), {"--public-api=127.0.0.1:0", "--public-api-rate=1000000"});
    for (const std::size_t peer : peers) flags.push_back("--connect=" + members_[peer].node.listen_address());
    members_.emplace_back(*this, role, std::move(flags), under_test);
  }

  void start_nodes() {
    if (options_.shape == Shape::kNetwork) {
      add_node("public", {}, true);
      add_node("public", {0}, true);
      add_node("public", {0, 1}, true);
      for (std::size_t home = 0; home < options_.homes; ++home) add_node("home", {0, 1, 2}, true);
    } else if (options_.shape == Shape::kRelay) {
      add_node("source", {}, false);
      add_node("public", {0}, true);
      add_node("home", {1}, false);
    } else {
      add_node(has_gateway() ? "gateway" : "public", {}, true);
      if (options_.shape != Shape::kAlone) add_node("home", {0}, false);
    }
  }

  void add_absent_node() {
    std::vector<std::string> flags = options_.node_flags;
    for (const Member& member : members_) {
      if (member.figures.role == "public" || member.figures.role == "gateway")
        flags.push_back("--connect=" + member.node.listen_address());
    }
    const auto cores = options_.cores > 0 ? std::optional(take_cores(options_.cores)) : std::nullopt;
    absent_.emplace(workload_,
                    std::make_unique<MeasuredNode>(options_.program, folder_.path() / "absent", flags, cores),
                    chain_);
  }

  void feed_all() {
    if (absent_) absent_->block_made(*chain_.block_at(chain_.height()));
    const double made_at = wall_seconds();
    std::vector<std::future<double>> posts;
    for (Member& member : members_) {
      posts.push_back(in_background([&] {
        while (!member.node.feed(chain_)) std::this_thread::sleep_for(kPollEvery);
        member.audit.block_taken(made_at);
        return wall_seconds() - made_at;
      }));
    }
    for (auto& post : posts) block_seconds_.push_back(post.get());
  }

  // A node that is slow to take a block holds up the next, which is then larger.
  void make_blocks(const std::stop_token& stop) {
    for (double due = workload_.start(); !stop.stop_requested();) {
      sleep_until_wall(due = std::max(due + options_.block_seconds, wall_seconds()));
      chain_.make_block();
      feed_all();
      chain_.block_taken();
    }
  }

  void watch_nodes(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollEvery)) {
      for (Member& member : members_) {
        double& most = member.figures.most_private_mib;
        most = std::max(most, member.node.usage().private_mib);
        if (&member == &members_.front() || options_.load.seconds > kReadAllPoolsFromSeconds)
          member.audit.read_on();
      }
    }
  }

  void keep_cold(const std::stop_token& stop) {
    for (; options_.cold && !stop.stop_requested(); std::this_thread::sleep_for(kColdEvery)) {
      for (Member& member : members_) {
        double& most = member.figures.most_cached_mib;
        most = std::max(most, static_cast<double>(member.node.drop_cached_files()) / (1 << 20));
      }
    }
  }

  bool has_stand_ins() const { return options_.shape == Shape::kRelay || options_.shape == Shape::kAlone; }
  bool has_gateway() const { return options_.shape == Shape::kGateway; }
  std::uint16_t wallets_port(std::size_t member) const {
    return has_gateway() ? members_[member].node.gateway_port() : members_[member].node.api_port();
  }

  void send() {
    if (has_stand_ins())
      return push_from_peers(workload_, members_[0].node.listen_address(), options_.drain_seconds);
    const auto nodes = static_cast<std::uint32_t>(options_.shape == Shape::kNetwork ? members_.size() : 1);
    const bool batches = !options_.one_at_a_time && !has_gateway();
    // One thread posts only so many.
    const std::uint32_t clients = batches ? nodes : 3 * nodes;
    const double for_gateway = has_gateway() ? kGatewayConnectionsByRate * options_.load.rate / clients : 0;
    const std::size_t connections = std::max(kWalletConnections, static_cast<std::size_t>(for_gateway));
    std::vector<std::future<std::map<std::string, std::size_t>>> wallets;
    for (std::uint32_t number = 0; number < clients; ++number) {
      const WalletLoad load{wallets_port(number % nodes), number, clients, connections, batches};
      wallets.push_back(in_background([this, load] { return send_from_wallets(workload_, load); }));
    }
    for (auto& wallet : wallets) {
      for (const auto& [code, count] : wallet.get()) result_.refused[code] += count;
    }
  }

  void send_and_drain() {
    const std::stop_source stop;
    auto blocks = in_background([&] { make_blocks(stop.get_token()); });
    auto watching = in_background([&] { watch_nodes(stop.get_token()); });
    auto cooling = in_background([&] { keep_cold(stop.get_token()); });
    const std::size_t stand_ins = has_stand_ins() ? options_.peers - 2 : 0;
    const MeasuredNode& relay = members_[options_.shape == Shape::kRelay ? 1 : 0].node;
    auto listening = in_background(
        [&] { return listen_as_peers(workload_, relay.listen_address(), stand_ins, stop.get_token()); });
    const double cpu_before = own_cpu_seconds();
    auto asking = in_background(
        [&] { return ask_from_wallets(workload_, {wallets_port(0), has_gateway(), options_.questions}); });
    auto sending = in_background([&] { send(); });
    // Waiting throws nothing, so the other threads are always told to stop.
    sending.wait();
    asking.wait();
    result_.lab_cores = (own_cpu_seconds() - cpu_before) / (wall_seconds() - workload_.start());
    std::this_thread::sleep_for(std::chrono::seconds(2));
    stop.request_stop();
    for (auto* work : {&sending, &blocks, &watching, &cooling}) work->get();
    if (const Listened listened = listening.get(); stand_ins > 0) result_.stand_ins = listened;
    if (const QuestionFigures answered = asking.get(); options_.questions > 0) result_.questions = answered;

    for (Member& member : members_) {
      const ChildProcess::Usage usage = member.node.usage();
      member.figures.main_thread_us = 1e6 * (usage.main_thread_seconds - member.at_start.main_thread_seconds);
      member.figures.other_threads_us =
          1e6 * (usage.cpu_seconds - member.at_start.cpu_seconds) - member.figures.main_thread_us;
      member.figures.written_bytes = usage.written_bytes - member.at_start.written_bytes;
    }
    const double give_up_at = wall_seconds() + options_.drain_seconds;
    for (Member& member : members_) {
      while (member.audit.read_on(), !member.audit.has_all_acknowledged() && wall_seconds() < give_up_at)
        std::this_thread::sleep_for(kPollEvery);
    }
  }

  void check() {
    chain_.make_block();
    feed_all();
    for (Member& member : members_) member.audit.check_states();
    if (absent_) result_.returned = absent_->finish();
    if (options_.restart) {
      if (options_.cold) members_.front().node.drop_cached_files();
      const double killed_at = wall_seconds();
      members_.front().node.restart();
      result_.restart_seconds = wall_seconds() - killed_at;
      members_.front().audit.check_states();
    }

    std::vector<double> answer_seconds, from_first_try;
    for (Workload::Index index = 0; index < workload_.size(); ++index) {
      const Workload::Entry& entry = workload_[index];
      answer_seconds.push_back(entry.answered_at - workload_.due_at(index));
      double everywhere = 0;
      for (const Member& member : members_) everywhere = std::max(everywhere, member.audit.had_at(index));
      from_first_try.push_back(everywhere - workload_.due_at(index));
      if (entry.stage != Workload::Stage::kAcknowledged) {
        result_.refused_payers.insert(entry.payer);
        continue;
      }
      result_.unexcused.add(std::isfinite(everywhere) ? from_seconds(everywhere - entry.answered_at)
                                                      : kForever);
      ++result_.acknowledged;
      result_.confirmed += entry.confirmed_in != 0 ? 1 : 0;
      const auto in_time = [&](const Member& member) { return member.audit.was_in_time(index); };
      result_.in_time_everywhere += std::ranges::all_of(members_, in_time) ? 1 : 0;
    }
    result_.sent = workload_.size();
    result_.from_first_try = Percentiles::of(std::move(from_first_try));
    if (!has_stand_ins()) result_.answer_seconds = Percentiles::of(std::move(answer_seconds));
    result_.block_seconds = Percentiles::of(block_seconds_);
    for (const Member& member : members_) {
      CapacityResult::Node& node = result_.nodes.emplace_back(member.figures);
      node.pool = member.audit.verdict();
      result_.by_block_only.deliveries += node.pool.by_block_only;
      result_.by_block_only.at_healthy_nodes += node.pool.by_block_only;
      result_.by_block_only.of += result_.acknowledged - node.pool.missing;
      node.disk_mib = static_cast<double>(member.node.disk_bytes()) / (1 << 20);
      for (double* total : {&node.main_thread_us, &node.other_threads_us, &node.written_bytes})
        *total /= static_cast<double>(std::max<std::size_t>(result_.acknowledged, 1));
    }
  }

  const CapacityOptions& options_;
  Workload workload_;
  BusyChain chain_{workload_, options_.confirm_after_seconds};
  ScratchFolder folder_;
  std::deque<Member> members_;
  std::optional<AbsentNode> absent_;
  std::vector<double> block_seconds_;
  CapacityResult result_;
};

}  // namespace

bool CapacityResult::kept_promises() const {
  return in_time_everywhere == acknowledged && !by_block_only.too_many() && !refused.contains(kWrongAnswer) &&
         (!stand_ins || stand_ins->wrong == 0) && (!questions || questions->wrong == 0) &&
         (!returned || returned->wrong == 0) &&
         std::ranges::all_of(nodes, [](const Node& node) { return node.pool.wrong == 0; });
}

CapacityResult measure_capacity(const CapacityOptions& options) { return CapacityRun(options).run(); }

}  // namespace larkspur::lab
