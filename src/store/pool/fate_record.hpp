// The fate of one transaction, as it is kept on disk.
#pragma once

#include "larkspur/pool.hpp"

namespace larkspur::store {

struct FateRecord {
  static constexpr Minute kUnknownExpiry = 0;

  Fingerprint id;
  Minute expiry = kUnknownExpiry;  // known if the pool held it
  Fate fate = Fate::kConfirmed;

  static void fields(auto& self, const auto& visit) { visit(self.id, self.expiry, self.fate); }
};

}  // namespace larkspur::store
