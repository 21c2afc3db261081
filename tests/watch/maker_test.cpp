// A maker's rules, as a shop and a chain see them.
#include <random>

#include "tests/watch/pledging_world.hpp"

namespace larkspur::testing {
namespace {

struct Makers : ::testing::Test, PledgingWorld {};

TEST_F(Makers, ASaleIsPledgedWithinASecondAndTheShopHearsOfItOnce) {
  const RawTx sale = spend(1, 0);
  pay({sale});
  EXPECT_EQ(waiting_for(sale), WaitingFor::kMakers);
  ASSERT_TRUE(becomes_pledged({sale}, 1s));
  confirm();
  restart(0);
  network.run(20s);
  EXPECT_EQ(shop.relay->poll_pledged(), sale.id().fingerprint());
  EXPECT_EQ(shop.relay->poll_pledged(), std::nullopt);
}

TEST_F(Makers, EachDraftBeginsWithThePledgeAndNoneTakesItsCancellation) {
  const RawTx sale = spend(1, 0);
  pay({sale});
  ASSERT_TRUE(becomes_pledged({sale}));
  set_cut_off(0, true);
  const RawTx dear = costing(9000, 2, 0, kToday + 30, 8000);
  for (TestNode* maker : makers) network.inject(*maker, {costing(5000, 1, 0, kToday + 30, 4999), dear});
  for (TestNode* maker : makers) EXPECT_EQ(ids_of(draft(*maker)), ids_of({sale, dear}));
  EXPECT_FALSE(try_draft(*makers[0], 299)->complete);
  EXPECT_TRUE(try_draft(*makers[0], 300)->complete);
}

TEST_F(Makers, RivalsThatReachDifferentMakersAreNeverPledged) {
  set_cut_off(0, true);
  network.inject(*makers[0], {spend(1, 0, 1)});
  pay({spend(1, 0)});
  network.run(5s);
  EXPECT_EQ(waiting_for(spend(1, 0)), WaitingFor::kAbsentMaker);
  set_cut_off(0, false);
  network.run(kSettle);
  EXPECT_FALSE(pledged(spend(1, 0)) || pledged(spend(1, 0, 1)));
  EXPECT_EQ(waiting_for(spend(1, 0)), WaitingFor::kRival);
}

TEST_F(Makers, AMakerDoesNotSignTheRivalOfWhatItHasBuiltWithEvenAfterARestart) {
  set_cut_off(0, true);
  const RawTx rival = costing(1000, 1, 0, kToday + 2);  // too near its expiry to be signed
  network.inject(*makers[0], {rival});
  ASSERT_EQ(ids_of(draft(*makers[0])), ids_of({rival}));
  pay({spend(1, 0)});
  restart(0);
  EXPECT_FALSE(becomes_pledged({spend(1, 0)}, kSettle));
}

TEST_F(Makers, ABusyPayersRunIsPledgedInOneRoundInWhateverOrderItComes) {
  std::vector<RawTx> run = spends(1, 0, 1500);
  pay({run.rbegin(), run.rend()});
  EXPECT_TRUE(becomes_pledged(run, 2s));
  std::vector<RawTx> steady;
  for (std::uint64_t nonce = 0; nonce < 300; ++nonce, network.run(10ms))
    pay({steady.emplace_back(spend(2, nonce))});
  EXPECT_TRUE(becomes_pledged(steady, 1s));
}

// Each maker finds the sale funded, but a chain could confirm the dear spend of both earlier nonces.
TEST_F(Makers, ASaleIsNotPledgedWhileTheMakersDifferOnWhatCameBeforeIt) {
  const std::uint64_t dear = kBalance - 2000;
  const RawTx sale = spend(1, 2);
  set_cut_off(0, true);
  network.inject(*makers[0], {costing(dear, 1, 0), spend(1, 1), sale});
  pay({spend(1, 0), costing(dear, 1, 1), sale});
  network.run(2s);
  set_cut_off(0, false);
  EXPECT_FALSE(becomes_pledged({sale}, kSettle));
  EXPECT_EQ(waiting_for(sale), WaitingFor::kEarlierPayment);
}

TEST_F(Makers, ASaleIsPledgedOnceABlockHasSettledTheRaceBeforeIt) {
  set_cut_off(0, true);
  network.inject(*makers[0], {spend(1, 0, 1), spend(1, 1), spend(1, 2)});
  pay(spends(1, 0, 3));
  network.run(2s);
  set_cut_off(0, false);
  ASSERT_FALSE(becomes_pledged({spend(1, 1)}, 5s));
  confirm({spend(1, 0, 1)});
  EXPECT_TRUE(becomes_pledged(spends(1, 1, 2)));
}

TEST_F(Makers, NothingIsPledgedThatItsPayerCannotCoverOrThatFollowsAGap) {
  pay({costing(kBalance - 500, 1, 0), spend(1, 1), spend(2, 1)});
  ASSERT_TRUE(becomes_pledged({costing(kBalance - 500, 1, 0)}));
  network.run(kSettle);
  EXPECT_FALSE(pledged(spend(1, 1)) || pledged(spend(2, 1)));
  give(funding(1, kBalance + 500));
  EXPECT_TRUE(becomes_pledged({spend(1, 1)}, kSettle));
}

TEST_F(Makers, WhatExpiresWithinThreeMinutesOfTheNewestBlockIsNotPledged) {
  confirm();
  const RawTx soon = costing(1000, 1, 0, kToday + 3);
  const RawTx later = costing(1000, 2, 0, kToday + 4);
  pay({soon, later});
  ASSERT_TRUE(becomes_pledged({later}));
  EXPECT_FALSE(becomes_pledged({soon}));
  EXPECT_EQ(waiting_for(soon), WaitingFor::kExpiry);
}

TEST_F(Makers, NothingIsSignedOrCalledPledgedOnALedgerThatIsNotCurrent) {
  for (TestNode* node : {makers[0], &shop}) {
    const RawTx sale = spend(node == &shop ? 1 : 2, 0);
    node->relay->ledger_current_until(network.time());
    pay({sale});
    EXPECT_FALSE(becomes_pledged({sale}, 5s));
    EXPECT_EQ(waiting_for(sale), node == &shop ? WaitingFor::kLedger : WaitingFor::kAbsentMaker);
    confirm();
    EXPECT_TRUE(becomes_pledged({sale}));
  }
}

TEST_F(Makers, NeitherASheetNorADraftIsReadyBeforeItsMarksAreSynced) {
  makers[0]->disk_works = false;
  pay({spend(1, 0)});
  EXPECT_FALSE(becomes_pledged({spend(1, 0)}, 5s));
  const std::uint64_t save = try_draft(*makers[0])->save;
  EXPECT_FALSE(makers[0]->relay->marks_are_synced(save));
  makers[0]->disk_works = true;
  EXPECT_TRUE(becomes_pledged({spend(1, 0)}));
  EXPECT_TRUE(makers[0]->relay->marks_are_synced(save));
}

TEST_F(Makers, APledgeOutlivesItsConfirmationAndComesFirstAgainAfterAFork) {
  pay({spend(1, 0)});
  ASSERT_TRUE(becomes_pledged({spend(1, 0)}));
  confirm(draft(*makers[0]));
  network.run(1s);
  EXPECT_EQ(status(*makers[1]).pledged_bytes, 0);
  restart(2);
  network.run(1s);
  drop_block();
  const RawTx dear = costing(9000, 2, 0, kToday + 30, 8000);
  for (TestNode* maker : makers) network.inject(*maker, {costing(5000, 1, 0, kToday + 30, 4999), dear});
  for (TestNode* maker : makers) EXPECT_EQ(ids_of(draft(*maker)), ids_of({spend(1, 0), dear}));
}

TEST_F(Makers, OnlyAFinalBlocksTimeEndsAMark) {
  const RawTx first = costing(1000, 1, 0, kToday + 4);
  pay({first});
  ASSERT_TRUE(becomes_pledged({first}));
  makers[0]->clock_error = 5;
  network.run(1s);
  EXPECT_EQ(ids_of(draft(*makers[0])), ids_of({first}));
  ahead = 4min;
  network.inject(*makers[1], {spend(1, 0)});
  for (std::uint64_t blocks = 0; blocks <= unfinal; ++blocks) {
    EXPECT_TRUE(draft(*makers[1]).empty());
    confirm();
    network.run(1s);
  }
  EXPECT_EQ(ids_of(draft(*makers[1])), ids_of({spend(1, 0)}));
}

TEST_F(Makers, UnderANewRosterTheNewcomerMustSignTooAndTheOthersSignAgain) {
  set_cut_off(2, true);
  pay({spend(1, 0), spend(1, 1)});
  ASSERT_FALSE(becomes_pledged({spend(1, 0)}));
  const MakerKey absent = head.makers->keys.back();
  head.makers = Roster{1, {key_of(*makers[0]), key_of(*makers[1])}};
  confirm();
  EXPECT_TRUE(becomes_pledged(spends(1, 0, 2)));
  EXPECT_EQ(try_draft(*makers[2]).error(), NoDraft::kNotAMaker);

  ++head.makers->epoch;
  head.makers->keys.push_back(absent);
  confirm();
  pay({spend(2, 0)});
  EXPECT_FALSE(becomes_pledged({spend(2, 0)}));
  EXPECT_TRUE(pledged(spend(1, 1)));
  set_cut_off(2, false);
  EXPECT_TRUE(becomes_pledged({spend(2, 0)}, kSettle));
}

// The shop misses the old roster's sheets, and the newcomer is not yet signing when the others sign again.
TEST_F(Makers, ANewcomerSignsWhatItHasSeenPledgedUnderTheLastRoster) {
  const Roster all{2, head.makers->keys};
  head.makers = Roster{1, {key_of(*makers[0]), key_of(*makers[1])}};
  confirm();
  restart(2);
  network.dial(*makers[2], network.add(chained()));  // it has no roster, so the maker waits for its answer
  network.hang_up(*to_shop);
  pay({spend(1, 0)});
  network.run(2s);
  ASSERT_NE(makers[2]->relay->pledged_since(spend(1, 0).id()), kNever);
  head.makers = all;
  confirm();
  network.dial(shop, hub);
  EXPECT_TRUE(becomes_pledged({spend(1, 0)}, kSettle));
}

TEST_F(Makers, ASaleIsPledgedWhenAMakerReturnsLongAfterTheOthersSignedItAndStaysSo) {
  set_cut_off(0, true);
  pay(spends(1, 0, 2));
  const auto let_sheets_pass = [&](std::uint64_t payer) {
    for (std::uint64_t nonce = 0; nonce < 2 * wire::kSheetsKept; ++nonce, network.run(200ms))
      pay({spend(payer, nonce)});
  };
  let_sheets_pass(2);
  set_cut_off(0, false);
  EXPECT_TRUE(becomes_pledged(spends(1, 0, 2), kSettle));
  let_sheets_pass(3);
  EXPECT_TRUE(pledged(spend(1, 1)));
}

TEST_F(Makers, ADraftNeedsTheNewestParentAndAMaker) {
  EXPECT_EQ(makers[0]->relay->draft(network.now(hub), {}, time(), 1000).error(), NoDraft::kStaleParent);
  EXPECT_EQ(try_draft(hub).error(), NoDraft::kNotAMaker);
  head.makers.reset();
  confirm();
  pay({spend(1, 0)});
  EXPECT_FALSE(becomes_pledged({spend(1, 0)}));
  EXPECT_EQ(waiting_for(spend(1, 0)), WaitingFor::kNoMakers);
  EXPECT_EQ(ids_of(draft(*makers[0])), ids_of({spend(1, 0)}));
}

TEST_F(Makers, ARestartKeepsTheKeyAndThePledgesThoughThePoolIsGone) {
  pay({spend(1, 0)});
  ASSERT_TRUE(becomes_pledged({spend(1, 0)}));
  set_cut_off(0, true);
  const MakerKey before = key_of(*makers[0]);
  makers[0]->pool = {};
  restart(0);
  set_cut_off(0, true);
  EXPECT_EQ(try_draft(*makers[0]).error(), NoDraft::kNotYet);
  network.run(tuning::kAskingForOwnSheets);
  EXPECT_EQ(ids_of(draft(*makers[0])), ids_of({spend(1, 0)}));
  set_cut_off(0, false);
  pay({spend(1, 1)});
  EXPECT_TRUE(becomes_pledged({spend(1, 1)}, kSettle));
  EXPECT_EQ(key_of(*makers[0]), before);
}

TEST_F(Makers, AMakerWithAnOldOrEmptyDiskTakesANewKeyAndNeitherSignsNorDrafts) {
  for (const std::size_t index : {0, 1}) {
    const NaiveMarks backup = index == 0 ? makers[0]->marks : NaiveMarks{};
    const MakerKey before = key_of(*makers[index]);
    network.run(1500ms);
    makers[index]->marks = backup;
    restart(index);
    pay({spend(index, 0)});
    EXPECT_FALSE(network.run_until([&] { return try_draft(*makers[index]).has_value(); }, kSettle));
    EXPECT_FALSE(pledged(spend(index, 0)));
    EXPECT_EQ(status(*makers[index]).keys_given_up, 1 - index);
    restart(index);
    EXPECT_NE(key_of(*makers[index]), before);
  }
  head.makers = Roster{1, {key_of(*makers[0]), key_of(*makers[1]), key_of(*makers[2])}};
  confirm();
  EXPECT_TRUE(becomes_pledged({spend(0, 0), spend(1, 0)}, kSettle));
}

TEST_F(Makers, AMakerWithAnOldDiskSignsNothingWhileItsPeersAreOutOfReach) {
  const NaiveMarks backup = makers[0]->marks;
  const MakerKey before = key_of(*makers[0]);
  network.run(2s);
  makers[0]->marks = backup;
  makers[0]->settings.named_peers = 1;
  restart(0);
  set_cut_off(0, true);
  network.run(30s);
  set_cut_off(0, false);
  network.run(2s);
  EXPECT_NE(key_of(*makers[0]), before);
}

TEST(FullMakers, PledgesStayWithinABlockAndTheBestPayingFollowWhenItHasRoom) {
  PledgingWorld world(1, 3 * 300);
  std::vector<RawTx> sales;  // the best first
  for (std::uint64_t payer = 0; payer < 6; ++payer)
    sales.push_back(costing(9000, payer, 0, kToday + 30, 3000 - 300 * payer));
  world.network.inject(*world.makers[0], {sales.rbegin(), sales.rend()});
  world.network.run(kSettle);
  for (std::size_t rank = 0; rank < sales.size(); ++rank) EXPECT_EQ(world.pledged(sales[rank]), rank < 3);
  world.confirm(world.draft(*world.makers[0], 3 * 300));
  EXPECT_TRUE(world.becomes_pledged({sales.begin() + 3, sales.end()}));
}

TEST(FullMakers, ACheatsRunThatHasLostItsRaceGivesUpItsRoomForGood) {
  PledgingWorld world(2, 10 * 300);
  world.set_cut_off(0, true);
  world.network.inject(*world.makers[0], spends(1, 0, 10));
  world.network.run(1s);
  world.confirm({costing(PledgingWorld::kBalance, 1, 0)});
  world.set_cut_off(0, false);
  world.pay(spends(2, 0, 10));
  ASSERT_TRUE(world.becomes_pledged(spends(2, 0, 10), kSettle));
  world.give(funding(1, kRich, 1));
  world.restart(0);
  world.network.run(1s);
  EXPECT_EQ(ids_of(world.draft(*world.makers[0], 10 * 300)), ids_of(spends(2, 0, 10)));
}

// The cheat gives spends of a few nonces to any maker, while makers restart, are cut off, and lose their
// blocks.
TEST(Cheats, NoPledgedPaymentIsLeftUnconfirmed) {
  std::size_t pledges = 0;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    constexpr std::size_t kBlock = 8 * 300;
    PledgingWorld world(3, kBlock, seed);
    std::mt19937_64 random(seed);
    std::vector<RawTx> sent;
    std::set<TxId> promised;
    const auto run = [&](Duration time) {
      world.network.run(time);
      for (const RawTx& raw : sent) {
        if (world.pledged(raw)) promised.insert(raw.id());
      }
    };
    for (int step = 0; step < 300; ++step, run(1ms * (random() % 150))) {
      const std::size_t index = random() % 3;
      const std::uint64_t payer = random() % 8;
      const auto [balance, next] = Account::of(world.hub.ledger.account(key(payer)));
      const std::uint64_t deed = random() % 40;
      if (deed < 28) {
        const std::uint64_t cost = random() % 4 == 0 ? 301 + balance / 2 : 1000 + random() % 2;
        sent.push_back(costing(cost, payer, next + random() % 3));
        deed < 20 ? world.pay({sent.back()}) : world.network.inject(*world.makers[index], {sent.back()});
      } else if (deed < 30) {
        world.restart(index);
      } else if (deed < 33) {
        world.set_cut_off(index, deed == 30);
      } else if (const auto block = world.try_draft(*world.makers[index], kBlock); block && deed < 38) {
        EXPECT_TRUE(block->complete);
        run(1ms * (random() % 400));
        world.confirm(block->payments);
      }
    }
    for (std::size_t index = 0; index < 3; ++index) world.set_cut_off(index, true);
    run(tuning::kAskingForOwnSheets);
    world.confirm(world.draft(*world.makers[seed % 3], kBlock));
    for (const TxId& id : promised) EXPECT_TRUE(world.hub.ledger.confirmed(id)) << "seed " << seed;
    pledges += promised.size();
  }
  EXPECT_GT(pledges, 60);
}

}  // namespace
}  // namespace larkspur::testing
