// Reads XDR (RFC 4506), the encoding of all Stellar's data. Integers are big-endian, and every item fills a
// multiple of four bytes.
//
// The bytes come from strangers. A read past the end, or a failed `require`, marks the reader as failed.
// Later reads then return zeros, so a parser need only ask `failed` once, at its end.
#pragma once

#include <larkspur/transaction.hpp>

namespace stellar {

class XdrReader {
 public:
  explicit XdrReader(larkspur::ByteView bytes) : bytes_(bytes) {}

  bool failed() const { return failed_; }
  std::size_t offset() const { return offset_; }
  void require(bool condition) { failed_ = failed_ || !condition; }

  std::uint32_t uint32() {
    std::uint32_t value = 0;
    for (const std::uint8_t byte : take(4)) value = value << 8 | byte;
    return value;
  }

  std::uint64_t uint64() {
    const std::uint64_t high = uint32();
    return high << 32 | uint32();
  }

  std::int64_t int64() { return static_cast<std::int64_t>(uint64()); }

  template <std::size_t Size>
  std::array<std::uint8_t, Size> opaque() {
    static_assert(Size % 4 == 0);
    std::array<std::uint8_t, Size> value{};
    std::ranges::copy(take(Size), value.begin());
    return value;
  }

  // Stellar hashes what it would encode, with zeros as padding. Other padding would give us another hash.
  void skip_string(std::uint32_t longest) {
    const std::uint32_t size = uint32();
    require(size <= longest);
    take(size);
    for (const std::uint8_t padding : take((4 - size % 4) % 4)) require(padding == 0);
  }

 private:
  larkspur::ByteView take(std::size_t count) {
    require(count <= bytes_.size() - offset_);
    if (failed_) return {};
    offset_ += count;
    return bytes_.subspan(offset_ - count, count);
  }

  larkspur::ByteView bytes_;
  std::size_t offset_ = 0;
  bool failed_ = false;
};

}  // namespace stellar
