// From formats 1 and 2: the outbox, the archive and the events become one record for each own payment,
// and the shops' rows.
//
// It holds one old file at a time, and no payment's body but the outbox's. Beside that it takes 30 to 70
// bytes of memory for each own payment, and up to 350 for each sale. journal/migrations.md has the figures.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

// The ledger must be in the tables, and still have its old files.
void migrate_to_records(const Migration& migration);

}  // namespace larkspur::store
