// Accounts in memory, and how a whole ledger gets there. As on disk, an account of zeros is left out.
#pragma once

#include <atomic>

#include "store/disk/fresh_hasher.hpp"
#include "store/ledger/ledger_state.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

struct HeldAccount {
  PolicyData account{};

  // By words, since comparing the arrays is a call.
  bool operator==(const HeldAccount& other) const {
    return account[0] == other.account[0] && account[1] == other.account[1];
  }
};

using AccountTable = FlatTable<Sender, HeldAccount, FreshHasher>;
// Of memory, since the table is at least five eighths full.
inline constexpr std::size_t kBytesForAnAccount = (8 * sizeof(AccountUpdate) / 5) + 1;

void set_accounts(AccountTable& table, std::span<const AccountUpdate> changes);
// Nothing if they are over `most`, or once it `is_given_up`. It reads the disk, a large ledger on four cores.
std::optional<AccountTable> read_all_accounts(const LedgerState& state, std::size_t most,
                                              const std::atomic<bool>& is_given_up = false);

}  // namespace larkspur::store
