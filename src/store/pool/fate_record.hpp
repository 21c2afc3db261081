// The fate of one transaction, as it is kept on disk. It is known by its id and not by its position, since
// it may not be in the pool yet, and since a crash gives unsynced positions to others.
#pragma once

#include "relay/boundary/pool.hpp"

namespace larkspur::store {

struct FateRecord {
  static constexpr Minute kUnknownExpiry = 0;

  Fingerprint id;
  Minute expiry = kUnknownExpiry;  // known if the pool held it
  Fate fate = Fate::kConfirmed;
};

}  // namespace larkspur::store
