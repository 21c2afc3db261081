// Holds guesses against the truth, for the figures that docs/interfaces.md defines.
#pragma once

#include "lab/estimators/privacy.hpp"

namespace larkspur::lab {

struct TrueSource {
  NodeIndex node = 0;
  NodeKind kind = NodeKind::kPublic;
  std::uint32_t key = 0;
  bool went_down = false;  // the node was crashed or frozen at some time in the run
  bool proxied = false;
};

// Equal confidences keep their order, so the transactions must be in random order. A key is tied to the node
// that most of its transactions are blamed on, and among equals to the one blamed most confidently.
// With `went_down`, the figures are about only those senders, or only the others.
PrivacyFigures score(std::span<const Guess> guesses, std::span<const TrueSource> truth,
                     std::optional<bool> went_down = std::nullopt);

// Raises each of `best`'s figures to the other's, where that is higher.
void keep_best(PrivacyFigures& best, const PrivacyFigures& other);

// Fills in all but the floor and the accusations. There must be an estimator.
Privacy score_all(const GuessesByEstimator& guesses, std::span<const TrueSource> truth);

}  // namespace larkspur::lab
