// What shops hear of the sales that an upgrade has brought into the tables.
#include <gmock/gmock.h>

#include "store/migrations/shop_import.hpp"
#include "store/migrations/to_records.hpp"
#include "tests/store/busy_shop.hpp"

namespace larkspur::store {
namespace {

using ::testing::ElementsAre;
using enum EventType;
using Heard = std::pair<EventType, TxId>;

std::vector<Heard> heard_after(RunningStore& node, std::uint64_t seq) {
  EXPECT_TRUE(eventually([&] {
    node.poll();
    node.store.update_events([](const TxId&) { return false; });
    return node.events.up_to_date();
  }));
  std::vector<Heard> heard;
  for (const LoggedEvent& each : node.page_of(0).events) {
    if (each.cursor.seq > seq) heard.emplace_back(each.event.type, each.event.id);
  }
  return heard;
}

// The old ledger has blocks 1 to 3, with hashes. Its shop was told that the first confirmed two sales.
class ImportedSales : public testing::Test {
 protected:
  static constexpr std::uint64_t kEvents = 3;

  void import(BlockHash told_of_second) {
    {
      LedgerTables tables(folder);
      LedgerTables::Snapshot old(tables, {});
      for (std::uint8_t height = 1; height <= 3; ++height)
        old.add_imported({height, BlockHash{height}, kTime, 1}, {});
      tables.import(old);
    }
    MigrationLoss loss;
    const Migration migration{larkspur_chain(), folder, 5, loss};
    ShopImport shops(migration);
    shops.add(LoggedEvent{.event = {.stream = shops.log().add_stream({.name = PublicKey{1}})}});
    for (const Transaction* each : {&first, &second}) {
      const BlockHash hash = each == &first ? BlockHash{1} : told_of_second;
      shops.add(LoggedEvent{.event = {.type = kConfirmed, .id = each->id(), .height = 1, .hash = hash}});
    }
    for (const Transaction* each : {&first, &second})
      shops.add(Sale{each->id(),
                     each->sender(),
                     0,
                     each->expiry(),
                     PublicKey{1},
                     {SaleVerdict::Kind::kConfirmed, 1},
                     {{.told = Told::kConfirmed}}});
    shops.finish(/*had_ledger=*/true);
  }

  static constexpr std::int64_t kTime = std::int64_t{300} * 60;
  const Transaction first = make({.serial = 1, .nonce = 0, .payer = 1, .payee = 1});
  const Transaction second = make({.serial = 2, .nonce = 0, .payer = 2, .payee = 1});
  FragileFolder folder;
};

// A fork that the old node had missed took the second back.
TEST_F(ImportedSales, ASnapshotThatBeginsWithAnImportedBlockTellsShopsOnlyWhatHasChanged) {
  import(BlockHash{1});
  RunningStore node(folder, {.needs_ledger = true}, 300);
  EXPECT_THAT(heard_after(node, kEvents), testing::IsEmpty());
  std::optional<StepOutcome> outcome;
  TestChain::send_snapshot(
      node.ledger,
      {.version = node.ledger.chain_state().version,
       .blocks = {{3, BlockHash{3}, std::chrono::sys_seconds(std::chrono::seconds(kTime))}},
       .accounts = {{first.sender(), {0, 1}}}},
      [&](const StepOutcome& found) { outcome = found; });
  ASSERT_TRUE(eventually([&] { return node.poll(), outcome.has_value(); }) && *outcome);
  EXPECT_THAT(heard_after(node, kEvents),
              ElementsAre(Heard{kUnsettled, second.id()}, Heard{kExpired, second.id()}));
  EXPECT_EQ(node.state(first.id()), "confirmed");
  EXPECT_EQ(node.state(second.id()), "expired");
}

TEST_F(ImportedSales, AConfirmationThatNamesADroppedBlockIsMendedOnce) {
  import(BlockHash{9});
  for (int start = 0; start < 2; ++start) {
    RunningStore node(folder, {.needs_ledger = true}, 300);
    EXPECT_THAT(heard_after(node, kEvents),
                ElementsAre(Heard{kUnsettled, second.id()}, Heard{kConfirmed, second.id()}));
    EXPECT_EQ(node.page_of(0).events.back().event.hash, BlockHash{1});
  }
}

// Its checkpoint has the sale as expired, with no sender. The `seen` event and the pool's entry have gone. So
// no rival can be matched to it, but its own body can.
TEST(SaleOfTheFirstRelease, IsUnknownIfItsSeenEventHadGoneUntilABlockBringsIt) {
  const Transaction sale = make({.expiry = 100, .nonce = 0, .payer = 9, .payee = 1});
  const Transaction rival = make({.serial = 1, .nonce = 0, .payer = 9});
  const AccountUpdate spent{sale.sender(), Account{.next_nonce = 1}};
  FragileFolder folder;
  const std::uint64_t none = 0;
  RecordFile old = RecordFile::draft(folder, "events-0");
  old.add(Bytes{0}, encode_fields(PublicKey{1}, std::uint64_t{2}, none));
  old.add(Bytes{1}, encode_fields(sale.id(), none, none, sale.expiry(), std::uint16_t{0}, std::uint16_t{4}));
  old.sync();
  MigrationLoss loss;
  migrate_to_records({larkspur_chain(), folder, 1, loss});
  RunningStore node(folder, {}, /*started_at=*/110);
  ASSERT_TRUE(node.take({.height = 1}) && node.take({2, {rival.id()}, {spent}}));
  EXPECT_EQ(node.state(sale.id()), "undecided");
  EXPECT_THAT(heard_after(node, 2), ElementsAre(Heard{kUnknown, sale.id()}));
  ASSERT_TRUE(node.take({2, {sale.id()}, {spent}}, 1));
  EXPECT_EQ(node.state(sale.id()), "confirmed");
  ASSERT_TRUE(node.take({2, {rival.id()}, {spent}}, 1));
  EXPECT_EQ(node.state(sale.id()), "replaced");
  EXPECT_THAT(heard_after(node, 3), ElementsAre(Heard{kConfirmed, sale.id()}, Heard{kUnsettled, sale.id()},
                                                Heard{kReplaced, sale.id()}));
}

}  // namespace
}  // namespace larkspur::store
