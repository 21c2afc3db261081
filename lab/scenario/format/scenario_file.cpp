// Reads a scenario, and rejects values that are possible alone but not together.
#include <set>

#include "lab/scenario/format/key_reader.hpp"
#include "lab/scenario/format/overrides.hpp"
#include "lab/scenario/format/peer_graph.hpp"
#include "program/text_file.hpp"
#include "program/typed_path.hpp"

namespace larkspur::lab {
namespace {

constexpr double kMostSubmissions = 5e7;
constexpr double kMostSpam = 2e7;

template <typename Entry>
std::vector<Entry> read_list(KeyReader& file, std::string_view key, auto check) {
  std::vector<Entry> entries;
  for (KeyReader& keys : file.tables(key)) {
    walk_keys(keys, entries.emplace_back());
    keys.finish();
    check(keys, entries.back());
  }
  return entries;
}

void read_network_and_protocol(KeyReader& file, Scenario& scenario) {
  KeyReader network_keys = file.table("network");
  Scenario::Network& network = scenario.network;
  walk_keys(network_keys, network);
  network_keys.finish();
  const std::uint64_t dialling = network.home_nodes + (network.public_nodes > 1 ? network.public_nodes : 0);
  if (std::uint64_t{network.public_nodes} * network.max_inbound < dialling) {
    network_keys.reject("max_inbound", "the public nodes have too few slots to give every node one link");
  }

  KeyReader protocol_keys = file.table("protocol");
  scenario.protocol = protocol_keys.everything();
  if (const auto settings = make_lab_settings(scenario.protocol_keys()); !settings) {
    const auto& [key, problem] = settings.error();
    (scenario.protocol.contains(key) || key != "epoch" ? protocol_keys : network_keys).reject(key, problem);
  }
}

void read_discovery(KeyReader& file, Scenario& scenario) {
  KeyReader keys = file.table("discovery");
  Scenario::Discovery& discovery = scenario.discovery;
  walk_keys(keys, discovery);
  keys.finish();
  if (discovery.seeds > scenario.network.public_nodes) keys.reject("seeds", "there are fewer public nodes");
  if (discovery.seeds == 0 && discovery.churn > 0) keys.reject("churn", "needs seeds");
  if (discovery.seeds == 0 && discovery.kill_seeds) keys.reject("kill_seeds", "needs seeds");
}

void read_tor(KeyReader& file, Scenario& scenario) {
  KeyReader keys = file.table("tor");
  walk_keys(keys, scenario.tor);
  keys.finish();
}

// The shares of each kind of node that no adversary has taken.
struct HonestShares {
  double of_public = 1;
  double of_home = 1;
};

HonestShares read_adversaries(KeyReader& file, Scenario& scenario) {
  HonestShares honest;
  std::set<Role> extras;
  const auto check = [&](KeyReader& keys, const Scenario::Adversary& adversary) {
    const Behaviour& behaviour = adversary.behaviour;
    if (behaviour.honest()) keys.reject("role", "\"honest\" is no adversary's role");
    if (behaviour.is_extra()) {
      if (!extras.insert(behaviour.role).second)
        keys.reject("role", fmt::format("there is only one {}", name(behaviour.role)));
      if (extras.contains(Role::kCensor) && extras.contains(Role::kSearcher))
        keys.reject("role", "there may be a censor or a searcher, but not both");
      if (!from_hex(adversary.program)) keys.reject("program", "must be hexadecimal");
      return;
    }
    if (behaviour.drops_stem && behaviour.role != Role::kSpy) keys.reject("drops_stem", "is only for a spy");
    if (behaviour.delays && behaviour.role != Role::kSpy) keys.reject("delays", "is only for a spy");
    if (behaviour.traces && behaviour.role != Role::kSpy) keys.reject("traces", "is only for a spy");
    if (behaviour.role == Role::kTraitor && adversary.among == Among::kHome)
      keys.reject("among", "a traitor is a public node");
    if (behaviour.poisons && scenario.discovery.seeds == 0) keys.reject("poisons", "needs discovery.seeds");
    if (adversary.probes && scenario.discovery.seeds == 0) keys.reject("probes", "needs discovery.seeds");
    if (behaviour.insists && !behaviour.poisons) keys.reject("insists", "needs poisons");
    if (adversary.among != Among::kHome) honest.of_public -= adversary.share;
    if (adversary.drawn_among() != Among::kPublic) honest.of_home -= adversary.share;
    if (std::min(honest.of_public, honest.of_home) < -1e-9) {
      keys.reject("share", "a node has one role at most, and the adversaries' shares add up to more than 1");
    }
  };
  scenario.adversaries = read_list<Scenario::Adversary>(file, "adversary", check);
  return honest;
}

// A relative path is looked for beside the scenario file, and then in the current folder.
void read_graph(KeyReader& file, std::string_view file_name, Scenario& scenario) {
  std::string& graph = scenario.network.graph;
  if (graph.empty()) return;
  KeyReader keys = file.table("network");
  if (scenario.discovery.seeds > 0) return keys.reject("graph", "with discovery, nodes make their own links");
  const auto typed = typed_path(graph);
  if (!typed) return keys.reject("graph", typed.error());
  const std::filesystem::path beside = std::filesystem::path(file_name).parent_path() / *typed;
  std::error_code ignored;
  graph = std::filesystem::absolute(std::filesystem::exists(beside, ignored) ? beside : *typed, ignored);
  auto links = read_peer_graph(scenario);
  links ? void(scenario.network.links = std::move(*links)) : keys.reject("graph", links.error());
}

void check_bridge(KeyReader& file, const Scenario& scenario) {
  const auto parts = [](const Scenario::Fault& fault) { return fault.kind == FaultKind::kPartition; };
  if (scenario.network.bridged > 0 && (scenario.discovery.seeds > 0 || !scenario.network.graph.empty() ||
                                       std::ranges::any_of(scenario.faults, parts)))
    file.table("network").reject("bridged", "needs drawn links and no partition: no discovery, and no graph");
}

void read_load(KeyReader& file, Scenario& scenario, HonestShares honest) {
  double submissions = 0;
  double seconds = 0;
  const auto check = [&](KeyReader& keys, const Scenario::Load& load) {
    if (load.min_size > load.max_size) keys.reject("size", "the least size must come first");
    double senders = 0;
    if (load.among != Among::kHome) senders += honest.of_public * scenario.network.public_nodes;
    if (load.among != Among::kPublic) senders += honest.of_home * scenario.network.home_nodes;
    if (senders < 1e-3) keys.reject("among", "there are no such honest nodes to send");
    if (load.senders > 0) senders = std::min<double>(senders, load.senders);
    if (load.keys == WalletKeys::kFresh && load.burst_nodes > 1)
      keys.reject("keys", "a burst through several nodes is signed with one key");
    submissions += (load.once_each ? senders : load.rate * load.seconds) *
                   (1 + load.invalid + load.duplicate + 2 * load.double_spend);
    if (submissions > kMostSubmissions) keys.reject("rate", "a run may have 50 million submissions at most");
    if ((seconds += load.seconds) > kLongestRunSeconds) keys.reject("seconds", "the load may last two days");
  };
  auto phases = read_list<Scenario::Load>(file, "load", check);
  if (!phases.empty()) {
    scenario.load = std::move(phases);
  } else if (honest.of_public * scenario.network.public_nodes + honest.of_home * scenario.network.home_nodes <
             1e-3) {
    file.reject("load", "there are no honest nodes to send");
  }
}

void read_chain_and_spam(KeyReader& file, Scenario& scenario) {
  KeyReader chain_keys = file.table("chain");
  Scenario::Chain& chain = scenario.chain;
  walk_keys(chain_keys, chain);
  chain_keys.finish();
  if (chain.interval > 0 && chain.interval < 0.1)
    chain_keys.reject("interval", "must be at least 0.1, or 0 for no chain");

  KeyReader keys = file.table("spam");
  Scenario::Spam& spam = scenario.spam;
  walk_keys(keys, spam);
  keys.finish();
  if (spam.min_size > spam.max_size) keys.reject("size", "the least size must come first");
  const auto check_cheat = [&](KeyReader& its, std::string_view amount, double transactions,
                               SpamRoute through) {
    if (!chain.checks_funds()) its.reject(amount, "needs chain.interval, and the chain's ledger");
    if (transactions > kMostSpam) its.reject(amount, "spam may be 20 million transactions at most");
    const auto spams = [](const Scenario::Adversary& entry) {
      return entry.behaviour.role == Role::kSpammer;
    };
    if (through != SpamRoute::kWallets && std::ranges::none_of(scenario.adversaries, spams))
      its.reject("through", "needs an adversary whose role is \"spammer\"");
  };
  if (spam.rate > 0) check_cheat(keys, "rate", spam.rate * spam.seconds, spam.through);
  scenario.overspenders = read_list<Scenario::Overspender>(
      file, "overspender", [&](KeyReader& its, const Scenario::Overspender& cheat) {
        check_cheat(its, "accounts", 1.0 * cheat.accounts * cheat.other_nonces, cheat.through);
      });
}

}  // namespace

tl::expected<Scenario, std::string> parse_scenario(std::string_view toml, std::string_view file_name,
                                                   const Overrides& overrides) {
  toml::table root;
  try {
    root = toml::parse(toml, file_name);
  } catch (const toml::parse_error& error) {
    return tl::unexpected(
        fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description()));
  }
  for (const std::string& assignment : overrides) {
    if (const auto applied = apply_override(root, assignment); !applied) {
      return tl::unexpected(fmt::format("--set {}: {}", assignment, applied.error()));
    }
  }

  Scenario scenario;
  FirstProblem problem{file_name};
  KeyReader file(root, "", problem);
  const auto no_check = [](KeyReader&, const auto&) {};
  walk_keys(file, scenario);
  read_network_and_protocol(file, scenario);
  read_discovery(file, scenario);
  read_tor(file, scenario);
  scenario.slow = read_list<Scenario::Slow>(file, "slow", no_check);
  scenario.lines = read_list<Scenario::LineTrouble>(file, "line", no_check);
  if (!scenario.lines.empty() && scenario.network.transport == Transport::kIdeal)
    file.reject("line", R"(needs network.transport = "bbr" or "cubic")");
  read_load(file, scenario, read_adversaries(file, scenario));
  scenario.faults =
      read_list<Scenario::Fault>(file, "fault", [&](KeyReader& keys, const Scenario::Fault& fault) {
        if (fault.machines > scenario.network.machines)
          keys.reject("machines", "is more than network.machines");
        if (fault.every > 0 && fault.every < 1)
          keys.reject("every", "must be at least 1, or 0 to strike once");
      });
  read_chain_and_spam(file, scenario);
  read_graph(file, file_name, scenario);
  check_bridge(file, scenario);
  file.finish();
  if (problem.message) return tl::unexpected(*problem.message);
  return scenario;
}

tl::expected<Scenario, std::string> read_scenario(const std::filesystem::path& file,
                                                  const Overrides& overrides) {
  return read_text_file(file).and_then(
      [&](const std::string& text) { return parse_scenario(text, file.string(), overrides); });
}

}  // namespace larkspur::lab
