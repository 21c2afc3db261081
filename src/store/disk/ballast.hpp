// A file that only takes up room, so that a node can start on a disk that something else has filled.
//
// A start writes a few small files, and on a chain it may delete nothing until a block has given the time.
#pragma once

#include <sodium.h>

#include "store/disk/disk.hpp"

namespace larkspur::store {

inline constexpr const char* kBallastName = "room-to-start";
inline constexpr std::size_t kBallastBytes = std::size_t{512} << 10;

// Call it before the store opens.
inline void drop_or_renew_ballast(Folder& folder) try {
  if (folder.space().is_all_but_full()) return folder.remove(kBallastName);
  const auto file = folder.open(kBallastName);
  if (folder.space().is_short() || (file && file->size() == kBallastBytes)) return;
  Bytes noise(kBallastBytes);  // which no file system can compress
  randombytes_buf(noise.data(), noise.size());
  folder.create(kBallastName)->write(0, noise);
} catch (const NoRoom&) {
  folder.remove(kBallastName);
}

}  // namespace larkspur::store
