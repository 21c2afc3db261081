// Structs to and from the payload of a record. A list or an optional value is written as its count, and then
// its items. Other plain values are copied as they are.
//
// A struct with padding, or with lists, describes itself once for both directions:
//
//   static void fields(auto& self, const auto& visit) { visit(self.first, self.second); }
#pragma once

#include <optional>

#include "store/disk/record_file.hpp"

namespace larkspur::store {
namespace codec {

using Count = std::uint32_t;

struct Writer {
  void append(ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }
  void expect(std::size_t more) {
    if (bytes.size() + more > 2 * bytes.capacity()) bytes.reserve(bytes.size() + more + sizeof(Count));
  }
  void copy(const auto& value) { append(bytes_of(value)); }
  template <typename T>
  void count(const std::optional<T>& value) {
    copy(Count{value.has_value()});
  }
  template <typename T>
  void count(const std::vector<T>& items) {
    copy(static_cast<Count>(items.size()));
  }

  Bytes bytes;
};

struct Reader {
  template <typename T>
  void copy(T& value) {
    sound &= rest.size() >= sizeof value;
    if (!sound) return;
    value = load<T>(rest, 0);
    rest = rest.subspan(sizeof value);
  }
  template <typename T>
  void count(std::optional<T>& value) {
    if (count_up_to(1) == 1) value = T{};
  }
  template <typename T>
  void count(std::vector<T>& items) {
    items.resize(count_up_to(rest.size() / sizeof(Fingerprint)));  // no item is smaller
  }
  Count count_up_to(std::size_t most) {
    Count found = 0;
    copy(found);
    sound &= found <= most;
    return sound ? found : 0;
  }

  ByteView rest;
  bool sound = true;
};

// `Self` is const when writing.
template <typename Archive, typename Self>
void transfer(Archive& archive, Self& self) {
  using Type = std::remove_const_t<Self>;
  const auto each = [&](auto&... field) { (transfer(archive, field), ...); };
  if constexpr (requires { Type::fields(self, each); }) {
    Type::fields(self, each);
  } else if constexpr (std::is_same_v<Type, bool>) {
    std::uint8_t byte = self;
    archive.copy(byte);
    if constexpr (!std::is_const_v<Self>) self = byte != 0;
  } else if constexpr (requires { self.has_value(); }) {
    archive.count(self);
    if (self) each(*self);
  } else if constexpr (requires { self.capacity(); }) {
    archive.count(self);
    if constexpr (std::is_const_v<Self>) archive.expect(std::span(self).size_bytes());
    for (auto& item : self) each(item);
  } else {
    static_assert(std::has_unique_object_representations_v<Type>, "it is copied as it is");
    archive.copy(self);
  }
}

}  // namespace codec

Bytes encode_fields(const auto&... fields) {
  codec::Writer writer;
  writer.bytes.reserve((sizeof fields + ...));
  (codec::transfer(writer, fields), ...);
  return std::move(writer.bytes);
}

// Returns the bytes that follow them, or nothing if the fields are not all there.
std::optional<ByteView> decode_fields(ByteView bytes, auto&... fields) {
  codec::Reader reader{bytes};
  (codec::transfer(reader, fields), ...);
  return reader.sound ? std::optional(reader.rest) : std::nullopt;
}

}  // namespace larkspur::store
