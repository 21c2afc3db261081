#include "store/migrations/old_ledger.hpp"

#include <gmock/gmock.h>

#include "store/ledger/record_codec.hpp"
#include "store/migrations/old_verdicts.hpp"
#include "store/migrations/to_tables.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

// A ledger of format 2, written byte by byte. Its one payer spends a nonce in each block.
class OldLedger : public testing::Test {
 protected:
  static Transaction spend(std::uint64_t nonce) { return make({.serial = nonce, .nonce = nonce}); }

  // It replaces the spend of the nonce that it uses. `tail` is what format 2 adds to a record of format 1.
  void add_block(std::uint64_t height, const Bytes& tail = {}) {
    const std::uint32_t one = 1;
    const std::uint32_t none = 0;
    const Minute written_at = 5;
    const std::vector earlier{AccountUpdate{spend(0).sender(), {9, next_nonce_}}};
    const std::vector later{FateRecord{spend(next_nonce_).id().fingerprint(), 100, Fate::kReplaced}};
    blocks_.add(encode_fields(height, written_at, one, height, height_, height, none, none, none, earlier,
                              none, false),
                tail);
    blocks_.add(encode_fields(height, written_at, none, none, none, later, false), {});
    height_ = height;
    ++next_nonce_;
  }
  void migrate() {
    blocks_.sync();
    RecordFile accounts = RecordFile::draft(folder, "ledger-accounts");
    accounts.add(bytes_of(OldLedgerHead{height_, 0, 1}),
                 bytes_of(AccountUpdate{spend(0).sender(), {9, next_nonce_}}));
    accounts.sync();
    MigrationLoss loss;
    migrate_ledger_blocks({larkspur_chain(), folder, 2, loss});
  }

  FragileFolder folder;

 private:
  RecordFile blocks_ = RecordFile::draft(folder, "ledger-blocks-00000000000000000000");
  std::uint64_t height_ = 0;
  std::uint64_t next_nonce_ = 0;
};

TEST_F(OldLedger, ItsSnapshotsGiveNoVerdictAndItsPlainBlocksKeepTheirs) {
  {
    const std::uint32_t none = 0;
    const Bytes count_of_spends = encode_fields(none, std::optional<std::uint64_t>(3), none);
    const Bytes mark_of_one_block = encode_fields(none, none, none, true);
    add_block(1);
    add_block(50, count_of_spends);
    add_block(51);
    add_block(52, mark_of_one_block);
    add_block(60);
    add_block(61);
    migrate();
    MigrationLoss loss;
    migrate_to_tables({larkspur_chain(), folder, 2, loss});
    RunningPool node(folder);
    for (std::uint64_t nonce = 0; nonce < 6; ++nonce) node.pool.append(spend(nonce), false);
  }
  const RunningPool node(folder);
  EXPECT_EQ(node.ledger.height(), 61U);
  for (std::uint64_t nonce = 0; nonce < 6; ++nonce) {
    const bool by_snapshot = nonce == 1 || nonce == 3 || nonce == 4;
    EXPECT_TRUE(!by_snapshot || node.ledger.spent_unlisted(spend(nonce).header())) << nonce;
    EXPECT_EQ(node.pool.history(spend(nonce).id()).fate, by_snapshot ? Fate::kOpen : Fate::kReplaced)
        << nonce;
  }
}

TEST_F(OldLedger, APlainBlockReplacesAnOwnPaymentThatNoPoolHad) {
  for (const std::uint64_t height : {1, 50, 51}) add_block(height);
  migrate();
  MigrationLoss loss;
  const Migration migration{larkspur_chain(), folder, 2, loss};
  OldVerdicts verdicts(migration);
  const auto own = [](std::uint64_t nonce) { return make({.serial = 100 + nonce, .nonce = nonce}).header(); };
  for (std::uint64_t nonce = 0; nonce < 4; ++nonce) verdicts.want_from_outbox(own(nonce));
  verdicts.read_ledger();
  using enum Settlement::Kind;
  EXPECT_EQ(verdicts.of(own(0), nullptr), (Settlement{1, kReplaced}));
  EXPECT_EQ(verdicts.of(own(1), nullptr).kind, kUnjudged) << "a snapshot spent its nonce";
  EXPECT_EQ(verdicts.of(own(2), nullptr), (Settlement{51, kReplaced}));
  EXPECT_EQ(verdicts.of(own(3), nullptr).kind, kUnjudged) << "its nonce is unspent";
}

TEST_F(OldLedger, ARecordOfAnotherFormIsDamage) {
  add_block(1, {1, 2, 3});
  EXPECT_THAT([&] { migrate(); }, testing::ThrowsMessage<DiskError>(testing::HasSubstr("is damaged")));
}

}  // namespace
}  // namespace larkspur::store
