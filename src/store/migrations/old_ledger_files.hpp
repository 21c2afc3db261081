// Reads the ledger of formats 1 to 5.
//
//   ledger-accounts   a record for each block or rollback: the head, and the accounts that changed
//   ledger-blocks-N   one generation of `OldBlockRecord`s, as from format 3 on
//
// The head names the generations, so one that is missing is damage. No file existed before the first block.
#pragma once

#include "store/disk/fresh_hasher.hpp"
#include "store/disk/numbered_name.hpp"
#include "store/migrations/old_block_record.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

using OldAccounts = FlatTable<Sender, PolicyData, FreshHasher>;

inline constexpr const char* kOldAccountsFile = "ledger-accounts";
inline constexpr NumberedName kOldBlocksName{"ledger-blocks-", 20};

struct OldLedgerHead {
  std::uint64_t height = 0;
  std::uint64_t first_generation = 0;
  std::uint64_t end_generation = 0;  // one more than the last
};

// Runs `read`. If that finds damage, the error also says what an operator can do.
void with_remedy(const std::function<void()>& read);

OldLedgerHead read_old_accounts(Folder& folder, OldAccounts& accounts);
// Visits the records that are not void, in order.
void read_old_blocks(Folder& folder, const OldLedgerHead& head,
                     const std::function<void(const OldBlockRecord&)>& visit);

}  // namespace larkspur::store
