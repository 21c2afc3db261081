// Long ids, which name a transaction exactly on one link.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

inline wire::LongId long_id(Fingerprint id, std::uint64_t salt) {
  return wire::LongId{salted_hash(id, salt) << 32 | static_cast<std::uint32_t>(id.short_id())};
}

inline std::optional<Position> find_long_id(const Pool& pool, wire::LongId id, std::uint64_t salt) {
  const auto oldest = pool.find(wire::short_id(id));
  if (!oldest) return std::nullopt;
  if (long_id(oldest->id, salt) == id) return oldest->position;
  for (const Position position : pool.find_all(wire::short_id(id))) {
    if (long_id(entry_at(pool, position).id, salt) == id) return position;
  }
  return std::nullopt;
}

}  // namespace larkspur
