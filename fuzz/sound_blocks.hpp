// What the store may assume of a step or a snapshot that the API has let through.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "fuzz/require.hpp"
#include "store/ledger/step.hpp"

namespace larkspur::fuzz {

inline void require_sound(const Step& step) {
  require(std::ranges::adjacent_find(step.accounts, std::greater_equal(), &AccountUpdate::key) ==
              step.accounts.end(),
          "keys rise");
  require(!step.makers || (!step.makers->keys.empty() && step.makers->keys.size() <= Roster::kMostMakers),
          "a roster has makers, and not too many");
  const auto require_spent = [&](const RawTx& raw) {
    require(raw.readable(), "a transaction is readable");
    const auto account = std::ranges::find(step.accounts, raw.header().sender, &AccountUpdate::key);
    require(account == step.accounts.end()
                ? !step.lists_senders
                : Account::of(account->account).next_nonce > raw.header().conflict_key,
            "its nonce is spent");
  };
  for (std::uint64_t before = 0; const StepBlock& block : step.blocks) {
    require(block.height > step.keep.height && block.height <= kMaxHeight, "a block lies above `keep`");
    require(before == 0 || block.height == before + 1, "blocks are consecutive");
    before = block.height;
    std::ranges::for_each(block.transactions, require_spent);
    std::ranges::for_each(block.failed, require_spent);
  }
}

}  // namespace larkspur::fuzz
