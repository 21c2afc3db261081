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
  void block_taken();
  // The chain has called a block its newest, whether or not the node had it.
  void newest_was_made_at(Duration time);
  void node_stops(bool machine_boots);
  void node_stopped();

  Duration wall() const;
  // Whether enough blocks have told the true time since the machine booted.
  bool has_chain_time() const {
    const bool is_undisputed = ahead_ <= Duration{} && wrong_blocks() == 0;
    return ((carried_ && (is_undisputed || blocks_taken_ > 2)) || has_had_enough_blocks()) &&
           wrong_blocks() <= 2;
  }
  // Whether it may withhold an answer that depends on the time.
  bool may_be_in_doubt() const { return !has_chain_time(); }
  // The date by which it may acknowledge a payment, refuse it for good, or call it expired.
  DateRange for_final_answers() const;
  bool last_blocks_were_right() const { return has_had_enough_blocks() && wrong_blocks() == 0; }
  // The date by which it admits payments and covers them.
  DateRange believed() const;
  // The latest that any of its clocks shows.
  Duration latest() const { return of_all_clocks().latest; }
  bool is_right() const;

 private:
  bool has_had_enough_blocks() const;
  std::ptrdiff_t wrong_blocks() const;
  DateRange of_all_clocks() const;

  Duration ahead_{};
  std::deque<Duration> block_errors_;
  std::size_t blocks_taken_ = 0;
  Duration learnt_at_{};
  bool carried_ = false;  // it had chain time before its restart
  bool had_old_block_ = false;
};

}  // namespace larkspur::model
