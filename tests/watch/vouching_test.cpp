// A shop's count, when a rival stops at nodes between the shop and the rest, and when its peers lie.
#include <gtest/gtest-spi.h>

#include "tests/relay/line_of_nodes.hpp"
#include "tests/relay/scripted_peer.hpp"
#include "watch/watch.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kCheat = 1;
constexpr std::uint64_t kHonest = 2;

// Evidence would end the cover itself, and so hide whether doubts work. A peer may lack that feature.
constexpr wire::Features kDoubtsAlone = wire::kVouching;

// Rows of three public nodes. Each dials the row before it, and the shop dials the last. The first row stands
// for most of the network. Something is amiss in the second, which is called the edge.
class Town {
 public:
  explicit Town(int rows, Settings at_the_edge = {}, wire::Features features = wire::kFeatures) {
    at_the_edge.features = features;
    for (int row = 0; row < rows; ++row) {
      const std::vector<TestNode*> before = std::exchange(peers, {});
      while (peers.size() < 3)
        peers.push_back(all.emplace_back(
            &network.add(chained(listening(row == 1 ? at_the_edge : Settings{.features = features})))));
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
  std::int64_t count(const RawTx& raw) { return watch.covered_for(network.now(shop), raw.id()) / 1ms; }
  std::int64_t highest_count(const RawTx& raw, Duration within) {
    std::int64_t highest = 0;
    run(within, [&] { highest = std::max(highest, count(raw)); });
    return highest;
  }
  // Runs for that long, and says by how much a count ever reached back past a count of 0.
  std::int64_t overstatement(const RawTx& raw, Duration within) {
    std::int64_t most = 0;
    run(within, [&] {
      if (count(raw) == 0) last_zero = network.time();
      most = std::max<std::int64_t>(most, count(raw) - (network.time() - last_zero) / 1ms - 1);
    });
    return most;
  }
  void run_to_second(int second) {
    while (network.now(shop).second != second) run(100ms);
  }

  TestNetwork network;
  TestNode& shop = network.add(chained(home()));
  Watch watch{*shop.relay, shop.settings};
  std::vector<TestNode*> hubs, edge, peers, all;
  std::vector<TestLink*> links, shops_links;
  Time last_zero{};
};

// The parameter is the number of rows. With two, the edge is the shop's own peers.
class RivalAtTheEdge : public ::testing::TestWithParam<int> {
 protected:
  // The shop's own node sees nothing wrong, and yet a wait of two seconds is safe.
  void expect_no_sale(Town& town, Duration within = 12s) {
    town.network.inject(*town.peers[0], {sale});
    EXPECT_LT(town.highest_count(sale, within), GetParam() == 2 ? 1 : 2000);
    EXPECT_TRUE(town.shop.has(sale) && town.watch.watching(town.network.now(town.shop)));
    EXPECT_TRUE(town.network.nobody_was_dropped());
  }

  const RawTx sale = spend(kCheat, 0, 1);
};

TEST_P(RivalAtTheEdge, ThatDoesNotExistLeavesAnHonestSaleToCountWithinThreeSecondsOfItsCover) {
  Town town(GetParam());
  const RawTx honest = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {honest});
  ASSERT_TRUE(town.network.run_until([&] { return covered(town.shop, honest); }, 3s));
  ASSERT_TRUE(
      town.network.run_until([&] { return town.shop.relay->vouched_since(honest.id()) != kNever; }, 3s));
  EXPECT_EQ(town.count(honest), 0);
  town.run(10s);
  EXPECT_EQ(town.count(honest), 10'000);
}

TEST_P(RivalAtTheEdge, StopsTheCountThoughAnEarlierBlockMadeItUnaffordableThere) {
  Town town(GetParam());
  town.settle(town.all, funding(kCheat, 5000));
  town.settle(town.edge, funding(kCheat, 1000));
  town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 5000)});
  town.run(1s);
  std::erase_if(town.all, [&](TestNode* node) { return std::ranges::count(town.edge, node) > 0; });
  town.settle(town.all, funding(kCheat, 1000));
  expect_no_sale(town);
}

TEST_P(RivalAtTheEdge, StopsTheCountThoughItIsInItsLastTenSecondsThere) {
  for (const wire::Features features : {kDoubtsAlone, wire::kFeatures}) {
    Town town(GetParam(), {}, features);
    town.settle(town.all, funding(kCheat, 5000));
    for (TestNode* node : town.edge) node->clock_ahead = 2s;
    town.run_to_second(48);
    town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 1000, 0, kToday + 1)});
    expect_no_sale(town, 20s);
  }
}

TEST_P(RivalAtTheEdge, StopsTheCountThoughItIsDatedTooFarAheadToBeHeardThere) {
  for (const wire::Features features : {kDoubtsAlone, wire::kFeatures}) {
    Town town(GetParam(), {}, features);
    town.settle(town.all, funding(kCheat, 5000));
    for (TestNode* node : town.edge) node->clock_error = -10;
    town.run(kSettle);
    town.network.inject(*town.hubs[0], {sized(kCheat, 0, 300, 1000, 0, kToday + 70)});
    town.run(1s);
    town.network.inject(*town.peers[0], {sale});
    EXPECT_LT(town.highest_count(sale, 12s), 2000);
    EXPECT_TRUE(features != kDoubtsAlone || covered(town.shop, sale));
  }
}

TEST_P(RivalAtTheEdge, StopsTheCountThoughThereIsNoRoomForItThere) {
  Town town(GetParam(), {.pool_bytes = 30'000});
  town.settle(town.all, funding(kCheat, 5000));
  town.network.inject(*town.hubs[0], {sale});
  town.run(kSettle);
  ASSERT_GE(town.count(sale), 10'000);
  town.network.inject(*town.hubs[0], spends(kHonest, 0, 100));
  town.run(2s);
  EXPECT_EQ(town.highest_count(sale, 12s), 0);
  EXPECT_TRUE(covered(town.shop, sale));
}

// Only the first row has it. It would show it if it got the sale, but that is lost on the way.
TEST_P(RivalAtTheEdge, StopsTheCountThoughItIsSetAsideWhereTheSaleNeverGoes) {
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
  EXPECT_EQ(town.highest_count(sale, 12s), 0);
  EXPECT_TRUE(covered(town.shop, sale));
}

// The edge has yet to hear of the payer, so it turns both spends away, and knows of nothing amiss.
TEST_P(RivalAtTheEdge, StopsTheCountThoughTheSaleIsTurnedAwayThereAsWell) {
  Town town(GetParam());
  std::erase_if(town.all, [&](TestNode* node) { return std::ranges::count(town.edge, node) > 0; });
  town.settle(town.all, funding(kCheat, 5000));
  town.network.inject(*town.hubs[0], {spend(kCheat, 0)});
  town.run(1s);
  town.network.submit(town.shop, sale);
  for (TestNode* peer : town.peers) town.network.inject(*peer, {sale});
  EXPECT_LT(town.highest_count(sale, 15s), 5000);
  EXPECT_TRUE(covered(town.shop, sale));
}

INSTANTIATE_TEST_SUITE_P(OneToThreeLinksFromTheShop, RivalAtTheEdge, ::testing::Values(2, 3, 4));

TEST(Vouching, ADoubtCrossesAnyNumberOfNodesThatKnowNothingAndEndsWithItsCause) {
  Town town(9, {}, kDoubtsAlone);
  town.settle(town.all, funding(kCheat, 5000));
  town.run_to_second(55);
  for (TestNode* hub : town.hubs) town.network.inject(*hub, {sized(kCheat, 0, 300, 1000, 0, kToday + 1)});
  const RawTx sale = spend(kCheat, 0, 1);
  town.network.inject(*town.hubs[0], {sale});
  EXPECT_LT(town.highest_count(sale, 123s), 2000);
  EXPECT_TRUE(covered(town.shop, sale));
  town.run(17s);
  EXPECT_GE(town.count(sale), 10'000);
}

// Half of each node's peers are deaf, so any one of the others makes a majority.
TEST(Vouching, ADoubtDiesOutSoonThoughASinglePeerIsEnoughToPassItOn) {
  Town town(1);
  std::vector<TestNode*> ring;
  while (ring.size() < 20) ring.push_back(town.all.emplace_back(&town.network.add(chained())));
  std::vector<TestLink*> links;
  for (std::size_t at = 0; at < ring.size(); ++at) {
    for (std::size_t step = 1; step <= 3; ++step) {
      links.push_back(&town.network.dial(*ring[at], *ring[(at + step * step) % ring.size()]));
      town.network.dial(*ring[at], *town.hubs[step - 1]).back.tamper = [](wire::Message& message) {
        if (auto* doubts = std::get_if<wire::Doubts>(&message)) doubts->deafness = 1;
        return true;
      };
    }
  }
  town.run(kSettle);
  const auto told = [&] {
    std::size_t count = 0;
    for (const TestLink* link : links) {
      for (const wire::Doubts& doubts : link->back.all<wire::Doubts>()) count += doubts.doubts.size();
    }
    return count;
  };
  for (const std::uint64_t from : {std::uint64_t{0}, kNoDoubt}) {
    town.network.say(*links[0], wire::Doubts{.doubts = {{wire::tag_of(key(kCheat)), from}}});
    town.run(5s);
  }
  const std::size_t before = told();
  ASSERT_GE(before, 2 * links.size());
  town.run(10s);
  EXPECT_EQ(told(), before);
}

// The spends expire at the fast nodes first. The others then have peers that lack them, or doubt them, or
// both.
TEST(Vouching, DoubtsComeToRestAmongClocksThatAreMinutesApart) {
  TestNetwork network;
  std::vector<TestNode*> nodes;
  for (const int ahead : {295, 441, 462, 276, 409, 442, 312, 4, 306, 241}) {
    TestNode& node = *nodes.emplace_back(&network.add(chained()));
    node.clock_ahead = ahead * 1s;
    network.restart(node);
    network.settle(node, funding(kHonest, kRich));
  }
  std::vector<TestLink*> links;
  for (std::size_t at = 0; at < nodes.size(); ++at) {
    for (std::size_t step = 1; step <= 8; ++step)
      links.push_back(&network.dial(*nodes[at], *nodes[(at + step) % nodes.size()]));
  }
  for (std::uint64_t nonce = 0; nonce < 6; ++nonce)
    network.inject(*nodes.back(), {sized(kHonest, nonce, 300, 1000, 0, kToday + 9 + nonce % 3)});
  for (int minute = 0; minute < 5; ++minute) {
    network.run(50s);
    for (TestLink* link : links) network.say(*link, wire::ResyncHint{});
    std::size_t least = SIZE_MAX;
    for (int second = 0; second < 10; ++second) {
      for (TestLink* link : links) link->back.log.clear();
      network.run(1s);
      std::size_t told = 0;
      for (const TestLink* link : links) told += link->back.all<wire::Doubts>().size();
      if (second >= 5) least = std::min(least, told);
    }
    EXPECT_EQ(least, 0) << minute;
  }
}

TEST(Vouching, DeafnessCrossesAnyNumberOfNodesToo) {
  Town town(9, {.pool_bytes = 30'000});
  const RawTx sale = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {sale});
  town.run(15s);
  ASSERT_GE(town.count(sale), 10'000);
  town.network.inject(*town.hubs[0], spends(kHonest, 1, 100));
  town.run(4s);
  EXPECT_EQ(town.highest_count(sale, 12s), 0);
}

// Each of the shop's peers has three peers. One has yet to hear of the payer, so it lacks the sale. One is
// hostile, and vouches for anything. The third is the subject of the test.
class MixedPeers : public ::testing::Test {
 protected:
  MixedPeers() {
    std::erase(town.all, town.hubs[0]);
    town.settle(town.all, funding(kCheat, 5000));
  }
  void third_says(const wire::Doubts& doubts) {
    for (TestLink* link : town.links) {
      if (link->far == town.hubs[2] && std::ranges::count(town.peers, link->near) > 0)
        town.network.say(*link, doubts);
    }
  }
  void expect_no_sale_until_the_first_has_it() {
    town.run(3s);
    EXPECT_EQ(town.highest_count(sale, 15s), 0);
    EXPECT_TRUE(covered(town.shop, sale));
    EXPECT_GE(town.count(honest), 10'000);
    town.settle(town.hubs, funding(kCheat, 5000));
    EXPECT_GE(town.highest_count(sale, 16s), 10'000);
  }

  Town town{2};
  const RawTx sale = spend(kCheat, 0), honest = spend(kHonest, 0);
  const wire::Doubts doubt{.doubts = {{wire::tag_of(key(kCheat)), 0}}};
};

TEST_F(MixedPeers, ThoseThatLackASaleAndThoseThatDoubtItCountTogether) {
  third_says(doubt);
  town.network.inject(*town.hubs[1], {sale, honest});
  expect_no_sale_until_the_first_has_it();
}

TEST_F(MixedPeers, TheyDoSoIfTheDoubtComesLastToo) {
  town.network.inject(*town.hubs[1], {sale, honest});
  town.run(8s);
  ASSERT_GT(town.count(sale), 0);
  third_says(doubt);
  expect_no_sale_until_the_first_has_it();
}

TEST_F(MixedPeers, ThoseThatLackASaleAndThoseThatAreDeafCountTogether) {
  third_says({.deafness = 1});
  town.network.inject(*town.hubs[1], {sale, honest});
  expect_no_sale_until_the_first_has_it();
}

TEST_F(MixedPeers, OneThatHasStoppedAnsweringCountsAsDeaf) {
  for (TestLink* link : town.links) {
    if (link->far == town.hubs[2] && std::ranges::count(town.peers, link->near) > 0) {
      link->out.tamper = [](wire::Message& message) {
        if (std::holds_alternative<wire::GetTally>(message)) message = wire::KeepAlive{};
        return true;
      };
    }
  }
  town.run(6s);
  town.network.inject(*town.hubs[1], {sale, honest});
  expect_no_sale_until_the_first_has_it();
}

// The hostile peer hands the sale over among so many payments that it passes for old news.
TEST_F(MixedPeers, ASaleThatCameInABacklogIsPutToTheSameTest) {
  town.network.settle(*town.hubs[2], funding(kCheat, 0));
  std::vector<RawTx> many = spends(kHonest, 0, 300);
  many.push_back(sale);
  for (TestLink* link : town.links) {
    if (link->far == town.hubs[1] || link->near == town.hubs[1]) town.network.hang_up(*link);
  }
  town.network.inject(*town.hubs[1], many);
  town.run(1s);
  for (TestNode* peer : town.peers) {
    town.network.dial(*peer, *town.hubs[1]).back.tamper = [](wire::Message& message) {
      if (std::holds_alternative<wire::Doubts>(message)) message = wire::Doubts{};
      return true;
    };
  }
  town.run(8s);
  for (TestNode* peer : town.peers) ASSERT_TRUE(entry_at(peer->pool, *peer->pool.find(sale.id())).backlog);
  expect_no_sale_until_the_first_has_it();
}

void lose_bodies(Pipe& pipe, const bool& while_this_holds) {
  pipe.tamper = [&](wire::Message& message) {
    if (auto* bodies = std::get_if<wire::Bodies>(&message); bodies != nullptr && while_this_holds)
      bodies->transactions.clear();
    return !while_this_holds || !std::holds_alternative<wire::Stem>(message);
  };
}

TEST(Vouching, TheCountBeginsOnlyOnceMostPeersHoldTheEarlierSpendsToo) {
  Town town(1);
  bool hidden = true;
  for (TestLink* link : town.shops_links) lose_bodies(link->out, hidden);
  const RawTx earlier = spend(kHonest, 0), sale = spend(kHonest, 1);
  town.network.submit(town.shop, earlier);
  town.network.inject(*town.hubs[0], {sale});
  EXPECT_EQ(town.highest_count(sale, 25s), 0);
  ASSERT_TRUE(covered(town.shop, sale));
  hidden = false;
  town.network.inject(*town.hubs[0], {earlier});
  EXPECT_LE(town.highest_count(sale, 5s), 5000);
  EXPECT_GE(town.count(sale), 2000);
}

TEST(Vouching, ACountNeverReachesBackToWhenThePeersHadYetToVouch) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {sale});
  EXPECT_EQ(town.overstatement(sale, 100s), 0);
  EXPECT_GE(town.count(sale), 97'000);
}

TEST(Vouching, ACountNeverReachesBackToADoubtThatHasBeenForgotten) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {sale});
  town.run(5s);
  for (const std::uint64_t from : {std::uint64_t{0}, kNoDoubt}) {
    for (TestLink* link : town.shops_links)
      town.network.say(*link, wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), from}}});
    EXPECT_EQ(town.overstatement(sale, 100s), 0);
  }
  EXPECT_GE(town.count(sale), 99'000);
}

TEST(Vouching, ACountNeverReachesBackToWhenPeersLackedAnEarlierSpend) {
  for (const bool confirmed : {false, true}) {
    Town town(1);
    bool hidden = true;
    for (TestLink* link : town.shops_links) lose_bodies(link->out, hidden);
    const RawTx earlier = spend(kHonest, 0), sale = spend(kHonest, 1);
    town.network.submit(town.shop, earlier);
    town.network.inject(*town.hubs[0], {sale});
    EXPECT_EQ(town.overstatement(sale, 25s), 0);
    ASSERT_TRUE(covered(town.shop, sale) && town.count(sale) == 0);
    confirmed ? town.settle(town.all, confirming({earlier}, funding(kHonest, kRich, 1)))
              : town.network.inject(*town.hubs[0], {earlier});
    EXPECT_EQ(town.overstatement(sale, 100s), 0);
    EXPECT_GE(town.count(sale), 90'000);
  }
}

TEST(Vouching, ACountNeverReachesBackToWhenItTookMorePeers) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  town.network.hang_up(*town.shops_links[2]);
  town.network.inject(*town.hubs[0], {sale});
  town.network.say(*town.shops_links[0], wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), 0}}});
  EXPECT_EQ(town.overstatement(sale, 20s), 0);
  ASSERT_EQ(town.count(sale), 0);
  town.network.hang_up(*town.shops_links[0]);
  EXPECT_EQ(town.overstatement(sale, 20s), 0);
  EXPECT_GE(town.count(sale), 19'000);
}

TEST(Vouching, APaymentThatTheShopDeclinedUntilItsBlockCameCountsLikeAnyOther) {
  Town town(1);
  const RawTx sale = spend(3, 0);
  town.settle(town.hubs, funding(3, kRich));
  town.network.inject(*town.hubs[0], {sale});
  town.run(4s);
  town.network.settle(town.shop, funding(3, kRich));
  town.run(15s);
  EXPECT_GE(town.count(sale), 12'000);
}

TEST(Vouching, AnHonestSaleCountsThoughThePeersClocksCallItTooNearItsExpiryOrTooFarFromIt) {
  for (const auto& [error, lives] : {std::pair(3, 5), {-8, 59}}) {
    Town town(2);
    for (TestNode* node : town.all) node->clock_error = node == &town.shop ? 0 : error;
    const RawTx sale = sized(kHonest, 0, 300, 1000, 0, kToday + lives), next = spend(kHonest, 1);
    town.network.inject(*town.hubs[0], {sale, next});
    town.run(15s);
    ASSERT_TRUE(covered(town.shop, next) && town.peers[0]->has(sale) && !covered(*town.peers[0], sale));
    EXPECT_GE(town.count(sale), 10'000);
    EXPECT_GE(town.count(next), 10'000);
  }
}

TEST(Vouching, TheEndOfADoubtOfALaterSpendRestartsOnlyThatSpendsCount) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0), later = spend(kHonest, 1);
  town.network.inject(*town.hubs[0], {sale, later});
  for (const std::uint64_t nonce : {0, 1}) {
    town.run(15s);
    for (const std::uint64_t from : {nonce, kNoDoubt}) {
      for (TestLink* link : town.shops_links)
        town.network.say(*link, wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), from}}});
    }
  }
  EXPECT_EQ(town.count(sale), 15'000);
  EXPECT_EQ(town.overstatement(later, 150s), 0);
}

// As with a payer at its cap: each block lets a few more of its payments spread.
TEST(Vouching, ADoubtThatMovesUpAPayersSpendsRestartsNoCountThatItHasLeftBehind) {
  Town town(1);
  const std::vector<RawTx> sales = spends(kHonest, 0, 12);
  town.network.inject(*town.hubs[0], sales);
  town.run(kSettle);
  for (std::uint64_t nonce = 0; nonce <= sales.size(); ++nonce) {
    for (TestLink* link : town.shops_links)
      town.network.say(*link, wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), nonce}}});
    town.run(2s);
    for (std::uint64_t left = 0; left < nonce; ++left) {
      ASSERT_LE(town.count(sales[left]), 2000 * (nonce - left));
      ASSERT_GE(town.count(sales[left]), 2000 * (nonce - left) - 100) << left << " of " << nonce;
    }
  }
}

TEST(Vouching, TheCountGoesOnThroughAWholeRound) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {sale});
  town.run(7s);
  for (TestLink* link : town.shops_links) town.network.say(*link, wire::ResyncHint{});
  town.network.inject(*town.hubs[0], spends(kHonest, 1, 50));
  std::int64_t lowest = INT64_MAX;
  town.run(10s, [&] { lowest = std::min(lowest, town.count(sale)); });
  EXPECT_GE(lowest, 4000);
}

// A cheat can bring about a whole round at every block, with a spend that the block opens again.
TEST(Vouching, TheCountGoesOnThroughAWholeRoundWithPeersWhoseBlockCameSooner) {
  Town town(2);
  const RawTx earlier = spend(kHonest, 0), sale = spend(kHonest, 1);
  town.network.inject(*town.hubs[0], {earlier, sale});
  town.run(15s);
  std::int64_t lowest = INT64_MAX;
  for (const auto& nodes : {town.hubs, town.peers, std::vector{&town.shop}}) {
    town.settle(nodes, confirming({earlier}, funding(kHonest, kRich, 1)));
    for (const auto& links : {town.links, town.shops_links}) {
      for (TestLink* link : links) town.network.say(*link, wire::ResyncHint{});
    }
    town.run(2500ms, [&] { lowest = std::min(lowest, town.count(sale)); });
  }
  EXPECT_GE(lowest, 10'000);
}

// A whole round leaves out what is set aside, so it can't have shown that the peers hold that.
TEST(Vouching, ASaleThatWasSetAsideDoesNotCountWhileThePeersLackIt) {
  Town town(1);
  bool hidden = true;
  for (TestLink* link : town.shops_links) lose_bodies(link->out, hidden);
  town.network.submit(town.shop, spend(kHonest, 0));
  town.run(15s);
  ASSERT_TRUE(town.shop.has(spend(kHonest, 0)));
  for (const std::uint64_t balance : {std::uint64_t{1}, kRich}) {
    town.settle({&town.shop}, funding(kHonest, balance));
    for (TestLink* link : town.shops_links) town.network.say(*link, wire::ResyncHint{});
    town.run(5s);
  }
  EXPECT_TRUE(covered(town.shop, spend(kHonest, 0)));
  EXPECT_EQ(town.highest_count(spend(kHonest, 0), 12s), 0);
}

TEST(Vouching, AMinorityCannotStopASaleAndAMajorityCan) {
  const RawTx sale = spend(kHonest, 0);
  for (const wire::Doubts& lie :
       {wire::Doubts{.deafness = 1}, {.doubts = {{wire::tag_of(key(kHonest)), 0}}}}) {
    Town town(1);
    town.network.inject(*town.hubs[0], {sale});
    town.network.say(*town.shops_links[0], lie);
    town.run(13s);
    EXPECT_GE(town.count(sale), 10'000);
    town.network.say(*town.shops_links[1], lie);
    EXPECT_EQ(town.count(sale), 0);
  }
}

TEST(Vouching, NeitherAMinorityOfAPeersPeersNorAnyNumberOfStrangersCanMakeItDoubt) {
  Town town(2);
  const RawTx sale = spend(kHonest, 0);
  const wire::Doubts lie{1, false, {{wire::tag_of(key(kHonest)), 0}}};
  for (TestLink* link : town.links) {
    if (link->far == town.hubs[0]) town.network.say(*link, lie);
  }
  for (TestNode* node : town.peers) {
    for (TestLink* stranger : town.network.scripts(*node, Direction::kInbound, 8))
      town.network.say(*stranger, lie);
  }
  town.network.inject(*town.hubs[0], {sale});
  town.run(13s);
  EXPECT_GE(town.count(sale), 10'000);
}

TEST(Vouching, AMinorityThatHidesItsDoubtCannotPassACheat) {
  Town town(1, {}, kDoubtsAlone);
  town.settle(town.all, funding(kCheat, 5000));
  town.shops_links[0]->back.tamper = lose<wire::Doubts>;
  town.run_to_second(55);
  for (TestNode* hub : town.hubs) town.network.inject(*hub, {sized(kCheat, 0, 300, 1000, 0, kToday + 1)});
  const RawTx sale = spend(kCheat, 0, 1);
  town.network.inject(*town.hubs[0], {sale});
  EXPECT_EQ(town.highest_count(sale, 12s), 0);
  EXPECT_TRUE(covered(town.shop, sale));
}

// Each of the shop's peers has one peer that is deaf, one that doubts, and one that hides its doubt.
TEST(Vouching, ADoubtIsPassedOnIfTheDeafMakeUpItsMajorityAndEndsWhenTheyHearAgain) {
  Town town(2);
  const RawTx sale = spend(kCheat, 0);
  town.settle(town.all, funding(kCheat, 5000));
  const auto say = [&](int hub, const wire::Doubts& doubts) {
    for (TestLink* link : town.links) {
      if (link->far == town.hubs[hub] && std::ranges::count(town.peers, link->near) > 0)
        town.network.say(*link, doubts);
    }
    town.run(1s);
  };
  say(0, {.doubts = {{wire::tag_of(key(kCheat)), 0}}});
  say(1, {.deafness = 1});
  town.network.inject(*town.hubs[2], {sale, spend(kHonest, 0)});
  EXPECT_EQ(town.highest_count(sale, 15s), 0);
  EXPECT_GE(town.count(spend(kHonest, 0)), 10'000);
  say(1, {});
  EXPECT_GE(town.highest_count(sale, 11s), 10'000);
}

// The first row is a ring, in which each node has the doubt from the others as well.
TEST(Vouching, ADoubtDiesOutWithItsCauseAndTheCountThenBeginsAtZero) {
  Town town(3, {}, kDoubtsAlone);
  town.settle(town.all, funding(kCheat, 5000));
  town.run_to_second(55);
  for (TestNode* hub : town.hubs) town.network.inject(*hub, {sized(kCheat, 0, 300, 1000, 0, kToday + 1)});
  const RawTx sale = spend(kCheat, 0, 1);
  town.network.inject(*town.hubs[0], {sale});
  town.run(3s);
  EXPECT_EQ(town.highest_count(sale, 2min), 0);
  EXPECT_LE(town.highest_count(sale, 15s), 13'000);  // the rival counts for 2 s of these
  EXPECT_GE(town.count(sale), 10'000);
}

TEST(Vouching, ADoubtOutlastsTheBlockThatConfirmsTheRivalUntilTheShopMustHaveThatBlock) {
  Town town(1, {}, kDoubtsAlone);
  town.settle(town.all, funding(kCheat, 5000));
  town.run_to_second(52);
  const RawTx rival = sized(kCheat, 0, 300, 1000, 0, kToday + 1), sale = spend(kCheat, 0, 1);
  for (TestNode* hub : town.hubs) town.network.inject(*hub, {rival, sale});
  town.run(3s);
  town.settle(town.hubs, confirming({rival}, funding(kCheat, 4000, 1)));
  EXPECT_EQ(town.highest_count(sale, 5s), 0);
  EXPECT_TRUE(covered(town.shop, sale));
}

TEST(Vouching, ALongListOfDoubtsReachesANewPeerBeforeItsCountBeginsAndSparesOtherPayers) {
  Town town(1, {}, kDoubtsAlone);
  for (TestLink* link : town.shops_links) town.network.hang_up(*link);
  town.run_to_second(52);
  std::vector<RawTx> sales;
  for (std::uint64_t payer = 100; payer < 100 + 3 * wire::kMaxDoubts; ++payer) {
    town.settle(town.all, funding(payer, 5000));
    sales.push_back(spend(payer, 0, 1));
    for (TestNode* hub : town.hubs)
      town.network.inject(*hub, {sized(payer, 0, 300, 1000, 0, kToday + 1), sales.back()});
  }
  town.network.inject(*town.hubs[0], {spend(kHonest, 0)});
  for (TestNode* hub : town.hubs) town.network.dial(town.shop, *hub);
  town.run(kSettle);
  EXPECT_GE(town.count(spend(kHonest, 0)), 10'000);
  for (const RawTx& sale : sales) ASSERT_TRUE(covered(town.shop, sale) && town.count(sale) == 0);
}

TEST(Vouching, APeerThatDoubtsTooMuchIsNotBelievedAndTheOthersDecide) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  town.network.inject(*town.hubs[0], {sale});
  town.run(3s);
  for (std::uint64_t number = 0; number <= tuning::kMostDoubtedSenders;) {
    wire::Doubts many;
    while (many.doubts.size() < wire::kMaxDoubts)
      many.doubts.push_back({std::bit_cast<wire::SenderTag>(std::array{++number, number}), 0});
    town.network.say(*town.shops_links[0], many);
  }
  town.run(10s);
  EXPECT_GE(town.count(sale), 10'000);
}

// As on a far and lossy line. Each hold-up makes that peer's last round too old for a moment.
TEST(Vouching, ACountLastsWhilePeersAreLateInTurnAndBeginsAgainIfThatLeavesNoMajority) {
  for (const bool one_doubts : {false, true}) {
    Town town(1);
    const RawTx sale = spend(kHonest, 0);
    town.network.inject(*town.hubs[0], {sale});
    if (one_doubts)
      town.network.say(*town.shops_links[0], wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), 0}}});
    town.run(15s);
    for (TestLink* link : town.shops_links) {
      std::optional<wire::Message> tally;
      link->back.tamper = [&](const wire::Message& message) {
        if (std::holds_alternative<wire::Tally>(message)) tally = message;
        return !std::holds_alternative<wire::Tally>(message);
      };
      EXPECT_EQ(town.overstatement(sale, 5500ms), 0);
      link->back.tamper = nullptr;
      town.network.say(*link, tally.value_or(wire::Tally{}));
      EXPECT_EQ(town.overstatement(sale, 3s), 0);
      EXPECT_EQ(town.count(sale) >= 15'000, !one_doubts || link == town.shops_links[0]) << one_doubts;
    }
    EXPECT_TRUE(town.network.nobody_was_dropped());
  }
}

TEST(KnownIssue, ACountLastsAcrossRoundTripsOfOverTwoSeconds) {
  Town town(1);
  for (TestLink* link : town.shops_links) link->out.latency = link->back.latency = 1100ms;
  for (const RawTx& sale : spends(kHonest, 0, 200)) {
    town.network.inject(*town.hubs[0], {sale});
    town.run(200ms);
  }
  ASSERT_TRUE(covered(town.shop, spend(kHonest, 0)) && town.network.nobody_was_dropped());
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(town.count(spend(kHonest, 0)), 10'000), "count");
}

// A change that was on its way looks just like the end of a new list.
TEST(Vouching, APeerSomeOfWhoseDoubtsWereNotKeptNeverVouchesOnThatLinkAgain) {
  Town town(1);
  const RawTx sale = spend(kHonest, 0);
  TestLink& link = *town.shops_links[0];
  town.network.say(*town.shops_links[1], wire::Doubts{.deafness = 1});
  link.out.tamper = lose<wire::GetDoubts>;  // as when its budget can't pay for a list
  for (const std::uint64_t from : {std::uint64_t{0}, kNoDoubt}) {
    for (std::uint64_t number = 0; number < tuning::kMostDoubtedSenders;) {
      wire::Doubts many;
      while (many.doubts.size() < wire::kMaxDoubts)
        many.doubts.push_back({std::bit_cast<wire::SenderTag>(std::array{++number, number}), from});
      // All three say so, or the one would be dropped for its cost.
      for (TestLink* each : town.shops_links) {
        many.deafness = each == town.shops_links[1] ? 1 : 0;
        town.network.say(*each, each == &link ? wire::Message(many)
                                              : wire::Doubts{many.deafness, false,
                                                             std::vector(wire::kMaxDoubts, wire::Doubt{})});
      }
      if (number % (16 * wire::kMaxDoubts) == 0) town.run(200ms);
    }
    if (from == 0) town.network.say(link, wire::Doubts{.doubts = {{wire::tag_of(key(kHonest)), 0}}});
  }
  ASSERT_TRUE(link.open);
  town.run(90s);
  town.network.say(link, wire::Doubts{});
  town.network.inject(*town.hubs[0], {sale});
  EXPECT_EQ(town.highest_count(sale, 12s), 0);
}

// An expired rival costs its payer nothing, and makes a node send a doubt, and withdraw it a minute later.
class CheatWithManyAccounts : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kFirst = 100, kAccounts = 20'000;

  CheatWithManyAccounts() {
    for (const RawTx& raw : sales) funds.accounts.push_back({raw.header().sender, {5000, 0}});
    town.settle(town.all, funds);
    town.network.inject(*town.hubs[0], sales);
    town.network.inject(*town.hubs[0], {honest});
  }
  static std::vector<RawTx> spends_until(Minute expiry) {
    std::vector<RawTx> made;
    for (std::uint64_t payer = kFirst; payer < kFirst + kAccounts; ++payer)
      made.push_back(sized(payer, 0, 300, 1000, 0, expiry));
    return made;
  }
  void send_rivals_to(std::size_t peers) {
    town.run_to_second(10);
    const std::vector<RawTx> rivals = spends_until(town.network.now(town.shop).minute - 1);
    for (TestNode* hub : std::span(town.hubs).first(peers)) {
      for (auto next = rivals.begin(); next != rivals.end(); next += 4000)  // what one stranger can afford
        town.network.inject(*hub, {next, next + 4000});
    }
  }

  Town town{1};
  Block funds = funding(kHonest, kRich);
  const std::vector<RawTx> sales = spends_until(kToday + 30);
  const RawTx honest = spend(kHonest, 0);
};

TEST_F(CheatWithManyAccounts, CannotPartAShopFromAnHonestPeerWhichVouchesAgainInTheEnd) {
  for (int minute = 0; minute < 5; ++minute) {
    send_rivals_to(1);
    town.run(55s);
    ASSERT_TRUE(town.network.nobody_was_dropped());
    EXPECT_GE(town.count(honest), 10'000);
  }
  town.run(4min);
  town.network.hang_up(*town.shops_links[1]);
  town.run(15s);
  EXPECT_TRUE(town.network.nobody_was_dropped());
  for (const RawTx& sale : sales) ASSERT_GE(town.count(sale), 10'000);
}

TEST_F(CheatWithManyAccounts, CanNeitherPassASaleNorStopAnHonestOneByKeepingHalfOfThePeersBusy) {
  TestNode& fourth = town.network.add(chained());
  town.network.settle(fourth, funds);
  town.network.dial(fourth, *town.hubs[2]);
  town.network.dial(town.shop, fourth);
  town.run(kSettle);
  for (int minute = 0; minute < 5; ++minute) {
    send_rivals_to(2);
    town.run(25s);
    ASSERT_TRUE(town.network.nobody_was_dropped());
    EXPECT_GE(town.count(honest), 10'000);
    for (const RawTx& sale : sales) ASSERT_EQ(town.count(sale), 0);
  }
}

// The other two peers send no doubts, so most budgets are not low, and only the free windows help.
TEST_F(CheatWithManyAccounts, CannotOutlastTheFreeWindowsOfExactlyHalfOfThePeers) {
  TestNode& fourth = town.network.add(chained());
  town.network.settle(fourth, funds);
  town.network.dial(fourth, *town.hubs[0]);
  town.network.dial(town.shop, fourth);
  town.run(kSettle);
  for (int minute = 0; minute < 7; ++minute) {
    send_rivals_to(1);
    town.run(25s);
    ASSERT_TRUE(town.network.nobody_was_dropped());
    ASSERT_GE(town.count(honest), 10'000) << minute;
  }
}

TEST(LateChain, ANodeTakesWhatOnlyItsOldLedgerPutsOverTheCapUntilItsNextBlock) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  network.settle(node, funding(kHonest, kRich));
  const std::vector<RawTx> made = spends(kHonest, 0, 40);
  network.inject(node, {made.begin(), made.begin() + 25});
  ASSERT_FALSE(node.has(made[24]));
  network.restart(node);
  network.inject(node, {made.begin(), made.begin() + 30});
  EXPECT_EQ(fate(node, made[29]), Fate::kOpen);
  EXPECT_FALSE(covered(node, made[29]));
  network.inject(node, spends(kHonest, 100, 20));  // they use up the cap for nonces beyond any run
  network.inject(node, {made[39]});
  EXPECT_FALSE(node.has(made[39]));
  network.settle(node, {});
  network.inject(node, {made[30]});
  EXPECT_FALSE(node.has(made[30]));
}

TEST(LateChain, NoncesBeyondAnyRunHaveOneCapOfTheirOwnUntilTheNextBlock) {
  TestNetwork network;
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  network.settle(node, funding(kHonest, kRich));
  const std::vector<RawTx> far = spends(kHonest, 100, 25);
  network.inject(node, spends(kHonest, 0, 25));
  network.restart(node);
  network.inject(node, far);
  EXPECT_EQ(fate(node, far[19]), Fate::kOpen);
  EXPECT_FALSE(node.has(far[20]));
}

TEST(LateChain, ANodeFetchesWhatItDeclinedForTheCapOnceABlockIsOverdue) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(kHonest, kRich));
  network.dial(node, peer);
  network.run(3s);
  network.settle(node, {});
  const std::vector<RawTx> made = spends(kHonest, 0, 25);
  network.inject(node, {made.begin(), made.begin() + 20});
  network.inject(peer, made);
  network.run(7s);
  ASSERT_EQ(node.pool.end(), 20);
  network.run(2s);
  EXPECT_EQ(node.pool.end(), 25);
  EXPECT_FALSE(covered(node, made[24]));
}

TEST(LateChain, ANodeFetchesWhatItDeclinedForTheCapOnceItHasBeenFrozen) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
  for (TestNode* each : {&peer, &node}) network.settle(*each, funding(kHonest, kRich));
  network.dial(node, peer);
  network.run(3s);
  network.settle(node, {});
  const std::vector<RawTx> made = spends(kHonest, 0, 25);
  network.inject(node, {made.begin(), made.begin() + 20});
  network.inject(peer, made);
  network.run(3s);
  ASSERT_EQ(node.pool.end(), 20);
  network.freeze(tuning::kFreeze + 500ms);
  network.run(kPromised);
  EXPECT_EQ(node.pool.end(), 25);
}

TEST(LateChain, ASlowChainsUsualIntervalLoosensNoCapButOneLongWaitIsNotTakenForIt) {
  for (const int waits : {1, 2}) {
    TestNetwork network;
    TestNode& node = network.add(chained(listening({.sender_cap = 6000})));
    network.settle(node, funding(kHonest, kRich));
    for (int wait = 0; wait < waits; ++wait) {
      network.run(8s);
      network.settle(node, {.partial = true});
      network.settle(node, {});
    }
    network.run(7s);
    network.inject(node, spends(kHonest, 0, 25));
    EXPECT_EQ(node.pool.end(), waits == 1 ? 25 : 20);
  }
}

TEST(LateChain, WhatAnOutboundPeerSentOutlastsItsLinkButNoForgeryGetsIn) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& peer = network.script(node, Direction::kOutbound);
  const RawTx forged = make({.nonce = 1, .signed_well = false, .payer = kHonest, .fee = 300});
  network.say(peer, wire::Bodies{.transactions = {spend(kHonest, 0), forged}});
  network.hang_up(peer);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(forged));
}

TEST(LateChain, ANodeLooksForOtherPeersOnlyWhileItHasALedgerAndNearlyAllOfThemLackOne) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  std::vector<TestLink*> links;
  while (links.size() < 8) links.push_back(&network.dial(node, network.add(chained())));
  const auto replaceable_after_a_block_at = [&](TestNode& each) {
    network.settle(each, funding(kHonest, kRich));
    network.run(1s);
    return std::vector(node.relay->replaceable().begin(), node.relay->replaceable().end());
  };
  network.run(1s);
  EXPECT_TRUE(node.relay->replaceable().empty());
  EXPECT_EQ(replaceable_after_a_block_at(node), (std::vector{links[6]->near_id, links[7]->near_id}));
  EXPECT_EQ(replaceable_after_a_block_at(*links[7]->far), std::vector{links[6]->near_id});
  EXPECT_TRUE(replaceable_after_a_block_at(*links[0]->far).empty());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(LateChain, APeerThatLacksALedgerIsNotAskedToPushWhileAnotherHasOne) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  std::vector<TestLink*> links;
  while (links.size() < 8) links.push_back(&network.dial(node, network.add(chained())));
  network.run(1s);
  for (TestNode* each : {&node, links[7]->far}) network.settle(*each, funding(kHonest, kRich));
  network.run(1s);
  for (const PeerStatus& peer : network.status(node).peers)
    EXPECT_EQ(peer.slices_pushed, peer.id == links[7]->near_id ? wire::kSliceCount : 0);
}

TEST(LateChain, ANodeWithNoLedgerTakesNothingUntilItsFirstBlockAndThenNeedsNoSecondFetch) {
  TestNetwork network;
  TestNode& peer = network.add(chained());
  TestNode& node = network.add(chained());
  network.settle(peer, funding(kHonest, kRich));
  network.settle(peer, funding(kCheat, kRich));
  network.dial(node, peer);
  network.inject(peer, {spend(kHonest, 0), spend(kCheat, 0)});
  network.run(kSettle);
  ASSERT_EQ(node.pool.end(), 0);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(spend(kCheat, 0)));
}

TEST(LateChain, ItKeepsWhatInboundPeersSentTooButNoForgeryGetsIn) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  TestLink& honest = network.script(node, Direction::kInbound);
  TestLink& forger = network.script(node, Direction::kInbound);
  const RawTx forged = make({.nonce = 1, .signed_well = false, .payer = kHonest, .fee = 300});
  network.say(honest, wire::Bodies{.transactions = {spend(kHonest, 0)}});
  network.say(forger, wire::Bodies{.transactions = {forged}});
  network.run(1s);
  ASSERT_EQ(node.pool.end(), 0);
  network.settle(node, funding(kHonest, kRich));
  EXPECT_TRUE(node.has(spend(kHonest, 0)));
  EXPECT_FALSE(node.has(forged));
}

// The slow node is the only way across. Its decoys have expired too long ago to count anywhere else.
class SlowNodeWithDecoys : public ::testing::TestWithParam<int> {
 protected:
  SlowNodeWithDecoys() {
    line.settle_all(funding(kCheat, 5000));
    line.cut();
    slow.clock_error = -GetParam();
    slow.pool = {};
    line.network.restart(slow);
  }
  void expect_rivals_to_be_found_out() {
    line.heal();
    line.network.run(100ms);
    line.settle_all(funding(kCheat, 5000));  // so that the payer is reviewed
    EXPECT_TRUE(line.rivals_are_found_out());
  }

  LineOfNodes line;
  TestNode& slow = *line.line[2];
};

TEST_P(SlowNodeWithDecoys, PassesOnRivalsOfTheSameNonce) {
  line.network.inject(
      slow, {sized(kCheat, 0, 300, 1000, 1, kToday - 2), sized(kCheat, 0, 300, 1000, 2, kToday - 2)});
  ASSERT_EQ(slow.pool.end(), 2);
  line.pay_both_ends({sized(kCheat, 0, 300, 1000, 3, kToday + 3)}, {spend(kCheat, 0, 4)});
  expect_rivals_to_be_found_out();
}

TEST_P(SlowNodeWithDecoys, PassesOnRivalsThoughALowerNonceUsesUpTheBalance) {
  line.network.inject(slow, {sized(kCheat, 0, 300, 5000, 1, kToday - 2)});
  ASSERT_EQ(slow.pool.end(), 1);
  line.pay_both_ends({spend(kCheat, 0), spend(kCheat, 1, 3)}, {spend(kCheat, 0), spend(kCheat, 1, 4)});
  expect_rivals_to_be_found_out();
}

INSTANTIATE_TEST_SUITE_P(MinutesSlow, SlowNodeWithDecoys, ::testing::Values(3, 10));

// Both are invalid by the slow node's own clock, so there is no entry to give evidence against. A block
// corrects it.
TEST(Vouching, ASlowNodeThatIsTheOnlyWayAcrossPassesOnRivalsThatAreDatedFarAhead) {
  LineOfNodes line;
  line.settle_all(funding(kCheat, 5000));
  line.cut();
  line.line[2]->clock_error = -10;
  line.line[2]->pool = {};
  line.network.restart(*line.line[2]);
  line.settle_all(line.network.dated());
  line.pay_both_ends({sized(kCheat, 0, 300, 1000, 1, kToday + 65)},
                     {sized(kCheat, 0, 300, 1000, 2, kToday + 65)});
  line.heal();
  EXPECT_TRUE(line.rivals_are_found_out(30s));
}

// Only the rival is dated far ahead, and most nodes hold it. The slow node passes on evidence of it.
TEST(Vouching, ASlowNodeThatIsTheOnlyWayAcrossStopsTheCountOnTheSmallerSide) {
  LineOfNodes line;
  for (int count = 0; count < 6; ++count)
    line.network.dial(*line.all.emplace_back(&line.network.add(chained(listening()))), *line.line[4]);
  line.settle_all(funding(kCheat, 5000));
  line.cut();
  line.line[2]->clock_error = -10;
  line.line[2]->pool = {};
  line.network.restart(*line.line[2]);
  const RawTx sale = spend(kCheat, 0, 1);
  line.pay_both_ends({sale}, {sized(kCheat, 0, 300, 1000, 2, kToday + 65)});
  line.heal();
  TestNode& shop = *line.shops[0];
  Watch watch{*shop.relay, shop.settings};
  Duration count{};
  const auto step = [&] {
    watch.block_taken(line.network.now(shop), line.network.time());
    count = watch.covered_for(line.network.now(shop), sale.id());
    return false;
  };
  line.network.run_until(step, 50s);
  EXPECT_LT(count / 1ms, 10'000);
}

// The second is unaffordable. It is open only so that peers are shown it, and counts against nothing.
TEST(KnownIssue, APoolTakesNoThirdSpendBesideARivalThatItOnlyShows) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(kCheat, 1000));
  network.inject(node, {spend(kCheat, 0, 1), sized(kCheat, 0, 300, 5000)});
  ASSERT_EQ(node.pool.end(), 2);
  network.inject(node, {spend(kCheat, 0, 2)});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(node.pool.end(), 2), "pool.end");
}

// The middle node's neighbours get the unaffordable spend first, and turn it away. So only the third spend
// can end the other's cover at the far end.
TEST(ShownRival, LetsAThirdSpendThroughThatIsCoveredElsewhere) {
  LineOfNodes line;
  line.settle_all(funding(kCheat, 5000));
  line.cut();
  line.network.inject(*line.line[2], {sized(kCheat, 0, 300, 5000)});
  line.settle_all(funding(kCheat, 1000));
  line.network.inject(*line.line[2], {spend(kCheat, 0, 2)});
  line.pay_both_ends({spend(kCheat, 0, 1)}, {spend(kCheat, 0, 2)});
  line.heal();
  EXPECT_TRUE(line.rivals_are_found_out(30s));
  EXPECT_EQ(fate(*line.line[2], sized(kCheat, 0, 300, 5000)), Fate::kDeferred);
}

TEST(Decoys, MakeRoomForThreeTimesWhatAPayerMayHoldAndNoMore) {
  TestNetwork network;
  TestNode& node = network.add(chained());
  network.settle(node, funding(kCheat, 2000));
  for (Minute expiry = kToday + 1; expiry <= kToday + 70; ++expiry) {
    for (std::uint64_t number = 0; number < 12; ++number)
      network.inject(node, {sized(kCheat, number / 3, 300, 1000, number, expiry)});
  }
  EXPECT_EQ(node.pool.end(), 3 * 4);
}

// A doubt is near with the hostile peer's word, and far without it. The hostile peer can have each withdrawal
// follow its doubt at once, so that the shop would hear only of the pauses.
TEST(Vouching, OneHostilePeerCannotMakeAFarDoubtPauseAgainAndAgain) {
  for (const bool deafness : {false, true}) {
    Town town(2);
    const auto says = [&](std::size_t hub, std::uint64_t from, std::uint8_t hops) {
      wire::Doubts doubts{.doubts = {{wire::tag_of(key(kCheat)), from, hops}}};
      if (deafness) doubts = {.deafness = static_cast<std::uint8_t>(from == kNoDoubt ? 0 : hops + 1)};
      for (TestLink* link : town.links) {
        if (link->far == town.hubs[hub] && link->near == town.peers[0]) town.network.say(*link, doubts);
      }
    };
    says(0, 0, 0);
    says(1, 0, 9);
    town.run(2s);
    TestLink& link = *town.shops_links[0];
    link.back.log.clear();
    for (int turn = 0; turn < 20; ++turn) {
      says(2, turn % 2 == 0 ? 0 : kNoDoubt, 0);
      town.run(300ms);
    }
    for (const wire::Doubts& told : link.back.all<wire::Doubts>()) {
      ASSERT_EQ(told.deafness != 0, deafness);
      for (const wire::Doubt& doubt : told.doubts) ASSERT_NE(doubt.from, kNoDoubt);
    }
  }
}

TEST(Vouching, HostilePeersThatShareHalfOfTheSlotsCannotFillAHomeLineWithFreeDoubts) {
  Town town(1);
  const wire::Doubts many{.doubts = std::vector(wire::kMaxDoubts, wire::Doubt{})};
  std::array<std::size_t, 2> windows{};
  const auto flood = [&](Duration time) {
    for (const Time end = town.network.time() + time; town.network.time() < end; town.run(10ms)) {
      for (std::size_t peer = 0; peer < windows.size(); ++peer) {
        TestLink& link = *town.shops_links[peer];
        if (link.out.all<wire::GetDoubts>().size() == windows[peer]) continue;
        ++windows[peer];
        for (std::size_t sent = 0; sent < wire::kDoubtWindow / 2; sent += wire::kMaxDoubts)
          town.network.say(link, many);
        link.back.log.clear();
      }
    }
    return (windows[0] + windows[1]) * wire::kDoubtWindow / 2 * wire::kDoubtSize;
  };
  const std::size_t at_first = flood(3s);
  EXPECT_LT(flood(4s) - at_first, 4 * 16'000'000 / 8);
  EXPECT_TRUE(town.network.nobody_was_dropped());
}

// One peer of three is hostile, and the cheat keeps a second one behind with its doubts.
TEST(KnownIssue, ACheatWithManyAccountsAndAHostileMinorityStopsHonestSales) {
  struct Scene : CheatWithManyAccounts {
    void TestBody() override {}
    std::int64_t honest_count() {
      town.network.say(*town.shops_links[2], wire::Doubts{.deafness = 1});
      town.shops_links[2]->back.tamper = lose<wire::Doubts>;  // or its own doubts would take that back
      for (int minute = 0; minute < 5; ++minute) {
        send_rivals_to(1);
        town.run(25s);
        if (town.count(honest) < 10'000) break;
      }
      return town.count(honest);
    }
  };
  const std::int64_t count = Scene().honest_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count, 10'000), "count");
}

TEST(Vouching, AskingForACountTellsPeersNothing) {
  const auto transcript = [](bool asks) {
    Town town(1);
    const RawTx sale = spend(kHonest, 0);
    town.network.inject(*town.hubs[0], {sale});
    asks ? void(town.highest_count(sale, 5s)) : town.run(5s);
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
