// Promise 4's exception for a node that refuses because more than half of its outbound peers report no room.
//
// An honest peer may report that while its pool is over half full, and a hostile one at any time. A report
// stands until the next one, so a peer that has stopped or is cut off counts as it last was.
//
// If the record has no links, any public nodes within reach may have been the peers. It still takes more than
// half of as many as the node could have had. A hostile one counts only if the plan has the node dial it, or
// a few adversaries anywhere would excuse every refusal.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

class FullPeers {
 public:
  FullPeers(const Evidence& evidence, NodeIndex node) : evidence_(evidence), node_(node) {}

  // When the node gave this answer. Reads the peers' streams as needed.
  bool are_most(const Answer& answer);

 private:
  bool in_reach(NodeIndex peer, Duration at) const;
  bool may_report_full(NodeIndex peer, const Answer& answer);

  const Evidence& evidence_;
  NodeIndex node_;
  std::map<NodeIndex, std::vector<Span>> over_half_;
};

}  // namespace larkspur::lab
