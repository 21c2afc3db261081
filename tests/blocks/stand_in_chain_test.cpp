#include "lab/blocks/stand_in_chain.hpp"

#include <gmock/gmock.h>

#include "lab/blocks/block_history.hpp"
#include "lab/scenario/plan/dice.hpp"

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

Plan plan_with(const Overrides& overrides) {
  constexpr std::string_view kScenario = R"(
    network = {public = 3, home = 3}
    chain = {interval = 1, confirms_after = 2, fresh_funds = 0, makers = 0}
    load = [{seconds = 10, rate = 0}])";
  return make_plan(parse_scenario(kScenario, "", overrides).value());
}

// Node 4's wallet pays at 1, 2 and 3 s.
Plan three_payments(std::vector<Fault> faults = {}) {
  Plan plan = plan_with({});
  for (TxIndex tx = 0; tx < 3; ++tx) plan.submissions.push_back({from_seconds(1 + tx), 4, tx, 300});
  plan.faults = FaultSchedule(std::move(faults), plan.nodes.size());
  return plan;
}

struct ChainRun {
  explicit ChainRun(Plan given) : plan(std::move(given)) {}

  void show(TxIndex tx, double at) { chain.saw(tx, from_seconds(at)); }
  // Makes the blocks up to then, and gives all that has been confirmed.
  std::vector<TxIndex> confirmed_by(double seconds) {
    while (chain.next_block_at() <= from_seconds(seconds)) {
      history.add(chain.make_block(chain.next_block_at()));
    }
    std::vector<TxIndex> confirmed;
    for (TxIndex tx = 0; tx < plan.transactions(); ++tx) {
      if (chain.settlements().confirmed[tx]) confirmed.push_back(tx);
    }
    return confirmed;
  }
  Account account_of(TxIndex tx, BlockNumber height) const {
    return history.account(key_of(plan, spend_of(plan, tx).payer), height);
  }

  Plan plan;
  StandInChain chain{plan, [this](TxIndex tx) { return sign_planned(plan, tx, 0); }};
  BlockHistory history;
};

TEST(StandInChain, ItConfirmsAPaymentOnlyOnceItHasSeenItForLongEnough) {
  ChainRun run(three_payments());
  run.show(0, 1.5);
  EXPECT_THAT(run.confirmed_by(3), IsEmpty());
  EXPECT_THAT(run.confirmed_by(4), ElementsAre(0));
  EXPECT_THAT(run.history[5].settled.confirmed, ElementsAre(sign_planned(run.plan, 0, 0).id()));
  EXPECT_EQ(run.account_of(0, 4).balance - run.account_of(0, 5).balance, Spend::kAmount + 300);
  EXPECT_EQ(run.account_of(0, 5).next_nonce, 1);
}

TEST(StandInChain, LaterNoncesWaitForAPaymentThatIsStillOnItsWay) {
  ChainRun run(three_payments());
  run.show(1, 2.5);
  EXPECT_THAT(run.confirmed_by(30), IsEmpty());
  run.show(0, 30);
  EXPECT_THAT(run.confirmed_by(32), ElementsAre(0, 1));
}

TEST(StandInChain, ItPassesOverAPaymentOnlyAfterItsLastDeadline) {
  ChainRun run(three_payments());
  run.show(1, 2.5);
  EXPECT_THAT(run.confirmed_by(35), IsEmpty());
  EXPECT_THAT(run.confirmed_by(36), ElementsAre(1));
  EXPECT_TRUE(run.chain.settlements().replaced(0));
  EXPECT_EQ(run.chain.settlements().settled_at(2), kForever);
}

TEST(StandInChain, ItsPatienceStartsAtAWalletsLastTry) {
  Plan plan = three_payments();
  plan.scenario.load[0].retry_for = 30;
  ChainRun run(std::move(plan));
  run.show(1, 2.5);
  EXPECT_THAT(run.confirmed_by(65), IsEmpty());
  EXPECT_THAT(run.confirmed_by(66), ElementsAre(1));
}

TEST(StandInChain, ItsPatienceStartsAgainWhenTheSenderReturns) {
  ChainRun run(three_payments({{FaultKind::kCrash, {20s, 100s}, {4}}}));
  run.show(1, 2.5);
  EXPECT_THAT(run.confirmed_by(134), IsEmpty());
  EXPECT_THAT(run.confirmed_by(135), ElementsAre(1));
}

TEST(StandInChain, ItFollowsTheThreePublicNodesThatHaveBeenInTouchLongest) {
  ChainRun run(plan_with({"network.public=5"}));
  run.plan.faults = FaultSchedule({{FaultKind::kPause, {1s, 2s}, {1}},
                                   {FaultKind::kPartition, {5s, 9s}, {0}},
                                   {FaultKind::kCrash, {20s, 30s}, {0, 1, 2, 3, 4}}},
                                  run.plan.nodes.size());
  const auto followed = [&](Duration at) {
    std::vector<NodeIndex> nodes;
    for (const auto [since, node] : run.chain.followed(at)) nodes.push_back(node);
    return nodes;
  };
  EXPECT_THAT(followed(0s), ElementsAre(0, 1, 2));
  EXPECT_THAT(followed(4s), ElementsAre(0, 2, 3));
  EXPECT_THAT(followed(10s), ElementsAre(2, 3, 4));
  EXPECT_THAT(followed(20s), IsEmpty());
}

TEST(StandInChain, ItPassesOverAPaymentOnlyOnceTwoPoolsHaveLackedIt) {
  ChainRun run(three_payments());
  run.plan.faults = FaultSchedule({{FaultKind::kCrash, {20s, 30s}, {1, 2}}}, run.plan.nodes.size());
  run.confirmed_by(31);
  run.show(1, 31);
  EXPECT_THAT(run.confirmed_by(64), IsEmpty());
  EXPECT_THAT(run.confirmed_by(65), ElementsAre(1));
}

TEST(StandInChain, ALongIntervalIsFilledWithEmptyBlocks) {
  Plan plan = three_payments();
  plan.scenario.chain.interval = 200;
  ChainRun run(std::move(plan));
  run.confirmed_by(0);
  run.show(0, 1);
  EXPECT_THAT(run.confirmed_by(199), IsEmpty());
  EXPECT_EQ(run.chain.blocks(), 3);
  EXPECT_THAT(run.confirmed_by(200.1), ElementsAre(0));
}

TEST(StandInChain, OfADoubleSpendTheHalfThatItSawFirstWins) {
  ChainRun run(plan_with({"load.rate=1", "load.double_spend=1"}));
  const auto first =
      std::ranges::find_if(run.plan.submissions, [](auto& one) { return one.rival != kUnknownTx; });
  run.show(first->rival, 10.1);
  run.show(first->tx, 10.2);
  EXPECT_THAT(run.confirmed_by(20), ElementsAre(first->rival));
  EXPECT_TRUE(run.chain.settlements().replaced(first->tx));
  EXPECT_EQ(run.account_of(first->tx, run.chain.blocks()).balance, 0);
}

TEST(StandInChain, WithMakersOnlyTheDraftedHalfOfADoubleSpendCanWin) {
  ChainRun run(plan_with({"load.rate=1", "load.double_spend=1", "chain.makers=2"}));
  for (const NodeIndex node : run.plan.makers)
    run.chain.maker_has_key(node, {static_cast<std::uint8_t>(1 + node)}, 0s);
  const auto first =
      std::ranges::find_if(run.plan.submissions, [](auto& one) { return one.rival != kUnknownTx; });
  run.confirmed_by(10);
  EXPECT_EQ(run.chain.drafter(10s), kNoNode);
  run.show(first->rival, 10.1);
  run.show(first->tx, 10.2);
  const auto draft = [&](double at) {
    run.chain.drafted(run.chain.drafter(from_seconds(at)), std::array{first->tx}, true, from_seconds(at));
  };
  draft(10.5);
  EXPECT_THAT(run.confirmed_by(20), IsEmpty());
  EXPECT_THAT(run.chain.settlements().turned_down, ElementsAre(std::pair(first->rival, 10500ms)));
  draft(20.5);
  EXPECT_THAT(run.confirmed_by(21), ElementsAre(first->tx));
}

TEST(StandInChain, ItConfirmsNoSpamThatIsUnfundedOrUnderpaid) {
  for (const std::string kind : {"unfunded", "zero-fee", "self-payments"}) {
    ChainRun run(plan_with({"spam.rate=1", "spam.kind=" + kind}));
    run.show(3, 4);
    EXPECT_EQ(run.confirmed_by(10).size(), kind == "self-payments" ? 1 : 0) << kind;
  }
}

TEST(StandInChain, FreshFundsComeInTheVeryBlockThatTheWalletWaitsFor) {
  ChainRun run(plan_with({"load.rate=20", "chain.fresh_funds=1"}));
  run.confirmed_by(10);
  std::map<NodeIndex, std::uint64_t> owed;
  for (const Submission& submission : run.plan.submissions) {
    const BlockNumber height = Timetable(run.plan).awaited_by(submission.tx);
    owed[submission.node] += spend_of(run.plan, submission.tx).cost();
    EXPECT_GE(run.account_of(submission.tx, height).balance, owed[submission.node]);
    EXPECT_LT(run.account_of(submission.tx, height - 1).balance, owed[submission.node]);
  }
  EXPECT_EQ(owed.size(), 6);
}

// It is shown every transaction as that is sent.
void run_to_the_end(ChainRun& run) {
  std::multimap<Duration, TxIndex> sent;
  for (TxIndex tx = 0; tx < run.plan.transactions(); ++tx) sent.emplace(run.plan.submission(tx).at, tx);
  for (const auto& [at, tx] : sent) {
    run.confirmed_by(to_seconds(at));
    run.show(tx, to_seconds(at));
  }
  run.confirmed_by(100);
}

TEST(StandInChain, ThroughReorganisationsItsBlocksAgreeWithItsRecordAndNobodyOverspends) {
  ChainRun run(plan_with({"load.rate=10", "load.double_spend=1", "chain.fresh_funds=0.3",
                          "chain.reorg_chance=0.3", "overspender.accounts=20",
                          "overspender.race=different-nonces", "overspender.other_nonces=6"}));
  run_to_the_end(run);
  const Settlements& settlements = run.chain.settlements();
  std::size_t confirmed_again = 0, lost_to_a_rival = 0;
  std::map<std::uint32_t, std::uint64_t> paid;
  for (TxIndex tx = 0; tx < run.plan.transactions(); ++tx) {
    const TxId id = sign_planned(run.plan, tx, 0).id();
    const Spend spend = spend_of(run.plan, tx);
    const PublicKey key = key_of(run.plan, spend.payer);
    for (BlockNumber block = 1; block <= run.chain.blocks(); ++block) {
      const auto settling = settlements.as_of(tx, block);
      ASSERT_EQ(run.history.confirmed(id, block), settling && settling->confirmed);
      ASSERT_EQ(run.history.account(key, block).next_nonce > spend.nonce, settling.has_value());
    }
    EXPECT_TRUE(settlements.confirmed[tx] || !spend.payer.honest());
    if (spend.payer.kind == Payer::Kind::kOverspender && settlements.confirmed[tx])
      paid[spend.payer.number] += spend.cost();
    const Settlements::History history = settlements.history(tx);
    if (history.size() > 1 && history.front().confirmed)
      ++(history.back().confirmed ? confirmed_again : lost_to_a_rival);
  }
  EXPECT_GT(confirmed_again, 0);
  EXPECT_GT(lost_to_a_rival, 0);
  EXPECT_EQ(paid.size(), 20);
  for (const auto& [number, sum] : paid) EXPECT_LE(sum, run.plan.overspenders[number].balance);
}

TEST(StandInChain, AForkIsNeverDeeperThanTheScenarioSaysAndDropsNoFinalBlock) {
  ChainRun run(plan_with({"chain.reorg_chance=0.4", "chain.reorg_depth=4"}));
  run.confirmed_by(300);
  std::uint64_t greatest = 1, deepest = 0;
  for (BlockNumber number = 2; number <= run.chain.blocks(); ++number) {
    const MadeBlock& block = run.history[number].block;
    EXPECT_GT(block.height, run.history[number - 1].block.final_height);
    EXPECT_EQ(block.final_height, std::max<std::uint64_t>({5, greatest, block.height}) - 4);
    deepest = std::max(deepest, greatest + 1 - block.height);
    greatest = std::max(greatest, block.height);
  }
  EXPECT_EQ(deepest, 4);
}

TEST(StandInChain, NoForkLetsAPaymentExpireThatEveryDraftHasHad) {
  for (int seed = 1; seed <= 10; ++seed) {
    const Plan plan = plan_with({"seed=" + std::to_string(seed), "chain.makers=1", "chain.reorg_chance=0.5",
                                 "chain.reorg_depth=20", "overspender.accounts=1"});
    StandInChain chain(
        plan, [&](TxIndex tx) { return sign_planned(plan, tx, 0); },
        [](TxIndex) { return std::chrono::sys_seconds(std::chrono::minutes(4)); });
    TxIndex first = 0;
    while (spend_of(plan, first).nonce != plan.overspenders[0].next_nonce) ++first;
    for (Duration now{}; (now = chain.next_block_at()) < std::chrono::minutes(5);) {
      chain.maker_has_key(plan.makers[0], {1}, now);
      chain.drafted(plan.makers[0], std::array{first}, /*complete=*/true, now);
      chain.make_block(now);
    }
    EXPECT_TRUE(chain.settlements().confirmed[first]) << seed;
    EXPECT_GT(chain.settlements().reorganisations.back(), std::chrono::minutes(4));
  }
}

TEST(StandInChain, APoolFillerPromisesAllItsCoinsInEachBlockAndNeverOwnsMore) {
  ChainRun run(plan_with({"network.pool_mb=16", "protocol.sender_cap=50000", "spam.kind=pool-filler",
                          "spam.rate=1000", "chain.spread=0"}));
  run.confirmed_by(10);
  constexpr std::uint64_t kCoins = (16 << 20) / 100;
  std::set<Payer> payers;
  std::map<BlockNumber, std::uint64_t> promised;
  for (const Spend& spend : run.plan.spam_spends) {
    payers.insert(spend.payer);
    promised[spend.funded_in] += spend.cost();
  }
  for (BlockNumber block = 1; block <= 10; ++block) {
    std::uint64_t owned = 0;
    for (const Payer payer : payers) owned += run.history.account(key_of(run.plan, payer), block).balance;
    EXPECT_LE(owned, kCoins);
    EXPECT_LE(promised[block], owned);
    EXPECT_GT(promised[block], kCoins * 98 / 100);
  }
}

TEST(Timetable, NodesHearOfEachBlockAtDifferentTimesWithinTheSpread) {
  const Plan plan = plan_with({"chain.interval=5", "chain.spread=2", "network.home=200"});
  const Timetable timetable(plan);
  std::array<int, 3> told{};
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    EXPECT_EQ(timetable.due(node, -1s), 1);
    for (int second = 0; second < 3; ++second) told.at(second) += timetable.due(node, (5 + second) * 1s) == 2;
  }
  EXPECT_THAT(told, ElementsAre(0, ::testing::AllOf(::testing::Gt(70), ::testing::Lt(130)), 203));
}

TEST(Timetable, ANodeThatIsCutOffGetsOnlyTheBlocksFromBeforeTheCutUntilItHeals) {
  const Plan plan = three_payments({{FaultKind::kPartition, {5500ms, 20s}, {4}}});
  const Timetable timetable(plan);
  EXPECT_EQ(timetable.due(4, 19s), 6);
  EXPECT_GE(timetable.due(3, 19s), 18);
  EXPECT_GE(timetable.due(4, 20s), 19);
}

TEST(BlockHistory, AViewAgreesWithANaiveLedgerBeforeAndAfterEachRollback) {
  struct Naive {
    std::map<std::uint8_t, std::uint64_t> balances;
    std::set<std::uint8_t> confirmed;
  };
  Dice dice(1, "history");
  BlockHistory history;
  std::vector<Naive> by_height(1);
  std::vector<std::pair<Naive, Naive>> steps;  // each block's parent, and the block
  while (steps.size() < 100) {
    if (dice.chance(0.2)) by_height.resize(1 + dice.below(by_height.size()));
    Naive next = by_height.back();
    MadeBlock block{by_height.size()};
    for (std::uint8_t key = 0; key < 16; ++key) {
      if (dice.chance(0.2)) block.accounts.push_back({{key}, {next.balances[key] = dice.bits(), 0}});
      if (dice.chance(0.1) && next.confirmed.insert(key).second)
        block.transactions.emplace_back(Header{.id = TxId{{key}}}, ByteView{});
    }
    history.add(block);
    steps.emplace_back(by_height.back(), next);
    by_height.push_back(next);
  }

  LedgerView view(history);
  const auto expect_to_agree = [&](Naive naive) {
    for (std::uint8_t key = 0; key < 16; ++key) {
      EXPECT_EQ(Account::of(view.account({key})).balance, naive.balances[key]);
      EXPECT_EQ(view.confirmed(TxId{{key}}), naive.confirmed.contains(key));
    }
  };
  Naive told;  // by rollbacks and blocks alone
  for (const auto& [parent, next] : steps) {
    if (const Rollback* rollback = view.go_back()) {
      EXPECT_EQ(rollback->height, view.height());
      for (const TxId& id : rollback->unconfirmed) told.confirmed.erase(id.bytes[0]);
      for (const auto& [key, account] : rollback->accounts)
        told.balances[key[0]] = Account::of(account).balance;
    }
    expect_to_agree(parent);
    expect_to_agree(told);
    view.advance();
    expect_to_agree(told = next);
  }
}

TEST(StandInChain, FreshFundsMakeNoKeyOfABusyWalletBusierThanItsOthers) {
  const Plan plan = plan_with(
      {"load.rate=500", "load.seconds=8", "load.senders=1", "chain.keys=100", "chain.fresh_funds=0.1"});
  std::map<Payer, int> spends;
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) EXPECT_LT(++spends[spend_of(plan, tx).payer], 80);
}

}  // namespace
}  // namespace larkspur::lab
