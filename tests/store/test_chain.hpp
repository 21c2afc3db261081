// The chain's software, for tests of the store. It turns one block at a time into a step, or into a snapshot
// if the ledger asks for that, and knows what the accounts were before each block that it has made.
#pragma once

#include <gtest/gtest.h>

#include "store/ledger/durable_ledger.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {

struct TestBlock {
  std::uint64_t height = 0;
  std::vector<TxId> confirmed{};  // of payments that `make` has made
  std::vector<AccountUpdate> accounts{};
  std::vector<TxId> failed{};
  // Empty blocks come first, from above this height. Without them, a block that skips heights is a gap.
  std::optional<std::uint64_t> since{};
  std::uint64_t final_height = 0;
  std::optional<Minute> minute{};  // if it is not the test's
  std::uint8_t branch = 0;         // makes the hash differ
};

class TestChain {
 public:
  // It drops the blocks above `after`. Poll the ledger until `outcome` has a value.
  void post(DurableLedger& ledger, const TestBlock& block, std::uint64_t after, Minute now) {
    const LedgerState& state = ledger.committed();
    Step step{.version = ledger.chain_state().version, .final_height = block.final_height, .newest = true};
    for (const KeptBlock& kept : state.blocks) {
      if (kept.height <= after) step.keep = {kept.height, kept.hash};
    }
    std::map<Sender, PolicyData> accounts;
    const bool is_snapshot = !LedgerTables::check_parent(state, step, /*is_snapshot=*/false);
    if (is_snapshot)
      state.visit_accounts(
          [&](const AccountUpdate& each) { return accounts[each.key] = each.account, true; });
    for (const KeptBlock& dropped : state.above(step.keep.height) | std::views::reverse) {
      for (const auto& [key, account] : earlier()[dropped.hash]) accounts[key] = account;
    }
    std::map<Sender, PolicyData> before = accounts;
    for (const auto& [key, account] : block.accounts) {
      before.try_emplace(key, ledger.account(key));
      accounts[key] = account;
    }
    add_blocks(step, block, block.minute.value_or(now));
    earlier()[step.blocks.back().hash] = before;
    for (const auto& [key, account] : accounts) step.accounts.push_back({key, account});
    outcome.reset();
    const auto done = [this](StepOutcome found) { outcome = std::move(found); };
    is_snapshot ? send_snapshot(ledger, std::move(step), done) : ledger.take(std::move(step), done);
  }

  static void send_snapshot(StepTaker& ledger, Step step, const StepTaker::Done& done) {
    const std::vector<StepBlock> blocks = std::exchange(step.blocks, {});
    const std::vector<AccountUpdate> accounts = std::exchange(step.accounts, {});
    auto sink = ledger.begin_snapshot(std::move(step));
    if (!sink) return done(tl::unexpected(sink.error()));
    for (const StepBlock& block : blocks) {
      if (auto added = (*sink)->add_block(block); !added) return done(added);
    }
    if (auto added = (*sink)->add_accounts(accounts); !added) return done(added);
    ledger.take(std::move(*sink), done);
  }

  std::optional<StepOutcome> outcome;

 private:
  static std::map<BlockHash, std::map<Sender, PolicyData>>& earlier() {
    static std::map<BlockHash, std::map<Sender, PolicyData>> all;
    return all;
  }

  static void add_blocks(Step& step, const TestBlock& block, Minute minute) {
    const std::uint64_t first = std::max(step.keep.height, block.since.value_or(block.height - 1)) + 1;
    BlockHash hash = step.keep.hash;
    for (std::uint64_t height = first; height <= block.height; ++height) {
      hash =
          TxId::of(encode_fields(hash, height, block.confirmed, block.accounts, block.failed, block.branch))
              .bytes;
      step.blocks.push_back({height, hash, std::chrono::sys_seconds(std::chrono::minutes(minute))});
    }
    for (const TxId& id : block.confirmed) step.blocks.back().transactions.push_back(bodies_made().at(id));
    for (const TxId& id : block.failed) step.blocks.back().failed.push_back(bodies_made().at(id));
  }
};

// The relay's part in a step, but for the payments that the pool lacks and the rivals that it has.
inline void settle_as_the_relay(DurablePool& pool, const std::optional<Rollback>& undone,
                                const std::optional<Block>& taken) {
  const auto give = [&](const TxId& id, Fate fate) {
    if (const auto position = pool.find(id)) pool.settle(*position, fate);
  };
  for (const TxId& id : undone ? undone->unconfirmed : std::vector<TxId>()) give(id, Fate::kOpen);
  if (!taken) return;
  for (const TxId& id : taken->confirmed) give(id, Fate::kConfirmed);
  for (const RawTx& raw : taken->failed) give(raw.id(), Fate::kReplaced);
}

}  // namespace larkspur::store
