// Which names in a data folder are the store's, in any format.
//
// The folder may hold anything else: a disk's `lost+found`, or a file that the node may not open. So the
// store knows its files by their exact names, and never opens another to see what it is.
#pragma once

#include "store/disk/disk.hpp"

namespace larkspur::store {

// Whether it names a file of the pool, the ledger, the outbox or the events.
bool is_data_file(std::string_view name);
// Those of today's format that the folder has, and whose names begin like this. They are in order.
std::vector<std::string> data_files(Folder& folder, std::string_view prefix);

// Removes the drafts that a crash has left, and that no start can use. They may hold all the disk's room.
void remove_dead_drafts(Folder& folder);

}  // namespace larkspur::store
