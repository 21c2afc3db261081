// How well the estimators did. docs/interfaces.md defines each figure.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/estimators/sightings.hpp"

namespace larkspur::lab {

// A figure is missing when the run has no such senders.
struct PrivacyFigures {
  std::optional<double> hit_rate, hit_rate_home, hit_rate_public;
  std::optional<double> precision, precision_home, precision_public;
  std::optional<double> surest_5;
  std::optional<double> senders_unmasked;

  struct Point {
    double share_guessed = 0;  // the estimator's surest guesses, as a share of all transactions
    double right = 0;          // the share of those that name the source
  };
  std::vector<Point> curve;
};

struct NamedFigure {
  std::string_view name;
  std::optional<double> PrivacyFigures::* figure;
  bool promised;  // to stay under 20%
};
inline constexpr NamedFigure kPrivacyFigures[] = {
    {"hit_rate", &PrivacyFigures::hit_rate, true},
    {"hit_rate_home", &PrivacyFigures::hit_rate_home, true},
    {"hit_rate_public", &PrivacyFigures::hit_rate_public, true},
    {"precision", &PrivacyFigures::precision, true},
    {"precision_home", &PrivacyFigures::precision_home, true},
    {"precision_public", &PrivacyFigures::precision_public, true},
    {"surest_5", &PrivacyFigures::surest_5, false},
    {"senders_unmasked", &PrivacyFigures::senders_unmasked, false},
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
  std::string accuser;                        // the estimator with the highest hit rate
  std::map<TxIndex, Accusation> accusations;  // and its guesses
};

}  // namespace larkspur::lab
