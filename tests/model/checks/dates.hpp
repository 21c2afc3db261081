// What date the node may take it to be: "When the clock jumps" in docs/operators/operating.md.
#pragma once

#include <deque>

#include "larkspur/protocol/time.hpp"

namespace larkspur::model {

struct DateRange {
  Duration earliest;
  Duration latest;
};

class Dates {
 public:
  void set_wall_clock(Duration ahead);
  // A new block has brought this `time`, and did not say `catching_up`.
  void block_said(Duration time);
  // The node has taken it.
  void block_taken() { ++blocks_taken_; }
  void node_stopped() { block_errors_.clear(), blocks_taken_ = 0; }

  Duration wall() const;
  // For how long the wall clock has been ahead without a break.
  Duration ahead_for() const;
  // Whether enough blocks of this run have told the true time.
  bool has_chain_time() const;
  // The date by which it admits payments, covers them, and calls them expired.
  DateRange believed() const;
  // The latest that any of its clocks shows.
  Duration latest() const { return of_all_clocks().latest; }
  bool is_right() const;

 private:
  DateRange of_all_clocks() const;

  Duration ahead_{};
  Duration ahead_since_{};
  Duration leapt_from_{};
  Duration leapt_at_{};
  std::deque<Duration> block_errors_;
  std::size_t blocks_taken_ = 0;
};

}  // namespace larkspur::model
