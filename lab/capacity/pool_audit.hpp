// Reads one node's pool, and holds it against the payments that were acknowledged and confirmed.
#pragma once

#include "lab/capacity/measured_node.hpp"
#include "lab/capacity/workload.hpp"
#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

class PoolAudit {
 public:
  struct Verdict {
    std::size_t late = 0;     // over 10 s after the acknowledgement
    std::size_t missing = 0;  // at the end of the run
    std::size_t wrong =
        0;  // entries that nobody sent or that came twice, and states that the chain never gave
    std::size_t by_block_only = 0;       // not in its pool when their block was made
    std::optional<Percentiles> seconds;  // from the acknowledgement
  };

  // The chain confirms what the first node's audit reads.
  PoolAudit(Workload& workload, const MeasuredNode& node, bool is_first);

  // Reads what is new, until it has nearly caught up.
  void read_on();
  bool has_all_acknowledged();
  // Call for every block, in order, as soon as the node has taken it.
  void block_taken(double made_at) { blocks_.push_back({made_at, wall_seconds()}); }
  // When its pool or a block brought it, by the wall clock. Infinite if neither has.
  double had_at(Workload::Index index) const;
  bool was_in_time(Workload::Index index) const;
  // Call once nothing is sent or confirmed any more, and the node has every block.
  void check_states();
  Verdict verdict() const;

 private:
  struct TakenBlock {
    double made_at = 0;
    double taken_at = 0;
  };

  const TakenBlock* block_of(Workload::Index index) const;
  // Stops at the end, or after a page of fewer entries than `least_page`. Returns the last `seq`.
  std::uint64_t read_from(std::uint64_t after, std::size_t least_page,
                          const std::function<void(Workload::Index, const boost::json::object&)>& take);

  Workload& workload_;
  const MeasuredNode& node_;
  bool is_first_;
  std::uint64_t read_through_ = 0;
  std::vector<float> came_at_;      // seconds after the start; infinite until then
  std::vector<TakenBlock> blocks_;  // by height, less 1
  std::string epoch_;
  Workload::Index first_lacking_ = 0;
  std::size_t wrong_ = 0;
};

}  // namespace larkspur::lab
