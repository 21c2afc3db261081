// One transaction's way through the network. The simulator sees all of it. Real nodes give away no stem, so
// the testnet knows only when each pool got it.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

struct Journey {
  // What the frame that brought it took, in microseconds. Under TCP only its last machine's part is known.
  struct Passage {
    std::uint32_t sending_us = 0;  // on both ends' lines, and in their queues
    std::uint32_t latency_us = 0;
    std::uint32_t computing_us : 31 = 0;
    std::uint32_t requested : 1 = 0;  // it was offered first, and then asked for
  };
  struct StemHop {
    Duration at{};  // when it was read
    NodeIndex from = 0;
    NodeIndex to = 0;
    Passage passage{};
  };
  // The first time that it entered a node's pool.
  struct Arrival {
    // In place of a peer: the fluff starts at this node, as the stem comes in or when a timer runs out.
    static constexpr NodeIndex kStemEnded = kNoNode - 1;
    static constexpr NodeIndex kTimerFired = kNoNode - 2;

    Duration at = kForever;
    NodeIndex from = kNoNode;  // left so if nobody saw
    Passage passage{};

    bool starts_fluff() const { return from == kStemEnded || from == kTimerFired; }
  };

  TxIndex tx = 0;
  std::vector<StemHop> stem;      // in order of time
  std::vector<Arrival> arrivals;  // by node
};

// Enough that some meet a black hole, and that the slowest is near the p99. Each costs 24 bytes a node.
inline constexpr std::size_t kJourneysFollowed = 256;

// At `most` so many valid transactions, spread evenly over the first `submissions` of the plan.
std::vector<TxIndex> transactions_to_follow(const Plan& plan, std::size_t submissions,
                                            std::size_t most = kJourneysFollowed);

}  // namespace larkspur::lab
