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

}  // namespace

Bytes SavedBook::encode() const {
  Bytes bytes{kVersion};
  append(bytes, key);
  for (const Entry& entry : entries) {
    append(bytes, entry.address);
    append(bytes, entry.role);
  }
  append(bytes, TxId::of(bytes));
  return bytes;
}

std::optional<SavedBook> SavedBook::decode(ByteView bytes) {
  if (bytes.size() < kHeadSize + sizeof(TxId)) return std::nullopt;
  const ByteView body = bytes.first(bytes.size() - sizeof(TxId));
  if (body[0] != kVersion || (body.size() - kHeadSize) % kEntrySize != 0) return std::nullopt;
  if (load<TxId>(bytes, body.size()) != TxId::of(body)) return std::nullopt;
  SavedBook book{.key = load<AddressBook::Key>(body, 1)};
  for (std::size_t at = kHeadSize; at < body.size(); at += kEntrySize) {
    const auto role = static_cast<Role>(body[at + sizeof(NetAddress)]);
    if (role > Role::kFallback) return std::nullopt;
    book.entries.push_back({load<NetAddress>(body, at), role});
  }
  return book;
}

}  // namespace larkspur
