#include "lab/demo/live_network.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <ranges>

#include "cli/wallet_file.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/report/shell_word.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMarkEvery = 1s;
constexpr Duration kLargestClockJump = 2s;
constexpr const char* kWallet = "demo.wallet";

// Nodes stamp entries by the wall clock, so after a jump every one would look late or early.
void check_wall_clock(const Stopwatch& stopwatch) {
  const auto wall = [] { return std::chrono::system_clock::now().time_since_epoch(); };
  const auto before = wall();
  const Duration expected = stopwatch.unix_time_at_start() + stopwatch.now();
  if (before > expected + kLargestClockJump || wall() < expected - kLargestClockJump)
    throw std::runtime_error(
        "this machine has slept or its clock was set, so the demo can't go on; start it again");
}

}  // namespace

LiveNetwork::LiveNetwork(const Plan& plan, LocalNetwork::Options options, asio::io_context& loop)
    : plan_(plan),
      loop_(loop),
      programs_(options.programs),
      logbook_(plan),
      network_(plan, watching_every_pool(std::move(options)), stopwatch_),
      switchboard_(plan, network_, stopwatch_, logbook_),
      payers_(plan, loop, stopwatch_, switchboard_, logbook_),
      scorekeeper_(logbook_) {
  const auto wallet = create_wallet(network_.folder() / kWallet);
  if (!wallet) throw std::runtime_error(wallet.error());
  payee_ = to_hex(wallet->public_key());
}

LocalNetwork::Options LiveNetwork::watching_every_pool(LocalNetwork::Options options) {
  options.watched_live = plan_.nodes.size();
  options.on_delivery = [this](NodeIndex node, const TxId& id, Duration at) {
    asio::post(loop_, [=, this] { logbook_.delivered(id, node, at); });
  };
  return options;
}

bool LiveNetwork::start(const std::atomic<bool>& give_up) {
  if (!network_.settle(give_up)) return false;
  stopwatch_.start();
  cpu_.busy_since_last_call();
  mark(0s);
  return true;
}

void LiveNetwork::step() {
  check_wall_clock(stopwatch_);
  switchboard_.step();
  payers_.step();
  const Duration now = stopwatch_.now();
  if (now >= next_mark_) {
    mark(now);
    network_.check_health();
    machine_busy_ += (cpu_.busy_since_last_call() - machine_busy_) / 4;
    for (const HonestNode* node : network_.honest())
      node->reader().forget_before(now - Scorekeeper::kRemembers);
  }
  // An entry that takes longer to show is a violation in itself.
  const Duration watched_until = now - PoolHistory::kToleratedWithin;
  if (scorekeeper_.wants_more(watched_until)) judge(watched_until, std::min(now, oldest_on_its_way()));
}

void LiveNetwork::mark(Duration at) {
  std::vector<Traffic> totals;
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    const auto [sent, received] = network_.links().traffic(node);
    totals.push_back({sent, received});
  }
  logbook_.mark(at, std::move(totals));
  next_mark_ = at + kMarkEvery;
}

Duration LiveNetwork::oldest_on_its_way() const {
  Duration oldest = kForever;
  for (const Trace* trace : logbook_.all_sent() | std::views::reverse) {
    if (trace->began() < now() - kReach99Limit) break;
    if (trace->answer.refusal.empty() && !switchboard_.has_spread(*trace)) oldest = trace->began();
  }
  return oldest;
}

void LiveNetwork::judge(Duration watched_until, Duration settled_until) {
  Scorekeeper::Progress progress{stopwatch_.unix_time_at_start(), watched_until, settled_until};
  for (const HonestNode* node : network_.honest()) {
    node->reader().inspect([&](const PoolHistory& pool) {
      std::ranges::copy(pool.witnessed(), std::back_inserter(progress.witnessed));
    });
  }
  scorekeeper_.begin(std::move(progress));
}

Result LiveNetwork::conclude() {
  const Duration stopped = now();
  mark(stopped);
  network_.stop_observing();
  loop_.poll();
  // With everything everywhere, each deadline that is still ahead has been met already.
  const bool everywhere = std::ranges::all_of(logbook_.all_sent(), [&](const Trace* trace) {
    return trace->pools == plan_.nodes.size() || !trace->answer.refusal.empty();
  });
  judge(everywhere ? stopped + kReachAllLimit : stopped, stopped);
  scorekeeper_.finish();
  return standing().whole;
}

std::optional<NodeIndex> LiveNetwork::wallet_node() const {
  for (auto node = static_cast<NodeIndex>(plan_.nodes.size()); node-- > 0;) {
    if (switchboard_.condition(node) == Condition::kRunning) return node;
  }
  return std::nullopt;
}

std::string LiveNetwork::pay_command() const {
  const auto node = wallet_node();
  if (!node) return "";
  return fmt::format("{} wallet pay {} 25 --wallet {} --api 127.0.0.1:{} --wait",
                     shell_word(programs_ / "larkspur"), payee_, shell_word(network_.folder() / kWallet),
                     switchboard_.api_port(*node));
}

}  // namespace larkspur::lab
