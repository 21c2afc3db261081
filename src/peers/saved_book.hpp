// What discovery keeps across restarts. It is secret, since it tells whom the node links to and will link to.
#pragma once

#include "peers/address_book.hpp"

namespace larkspur {

struct SavedBook {
  enum class Role : std::uint8_t { kTried, kAnchor, kFirstHop, kFallback };
  using Absence = std::chrono::duration<std::uint8_t, std::ratio<7200>>;
  static constexpr Absence kLongestAbsence{63};
  struct Entry {
    NetAddress address;
    Role role = Role::kTried;
    Absence absence{};  // for how long it has failed every dial
    bool operator==(const Entry&) const = default;
  };

  AddressBook::Key key{};
  std::vector<Entry> entries;

  // A version byte, the key, 19 bytes for each entry, and the BLAKE2b-256 of all that. An entry's last byte
  // has its role in the lowest two bits, and its absence above them.
  Bytes encode() const;
  // Nothing if the bytes are damaged.
  static std::optional<SavedBook> decode(ByteView bytes);
  bool operator==(const SavedBook&) const = default;
};

// What peers/quiet_hops.hpp keeps. It has a file of its own, so that deleting the book draws no new hops.
struct SavedHops {
  struct Hop {
    NetAddress address;
    bool used = false;
    std::uint8_t minutes_away = 0;
    bool operator==(const Hop&) const = default;
  };

  AddressBook::Key key{};
  Minute replaced_at = 0;  // when a used hop last was
  std::vector<Hop> hops;   // and after them a reserve that has been used

  // A version byte, the key, `replaced_at`, 20 bytes for each hop, and the BLAKE2b-256 of all that.
  Bytes encode() const;
  static std::optional<SavedHops> decode(ByteView bytes);
  bool operator==(const SavedHops&) const = default;
};

}  // namespace larkspur
