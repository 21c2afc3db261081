// Peers that only speak the wire, and so cost far less than nodes: a few that push the load, and many that
// listen.
//
// They keep no pool, and answer no tally. A node bears that for two minutes, so each dials again before then.
#pragma once

#include <stop_token>

#include "lab/capacity/workload.hpp"

namespace larkspur::lab {

// Pushes each payment when it is due, and counts that as its acknowledgement. No node acknowledges a
// payer's surplus over its cap, so that waits for a block, and the wait counts towards its time.
// The links stay open until the first pool shows all, or for `drain_seconds` after the last push.
void push_from_peers(Workload& workload, const std::string& address, double drain_seconds);

struct Listened {
  std::size_t pushes_wanted = 0;
  std::size_t pushed = 0;
  std::size_t offered = 0;  // in place of a push. They never ask for those, which would cost the node more
  std::size_t wrong = 0;    // pushed twice, or unasked, or never sent by anybody
  std::size_t links_lost = 0;
};

// Each subscribes to pushes of a quarter of the ids, as a public node does on average, and asks for a tally
// every two seconds. Only the first four read what comes, and the counts are theirs.
Listened listen_as_peers(Workload& workload, const std::string& address, std::size_t count,
                         const std::stop_token& stop);

}  // namespace larkspur::lab
