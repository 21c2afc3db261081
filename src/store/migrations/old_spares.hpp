// Format 5 kept a spare of each file of the pool, the ledger and the events, with `-spare` after the first
// word of its name. Each mends its file one last time, and goes.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

void migrate_from_spares(const Migration& migration);

}  // namespace larkspur::store
