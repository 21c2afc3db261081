// Promise 2: how fast each acknowledged transaction spread, and which nodes missed their deadlines.
//
// Nodes are taken a batch at a time. Each fills a row with its delay for every promise, and each promise then
// keeps only its slowest 1% of delays, which is all that the time to 99% depends on.
#pragma once

#include "lab/judge/deadlines/clocks.hpp"

namespace larkspur::lab {

class Spread {
 public:
  static constexpr std::size_t kBatch = 128;

  explicit Spread(const Evidence& evidence);

  // Every batch until the next call is of this cohort.
  void begin(const Cohort& cohort);
  // Different rows may be filled at the same time.
  void fill_row(std::size_t row, const Stream& stream);
  // Takes in the rows from 0 on, which these nodes filled.
  void merge(std::span<const NodeIndex> nodes);
  // Returns when each transaction was at 99% of the nodes; kForever if never, or if no clock measured it.
  std::vector<Duration> conclude(Result& result);

 private:
  static constexpr Tick kUncounted = -1;

  // What one promise asks of one disk of the present cohort's nodes.
  struct Duty {
    TxIndex tx = 0;
    Tick counted_from = kNeverTick;  // the start of the clock to 99%, if they count towards it
    Tick due = kNeverTick;
    Tick due_with_room = kNeverTick;  // if a full pool has excused that
    Tick returned = kNeverTick;       // the heal or return that they catch up from, if any
  };
  struct Row {
    std::vector<Tick> delays;
    std::vector<std::pair<std::uint32_t, Tick>> missed;  // a promise, and its deadline
    std::optional<Tick> catch_up;
  };
  struct Tally {
    std::vector<Tick> slowest;
    NodeIndex slowest_node = kNoNode;
    Tick slowest_delay = kUncounted;
    std::uint32_t missing = 0;
    NodeIndex first_missing = kNoNode;
    Tick missed_deadline = 0;
  };

  void set_duties(const Cohort& cohort, std::size_t place);
  void note_slow(std::size_t place, NodeIndex node, Tick delay);
  Tick reach99(std::size_t place);

  const Evidence& evidence_;
  Duration room_from_;
  std::vector<Promise> promises_;
  std::size_t kept_;                       // how many of the slowest delays can matter
  std::vector<std::vector<Duty>> duties_;  // by disk, then by promise
  std::vector<Span> backlogs_;             // faults, and when the present cohort's link is too slow
  std::vector<Row> rows_;
  // By promise. The first two are read for every delivery, so they are kept dense.
  std::vector<std::uint32_t> counted_;
  std::vector<Tick> threshold_;
  std::vector<Tally> tallies_;
  std::optional<Tick> catch_up_;
};

}  // namespace larkspur::lab
