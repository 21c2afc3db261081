// Who counts as connected, and when. Honest nodes of one kind, with the same link and the same faults, share
// every excuse, so the judge reasons about a few cohorts and not about each node.
//
// A line is excused when the payload alone is too much for it. But a usual line, one that is no slower than
// most of its kind, shows what the network can carry. What overfills that should have been refused, wherever
// promise 4 allows it, and so excuses nothing.
#pragma once

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

struct Cohort {
  std::vector<NodeIndex> nodes;
  std::vector<Span> stopped;   // down or paused
  std::vector<Span> eclipsed;  // hostile peers hold all of its outbound slots
  std::vector<Span> stranded;  // its disk is empty, and all of its seeds are out of reach
  std::vector<Span> away;  // any of those, or with no honest public node running on its side; in order, apart
  std::vector<Span> too_slow;   // its link can't carry the payload, or a backlog of unsettled payments
  std::vector<Duration> wipes;  // when each began, in order
  // On an empty disk before the chain's software has started. It knows of no funded payer, so may take
  // nothing.
  std::vector<Span> without_ledger;

  std::size_t disks() const { return wipes.size() + 1; }
  std::size_t disk_at(Duration at) const;
  // When a node first ran on this disk.
  Duration born(std::size_t disk) const {
    return disk == 0 ? Duration::min() : present_from(wipes[disk - 1]);
  }
  // The first moment from `at` on at which it is away (kForever if none), and at which it is not.
  Duration away_from(Duration at) const;
  Duration present_from(Duration at) const;
};

class Cohorts {
 public:
  Cohorts(const Plan& plan, const Record& record);

  const std::vector<Cohort>& all() const { return cohorts_; }
  const Cohort& of(NodeIndex honest_node) const { return cohorts_[index_[honest_node]]; }
  // With the times at which they really held.
  const FaultSchedule& faults() const { return faults_; }
  // The partitions that have honest or hostile nodes on both sides.
  const std::vector<Fault>& partitions() const { return partitions_; }

  // Present and on the side of `sender` from `first` to `last`.
  bool connected(const Cohort& cohort, const Cohort& sender, Duration first, Duration last) const;

 private:
  void find_absences(const Plan& plan);
  void find_slow_spans(const Plan& plan, const Record& record, const std::vector<bool>& refusable,
                       Cohort& cohort) const;

  FaultSchedule faults_;
  std::vector<Fault> partitions_;
  std::vector<Cohort> cohorts_;
  std::vector<std::uint32_t> index_;
};

}  // namespace larkspur::lab
