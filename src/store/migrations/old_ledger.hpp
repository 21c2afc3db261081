// The ledger's blocks, from formats 1 and 2.
//
// Their snapshots did not say what they covered, so each becomes an incomplete one. A payment that one of
// them replaced may in truth be confirmed. It loses that fate, and gets it again if the pool holds its
// confirmed rival.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

void migrate_ledger_blocks(const Migration& migration);

}  // namespace larkspur::store
