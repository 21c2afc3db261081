// Starts a store on files that may be damaged. A node that won't start would keep its acknowledged payments
// from the network, and nothing else in its folder is worth that.
//
// In the pool, a record of up to 4 KiB with one wrong byte is put right. Any other damage costs:
//
//   the pool     the entries that it hit: pool_repair.hpp.
//   the tables   all that they hold, since any rows that were left would give wrong verdicts. The node
//                asks the chain for a snapshot, and each shop's cursor is unknown. The streams begin again
//                with a gap, from the second copy of their keys: events/key_copy.hpp.
//
// A read error may pass, so once a start has failed, reads are tried again for 10 s in all. After a crash in
// a repair, the next start ends it.
#pragma once

#include "store/store.hpp"

namespace larkspur::store {

// With this file an operator asks the next start to drop the ledger alone. The shops keep their events and
// cursors: they get a gap, and then `unsettled` for what the blocks of the last 80 minutes had settled.
inline constexpr const char* kResetLedgerFile = "reset-ledger";

// A start that fails lets go of its folder, so `reopen` gives that again. It throws `DiskError`.
std::unique_ptr<Store> start_with_repairs(const Chain& chain, std::unique_ptr<Folder> folder,
                                          const std::function<std::unique_ptr<Folder>()>& reopen,
                                          const StoreOptions& options);

}  // namespace larkspur::store
