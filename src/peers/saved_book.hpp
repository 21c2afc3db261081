// What discovery keeps across restarts. It is secret, since it tells whom the node links to and will link to.
#pragma once

#include "peers/address_book.hpp"

namespace larkspur {

struct SavedBook {
  enum class Role : std::uint8_t { kTried, kAnchor, kFirstHop, kFallback };
  struct Entry {
    NetAddress address;
    Role role = Role::kTried;
    bool operator==(const Entry&) const = default;
  };

  AddressBook::Key key{};
  std::vector<Entry> entries;

  // A version byte, the key, 19 bytes for each entry, and the BLAKE2b-256 of all that.
  Bytes encode() const;
  // Nothing if the bytes are damaged.
  static std::optional<SavedBook> decode(ByteView bytes);
  bool operator==(const SavedBook&) const = default;
};

}  // namespace larkspur
