#include "lab/demo/live_network.hpp"

#include <fmt/format.h>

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
constexpr std::uint64_t kOpeningBalance = 1'000'000'000'000;

// Nodes stamp entries by the wall clock, so after a jump every one would look late or early.
void check_wall_clock(const Stopwatch& stopwatch) {
  const auto wall = [] { return std::chrono::system_clock::now().time_since_epoch(); };
  const auto before = wall();
  const Duration expected = stopwatch.unix_time_at_start() + stopwatch.now();
  if (before > expected + kLargestClockJump || wall() < expected - kLargestClockJump)
    throw std::runtime_error(
        "this machine has slept or its clock was set, so the demo can't go on; start it again");
}

// The last public nodes, since those stay with the chain in a split.
Plan plan_with_makers(const Scenario& scenario) {
  Plan plan = make_plan(scenario);
  for (NodeIndex node = scenario.network.public_nodes;
       node-- > 0 && plan.makers.size() < scenario.chain.makers;) {
    if (plan.nodes[node].honest()) plan.makers.insert(plan.makers.begin(), node);
  }
  return plan;
}

Plan plan_without_stem(Scenario scenario) {
  scenario.protocol["design"] = "no-stem";
  return make_plan(scenario);
}

PublicKey make_wallet(const std::filesystem::path& file) {
  const auto wallet = create_wallet(file);
  if (!wallet) throw std::runtime_error(wallet.error());
  return wallet->public_key();
}

}  // namespace

LiveNetwork::LiveNetwork(const Scenario& scenario, const LocalNetwork::Options& options,
                         asio::io_context& loop)
    : loop_(loop),
      programs_(options.programs),
      with_stem_(plan_with_makers(scenario), options, stopwatch_, loop),
      without_stem_(plan_without_stem(scenario), {.programs = programs_}, stopwatch_, loop),
      payers_(with_stem_, without_stem_, loop, stopwatch_),
      till_(with_stem_, loop, stopwatch_),
      scorekeeper_(with_stem_.logbook),
      wallet_key_(make_wallet(with_stem_.nodes.folder() / kWallet)),
      chain_(loop, first_balances(), {}, {.bytes = plan().maker_bytes(), .makers = plan().makers.size()}) {
  chain_.on_block = [this](const MadeBlock& block) {
    for (const RawTx& payment : block.transactions) with_stem_.logbook.confirmed(payment.id(), block.height);
    till_.block_made(block);
  };
}

Balances LiveNetwork::first_balances() const {
  Balances balances{{wallet_key_, kOpeningBalance}};
  for (const PublicKey& key : payers_.keys()) balances[key] = kOpeningBalance;
  for (const PublicKey& key : till_.customers()) balances[key] = kOpeningBalance;
  return balances;
}

bool LiveNetwork::start(const std::atomic<bool>& give_up) {
  if (!with_stem_.nodes.settle(give_up) || !without_stem_.nodes.settle(give_up)) return false;
  stopwatch_.start();
  cpu_.busy_since_last_call();
  mark(0s);
  return true;
}

void LiveNetwork::step() {
  check_wall_clock(stopwatch_);
  with_stem_.fault_panel.step();
  without_stem_.fault_panel.step();
  without_stem_.fault_panel.imitate(with_stem_.fault_panel);
  payers_.step();
  step_chain();
  till_.step(listed_makers());
  const Duration now = stopwatch_.now();
  if (now >= next_mark_) {
    mark(now);
    with_stem_.nodes.check_health();
    without_stem_.nodes.check_health();
    machine_busy_ += (cpu_.busy_since_last_call() - machine_busy_) / 4;
  }
  // An entry that takes longer to show is a violation in itself.
  const Duration watched_until = now - PoolHistory::kToleratedWithin;
  if (scorekeeper_.wants_more(watched_until)) judge(watched_until, std::min(now, oldest_on_its_way()));
}

// The chain is on one side of a split, and a node that is cut off hears of no blocks.
void LiveNetwork::step_chain() {
  std::vector<LiveChain::Node> nodes;
  std::vector<HonestNode*> makers_first = with_stem_.nodes.honest();
  std::ranges::stable_partition(makers_first,
                                [&](const HonestNode* node) { return plan().is_maker(node->index()); });
  for (const HonestNode* node : makers_first) {
    const bool in_touch = fault_panel().side(node->index()) == 0;
    nodes.push_back({{in_touch ? fault_panel().api_port(node->index()) : std::uint16_t{0}, node->folder()}});
  }
  chain_.step(nodes);
}

std::map<MakerKey, NodeIndex> LiveNetwork::listed_makers() const {
  std::map<MakerKey, NodeIndex> makers;
  for (std::size_t seat = 0; seat < plan().makers.size(); ++seat) {
    if (const auto key = chain_.listed_key(seat)) makers[*key] = plan().makers[seat];
  }
  return makers;
}

void LiveNetwork::mark(Duration at) {
  const Duration oldest = at - Scorekeeper::kRemembers;
  with_stem_.mark(at, oldest);
  without_stem_.mark(at, oldest);
  // The scorekeeper does this for the logbook that it judges.
  without_stem_.logbook.forget_before(without_stem_.logbook.mark_at(oldest));
  next_mark_ = at + kMarkEvery;
}

Duration LiveNetwork::oldest_on_its_way() const {
  Duration oldest = kForever;
  for (const Trace* trace : logbook().all_sent() | std::views::reverse) {
    if (trace->began() < now() - kReach99Limit) break;
    if (trace->answer.refusal.empty() && !fault_panel().has_spread(*trace)) oldest = trace->began();
  }
  return oldest;
}

void LiveNetwork::judge(Duration watched_until, Duration settled_until) {
  Scorekeeper::Progress progress{stopwatch_.unix_time_at_start(), watched_until, settled_until};
  for (const HonestNode* node : with_stem_.nodes.honest()) {
    node->reader().inspect([&](const PoolHistory& pool) {
      std::ranges::copy(pool.witnessed(), std::back_inserter(progress.witnessed));
    });
  }
  scorekeeper_.begin(std::move(progress));
}

Result LiveNetwork::conclude() {
  const Duration stopped = now();
  mark(stopped);
  with_stem_.nodes.stop_observing();
  loop_.poll();
  // With everything everywhere, each deadline that is still ahead has been met already.
  const bool everywhere = std::ranges::all_of(logbook().all_sent(), [&](const Trace* trace) {
    return trace->pools == logbook().pools() || !trace->answer.refusal.empty();
  });
  judge(everywhere ? stopped + kReachAllLimit : stopped, stopped);
  scorekeeper_.finish();
  return standing().whole;
}

std::optional<NodeIndex> LiveNetwork::wallet_node() const {
  for (auto node = static_cast<NodeIndex>(plan().nodes.size()); node-- > 0;) {
    if (plan().nodes[node].honest() && fault_panel().condition(node) == Condition::kRunning) return node;
  }
  return std::nullopt;
}

std::string LiveNetwork::pay_command() const {
  const auto node = wallet_node();
  if (!node) return "";
  return fmt::format("{} wallet pay {} 25 --order $(date +%s%N) --wallet {} --api 127.0.0.1:{} --wait",
                     shell_word(programs_ / "larkspur"), to_hex(wallet_key_),
                     shell_word(with_stem_.nodes.folder() / kWallet), fault_panel().api_port(*node));
}

}  // namespace larkspur::lab
