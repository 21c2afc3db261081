#include "lab/scenario/random_scenario.hpp"

#include <algorithm>

#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

// Each scenario makes about this many deliveries at most, which keeps a seed to tens of milliseconds.
constexpr double kDeliveryBudget = 20'000;
constexpr double kLongRunShare = 0.02;

// In hundredths, so that a printed scenario is easy to read and to edit.
double draw(Dice& dice, double low, double high) { return std::round(dice.uniform(low, high) * 100) / 100; }
Among draw_among(Dice& dice) {
  return dice.pick<Among>({Among::kAll, Among::kAll, Among::kHome, Among::kPublic});
}

// Every node's list names every public node, and any one of those has room for all. So a node can always
// reach an honest public node on its side if there is one, as the promises assume.
Scenario::Network draw_network(Dice& dice) {
  Scenario::Network network;
  const bool tiny = dice.chance(0.3);
  network.public_nodes = tiny ? dice.between(2, 5) : dice.between(6, 24);
  network.home_nodes = tiny ? dice.between(2, 8) : dice.between(0, 56);
  if (dice.chance(0.2)) network.crowded = draw(dice, 0.05, 0.3);
  if (dice.chance(0.4)) network.latency_ms = dice.pick<double>({1, 10, 50, 150});
  if (dice.chance(0.3)) network.jitter = draw(dice, 0, 0.5);
  if (dice.chance(0.5)) network.epoch = draw(dice, 1, 20);
  if (dice.chance(0.3)) network.clock_skew = draw(dice, 1, 240);
  return network;
}

Scenario::Load draw_load(Dice& dice, const Scenario::Network& network, double transactions) {
  Scenario::Load load;
  load.seconds = draw(dice, 1, 15);
  load.rate = std::max(0.5, draw(dice, 0.05 * transactions / load.seconds, transactions / load.seconds));
  load.once_each = dice.chance(0.1);
  if (network.home_nodes > 0) load.among = draw_among(dice);
  if (dice.chance(0.5)) load.skew = draw(dice, 0.5, 2);
  if (dice.chance(0.3))
    std::tie(load.min_size, load.max_size) = std::pair(layout::kMinSize, layout::kMaxSize);
  if (dice.chance(0.25)) load.burst = dice.between(2, 30);
  if (dice.chance(0.3)) load.invalid = draw(dice, 0.02, 0.3);
  if (dice.chance(0.3)) load.duplicate = draw(dice, 0.02, 0.3);
  return load;
}

// Fills the pool slowly enough that what is in flight fits the room that nodes keep for relaying.
void fill_small_pools(Dice& dice, Scenario& scenario) {
  scenario.network.pool_mb = 0.0625;
  scenario.load = {{.seconds = draw(dice, 45, 70), .rate = 4, .skew = draw(dice, 0, 1.5)}};
}

// A minority, so that honest public nodes remain and most of a node's peers are among them.
std::vector<Scenario::Adversary> draw_adversaries(Dice& dice) {
  std::vector<Scenario::Adversary> adversaries;
  if (dice.chance(0.4)) return adversaries;
  for (std::uint32_t left = dice.between(1, 3); left > 0; --left) {
    Behaviour behaviour{.role = dice.pick<Role>({Role::kSpy, Role::kSpy, Role::kBlackHole, Role::kBlackHole,
                                                 Role::kWithholder, Role::kWithholder, Role::kFlooder})};
    behaviour.drops_stem = behaviour.spies() && dice.chance(0.5);
    behaviour.greedy = behaviour.spies() && dice.chance(0.3);
    behaviour.echoes =
        (behaviour.swallows_stems() || behaviour.role == Role::kWithholder) && dice.chance(0.5);
    adversaries.push_back(
        {.behaviour = behaviour, .among = draw_among(dice), .share = draw(dice, 0.03, 0.12)});
  }
  if (dice.chance(0.3)) adversaries.push_back({.behaviour = {.role = Role::kSupernode}});
  return adversaries;
}

Scenario::Fault draw_fault(Dice& dice, double load_seconds) {
  return {.at = draw(dice, 0, load_seconds + 3),
          .seconds = dice.chance(0.25) ? draw(dice, 0.05, 2) : draw(dice, 2, dice.chance(0.2) ? 45 : 15),
          .kind = static_cast<FaultKind>(dice.between(0, static_cast<std::uint32_t>(FaultKind::kPartition))),
          .among = draw_among(dice),
          .share = dice.chance(0.1) ? 1 : draw(dice, 0.05, 0.6)};
}

Scenario::Discovery draw_discovery(const Scenario& scenario) {
  Dice dice(scenario.seed, "swarm discovery");
  if (dice.chance(0.7)) return {};
  const std::uint32_t public_nodes = scenario.network.public_nodes;
  const std::uint32_t few = std::min(dice.pick<std::uint32_t>({1, 1, 3}), public_nodes);
  return {.seeds = few, .forming = draw(dice, 8, 15)};
}

// Little enough to keep a seed quick, and with a cap so small that it overflows.
void draw_spam(Dice& dice, Scenario& scenario, double load_seconds) {
  scenario.spam = {.kind = static_cast<SpamKind>(dice.below(5)),
                   .through = static_cast<SpamRoute>(dice.below(3)),
                   .rate = draw(dice, 20, 200),
                   .at = draw(dice, 0, load_seconds),
                   .seconds = draw(dice, 0.5, 3)};
  if (dice.chance(0.5))
    scenario.spam.min_size = scenario.spam.max_size = dice.pick<std::uint32_t>({163, 1024});
  if (scenario.spam.kind == SpamKind::kConflicts) scenario.spam.spends = dice.pick<std::uint32_t>({2, 3, 30});
  scenario.protocol["sender_cap"] = dice.pick<std::string>({"16384", "65536"});
}

void draw_overspenders(Dice& dice, Scenario& scenario, double load_seconds) {
  for (std::uint32_t left = dice.between(1, 2); left > 0; --left) {
    const bool clutters = dice.chance(0.4);
    scenario.overspenders.push_back(
        {.race = static_cast<Race>(dice.below(2)),
         .through = dice.pick<SpamRoute>({SpamRoute::kWallets, SpamRoute::kWallets, SpamRoute::kBoth}),
         .accounts = dice.between(1, clutters ? 3 : 12),
         .other_nonces = clutters ? dice.between(10, 150) : 0,
         .seconds = load_seconds});
  }
  scenario.protocol.try_emplace("sender_cap", dice.pick<std::string>({"16384", "65536"}));
  if (dice.chance(0.6)) scenario.chain.races_last = draw(dice, 35, 70);
  // In a small network, rivals are seldom both in pools unless something keeps them apart.
  if (dice.chance(0.4)) {
    scenario.faults.push_back({.at = draw(dice, 0, load_seconds),
                               .seconds = draw(dice, 4, 15),
                               .kind = FaultKind::kPartition,
                               .share = draw(dice, 0.3, 0.6)});
  }
  scenario.drain = 45;  // the last race may come 6 s after the load
}

// Spends with odd expiries, rivals that are set aside, and a chain that is slow to start beside its node.
void draw_tricks(Scenario& scenario, double load_seconds) {
  Dice dice(scenario.seed, "swarm tricks");
  for (const Race race : {Race::kShortFuse, Race::kFarDated, Race::kSetAside, Race::kExpiring}) {
    // One that waits for a slow chain would make the run much longer.
    if (dice.chance(0.7) || (race == Race::kSetAside && scenario.chain.confirms_after > load_seconds))
      continue;
    scenario.overspenders.push_back(
        {.race = race,
         .through = race == Race::kSetAside ? SpamRoute::kWallets : SpamRoute::kBoth,
         .accounts = dice.between(1, 4),
         .seconds = load_seconds});
  }
  if (dice.chance(0.85)) return;
  scenario.chain.restart_lag = draw(dice, 2, 14);
  scenario.chain.fresh_funds = 0;  // no node could pass those on without its blocks
}

void add_spammers(Dice& dice, Scenario& scenario) {
  const auto uses_nodes = [](const auto& cheat) { return cheat.through != SpamRoute::kWallets; };
  if (uses_nodes(scenario.spam) || std::ranges::any_of(scenario.overspenders, uses_nodes))
    scenario.adversaries.push_back({.behaviour = {.role = Role::kSpammer}, .share = draw(dice, 0.05, 0.12)});
}

void draw_chain_and_cheats(Scenario& scenario, double load_seconds, bool for_shops) {
  Dice dice(scenario.seed, "swarm chain");
  // A small pool's load is set to what it can just take.
  const bool roomy = scenario.network.pool_mb > 1;
  if (dice.chance(0.25) && roomy) {
    for (Scenario::Load& load : scenario.load) load.double_spend = draw(dice, 0.02, 0.2);
  }
  if (dice.chance(0.6) && !for_shops) return;
  Scenario::Chain& chain = scenario.chain;
  chain = {.interval = draw(dice, 0.5, 8),
           .ledger = dice.chance(0.8) || for_shops ? LedgerKind::kChain : LedgerKind::kOpen,
           .confirms_after = dice.chance(0.5) ? draw(dice, 0, 10) : draw(dice, 30, 60),
           .spread = draw(dice, 0, 3),
           .fresh_funds = draw(dice, 0, 0.5)};
  const bool cheats = chain.checks_funds() && roomy;
  if (cheats && dice.chance(for_shops ? 0.2 : 0.5)) draw_spam(dice, scenario, load_seconds);
  if (cheats && dice.chance(for_shops ? 1 : 0.5)) draw_overspenders(dice, scenario, load_seconds);
  if (dice.chance(for_shops ? 0.7 : 0.4)) {
    chain.reorg_chance = draw(dice, 0.05, 0.4);
    chain.reorg_depth = dice.pick<std::uint32_t>({1, 3, 20});
  }
  if (dice.chance(0.2)) chain.unrelayed = draw(dice, 0.05, 0.3);
  for (Scenario::Load& load : scenario.load) load.burst_nodes = load.burst > 1 && dice.chance(0.5) ? 2 : 1;

  if (chain.reorg_chance > 0 && dice.chance(0.4))
    chain.reorg_wait = 35;  // long enough for a deadline to bind
  if (for_shops) draw_tricks(scenario, load_seconds);
  add_spammers(dice, scenario);
}

void draw_censor(Scenario& scenario) {
  const auto calls = [](const Scenario::Adversary& adversary) { return adversary.behaviour.calls(); };
  if (Dice(scenario.seed, "swarm censor").chance(0.1) && std::ranges::none_of(scenario.adversaries, calls))
    scenario.adversaries.push_back({.behaviour = {.role = Role::kCensor}});
}

// They take the place of other adversaries, so that all together remain a minority.
void draw_traitors_and_delays(Scenario& scenario) {
  Dice dice(scenario.seed, "swarm traitors");
  for (Scenario::Adversary& adversary : scenario.adversaries) {
    if (adversary.behaviour.is_extra()) continue;
    if (dice.chance(0.25)) {
      adversary.behaviour = {.role = Role::kTraitor};
      adversary.among = Among::kPublic;
    } else if (adversary.behaviour.role == Role::kSpy) {
      adversary.behaviour.delays = dice.chance(0.5);
    }
  }
}

// Any bytes are a program. These make up to ten steps.
void draw_searcher(Scenario& scenario) {
  Dice dice(scenario.seed, "swarm searcher");
  if (dice.chance(0.8)) return;
  Bytes program(dice.between(28, 136));
  std::ranges::generate(program, [&] { return static_cast<std::uint8_t>(dice.bits()); });
  scenario.adversaries.push_back({.behaviour = {.role = Role::kSearcher}, .program = to_hex(program)});
}

void draw_send_proxy(Scenario& scenario) {
  Dice dice(scenario.seed, "swarm send proxy");
  if (dice.chance(0.85)) return;
  scenario.network.send_proxy = draw(dice, 0.1, 1);
  if (dice.chance(0.7)) return;
  scenario.tor.down_at = draw(dice, 0, scenario.load.front().seconds);
  scenario.tor.down_for = draw(dice, 0.5, 20);
}

// Minutes of a chain with reorganisations, in which home nodes sleep for long and public nodes restart by
// turns. A seed like this costs as much as ten others.
Scenario draw_long_run(std::uint64_t seed, Cheats cheats) {
  Dice dice(seed, "swarm long run");
  const double seconds = draw(dice, 200, 600);
  Scenario scenario{.name = "swarm", .seed = seed, .drain = 45};
  scenario.network.public_nodes = dice.between(4, 10);
  scenario.network.home_nodes = dice.between(4, 10);
  if (dice.chance(0.5)) scenario.network.home_mbit = {12, 1};
  scenario.load = {{.seconds = seconds,
                    .rate = draw(dice, 600 / seconds, 2000 / seconds),
                    .duplicate = 0.02,
                    .double_spend = 0.01}};
  scenario.chain = {.interval = draw(dice, 4, 15),
                    .confirms_after = draw(dice, 5, 60),
                    .fresh_funds = 0.2,
                    .keys = 4,
                    .reorg_chance = draw(dice, 0.05, 0.3),
                    .reorg_wait = 35,
                    .unrelayed = 0.1};
  scenario.protocol["sender_cap"] = "65536";
  scenario.faults = {{.at = draw(dice, 0, 60),
                      .seconds = draw(dice, 60, 240),
                      .kind = FaultKind::kPause,
                      .among = Among::kHome,
                      .share = 0.15,
                      .every = draw(dice, 40, 120),
                      .varies = true},
                     {.at = draw(dice, 0, 60),
                      .seconds = draw(dice, 2, 20),
                      .kind = dice.pick<FaultKind>({FaultKind::kCrash, FaultKind::kPowerLoss}),
                      .among = Among::kPublic,
                      .share = 0.15,
                      .every = draw(dice, 20, 60)}};
  if (dice.chance(0.5)) {
    scenario.spam = {.kind = SpamKind::kConflicts,
                     .rate = 1000 / seconds,
                     .seconds = seconds,
                     .spends = dice.pick<std::uint32_t>({2, 3, 30})};
  }
  if (cheats != Cheats::kAlways) return scenario;
  scenario.overspenders.push_back({.accounts = 12, .seconds = seconds});
  draw_tricks(scenario, seconds);
  add_spammers(dice, scenario);
  return scenario;
}

}  // namespace

Scenario random_scenario(std::uint64_t seed, Cheats cheats) {
  if (cheats != Cheats::kNever && Dice(seed, "swarm length").chance(kLongRunShare))
    return draw_long_run(seed, cheats);
  Dice dice(seed, "swarm");
  Scenario scenario{.name = "swarm", .seed = seed, .network = draw_network(dice), .load = {}};
  const Scenario::Network& network = scenario.network;
  if (dice.chance(0.3)) {
    scenario.slow.push_back(
        {.share = draw(dice, 0.05, 0.4), .mbit = dice.pick<Bandwidth>({{10, 1}, {2, 0.5}, {1, 1}})});
  }

  const std::uint32_t phases = dice.between(1, 3);
  const double transactions = std::min(1000.0, kDeliveryBudget / (network.public_nodes + network.home_nodes));
  for (std::uint32_t phase = 0; phase < phases; ++phase) {
    scenario.load.push_back(draw_load(dice, network, transactions / phases));
  }
  if (dice.chance(0.1) && cheats != Cheats::kAlways) fill_small_pools(dice, scenario);

  double load_seconds = 0;
  for (const Scenario::Load& load : scenario.load) load_seconds += load.seconds;
  scenario.adversaries = draw_adversaries(dice);
  draw_traitors_and_delays(scenario);
  for (std::uint32_t left = dice.between(0, 5); left > 0; --left)
    scenario.faults.push_back(draw_fault(dice, load_seconds));
  scenario.discovery = draw_discovery(scenario);
  if (cheats != Cheats::kNever) draw_chain_and_cheats(scenario, load_seconds, cheats == Cheats::kAlways);
  if (scenario.chain.exists())
    scenario.chain.makers = Dice(seed, "swarm makers").pick<std::uint32_t>({0, 1, 2, 3, 3, 3, 3, 5});
  draw_searcher(scenario);
  if (cheats != Cheats::kNever) draw_send_proxy(scenario);
  if (cheats != Cheats::kNever) draw_censor(scenario);
  return scenario;
}

Scenario scenario_at_the_edges(std::uint64_t seed) {
  Scenario scenario = random_scenario(seed, Cheats::kAlways);
  Dice dice(seed, "swarm edges");
  scenario.network.clock_skew = dice.chance(0.5) ? draw(dice, 0.1, 3) : draw(dice, 3, 55);
  scenario.chain.spread = draw(dice, 0.3, 5);
  if (scenario.chain.restart_lag == 0) scenario.chain.fresh_funds = draw(dice, 0.2, 0.8);
  const double seconds = scenario.overspenders.front().seconds;
  for (const Race race : {Race::kShortFuse, Race::kFarDated, Race::kExpiring}) {
    scenario.overspenders.push_back(
        {.race = race, .through = SpamRoute::kBoth, .accounts = dice.between(2, 6), .seconds = seconds});
  }
  const auto spams = [](const auto& adversary) { return adversary.behaviour.role == Role::kSpammer; };
  if (std::ranges::none_of(scenario.adversaries, spams)) add_spammers(dice, scenario);

  Dice more(seed, "swarm more edges");
  if (more.chance(0.5)) {
    scenario.overspenders.push_back({.race = Race::kNewAccount,
                                     .through = SpamRoute::kBoth,
                                     .accounts = more.between(2, 6),
                                     .seconds = seconds});
  }
  scenario.overspenders.push_back(
      {.race = Race::kCancel, .through = SpamRoute::kBoth, .accounts = 6, .seconds = seconds});
  // Cheats and faults make pools differ, so some are full while others have room.
  if (more.chance(0.15)) scenario.network.pool_mb = draw(more, 0.1, 0.3);
  return scenario;
}

Scenario scenario_with_thin_uploads(std::uint64_t seed) {
  Dice dice(seed, "swarm uploads");
  Scenario scenario{.name = "swarm", .seed = seed, .load = {}};
  Scenario::Network& network = scenario.network;
  network.public_nodes = dice.between(8, 14);
  network.home_nodes = dice.between(2, 8);
  network.home_mbit = {25, dice.pick<double>({0.4, 0.5, 1, 2})};
  if (dice.chance(0.4)) network.latency_ms = dice.pick<double>({1, 10, 50, 150});
  if (dice.chance(0.5)) {
    scenario.slow.push_back({.among = Among::kPublic,
                             .share = draw(dice, 0.1, 0.3),
                             .mbit = {200, dice.pick<double>({1, 2, 5})}});
  }
  Scenario::Load load{.seconds = draw(dice, 10, 30), .rate = draw(dice, 100, 600)};
  load.among = dice.pick<Among>({Among::kAll, Among::kHome});
  load.senders = dice.pick<std::uint32_t>({0, 1, 2});
  scenario.load = {load};
  if (dice.chance(0.3)) {
    const auto role = dice.pick<Role>({Role::kBlackHole, Role::kWithholder});
    scenario.adversaries.push_back({.behaviour = {.role = role}, .among = Among::kPublic, .share = 0.1});
  }
  if (dice.chance(0.4)) {
    scenario.faults.push_back(draw_fault(dice, load.seconds));
    scenario.faults.back().share = draw(dice, 0.05, 0.3);
  }
  return scenario;
}

}  // namespace larkspur::lab
