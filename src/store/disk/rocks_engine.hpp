// The `Engine` on RocksDB, in a folder of its own. journal/engine.md has the figures.
//
// RocksDB takes a log or a manifest that has been cut short for one that ends there. So the commits are
// counted, in the database and in the file `COMMITS`, and a database that has fewer is damaged. A read that
// meets damage spoils that file, so that the next start finds it too. A read error may be a cable's or a
// network's, so it is damage only once it has lasted for `kLongestReadError`.
//
// Reads bypass every cache where the file system allows that, so their time shows nothing of earlier ones.
#pragma once

#include <atomic>
#include <filesystem>

#include "store/disk/engine.hpp"

namespace larkspur::store {

// It has so many tables' files open at most, and a dozen others. 200 million accounts take about 45.
inline constexpr int kMostEngineFiles = 128;

// The engine keeps this up to date: the free bytes that it needs, to rewrite its files.
using RoomWanted = std::shared_ptr<std::atomic<std::size_t>>;

// Makes the folder if it is missing, and syncs its name.
std::unique_ptr<Engine> open_rocks_engine(const std::filesystem::path& folder,
                                          RoomWanted room = std::make_shared<RoomWanted::element_type>());

}  // namespace larkspur::store
