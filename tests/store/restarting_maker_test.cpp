// A maker's start, on a ledger that is too large for memory.
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_store.hpp"

namespace larkspur::store {
namespace {

TEST(RestartingMaker, FindsTheAccountsOfItsMarksInMemory) {
  FragileFolder folder;
  StoreOptions options;
  options.most_accounts = 10;
  options.account_bytes = 10 * kBytesForAnAccount;
  options.makes_blocks = true;
  MarksToSave save;
  save.save = 1;
  TestBlock block{.height = 1};
  for (std::uint8_t payer = 1; payer <= 30; ++payer) {
    const Transaction payment = make({.serial = payer, .payer = payer});
    block.accounts.push_back({payment.sender(), Account{1000, 0}});
    if (payer % 10 == 0) save.marks.push_back({payment});
  }
  {
    RunningStore first(folder, options, 90);
    ASSERT_TRUE(first.take(block));
    first.store.save_marks(save);
  }
  const RunningStore second(folder, options, 90);
  ASSERT_TRUE(second.store.has_accounts_on_disk());
  EXPECT_EQ(second.ledger.accounts().size(), save.marks.size());
}

}  // namespace
}  // namespace larkspur::store
