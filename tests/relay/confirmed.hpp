// Blocks that confirm payments, and peers that do or do not hold those.
#pragma once

#include "tests/relay/chained.hpp"
#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {

inline constexpr Duration kReturn = 30s;  // the promise

inline void confirm(TestNetwork& network, const std::vector<TestNode*>& nodes,
                    const std::vector<RawTx>& paid) {
  for (TestNode* node : nodes) network.settle(*node, confirming(paid, {.height = node->ledger.blocks + 1}));
}

// Public nodes whose pools hold these payments as confirmed.
inline std::vector<TestNode*> holders(TestNetwork& network, std::size_t count,
                                      const std::vector<RawTx>& paid) {
  std::vector<TestNode*> made;
  while (made.size() < count) made.push_back(&network.add(listening(), paid));
  confirm(network, made, paid);
  return made;
}

}  // namespace larkspur::testing
