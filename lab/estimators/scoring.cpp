#include "lab/estimators/scoring.hpp"

#include <set>

namespace larkspur::lab {
namespace {

constexpr std::size_t kCurvePercents[] = {1, 2, 5, 10, 15, 20, 30, 40, 50, 75, 100};
constexpr std::size_t kRepeatSender = 5;

// A mean of values from 0 to 1, each of which belongs to a sender.
class Mean {
 public:
  void add(NodeIndex sender, double value) {
    sum_ += value;
    ++count_;
    squared_counts_ += 2 * counts_[sender]++ + 1;
  }
  double value() const { return count_ > 0 ? sum_ / count_ : 0; }

  void write(PrivacyFigures& figures, std::optional<double> PrivacyFigures::* figure) const {
    if (count_ == 0) return;
    figures.*figure = value();
    figures.intervals[std::ranges::find(kPrivacyFigures, figure, &NamedFigure::figure)->name] = interval();
  }

 private:
  // Wilson's, for Kish's effective number of senders.
  Interval interval() const {
    constexpr double kDeviations = 1.96;
    const double senders = count_ * count_ / squared_counts_;
    const double doubt = kDeviations * kDeviations / senders;
    const double middle = value() + doubt / 2;
    const double reach = std::sqrt(doubt * (value() * (1 - value()) + doubt / 4));
    return {std::max(0.0, (middle - reach) / (1 + doubt)), std::min(1.0, (middle + reach) / (1 + doubt))};
  }

  double sum_ = 0, count_ = 0, squared_counts_ = 0;
  std::map<NodeIndex, double> counts_;
};

// One estimator's guesses, and the transactions that the figures are about.
struct Exam {
  std::span<const Guess> guesses;
  std::span<const TrueSource> truth;
  std::vector<std::size_t> counted;

  bool right(std::size_t tx) const { return guesses[tx].source == truth[tx].node; }
};

void add_hit_rates(const Exam& exam, PrivacyFigures& figures) {
  Mean all;
  ByKind<Mean> of_kind;
  for (const std::size_t tx : exam.counted) {
    for (Mean* mean : {&all, &of_kind[exam.truth[tx].kind]}) mean->add(exam.truth[tx].node, exam.right(tx));
  }
  all.write(figures, &PrivacyFigures::hit_rate);
  of_kind[NodeKind::kHome].write(figures, &PrivacyFigures::hit_rate_home);
  of_kind[NodeKind::kPublic].write(figures, &PrivacyFigures::hit_rate_public);
}

void add_precisions(const Exam& exam, PrivacyFigures& figures) {
  std::map<NodeIndex, double> blamed;
  for (std::size_t tx = 0; tx < exam.guesses.size(); ++tx) {
    if (!exam.truth[tx].proxied) ++blamed[exam.guesses[tx].source];
  }
  std::map<std::pair<NodeIndex, NodeKind>, double> deserved;
  for (const std::size_t tx : exam.counted)
    deserved[{exam.truth[tx].node, exam.truth[tx].kind}] += exam.right(tx);
  Mean all;
  ByKind<Mean> of_kind;
  for (const auto& [sender, hits] : deserved) {
    for (Mean* mean : {&all, &of_kind[sender.second]})
      mean->add(sender.first, hits / std::max(1.0, blamed[sender.first]));
  }
  all.write(figures, &PrivacyFigures::precision);
  of_kind[NodeKind::kHome].write(figures, &PrivacyFigures::precision_home);
  of_kind[NodeKind::kPublic].write(figures, &PrivacyFigures::precision_public);
}

void add_unmasked(const Exam& exam, PrivacyFigures& figures) {
  std::map<std::pair<NodeIndex, std::uint32_t>, std::vector<Guess>> keys;
  for (const std::size_t tx : exam.counted)
    keys[{exam.truth[tx].node, exam.truth[tx].key}].push_back(exam.guesses[tx]);
  Mean unmasked;
  for (const auto& [key, guesses] : keys) {
    if (guesses.size() < kRepeatSender) continue;
    std::map<NodeIndex, std::pair<double, double>> votes;  // for each node: how often, and how confidently
    for (const Guess& guess : guesses) {
      ++votes[guess.source].first;
      votes[guess.source].second += guess.confidence;
    }
    const auto winner = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
    unmasked.add(key.first, winner->first == key.first);
  }
  unmasked.write(figures, &PrivacyFigures::senders_unmasked);
}

void add_curve(const Exam& exam, PrivacyFigures& figures) {
  std::vector<std::size_t> order = exam.counted;
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t tx) { return exam.guesses[tx].confidence; });
  Mean right;
  std::size_t taken = 0;
  for (const std::size_t percent : kCurvePercents) {
    for (; 100 * taken < percent * order.size(); ++taken)
      right.add(exam.truth[order[taken]].node, exam.right(order[taken]));
    figures.curve.push_back({static_cast<double>(percent) / 100, right.value()});
    if (percent == 5) right.write(figures, &PrivacyFigures::surest_5);
  }
}

}  // namespace

PrivacyFigures score(std::span<const Guess> guesses, std::span<const TrueSource> truth,
                     std::optional<bool> went_down) {
  Exam exam{guesses, truth};
  Mean proxied;
  for (std::size_t tx = 0; tx < truth.size(); ++tx) {
    if (went_down && truth[tx].went_down != *went_down) continue;
    truth[tx].proxied ? proxied.add(truth[tx].node, exam.right(tx)) : exam.counted.push_back(tx);
  }
  PrivacyFigures figures;
  proxied.write(figures, &PrivacyFigures::hit_rate_proxied);
  for (const auto add : {add_hit_rates, add_precisions, add_unmasked, add_curve}) add(exam, figures);
  return figures;
}

void keep_best(PrivacyFigures& best, const PrivacyFigures& other) {
  for (const NamedFigure& named : kPrivacyFigures) {
    if (other.*named.figure <= best.*named.figure) continue;
    best.*named.figure = other.*named.figure;
    if (other.intervals.contains(named.name)) best.intervals[named.name] = other.intervals.at(named.name);
  }
  if (best.curve.empty()) best.curve = other.curve;
  for (std::size_t point = 0; point < other.curve.size(); ++point) {
    best.curve[point].right = std::max(best.curve[point].right, other.curve[point].right);
  }
}

Privacy score_all(const GuessesByEstimator& guesses, std::span<const TrueSource> truth) {
  Privacy privacy;
  std::set<NodeIndex> senders;
  for (const TrueSource& source : truth) {
    if (!senders.insert(source.node).second) continue;
    privacy.senders_proxied += source.proxied ? 1 : 0;
    if (source.proxied) continue;
    ++privacy.senders;
    ++privacy.senders_of[source.kind];
    if (source.went_down && !privacy.by_uptime) privacy.by_uptime = Privacy::ByUptime{};
    if (source.went_down) ++privacy.by_uptime->senders_down;
  }
  for (const auto& [estimator, guessed] : guesses) {
    keep_best(privacy.best, privacy.estimators[estimator] = score(guessed, truth));
    if (!privacy.by_uptime) continue;
    keep_best(privacy.by_uptime->stayed_up, score(guessed, truth, false));
    keep_best(privacy.by_uptime->went_down, score(guessed, truth, true));
  }
  const auto hit_rate = [](const auto& named) { return named.second.hit_rate; };
  privacy.accuser = std::ranges::max_element(privacy.estimators, {}, hit_rate)->first;
  return privacy;
}

}  // namespace larkspur::lab
