// What a peer can make a relay spend by repeating itself, and that an honest one never meets those limits.
#include "relay/fluff/entry_allowance.hpp"
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

std::vector<ShortId> short_ids(const std::vector<RawTx>& transactions) {
  std::vector<ShortId> ids;
  ids.reserve(transactions.size());
  for (const RawTx& raw : transactions) ids.push_back(raw.id().short_id());
  return ids;
}

// A public node that holds a thousand transactions, with a stranger and a bystander.
class Budgets : public ::testing::Test {
 protected:
  // A thousand times a second, until the stranger is dropped.
  void repeat(const wire::Message& message, int times) {
    for (; times > 0 && stranger.open; --times) {
      network.say(stranger, message);
      network.run(1ms);
    }
  }

  TestNetwork network;
  std::vector<RawTx> held = payments(0, 1000);
  TestNode& node = network.add(stem_relay(), held);
  TestLink& stranger = network.script(node, kInbound);
  TestLink& bystander = network.script(node, kInbound);
};

TEST_F(Budgets, AskingForTheSameBodiesAgainAndAgainIsServedAFewTimesAndThenEndsTheLink) {
  repeat(wire::Request{.short_ids = short_ids(held)}, 300);
  EXPECT_EQ(stranger.dropped, Drop::Why::kMisbehaved);
  EXPECT_LT(stranger.out.bytes, 21 * 1000 * 302);

  network.say(bystander, wire::Request{.short_ids = short_ids(held)});
  network.run(10ms);
  EXPECT_GT(bystander.out.bytes, 1000 * 300);
}

TEST_F(Budgets, AskingForTheSameFullIdsAgainAndAgainIsServedAFewTimes) {
  repeat(wire::GetFullIds{short_ids(held)}, 300);
  EXPECT_LT(stranger.out.bytes, 21 * 1000 * 33);
}

TEST_F(Budgets, OfferingWhatWeHoldAgainAndAgainEndsTheLink) {
  repeat(offer_of(held), 300);
  EXPECT_EQ(stranger.dropped, Drop::Why::kMisbehaved);
}

TEST_F(Budgets, OffersWithAFalseChecksumAreAnsweredWithFullIdsOnlyAFewTimes) {
  repeat(wire::Offer{.short_ids = short_ids(held), .checksum = 1}, 300);
  EXPECT_EQ(stranger.dropped, Drop::Why::kMisbehaved);
  std::size_t named = 0;
  for (const wire::Offer& offer : stranger.out.all<wire::Offer>()) named += offer.ids.size();
  EXPECT_LT(named, 21 * 1000);
}

TEST_F(Budgets, AStemThatOneLinkRepeatsIsCheckedOnce) {
  repeat(wire::Stem{std::vector(100, payment(5000))}, 3000);
  EXPECT_EQ(node.signatures.checks, 1);
  EXPECT_TRUE(node.has(payment(5000)));
}

// An honest peer sends these too, if its clock differs or strangers replay stems through it.
TEST_F(Budgets, ExpiredAndHeldTransactionsCostNoCheckNoAnswerAndNoLink) {
  network.run(kSettle);
  const std::size_t before = stranger.out.bytes + bystander.out.bytes;
  const std::vector expired(100, make({.expiry = kToday}));
  repeat(wire::Stem{expired}, 300);
  repeat(wire::Bodies{expired}, 300);
  repeat(wire::Stem{payments(0, 100)}, 300);
  EXPECT_EQ(node.signatures.checks, 0);
  EXPECT_LT(stranger.out.bytes + bystander.out.bytes - before, 100);
  EXPECT_TRUE(stranger.open);
}

TEST_F(Budgets, AStormOfMessagesThatNameNoTransactionEndsTheLink) {
  using namespace wire;
  for (const Message& message :
       std::vector<Message>{KeepAlive{}, Stem{}, Subscribe{}, Offer{}, Request{}, Bodies{}, GetFullIds{},
                            Tally{}, Summary{}, Digests{}, NextPage{}, ResyncHint{}, Full{}, GetConfirmed{},
                            Confirmed{}, MoreConfirmed{}, NotFound{}, Unknown{}}) {
    TestLink& link = network.script(node, kInbound);
    for (int count = 0; count < 17'000; ++count) network.say(link, message);
    EXPECT_EQ(link.dropped, Drop::Why::kMisbehaved) << "type " << message.index();
  }
  EXPECT_TRUE(bystander.open);
}

TEST(Budget, HangingUpAndDiallingAgainBuysNoMorePassesOverThePool) {
  TestNetwork network;
  Settings settings = listening();
  settings.scanned_per_second = 1000;
  TestNode& node = network.add(settings, payments(0, 1000));
  const std::size_t before = node.pool.entries_read;
  for (int round = 0; round < 100; ++round) {
    const auto links = network.scripts(node, kInbound, 20);
    network.run(200ms);
    for (TestLink* link : links) {
      network.say(*link, wire::Summary{{{kToday + 30, 1, 1}}});
      network.say(*link, wire::GetSummary{});
      network.say(*link, wire::Digests{{{kToday + 30, {1}}}});
      network.hang_up(*link);
    }
  }
  // In each direction: 128 newcomers at once and 40 more in these 20 s, and 30 s of the budget. Not 2,000.
  EXPECT_LT(node.pool.entries_read - before, 2 * (128 + 40 + 32) * 1000);
}

TEST(Budget, HonestPeersKeepTheirLinksAtThreeTimesThePeakWithWrongClocksAndSlowLinks) {
  TestNetwork network;
  TestNode& source = network.add(listening());
  std::vector<TestNode*> level;
  for (const Settings& settings : {home(), listening()}) {
    level.push_back(&network.add(settings));
    network.dial(*level.back(), source);
    TestNode& hasty = network.add(settings);
    hasty.clock_error = 45;  // it throws away all that it fetches
    network.dial(hasty, source);
    network.dial(network.add(settings), source).back.bytes_per_second = 100'000;
  }
  network.run(2s);
  for (std::uint64_t round = 0; round < 100; ++round) {
    network.inject(source, payments(round * 900, 900));
    network.run(100ms);
  }
  network.run(kPromised);
  EXPECT_TRUE(network.nobody_was_dropped());
  for (const TestNode* node : level) EXPECT_EQ(node->pool.count(), 90'000);
}

TEST(Counters, TalliesStillRepairAfterTheirNumberHasWrapped) {
  TestNetwork network;
  Settings settings;
  settings.tally_period = 200ms;
  settings.grace = 80ms;
  TestNode& source = network.add(listening(settings));
  TestNode& reader = network.add(home(settings));
  TestLink& link = network.dial(reader, source);
  network.run(250 * settings.tally_period);
  const std::size_t summary_requests = link.out.all<wire::GetSummary>().size();
  for (std::uint64_t nonce = 0; nonce < 12; ++nonce) {
    // Each push is lost, and each answer to a request is not.
    link.back.tamper = [&, nonce](wire::Message& message) {
      return !std::holds_alternative<wire::Bodies>(message) ||
             link.out.carried<wire::Request>(payment(nonce));
    };
    network.inject(source, {payment(nonce)});
    ASSERT_TRUE(network.run_until([&] { return reader.has(payment(nonce)); }, 1s)) << nonce;
  }
  EXPECT_GT(link.back.all<wire::Tally>().size(), 258);
  EXPECT_EQ(link.out.all<wire::GetSummary>().size(), summary_requests) << "it was catch-up that repaired";
}

TEST(EntryAllowance, ComesBackSlowlyWithTimeAndQuicklyWithThePool) {
  NaivePool pool;
  EntryAllowance allowance;
  EXPECT_TRUE(allowance.spend(Time{}, pool, {}, 16'384));
  EXPECT_FALSE(allowance.spend(Time{}, pool, {}, 1));
  EXPECT_TRUE(allowance.spend(Time{1s}, pool, {}, 100));
  pool.append(Transaction::checked_earlier(payment(0)), false);
  EXPECT_TRUE(allowance.spend(Time{1s}, pool, {}, 4));
  EXPECT_FALSE(allowance.spend(Time{1s}, pool, {}, 1));
  EXPECT_FALSE(allowance.spend(Time{24h}, pool, {}, 16'389)) << "it can't be saved up";
}

TEST(Budget, StrangersThatMakeANodeSubscribeOverAndOverCostItNoHomePeer) {
  TestNetwork network;
  TestNode& node = network.add(listening());
  network.scripts(node, kInbound, tuning::kEnoughPublicPeers - 1);
  const TestLink& link = network.dial(network.add(home()), node);
  constexpr PeerId kStranger{50};
  for (int turn = 0; turn < 20'000; ++turn) {
    node.relay->connected(network.now(node), kStranger, {kInbound});
    node.relay->receive(network.now(node), kStranger, wire::Hello{true, 0});
    node.relay->disconnected(network.now(node), kStranger);
    if (turn % 10 == 0) network.run(1ms);
  }
  EXPECT_GT(link.back.all<wire::Subscribe>().size(), 30'000);
  EXPECT_TRUE(link.open);
}

TEST(Budget, ANewLinksFirstCatchUpDoesNotWaitForTheBudgetThatOthersHaveSpent) {
  TestNetwork network;
  Settings settings = listening();
  settings.scanned_per_second = 10;
  TestNode& node = network.add(settings, payments(0, 1000));
  TestLink& pest = network.script(node, kInbound);
  for (int turn = 0; turn < 2; ++turn) {
    network.say(pest, wire::GetSummary{});
    network.say(pest, wire::Digests{{{kToday + 30, {1}}}});
  }
  TestNode& newcomer = network.add(home());
  network.dial(newcomer, node);
  EXPECT_TRUE(network.run_until([&] { return newcomer.pool.count() == 1000; }, kPromised));
}

TEST(Budget, AHomeNodePassesOnOnlySoManyStemsOfOnePeer) {
  TestNetwork network;
  TestNode& node = network.add(home_relay());
  const auto peers = network.scripts(node, kOutbound, 2);
  for (std::uint64_t first = 0; first < 1000; first += 100)
    network.say(*peers[0], wire::Stem{payments(first, 100)});
  network.run(100ms);
  std::size_t stems = 0;
  for (const wire::Stem& batch : peers[1]->out.all<wire::Stem>()) stems += batch.transactions.size();
  EXPECT_EQ(stems, 200);
}

}  // namespace
}  // namespace larkspur::testing
