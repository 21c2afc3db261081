// A node's data folder on the real disk.
//
// It is private to its owner, since the outbox tells which payments are this node's own. It is locked for as
// long as it is open, and the kernel lets go of the lock however the process ends.
#pragma once

#include <filesystem>

#include "store/disk/disk.hpp"

namespace larkspur::store {

// Makes the folder if it is missing.
std::unique_ptr<Folder> open_data_folder(const std::filesystem::path& path);

}  // namespace larkspur::store
