// When the fourth promise lets a node say `first-hop-away`: while it has peers and all of its quiet hops are
// away, for 20 s at most in one outage.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

class AbsentHops {
 public:
  AbsentHops(const Evidence& evidence, NodeIndex node);

  bool excuse(const Answer& answer) const;

 private:
  // Whether a fault parts the two, or did so no longer than `lately` ago.
  bool parted(NodeIndex hop, Duration at, Duration lately) const;
  bool all_away(Duration at, Duration lately) const;

  const Evidence& evidence_;
  NodeIndex node_;
  std::vector<OutboundLink> links_;
  Duration to_notice_;              // a hop's return
  std::vector<Duration> refusals_;  // in order
};

}  // namespace larkspur::lab
