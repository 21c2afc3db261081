// Long ids, which name a transaction exactly on one link.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

inline wire::LongId long_id(Fingerprint id, std::uint64_t salt) {
  return wire::LongId{salted_hash(id, salt) << 32 | static_cast<std::uint32_t>(id.short_id())};
}

}  // namespace larkspur
