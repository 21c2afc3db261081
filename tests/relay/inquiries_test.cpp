// Rivals in pools that are too full to fetch each other.
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

// Fills the pools on both sides of a cut in the middle of the line. Each side has its own spend of one nonce.
void fill_apart(LineOfNodes& nodes, std::size_t entries) {
  constexpr std::size_t kEach = 100;
  const std::size_t payers = entries / kEach;
  for (std::uint64_t payer = 1; payer <= 2 * payers + 1; ++payer) nodes.settle_all(funding(payer, kRich));
  nodes.network.hang_up(*nodes.links[2]);
  nodes.pay_both_ends({spend(1, 0)}, {spend(1, 0, 1)});
  for (std::uint64_t payer = 2; payer < payers + 2; ++payer) {
    nodes.network.inject(*nodes.line.front(), spends(payer, 0, kEach));
    nodes.network.inject(*nodes.line.back(), spends(payers + payer, 0, kEach));
  }
  nodes.network.run(kPromised);
}

TEST(Inquiries, EndTheCoversOfRivalsInTwoFullPoolsAndCostNoLink) {
  const Settings settings{.pool_bytes = 900'000};
  LineOfNodes nodes(0, settings);
  fill_apart(nodes, 3000);
  ASSERT_TRUE(covered(*nodes.shops[0], nodes.rivals[0]) && covered(*nodes.shops[1], nodes.rivals[1]));
  nodes.heal();
  EXPECT_TRUE(nodes.rivals_are_found_out(tuning::kPromisedCatchUp));
  EXPECT_FALSE(nodes.line[2]->pool.find(nodes.rivals[1].id()));
  EXPECT_FALSE(nodes.line[3]->pool.find(nodes.rivals[0].id()));
  nodes.network.run(5min);
  EXPECT_TRUE(nodes.network.nobody_was_dropped());
}

TEST(Inquiries, AreNotMadeAboutWhatThePeerIsKnownToHold) {
  LineOfNodes nodes(0, {.pool_bytes = 60'000});
  nodes.settle_all(funding(9, kRich));
  nodes.network.inject(*nodes.line.front(), {spend(9, 0)});
  nodes.network.run(kPromised);
  fill_apart(nodes, 200);
  for (const TestLink* link : nodes.links) {
    for (const wire::GetEvidence& request : link->out.all<wire::GetEvidence>()) {
      for (const auto& [contest, against] : request.wanted)
        EXPECT_NE(against, spend(9, 0).id().fingerprint());
    }
  }
  EXPECT_FALSE(nodes.links[0]->out.all<wire::GetEvidence>().empty());
}

}  // namespace
}  // namespace larkspur::testing
