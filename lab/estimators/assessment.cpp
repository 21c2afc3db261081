#include "lab/estimators/assessment.hpp"

#include <fmt/os.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "lab/estimators/estimators.hpp"
#include "lab/estimators/scoring.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {
namespace {

Knowledge knowledge_of(const Plan& plan) {
  Knowledge knowledge{.settings = plan.settings, .nodes = std::vector<KnownNode>(plan.nodes.size())};
  const auto link = [&](NodeIndex from, NodeIndex to) {
    const auto latency =
        static_cast<float>(to_seconds(plan.latency(from, to)) * (1 + plan.scenario.network.jitter / 2));
    KnownNode& dialler = knowledge.nodes[from];
    dialler.links.insert(dialler.links.begin() + dialler.outbound++, {to, true, latency});
    knowledge.nodes[to].links.push_back({from, false, latency});
  };
  double black_holes = 0;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    const Behaviour& behaviour = plan.nodes[node].behaviour;
    KnownNode& known = knowledge.nodes[node];
    known.kind = plan.nodes[node].kind;
    known.spy = behaviour.spies();
    known.supernode = behaviour.is_extra();
    known.swallows = behaviour.drops_stem || known.supernode;
    if (!known.spy) knowledge.suspects.push_back(node);
    black_holes += behaviour.role == Role::kBlackHole || behaviour.role == Role::kWithholder;
    if (behaviour.echoes && behaviour.swallows_stems())
      knowledge.echoers += 1 / static_cast<double>(plan.nodes.size());
    for (const NodeIndex to : plan.nodes[node].linked()) link(node, to);
    if (behaviour.is_extra()) continue;
    if (plan.supernode) link(*plan.supernode, node);
    if (plan.censor && known.kind == NodeKind::kPublic) link(*plan.censor, node);
  }
  knowledge.black_holes = black_holes / std::max(1.0, static_cast<double>(knowledge.suspects.size()));
  return knowledge;
}

std::vector<Sighting> kept_of(std::vector<Sighting> sightings) {
  std::ranges::sort(sightings, {}, [](const Sighting& seen) {
    return std::tuple(seen.at, seen.phase, seen.spy, seen.from);
  });
  std::vector<Sighting> kept;
  std::size_t fluffs = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.phase == Phase::kStem || ++fluffs <= kFluffSightingsKept) kept.push_back(sighting);
  }
  return kept;
}

// The log split in two, in an order and with payer numbers that say nothing.
struct Blinded {
  Sightings sightings;
  std::vector<Source> truth;
  std::vector<TxIndex> transactions;
};

Blinded blind(const Plan& plan, const SpyLog& log) {
  Dice dice(plan.scenario.seed, "blinding");
  std::vector<std::uint32_t> payers(plan.nodes.size());
  std::iota(payers.begin(), payers.end(), 0);
  dice.shuffle(payers);
  std::vector<const SpyLog::Entry*> entries;
  for (const SpyLog::Entry& entry : log.transactions) entries.push_back(&entry);
  std::ranges::sort(entries, {}, &SpyLog::Entry::tx);
  dice.shuffle(entries);

  Blinded blinded;
  for (const SpyLog::Entry* entry : entries) {
    const NodeIndex source = plan.submissions[entry->tx].node;
    blinded.sightings.push_back({payers[source], kept_of(entry->sightings)});
    blinded.truth.push_back({source, plan.nodes[source].kind});
    blinded.transactions.push_back(entry->tx);
  }
  return blinded;
}

std::map<TxIndex, Accusation> accusations_of(const Blinded& blinded, std::span<const Guess> guesses) {
  std::vector<Guess> ranked(guesses.begin(), guesses.end());
  std::ranges::sort(ranked, {}, &Guess::confidence);
  std::map<TxIndex, Accusation> accusations;
  for (std::size_t place = 0; place < guesses.size(); ++place) {
    const auto less_sure =
        std::ranges::lower_bound(ranked, guesses[place].confidence, {}, &Guess::confidence) - ranked.begin();
    const std::vector<Sighting>& seen = blinded.sightings[place].sightings;
    accusations[blinded.transactions[place]] = {
        .accused = guesses[place].source,
        .surer_than = static_cast<double>(less_sure) / static_cast<double>(guesses.size()),
        .first_sighting = seen.empty() ? std::nullopt : std::optional(seen.front())};
  }
  return accusations;
}

std::string_view name(NodeKind kind) { return kind == NodeKind::kHome ? "home" : "public"; }

void write_csv_files(const Plan& plan, const Blinded& blinded, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const auto open = [&](const char* file) { return fmt::output_file((folder / file).string()); };
  auto sightings = open("sightings.csv");
  auto truth = open("truth.csv");
  sightings.print("tx,payer,seconds,spy,from,from_kind,phase\n");
  truth.print("tx,source,source_kind\n");
  for (std::size_t tx = 0; tx < blinded.truth.size(); ++tx) {
    truth.print("{},{},{}\n", tx, blinded.truth[tx].node, name(blinded.truth[tx].kind));
    for (const Sighting& seen : blinded.sightings[tx].sightings) {
      if (plan.nodes[seen.from].behaviour.spies()) continue;
      sightings.print("{},{},{:.6f},{},{},{},{}\n", tx, blinded.sightings[tx].payer, to_seconds(seen.at),
                      seen.spy, seen.from, name(plan.nodes[seen.from].kind),
                      seen.phase == Phase::kStem ? "stem" : "fluff");
    }
  }

  auto links = open("links.csv");
  links.print("from,to\n");
  const Knowledge knowledge = knowledge_of(plan);
  for (NodeIndex from = 0; from < knowledge.nodes.size(); ++from) {
    for (const KnownLink& link : knowledge.nodes[from].side(true)) links.print("{},{}\n", from, link.peer);
  }
  for (fmt::ostream* file : {&sightings, &truth, &links}) file->close();
}

}  // namespace

Privacy assess_privacy(const Plan& plan, const SpyLog& log) {
  if (log.transactions.empty()) return {};
  const Blinded blinded = blind(plan, log);
  std::set<NodeIndex> senders;
  for (const Source& source : blinded.truth) senders.insert(source.node);

  Privacy privacy{.senders = senders.size()};
  const auto guesses_by = run_estimators(knowledge_of(plan), blinded.sightings);
  for (const auto& [estimator, guesses] : guesses_by) {
    keep_best(privacy.best, privacy.estimators[estimator] = score(guesses, blinded.truth));
  }
  const auto hit_rate = [](const auto& named) { return named.second.hit_rate; };
  privacy.accuser = std::ranges::max_element(privacy.estimators, {}, hit_rate)->first;
  privacy.accusations = accusations_of(blinded, guesses_by.at(privacy.accuser));
  return privacy;
}

tl::expected<void, std::string> export_sightings(const Plan& plan, const SpyLog& log,
                                                 const std::filesystem::path& folder) {
  try {
    write_csv_files(plan, blind(plan, log), folder);
  } catch (const std::system_error& error) {
    return tl::unexpected(
        fmt::format("cannot write the sightings to {}: {}", folder.string(), error.code().message()));
  }
  return {};
}

}  // namespace larkspur::lab
