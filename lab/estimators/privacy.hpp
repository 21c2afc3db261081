// How well the estimators did. docs/interfaces.md defines each figure.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/estimators/knowledge.hpp"
#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

// A 95% confidence interval. One sender's payments are mostly named together or not at all, so it treats each
// sender as one trial. It covers the luck of which nodes sent on this network, and not that of the network.
struct Interval {
  double low = 0;
  double high = 1;
};

// A figure is missing when the run has no such senders.
struct PrivacyFigures {
  std::optional<double> hit_rate, hit_rate_home, hit_rate_public;
  std::optional<double> precision, precision_home, precision_public;
  std::optional<double> surest_5;
  std::optional<double> senders_unmasked;
  std::optional<double> hit_rate_proxied;  // of senders with a send proxy, whom the other figures leave out

  struct Point {
    double share_guessed = 0;  // the estimator's surest guesses, as a share of all transactions
    double right = 0;          // the share of those that name the source
  };
  std::vector<Point> curve;
  std::map<std::string_view, Interval> intervals;  // by the figure's name
};

struct NamedFigure {
  std::string_view name;
  std::optional<double> PrivacyFigures::* figure;
  bool promised;                   // to stay under 20%
  std::optional<NodeKind> only{};  // the kind of sender that it is about
};
inline constexpr NamedFigure kPrivacyFigures[] = {
    {"hit_rate", &PrivacyFigures::hit_rate, true},
    {"hit_rate_home", &PrivacyFigures::hit_rate_home, true, NodeKind::kHome},
    {"hit_rate_public", &PrivacyFigures::hit_rate_public, true, NodeKind::kPublic},
    {"precision", &PrivacyFigures::precision, true},
    {"precision_home", &PrivacyFigures::precision_home, true, NodeKind::kHome},
    {"precision_public", &PrivacyFigures::precision_public, true, NodeKind::kPublic},
    {"surest_5", &PrivacyFigures::surest_5, false},
    {"senders_unmasked", &PrivacyFigures::senders_unmasked, false},
    {"hit_rate_proxied", &PrivacyFigures::hit_rate_proxied, false},
};

// Whom an estimator blames for one transaction.
struct Accusation {
  NodeIndex accused = 0;
  double surer_than = 0;  // the share of its guesses in which it has less confidence
  std::optional<Sighting> first_sighting;
};

struct Privacy {
  std::size_t senders = 0;  // honest nodes that had a transaction acknowledged
  PrivacyFigures best;      // for each figure, the highest of any estimator
  std::map<std::string, PrivacyFigures> estimators;
  ByKind<std::size_t> senders_of;
  std::size_t senders_proxied = 0;  // not among the others
  // If some senders' own nodes went down: `best` for the others, and for those.
  struct ByUptime {
    PrivacyFigures stayed_up, went_down;
    std::size_t senders_down = 0;
  };
  std::optional<ByUptime> by_uptime;
  // Its hit rates are the shares of senders whose first hop is a spy. No stem that spies can read does
  // better.
  PrivacyFigures floor;
  OverBudget over_budget;
  std::string accuser;                        // the estimator with the highest hit rate
  std::map<TxIndex, Accusation> accusations;  // and its guesses
};

}  // namespace larkspur::lab
