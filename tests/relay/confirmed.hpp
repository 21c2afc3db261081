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

inline std::vector<TxId> gaps_of(const TestNode& node) {
  std::vector<TxId> ids;
  for (const action::ReportGap& gap : node.gaps) ids.push_back(gap.id);
  return ids;
}

// Runs the network, while these scripted peers deny having whatever they are asked for.
inline void deny(TestNetwork& network, const std::vector<TestLink*>& links, Duration duration) {
  for (TestLink* link : links) answer_from(network, *link);
  network.run(duration);
  for (TestLink* link : links) link->hears = nullptr;
}

}  // namespace larkspur::testing
