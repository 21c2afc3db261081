#include "lab/estimators/proxy_estimators.hpp"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include <set>

#include "proxied/key_routes.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::lab {
namespace {

enum Clue : std::uint8_t { kVisitLogs, kLyingSeed, kDelayedReturn, kFirstDelay, kBothEnds, kAllClues };
constexpr std::array kClueNames{"visit-logs",  "lying-seed", "delayed-return",
                                "first-delay", "both-ends",  "all-clues"};

// Scores are logarithms of odds.
constexpr float kGivenAway = 100;
constexpr float kFingerprintMatches = 2.8F;  // one user in sixteen does
constexpr float kRetriedThoughBack = -6;
constexpr float kNoRetrySeenThoughMissing = -2;  // spies see most retries, but not all
// A visit that begins this soon after a payment's deadline is a retry.
constexpr Duration kRetryWithin = std::chrono::milliseconds(300);

struct KeyClues {
  std::set<NodeIndex> recipients;
  std::vector<NodeIndex> fingerprint;  // those of them that need the liar's word
  NodeIndex tag_of = kNoNode;
  NodeIndex by_guard = kNoNode;
  std::set<Duration> deadlines;
  Duration first_retry = kForever;  // or the last deadline that might have caused one
};

struct PaymentClues {
  std::uint32_t key = 0;
  Duration deadline = kForever;  // left so unless it is a proxied payment
  bool retried = false;
};

struct Dossier {
  std::vector<KeyClues> keys;
  std::vector<PaymentClues> payments;  // by transaction
};

Dossier compile_dossier(const ProxyClues& clues, const Sightings& sightings) {
  Dossier dossier;
  for (std::size_t place = 0; place < sightings.size(); ++place) {
    const auto [tx, submitted] = clues.payments[place];
    const std::uint32_t key = sightings[place].payer;
    dossier.keys.resize(std::max<std::size_t>(dossier.keys.size(), key + 1));
    dossier.payments.resize(std::max<std::size_t>(dossier.payments.size(), tx + 1));
    dossier.payments[tx] = {key, submitted + clues.patience};
    dossier.keys[key].deadlines.insert(submitted + clues.patience);
    // An honest recipient shows itself by starting the fluff.
    for (const Sighting& seen : sightings[place].sightings) {
      if (seen.launch) dossier.keys[key].recipients.insert(seen.from);
    }
  }
  for (const SeenVisit& visit : clues.visits) {
    if (visit.tx >= dossier.payments.size() || dossier.payments[visit.tx].deadline == kForever) continue;
    PaymentClues& payment = dossier.payments[visit.tx];
    KeyClues& key = dossier.keys[payment.key];
    if (visit.tag_of == kNoNode) key.recipients.insert(visit.to);
    key.tag_of = std::min(key.tag_of, visit.tag_of);
    key.by_guard = std::min(key.by_guard, visit.by_guard);
    if (visit.began < payment.deadline || visit.began > payment.deadline + kRetryWithin) continue;
    payment.retried = true;
    key.first_retry = std::min(key.first_retry, payment.deadline);
  }
  for (KeyClues& key : dossier.keys) {
    if (key.deadlines.size() > KeyRoutes::kPaymentsThatMayWiden)
      key.first_retry =
          std::min(key.first_retry, *std::next(key.deadlines.begin(), KeyRoutes::kPaymentsThatMayWiden - 1));
    std::ranges::copy_if(key.recipients, std::back_inserter(key.fingerprint),
                         [&](NodeIndex node) { return clues.world.needs_the_liar(node); });
  }
  return dossier;
}

using Scores = std::array<float, kClueNames.size()>;

// How well one user fits each key.
std::vector<Scores> fit_user(const ProxyClues& clues, const Dossier& dossier, std::size_t place) {
  const NodeIndex user = clues.users[place];
  std::vector<Scores> scores(dossier.keys.size());
  std::vector<bool> in_time(dossier.payments.size());
  clues.arrivals(user, [&](TxIndex tx, Duration at) {
    if (tx < in_time.size() && at <= dossier.payments[tx].deadline) in_time[tx] = true;
  });
  for (TxIndex tx = 0; tx < in_time.size(); ++tx) {
    const auto [key, deadline, retried] = dossier.payments[tx];
    if (deadline == kForever || in_time[tx] != retried) continue;
    const float misfit = retried ? kRetriedThoughBack : kNoRetrySeenThoughMissing;
    scores[key][kDelayedReturn] += misfit;
    if (deadline <= dossier.keys[key].first_retry) scores[key][kFirstDelay] += misfit;
  }
  const std::set<NodeIndex> contacts(clues.contacts[place].begin(), clues.contacts[place].end());
  for (std::size_t number = 0; number < scores.size(); ++number) {
    const KeyClues& key = dossier.keys[number];
    Scores& score = scores[number];
    for (const NodeIndex node : key.recipients) score[kVisitLogs] += contacts.contains(node) ? 1 : 0;
    for (const NodeIndex node : key.fingerprint)
      score[kLyingSeed] += clues.world.liar_names(node, user) ? kFingerprintMatches : 0;
    score[kLyingSeed] += key.tag_of == user ? kGivenAway : 0;
    score[kBothEnds] = key.by_guard == user ? kGivenAway : 0;
    // Contacts say nothing of a separate list, so they only break ties.
    score[kAllClues] =
        score[kLyingSeed] + score[kFirstDelay] + score[kBothEnds] + score[kVisitLogs] / kGivenAway;
  }
  return scores;
}

}  // namespace

GuessesByEstimator run_proxy_estimators(const ProxyClues& clues, const Sightings& sightings) {
  const Dossier dossier = compile_dossier(clues, sightings);
  // A score, a lot that settles ties, and the user.
  using Suspect = std::tuple<float, std::uint64_t, NodeIndex>;
  using Likeliest = std::vector<std::array<Suspect, kClueNames.size()>>;  // by key
  Likeliest best(dossier.keys.size());
  for (auto& suspects : best) suspects.fill({std::numeric_limits<float>::lowest(), 0, kNoNode});

  tbb::enumerable_thread_specific<Likeliest> by_thread(best);
  tbb::parallel_for(std::size_t{0}, clues.users.size(), [&](std::size_t place) {
    const std::vector<Scores> scores = fit_user(clues, dossier, place);
    Likeliest& likeliest = by_thread.local();
    for (std::size_t key = 0; key < scores.size(); ++key) {
      const std::uint64_t lot = salted_hash({key, place}, 0);
      for (std::size_t clue = 0; clue < kClueNames.size(); ++clue)
        likeliest[key][clue] = std::max(likeliest[key][clue], {scores[key][clue], lot, clues.users[place]});
    }
  });

  GuessesByEstimator guesses;
  for (std::size_t clue = 0; clue < kClueNames.size(); ++clue) {
    for (const SeenTransaction& seen : sightings) {
      Suspect& suspect = best[seen.payer][clue];
      for (const Likeliest& likeliest : by_thread) suspect = std::max(suspect, likeliest[seen.payer][clue]);
      guesses[kClueNames.at(clue)].push_back({std::get<NodeIndex>(suspect), std::get<float>(suspect)});
    }
  }
  return guesses;
}

}  // namespace larkspur::lab
