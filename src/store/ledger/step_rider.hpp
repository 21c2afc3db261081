// Has other rows join the commit of each step, so that no crash can part the two. Every call comes from the
// ledger's writer, and may throw a `DiskError`.
#pragma once

#include "store/ledger/ledger_state.hpp"

namespace larkspur::store {

class StepRider {
 public:
  virtual ~StepRider() = default;

  // About the most that `ride` would add.
  virtual std::size_t bytes_for(const Step& step) const = 0;
  // `after` still has the view of `before`, so it lacks the step's spends and accounts. A snapshot's step has
  // neither blocks nor accounts.
  virtual void ride(const LedgerState& before, const LedgerState& after, const Step& step, bool is_snapshot,
                    Batch& batch) = 0;
  // That batch is on disk, and nothing else has been committed since.
  virtual void arrived() = 0;
};

}  // namespace larkspur::store
