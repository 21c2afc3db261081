// What the HTML report shows beyond the figures: how the backlog moved, and a few journeys worth watching.
// No verdict depends on any of it.
#pragma once

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

// A node's backlog is the transactions that have been acknowledged anywhere and have yet to reach its pool
// for the first time. Each vector has one value for the end of every step, from time 0.
struct Backlog {
  Duration step{};
  std::vector<double> mean;  // over the honest nodes, be they up or down
  std::vector<std::int64_t> worst;
};

struct Showpiece {
  // kAskedFor is the one of `--trace`; kSwallowed met a node that swallows stems; kNamed had its sender
  // named.
  enum class Why : std::uint8_t { kAskedFor, kSwallowed, kTypical, kNamed, kSlowest };

  Why why = Why::kTypical;
  Duration acknowledged{};
  Journey journey;
};

struct Details {
  Backlog backlog;
  std::size_t followed = 0;           // the acknowledged journeys that there were to choose from
  std::vector<Showpiece> showpieces;  // at most one for each reason, and none twice
  std::vector<Span> fault_spans;      // one for each of the plan's faults
};

// Reads every honest node's stream. If the record has no journeys, they are made from the streams.
Details find_details(const Plan& plan, const Record& record, std::optional<TxIndex> asked_for = {});

}  // namespace larkspur::lab
