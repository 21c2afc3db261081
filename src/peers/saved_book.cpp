#include "peers/saved_book.hpp"

#include <bit>

namespace larkspur {
namespace {

constexpr std::uint8_t kVersion = 1;
constexpr std::size_t kHeadSize = 1 + sizeof(AddressBook::Key);
constexpr std::size_t kEntrySize = sizeof(NetAddress) + 1;

template <typename Value>
void append(Bytes& out, const Value& value) {
  for (const std::uint8_t byte : std::bit_cast<std::array<std::uint8_t, sizeof value>>(value))
    out.push_back(byte);
}

// What comes before the checksum, if that is right and it is a head and whole entries.
std::optional<ByteView> checked_body(ByteView bytes, std::size_t head_size, std::size_t entry_size) {
  if (bytes.size() < head_size + sizeof(TxId)) return std::nullopt;
  const ByteView body = bytes.first(bytes.size() - sizeof(TxId));
  if (body[0] != kVersion || (body.size() - head_size) % entry_size != 0) return std::nullopt;
  return load<TxId>(bytes, body.size()) == TxId::of(body) ? std::optional(body) : std::nullopt;
}

}  // namespace

Bytes SavedBook::encode() const {
  Bytes bytes{kVersion};
  append(bytes, key);
  for (const Entry& entry : entries) {
    append(bytes, entry.address);
    append(bytes, static_cast<std::uint8_t>(entry.absence.count() << 2 | static_cast<int>(entry.role)));
  }
  append(bytes, TxId::of(bytes));
  return bytes;
}

std::optional<SavedBook> SavedBook::decode(ByteView bytes) {
  const auto checked = checked_body(bytes, kHeadSize, kEntrySize);
  if (!checked) return std::nullopt;
  const ByteView body = *checked;
  SavedBook book{.key = load<AddressBook::Key>(body, 1)};
  for (std::size_t at = kHeadSize; at < body.size(); at += kEntrySize) {
    const std::uint8_t last = body[at + sizeof(NetAddress)];
    book.entries.push_back({load<NetAddress>(body, at), static_cast<Role>(last & 3), Absence(last >> 2)});
  }
  return book;
}

Bytes SavedHops::encode() const {
  Bytes bytes{kVersion};
  append(bytes, key);
  append(bytes, replaced_at);
  for (const Hop& hop : hops) append(bytes, hop);
  append(bytes, TxId::of(bytes));
  return bytes;
}

std::optional<SavedHops> SavedHops::decode(ByteView bytes) {
  static_assert(sizeof(Hop) == 20);
  const auto body = checked_body(bytes, kHeadSize + sizeof(Minute), sizeof(Hop));
  if (!body) return std::nullopt;
  SavedHops saved{.key = load<AddressBook::Key>(*body, 1), .replaced_at = load<Minute>(*body, kHeadSize)};
  for (std::size_t at = kHeadSize + sizeof(Minute); at < body->size(); at += sizeof(Hop)) {
    saved.hops.push_back({load<NetAddress>(*body, at), (*body)[at + offsetof(Hop, used)] != 0,
                          (*body)[at + offsetof(Hop, minutes_away)]});
  }
  return saved;
}

}  // namespace larkspur
