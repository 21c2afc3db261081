// A shop whose chain has one maker, somewhere else in the test's network.
#pragma once

#include "tests/relay/line_of_nodes.hpp"
#include "watch/watch.hpp"

namespace larkspur::testing {

class FarMaker {
 public:
  // It restarts the maker, which ends its links.
  FarMaker(TestNetwork& network, TestNode& maker, TestNode& shop)
      : network_(network), maker_(maker), shop_(shop) {
    maker.settings.block_bytes = 32 << 20;
    network.restart(maker);
  }

  // The chain's software of these nodes says that they have the newest block.
  void tell(const std::vector<TestNode*>& nodes) {
    for (TestNode* node : nodes) {
      node->ledger.head.time = network_.dated().time;
      node->ledger.head.makers =
          Roster{0, {maker_.relay->pledge_status(network_.now(maker_)).own_key.value()}};
    }
    maker_.relay->ledger_current_until(kNever);
    shop_.relay->want_pledges(true);
  }
  // A node on a chain takes a wallet's payment only once a block has told it the time.
  bool pay_at_the_shop(const RawTx& sale) {
    network_.settle(shop_, network_.dated());
    return network_.submit(shop_, sale).has_value();
  }
  // Whether the shop may ship on it, though the next block would not hold it.
  bool is_unpaid(Watch& watch, const RawTx& sale) {
    const bool ships = shop_.relay->pledged_since(sale.id()) != kNever ||
                       watch.covered_for(network_.now(shop_), sale.id()) > 0s;
    if (!ships) return false;
    const auto block = maker_.relay->draft(network_.now(maker_), maker_.ledger.chain_head().hash,
                                           network_.dated().time.value(), 32 << 20);
    return std::ranges::count(block.value().payments, sale.id(), &RawTx::id) == 0;
  }

 private:
  TestNetwork& network_;
  TestNode& maker_;
  TestNode& shop_;
};

}  // namespace larkspur::testing
