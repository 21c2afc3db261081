// The hash behind tallies and long ids.
//
// Its inputs are cryptographic hashes, which nobody can choose, and its salt is unknown to whoever made the
// transactions. So a fast hash will do: no set of transactions can be ground to cancel out under it.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "larkspur/tx_id.hpp"

namespace larkspur {

// Flattened, since the hash of a fixed size is a few instructions and the general one is not.
[[gnu::flatten]] inline std::uint64_t salted_hash(Fingerprint id, std::uint64_t salt) {
  return XXH3_64bits_withSeed(&id, sizeof id, salt);
}

// For hash tables whose keys a peer chooses.
struct SaltedHasher {
  using is_avalanching = void;
  std::uint64_t salt = 0;

  template <typename Key>
  [[gnu::flatten]] std::size_t operator()(const Key& key) const {
    static_assert(std::has_unique_object_representations_v<Key>);
    return XXH3_64bits_withSeed(&key, sizeof key, salt);
  }
};

}  // namespace larkspur
