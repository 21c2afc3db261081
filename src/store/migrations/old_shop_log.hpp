// The shops' events in formats 3 to 5: a keyed log, in files called `events-` and ten digits. It has the
// streams, their keys and events, and the sales.
//
// A shared gap was written once. When a stream got its next event, it put *signposts* to the gaps since its
// last. Each sale had its own verdict, which may lack a block or a fork that a crash kept from it.
//
// It takes 24 bytes of memory for each event, and about 300 for each sale.
#pragma once

#include "store/migrations/migrations.hpp"

namespace larkspur::store {

std::vector<std::string> old_shop_log_files(Folder& folder);
// Into the tables, which have the ledger already. It removes the files, or else throws `Damage`.
void import_old_shop_log(const Migration& migration);

}  // namespace larkspur::store
