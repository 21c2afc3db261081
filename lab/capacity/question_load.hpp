// Wallets that ask what has become of their payments, whether or not earlier questions have an answer.
//
// Each asks about a payment that was due in the last `kAskedAboutSeconds`. At a node's own API that is a
// lookup. At a gateway it is a search of the ids, with the prefix that the gateway advises.
#pragma once

#include "lab/capacity/workload.hpp"
#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

inline constexpr double kAskedAboutSeconds = 8;

struct QuestionLoad {
  std::uint16_t port = 0;
  bool of_gateway = false;
  double rate = 0;
};

struct QuestionFigures {
  std::size_t asked = 0;
  std::size_t refused = 0;
  std::size_t unlisted = 0;            // a gateway had not published it yet
  std::size_t wrong = 0;               // no answer, or a state that the chain never gave or had left behind
  std::optional<Percentiles> seconds;  // from when the question was due
};

// They ask for as long as payments fall due.
QuestionFigures ask_from_wallets(Workload& workload, const QuestionLoad& load);

}  // namespace larkspur::lab
