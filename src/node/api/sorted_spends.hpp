// The highest conflict key of each sender in a snapshot's blocks, by rising sender, as its accounts will
// come.
//
// Eighty minutes at 10,000 payments a second would take 2 GB. So they are sorted in runs, which the sink
// keeps on the disk, and memory holds one piece of each. That comes to 20 MB.
#pragma once

#include "store/ledger/step.hpp"

namespace larkspur {

class SortedSpends {
 public:
  static constexpr std::size_t kInRun = std::size_t{1} << 18;
  static constexpr std::size_t kInPiece = 1024;

  struct Spend {
    Sender sender{};
    std::uint64_t conflict_key = 0;
  };

  StepOutcome add(const Spend& spend, SnapshotSink& sink);
  // Call it after the last `add`, and before the two below.
  StepOutcome finish(SnapshotSink& sink);
  // Null if no sender is left.
  const Spend* front() const { return runs_.empty() ? nullptr : &runs_.front().piece.back(); }
  // Goes on to the next sender.
  StepOutcome pop(SnapshotSink& sink);

 private:
  struct Run {
    std::vector<Spend> piece;  // the next is at its end
    std::uint32_t next_piece = 0;
    std::uint32_t end_piece = 0;
  };

  static bool is_later(const Run& left, const Run& right);
  static StepOutcome refill(Run& run, SnapshotSink& sink);

  std::vector<Spend> unsorted_;
  std::vector<Run> runs_;  // a heap, after `finish`
  std::uint32_t pieces_ = 0;
};

}  // namespace larkspur
