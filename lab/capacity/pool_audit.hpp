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
    std::optional<Percentiles> seconds;  // from the acknowledgement
  };

  // The chain confirms what the first node's audit reads.
  PoolAudit(Workload& workload, const MeasuredNode& node, bool is_first);

  // Reads what is new, until it has nearly caught up.
  void read_on();
  bool has_all_acknowledged();
  bool was_in_time(Workload::Index index) const;
  // Call once nothing is sent or confirmed any more, and the node has every block.
  void check_states();
  Verdict verdict() const;

 private:
  // Stops at the end, or after a page of fewer entries than `least_page`. Returns the last `seq`.
  std::uint64_t read_from(std::uint64_t after, std::size_t least_page,
                          const std::function<void(Workload::Index, const boost::json::object&)>& take);

  Workload& workload_;
  const MeasuredNode& node_;
  bool is_first_;
  std::uint64_t read_through_ = 0;
  std::vector<float> came_at_;  // seconds after the start; infinite until then
  Workload::Index first_lacking_ = 0;
  std::size_t wrong_ = 0;
};

}  // namespace larkspur::lab
