// Format 6: the ledger and the shops' events move from their own files into the tables.
//
// Its accounts and kept blocks come along, so every answer stays as it was. But the old files have no spends,
// and may have missed a fork. So the ledger takes no plain step until the chain has sent a snapshot.
// An old ledger that is damaged is lost, and so are damaged events, whose files stay under other names.
//
// The tables are not staged. They count for nothing until `format` says so, and each attempt begins them
// anew.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

void migrate_to_tables(const Migration& migration);
void remove_old_ledger(const Migration& migration);

}  // namespace larkspur::store
