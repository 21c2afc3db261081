// A small network on the chain's ledger, for the tests of what is covered.
#pragma once

#include "chain/account_policy.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {

inline bool covered(const TestNode& node, const RawTx& raw) {
  return AccountPolicy::of(node.relay->policy()).covered(raw.id());
}

inline RawTx sized(std::uint64_t payer, std::uint64_t nonce, std::size_t size, std::uint64_t cost,
                   std::uint64_t variant = 0, Minute expiry = kToday + 30) {
  return make({.nonce = nonce,
               .expiry = expiry,
               .memo = variant,
               .size = size,
               .payer = payer,
               .amount = cost - size,
               .fee = size});
}

inline std::set<Position> changes(TestNode& node) {
  std::set<Position> named;
  while (const auto position = AccountPolicy::of(node.relay->policy()).poll_coverage_change())
    named.insert(*position);
  return named;
}

// Five public nodes in a line, with a shop at home at each end.
class LineOfNodes {
 public:
  explicit LineOfNodes(std::uint64_t seed = 0, Settings settings = {}) : network(seed) {
    for (int count = 0; count < 5; ++count) line.push_back(&network.add(chained(listening(settings))));
    for (std::size_t at = 1; at < line.size(); ++at) links.push_back(&network.dial(*line[at], *line[at - 1]));
    all = line;
    for (TestNode* end : {line.front(), line.back()}) {
      shops.push_back(all.emplace_back(&network.add(chained(home(settings)))));
      network.dial(*shops.back(), *end);
    }
    network.run(kSettle);
  }
  void settle_all(const Block& block) {
    for (TestNode* node : all) network.settle(*node, block);
  }
  void cut() {
    for (TestLink* link : links) network.hang_up(*link);
  }
  void heal() {
    for (std::size_t at = 1; at < line.size(); ++at) {
      if (!links[at - 1]->open) links[at - 1] = &network.dial(*line[at], *line[at - 1]);
    }
  }
  // Gives a run to each end of the line, and sees that it is covered there.
  void pay_both_ends(const std::vector<RawTx>& left, const std::vector<RawTx>& right) {
    network.inject(*line.front(), left);
    network.inject(*line.back(), right);
    rivals.insert(rivals.end(), {left.back(), right.back()});
    EXPECT_TRUE(covered(*line.front(), left.back()) && covered(*line.back(), right.back()));
  }
  bool no_rival_is_covered() const {
    return std::ranges::all_of(all, [&](const TestNode* node) {
      return std::ranges::none_of(rivals, [&](const RawTx& raw) { return covered(*node, raw); });
    });
  }
  bool rivals_are_found_out(Duration within = kPromised) {
    network.run(within);
    return no_rival_is_covered() && network.nobody_was_dropped();
  }

  TestNetwork network;
  std::vector<TestNode*> line, shops, all;
  std::vector<TestLink*> links;
  std::vector<RawTx> rivals;
};

}  // namespace larkspur::testing
