// A shop, when one node with a wrong clock is the only way between the shop and most of the network.
#include "tests/watch/far_maker.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;

// The shop is at the first node of the line. Most nodes are at the last, which makes the blocks, and each
// dials towards the shop.
class OneWayAcross {
 public:
  explicit OneWayAcross(Duration ahead, std::uint64_t seed = 0) : line(seed) {
    line.heal();
    for (int count = 0; count < 6; ++count)
      network.dial(*line.all.emplace_back(&network.add(chained(listening()))), far);
    maker.tell(line.all);
    line.settle_all(funding(kCheat, 5000));
    between.clock_ahead = ahead;
    run(kSettle);
  }

  void run(Duration time, const std::function<bool()>& done = [] { return false; }) {
    network.run_until(
        [&] {
          watch.block_taken(network.now(shop), network.time());
          return done();
        },
        time);
  }
  void run_to_second(int second) {
    run(1min, [&] { return network.now(far).second != second; });
    run(1min, [&] { return network.now(far).second == second; });
  }
  Duration count() { return watch.covered_for(network.now(shop), sale.id()); }
  // It pays more than the sale.
  RawTx rival(int minutes_ahead, std::uint64_t variant = 2) const {
    return make(
        {.expiry = network.now(far).minute + minutes_ahead, .memo = variant, .payer = kCheat, .fee = 900});
  }
  // Pays the shop, and waits for its count to run and for this second of a minute.
  void sell_before(int second) {
    run_to_second((second + 55) % 60);
    network.inject(*line.line[0], {sale});
    run_to_second(second);
    EXPECT_GT(count(), 0s);
  }
  void expect_no_unpaid_sale() {
    run(1min);
    EXPECT_FALSE(maker.is_unpaid(watch, sale));
    EXPECT_TRUE(watch.watching(network.now(shop)) && network.nobody_was_dropped());
  }

  LineOfNodes line;
  TestNetwork& network = line.network;
  TestNode& shop = *line.shops[0];
  TestNode& between = *line.line[2];
  TestNode& far = *line.line[4];
  FarMaker maker{network, far, shop};
  Watch watch{*shop.relay, shop.settings};
  const RawTx sale = spend(kCheat, 0, 1);
};

struct Edge {
  int seconds_ahead = 0;  // the clock of the node between
  int minutes_ahead = 0;  // the rival's expiry
  int second = 0;         // at which it is sent
};

std::string name_of(const ::testing::TestParamInfo<Edge>& each) {
  const auto [ahead, minutes, second] = each.param;
  return std::to_string(std::abs(ahead)) + (ahead < 0 ? "sSlow_" : "sFast_") + std::to_string(minutes) +
         "MinutesAhead_AtSecond" + std::to_string(second);
}

class RivalBeyondOneNode : public ::testing::TestWithParam<Edge> {};

TEST_P(RivalBeyondOneNode, LeavesNoSaleUnpaid) {
  const auto [seconds_ahead, minutes_ahead, second] = GetParam();
  for (const std::uint64_t seed : {1, 2}) {
    OneWayAcross town(seconds_ahead * 1s, seed);
    town.sell_before(second);
    town.network.inject(town.far, {town.rival(minutes_ahead)});
    town.expect_no_unpaid_sale();
  }
}

INSTANTIATE_TEST_SUITE_P(AtEachEdge, RivalBeyondOneNode,
                         ::testing::Values(Edge{0, 70, 0}, Edge{-5, 70, 0}, Edge{-10, 70, 0},
                                           Edge{-60, 70, 0}, Edge{-600, 70, 0}, Edge{-30, 75, 0},
                                           Edge{0, 1, 48}, Edge{2, 1, 48}, Edge{2, 1, 58}, Edge{55, 1, 48}),
                         name_of);

TEST(OneWayAcross, NoNodeIsSentARivalThatItsSenderCallsInvalid) {
  OneWayAcross town(-30s);
  town.sell_before(0);
  const RawTx rival = town.rival(70);
  town.network.inject(town.far, {rival});
  town.run(20s);
  EXPECT_FALSE(town.between.has(rival) || town.shop.has(rival));
  EXPECT_FALSE(town.line.links[1]->out.fluffed(rival));
}

// They count at the slow node, and have long expired at the shop.
TEST(OneWayAcross, NoSaleIsUnpaidBehindDecoysOfTheSameNonce) {
  OneWayAcross town(-10min);
  town.sell_before(0);
  for (int minutes = -11; minutes <= -3; ++minutes) {
    town.network.inject(town.between, {town.rival(minutes, 100 + minutes)});
    town.run(1s);
  }
  ASSERT_TRUE(covered(town.shop, town.sale));
  town.network.inject(town.far, {town.rival(70)});
  town.expect_no_unpaid_sale();
}

TEST(OneWayAcross, NoSaleIsUnpaidBehindThousandsOfDecoysThatNoPoolTakes) {
  OneWayAcross town(-30s);
  town.sell_before(0);
  std::vector<RawTx> decoys;
  for (std::uint64_t number = 2; number < 3000; ++number)
    decoys.push_back(sized(kCheat, number / 2, 300, 1000, number, town.rival(73).header().expiry));
  town.network.inject(town.between, decoys);
  town.network.inject(town.far, {town.rival(70)});
  town.expect_no_unpaid_sale();
}

// By then no pool has the rival, and only the node between still has its body.
TEST(OneWayAcross, ARivalThatExpiredJustBeforeTheSaleLeavesItNotUnpaid) {
  OneWayAcross town(2s);
  town.run_to_second(48);
  town.network.inject(town.far, {town.rival(1)});
  town.run_to_second(1);
  town.network.inject(*town.line.line[0], {town.sale});
  town.expect_no_unpaid_sale();
}

TEST(OneWayAcross, NoSaleIsUnpaidThoughThePoolBetweenIsFull) {
  OneWayAcross town(0s);
  town.sell_before(0);
  town.between.settings.pool_bytes = 1000;
  town.network.restart(town.between);
  town.line.heal();
  town.run(1s);
  const RawTx rival = town.rival(30);
  town.network.inject(town.far, {rival});
  town.expect_no_unpaid_sale();
  EXPECT_TRUE(town.between.has(rival));
}

TEST(OneWayAcross, NoSaleIsUnpaidAfterEveryOtherNodeHasRestarted) {
  OneWayAcross town(-10min);
  town.sell_before(0);
  town.network.inject(town.far, {town.rival(70)});
  town.run(5s);
  for (TestNode* node : town.line.line) town.network.restart(*node);
  town.line.heal();
  town.network.run(6s);
  EXPECT_FALSE(town.maker.is_unpaid(town.watch, town.sale));
}

TEST(OneWayAcross, NoSaleIsUnpaidWhenTheBlockThatConfirmedItIsDropped) {
  OneWayAcross town(-10min);
  town.sell_before(0);
  town.line.cut();
  town.network.inject(town.far, {town.rival(70)});
  std::vector<TestNode*> ahead(town.line.line.begin(), town.line.line.begin() + 3);
  ahead.push_back(&town.shop);
  for (TestNode* node : ahead) town.network.settle(*node, confirming({town.sale}, funding(kCheat, 4000, 1)));
  town.line.heal();
  town.run(20s);
  for (TestNode* node : ahead) town.network.drop_blocks(*node, 1);
  town.run(2s);
  town.expect_no_unpaid_sale();
}

}  // namespace
}  // namespace larkspur::testing
