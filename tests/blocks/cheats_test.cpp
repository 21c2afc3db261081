// Cheats that the lab's chain can't stage. Each gets goods for nothing if one rule is weakened, which
// scripts/plant-bug shows.
#include "lab/blocks/roster_keeper.hpp"
#include "tests/watch/pledging_world.hpp"

namespace larkspur::testing {
namespace {

// The shop ships whatever it is told is pledged.
struct Till : PledgingWorld {
  using PledgingWorld::PledgingWorld;

  void watch(const std::vector<RawTx>& sales) {
    network.run(kSettle);
    std::ranges::copy_if(sales, std::back_inserter(shipped), [&](const RawTx& raw) { return pledged(raw); });
  }
  // One maker builds as seldom as the promise allows, until all that expires within half an hour has.
  void expect_payment_for_all(TestNode& builder, std::size_t block_bytes = 1 << 20) {
    while (ahead < 31min) {
      ahead += 90s;
      confirm(draft(builder, block_bytes));
      network.run(200ms);
    }
    for (const RawTx& raw : shipped) EXPECT_TRUE(hub.ledger.confirmed(raw.id())) << "an unpaid sale";
    EXPECT_FALSE(shipped.empty()) << "the honest sale was not pledged";
  }

  std::vector<RawTx> shipped;
  const RawTx honest = spend(2, 0);
};

TEST(Cheat, WhoGivesEachMakerAnotherDearSpendBeforeTheSale) {
  Till till(2);
  const RawTx sale = spend(1, 2);
  till.set_cut_off(0, true);
  till.network.inject(*till.makers[0], {costing(Till::kBalance / 2, 1, 0)});
  const std::vector<RawTx> slow_block = till.draft(*till.makers[0]);
  till.network.inject(*till.makers[0], {spend(1, 1), sale});
  till.pay({spend(1, 0), costing(Till::kBalance / 2, 1, 1), sale, till.honest});
  till.network.run(2s);
  till.set_cut_off(0, false);
  till.watch({sale, till.honest});
  till.confirm(slow_block);
  till.expect_payment_for_all(*till.makers[1]);
}

TEST(Cheat, WhoBuysMoreThanTheBlocksCanHoldBeforeItExpires) {
  constexpr std::size_t kBlock = 3 * 300;
  Till till(1, kBlock);
  std::vector<RawTx> sales;
  for (std::uint64_t nonce = 0; nonce < 12; ++nonce)
    sales.push_back(costing(9000, 1, nonce, kToday + 4, 8000));
  till.pay(sales);
  till.watch(sales);
  till.expect_payment_for_all(*till.makers[0], kBlock);
}

// A maker that hears of no block signs the sale. Meanwhile the other confirms its rival, and retires.
TEST(Cheat, WhoKeepsASignatureUntilItsMakerIsTheOnlyOne) {
  Till till(2);
  const std::size_t stays = till.key_of(*till.makers[0]) < till.key_of(*till.makers[1]) ? 0 : 1;
  TestNode& behind = *till.makers[stays];
  till.pay({till.honest});
  till.watch({till.honest});
  till.set_cut_off(stays, true);
  std::erase(till.nodes, &behind);
  const RawTx sale = spend(1, 0);
  till.network.inject(behind, {sale});
  till.network.inject(*till.makers[1 - stays], {spend(1, 0, 1)});
  till.confirm(till.draft(*till.makers[1 - stays]));
  till.head.makers = Roster{1, {till.key_of(behind)}};
  till.confirm();
  till.set_cut_off(stays, false);
  till.watch({sale});
  for (const RawTx& raw : till.shipped) EXPECT_TRUE(till.hub.ledger.confirmed(raw.id())) << "an unpaid sale";
  EXPECT_FALSE(till.shipped.empty());
}

// An absent maker has built with the rival. A fork drops its block, and another may bring that back.
TEST(Cheat, WhoBuysWhileTheBlockWithTheRivalIsDropped) {
  Till till(2);
  lab::RosterKeeper keeper(2);
  const auto name_makers = [&](std::size_t present, Duration now) {
    for (std::size_t seat = 0; seat < present; ++seat)
      keeper.heard_from(seat, till.key_of(*till.makers[seat]), now);
    keeper.update(now, till.head.height, till.head.final_height, [](const RawTx&) { return true; });
    till.head.makers = keeper.roster();
  };
  name_makers(2, 0s);
  till.confirm();
  till.pay({till.honest});
  till.watch({till.honest});
  till.set_cut_off(1, true);
  const RawTx sale = spend(1, 0);
  till.network.inject(*till.makers[1], {spend(1, 0, 1)});
  const std::vector<RawTx> with_rival = till.draft(*till.makers[1]);
  till.confirm(with_rival);
  name_makers(1, 10s);
  till.drop_block();
  till.confirm();
  till.pay({sale});
  till.watch({sale});
  till.drop_block();
  till.confirm(with_rival);
  till.expect_payment_for_all(*till.makers[0]);
}

}  // namespace
}  // namespace larkspur::testing
