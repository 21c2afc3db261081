// Splits the record of a run into what spies can know and the truth, which only the scoring may see.
#pragma once

#include "lab/estimators/lessons.hpp"
#include "lab/estimators/probes.hpp"
#include "lab/estimators/scoring.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

// What a shell gathers from its spies.
struct SpyLog {
  struct Entry {
    TxIndex tx = 0;
    std::vector<Sighting> sightings;  // in any order; fluff sightings beyond those kept are ignored
  };
  // One for each transaction that its own wallet's node acknowledged, seen or not.
  std::vector<Entry> transactions;

  struct Link {
    NodeIndex from = 0;
    NodeIndex to = 0;
    Span open;
  };
  // The links of the run, if the shell can tell. The attacker is taken to have mapped them all.
  std::vector<Link> links;
  // But for these, which carry only their diallers' own stems. `blind` withholds most of them.
  std::vector<Link> quiet_links;
  Probes probes;
};

// The three lists are in the same order, which says nothing. Nor do the payers' numbers.
struct Blinded {
  Knowledge knowledge;
  Sightings sightings;
  std::vector<TrueSource> truth;
  std::vector<TxIndex> transactions;
};

Blinded blind(const Plan& plan, const SpyLog& log);

}  // namespace larkspur::lab
