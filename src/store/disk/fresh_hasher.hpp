// For the store's tables whose keys a stranger can choose. Each has a secret salt of its own.
#pragma once

#include <sodium.h>

#include "relay/containers/salted_hash.hpp"

namespace larkspur::store {

struct FreshHasher : SaltedHasher {
  FreshHasher() { randombytes_buf(&salt, sizeof salt); }
};

}  // namespace larkspur::store
