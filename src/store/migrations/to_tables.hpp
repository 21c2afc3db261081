// Format 6: the ledger moves from its own files into the tables.
//
// Its accounts and kept blocks come along, so every answer stays as it was. But the old files have no spends,
// and may have missed a fork. So the ledger takes no plain step until the chain has sent a snapshot.
// An old ledger that is damaged is lost, as any other would be.
//
// The tables are not staged. They count for nothing until `format` says so, and each attempt begins them
// anew.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

void migrate_to_tables(const Migration& migration);

}  // namespace larkspur::store
