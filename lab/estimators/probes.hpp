// Works out where quiet links go, from two things that any stranger can ask a public node.
//
// *Addresses.* A node gives out only addresses that were up when it last tried them. It knows at once when
// the far end of one of its links goes down, and of any other only when it next visits. So an address that is
// withdrawn just as its node goes down was at the end of a link. Home nodes answer nobody, so they are safe.
//
// *Slots.* Spies that hold a relay's spare inbound slots know how many the others hold. When a node goes
// down, each of its relays has a slot free. Those that no known link explains are the candidates for its
// hops, and each further restart of that node narrows them.
#pragma once

#include "lab/estimators/knowledge.hpp"

namespace larkspur::lab {

struct Probes {
  static constexpr Duration kEvery = std::chrono::milliseconds(500);

  struct Withdrawal {
    NodeIndex by = 0;
    NodeIndex address = 0;
  };
  struct Round {
    Duration at{};
    std::vector<std::optional<std::uint16_t>> slots_taken;  // by public node; nothing if it did not answer
    std::vector<Withdrawal> withdrawn;                      // since the round before
  };
  std::vector<Round> rounds;
};

// By node: the relays that are found to be among its hidden hops. Some may be wrong.
std::vector<std::vector<NodeIndex>> find_hidden_hops(const Knowledge& knowledge, const Probes& probes);

}  // namespace larkspur::lab
