// A shop, when a rival stops at nodes between it and the maker of blocks.
#include "tests/watch/far_maker.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;
constexpr std::uint64_t kHonest = 2;

// Rows of three public nodes. Each dials the row before it, and the shop dials the last. The first row stands
// for most of the network, and has the maker. Something is amiss in the second, which is called the edge.
class Town {
 public:
  explicit Town(int rows, Settings at_the_edge = {}) {
    for (int row = 0; row < rows; ++row) {
      const std::vector<TestNode*> before = std::exchange(peers, {});
      while (peers.size() < 3)
        peers.push_back(
            all.emplace_back(&network.add(chained(listening(row == 1 ? at_the_edge : Settings{})))));
      if (row == 0) maker.emplace(network, *peers[0], shop);
      for (TestNode* node : peers) {
        for (TestNode* other : row == 0 ? peers : before) {
          if (other != node) links.push_back(&network.dial(*node, *other));
        }
      }
      if (row == 0) hubs = peers;
      if (row == 1) edge = peers;
    }
    for (TestNode* peer : peers) shops_links.push_back(&network.dial(shop, *peer));
    all.push_back(&shop);
    maker->tell(all);
    settle(all, funding(kHonest, kRich));
    run(kSettle);
  }

  void settle(const std::vector<TestNode*>& nodes, const Block& block) {
    for (TestNode* node : nodes) network.settle(*node, block);
  }
  // The chain's software repeats its newest block all the time.
  void run(Duration time, const std::function<void()>& meanwhile = [] {}) {
    const auto step = [&] {
      watch.block_taken(network.now(shop), network.time());
      meanwhile();
      return false;
    };
    network.run_until(step, time);
  }
  bool is_unpaid_after(Duration time, const RawTx& sale) {
    run(time);
    return maker->is_unpaid(watch, sale);
  }
  void run_to_second(int second) {
    while (network.now(shop).second != second) run(100ms);
  }

  TestNetwork network;
  TestNode& shop = network.add(chained(home()));
  Watch watch{*shop.relay, shop.settings};
  std::vector<TestNode*> hubs, edge, peers, all;
  std::vector<TestLink*> links, shops_links;
  std::optional<FarMaker> maker;
};

// The parameter is the number of rows. With two, the edge is the shop's own peers.
class RivalAtTheEdge : public ::testing::TestWithParam<int> {
 protected:
  void expect_no_sale(Town& town, Duration within = 12s) {
    town.network.inject(*town.peers[0], {sale});
    EXPECT_FALSE(town.is_unpaid_after(within, sale));
    EXPECT_TRUE(town.shop.has(sale) && town.watch.watching(town.network.now(town.shop)));
    EXPECT_TRUE(town.network.nobody_was_dropped());
  }

  const RawTx sale = spend(kCheat, 0, 1);
};

TEST_P(RivalAtTheEdge, ThatDoesNotExistLeavesAnHonestSaleToCountWithinASecondOfItsCover) {
  Town town(GetParam());
  const RawTx honest = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {honest});
  ASSERT_TRUE(town.network.run_until([&] { return covered(town.shop, honest); }, 3s));
  town.run(11s);
  EXPECT_GE(town.watch.covered_for(town.network.now(town.shop), honest.id()), 10s);
}

TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughAnEarlierBlockMadeItUnaffordableThere) {
  Town town(GetParam());
  town.settle(town.all, funding(kCheat, 5000));
  town.settle(town.edge, funding(kCheat, 1000));
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 5000)});
  town.run(1s);
  std::erase_if(town.all, [&](TestNode* node) { return std::ranges::count(town.edge, node) > 0; });
  town.settle(town.all, funding(kCheat, 1000));
  expect_no_sale(town);
}

TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughItIsInItsLastTenSecondsThere) {
  Town town(GetParam());
  town.settle(town.all, funding(kCheat, 5000));
  for (TestNode* node : town.edge) node->clock_ahead = 2s;
  town.run_to_second(48);
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 1000, 0, kToday + 1)});
  expect_no_sale(town, 20s);
}

TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughItIsDatedTooFarAheadToBeHeardThere) {
  Town town(GetParam());
  town.settle(town.all, funding(kCheat, 5000));
  for (TestNode* node : town.edge) node->clock_error = -10;
  town.run(kSettle);
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 1000, 0, kToday + 70)});
  town.run(1s);
  town.network.inject(*town.peers[0], {sale});
  EXPECT_FALSE(town.is_unpaid_after(12s, sale));
}

TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughThereIsNoRoomForItThere) {
  Town town(GetParam(), {.pool_bytes = 30'000});
  town.settle(town.all, funding(kCheat, 5000));
  town.network.inject(*town.hubs[0], {sale});
  town.run(kSettle);
  ASSERT_NE(town.shop.relay->pledged_since(sale.id()), kNever);
  town.network.inject(*town.hubs[0], spends(kHonest, 0, 100));
  town.run(2s);
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 1024, 2000)});
  EXPECT_FALSE(town.is_unpaid_after(12s, sale));
  EXPECT_FALSE(covered(town.shop, sale));
}

// Only the first row has it. It would show it if it got the sale, but that is lost on the way.
TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughItIsSetAsideWhereTheSaleNeverGoes) {
  Town town(GetParam());
  town.settle(town.all, funding(kCheat, 1000));
  town.settle(town.hubs, funding(kCheat, 5000));
  for (TestLink* link : town.links) {
    if (std::ranges::count(town.edge, link->near) > 0) {
      link->out.tamper = link->back.tamper = [](wire::Message& message) {
        if (auto* bodies = std::get_if<wire::Bodies>(&message)) bodies->transactions.clear();
        return true;
      };
    }
  }
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 5000)});
  town.run(1s);
  town.settle(town.hubs, funding(kCheat, 1000));
  town.run(2s);
  town.network.inject(*town.peers[0], {sale});
  EXPECT_FALSE(town.is_unpaid_after(12s, sale));
  EXPECT_TRUE(covered(town.shop, sale));
}

// The edge has yet to hear of the payer, so it turns both spends away, and knows of nothing amiss.
TEST_P(RivalAtTheEdge, LeavesNoSaleUnpaidThoughTheSaleIsTurnedAwayThereAsWell) {
  Town town(GetParam());
  std::erase_if(town.all, [&](TestNode* node) { return std::ranges::count(town.edge, node) > 0; });
  town.settle(town.all, funding(kCheat, 5000));
  town.network.inject(*town.hubs[0], {spend(kCheat, 0)});
  town.run(1s);
  ASSERT_TRUE(town.maker->pay_at_the_shop(sale));
  for (TestNode* peer : town.peers) town.network.inject(*peer, {sale});
  EXPECT_FALSE(town.is_unpaid_after(15s, sale));
  EXPECT_TRUE(covered(town.shop, sale));
}

INSTANTIATE_TEST_SUITE_P(OneToThreeLinksFromTheShop, RivalAtTheEdge, ::testing::Values(2, 3, 4));

TEST(Town, AShopSaysTheSameWhetherOrNotItAsksAboutASale) {
  const auto transcript = [](bool asks) {
    Town town(1);
    const RawTx sale = spend(kHonest, 0);
    town.network.inject(*town.hubs[0], {sale});
    town.run(5s, [&] {
      if (!asks) return;
      town.watch.covered_for(town.network.now(town.shop), sale.id());
      town.shop.relay->waiting_for(town.network.now(town.shop), sale.id());
    });
    std::vector<std::pair<Time, Bytes>> said;
    for (const TestLink* link : town.shops_links) {
      for (const auto& [at, message] : link->out.log)
        wire::encode(message, said.emplace_back(at, Bytes{}).second);
    }
    return said;
  };
  EXPECT_EQ(transcript(true), transcript(false));
}

}  // namespace
}  // namespace larkspur::testing
