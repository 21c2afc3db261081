// A node's data folder on the real disk.
//
// It is private to its owner, since the outbox tells which payments are this node's own. It is locked for as
// long as it is open, and the kernel lets go of the lock however the process ends. Its `format` file names
// the layout's version and the network, so that neither is ever mixed with another.
#pragma once

#include <filesystem>

#include "larkspur/chain.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

// Makes the folder if it is missing. Whatever names it holds are durable on return.
std::unique_ptr<Folder> open_data_folder(const std::filesystem::path& path, NetworkName network);

}  // namespace larkspur::store
