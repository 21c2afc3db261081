#include "larkspur/tx_id.hpp"

#include <sodium.h>

#include <algorithm>

#include "tx/hex.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kHexRun = 16;  // bytes

// Blocks, batches and pages are mostly hex, and libsodium reads it at 5 ns a byte. These have no branches and
// no tables, so the compiler gives them to vector registers.
char hex_digit(std::uint8_t value) { return static_cast<char>(value + (value < 10 ? '0' : 'a' - 10)); }

// Above 15 if it is no digit.
std::uint8_t hex_value(char digit) {
  const auto number = static_cast<std::uint8_t>(digit - '0');
  const auto letter = static_cast<std::uint8_t>((digit | 0x20) - 'a');
  const auto of_letter = static_cast<std::uint8_t>(std::min<std::uint8_t>(letter, 6) + 10);
  return number < 10 ? number : of_letter;
}

// `convert` is given a run of a fixed length, which is what the compiler needs. The last is padded with '0'.
template <std::size_t kFrom, std::size_t kTo, typename From, typename To>
void convert_in_runs(std::span<const From> from, To* to, const auto& convert) {
  const auto run = [&](std::span<const From> part) {
    std::array<From, kFrom> given;
    given.fill('0');
    std::memcpy(given.data(), part.data(), part.size());
    std::array<To, kTo> made;
    convert(given.data(), made.data());
    std::memcpy(to, made.data(), part.size() * kTo / kFrom);
  };
  for (; from.size() >= kFrom; from = from.subspan(kFrom), to += kTo) run(from.first(kFrom));
  if (!from.empty()) run(from);
}

// Selects libsodium's fastest implementations before anything is hashed or verified.
[[maybe_unused]] const int kSodiumReady = sodium_init();

}  // namespace

[[gnu::flatten]] bool read_hex(std::string_view hex, std::span<std::uint8_t> bytes) {
  if (hex.size() != 2 * bytes.size()) return false;
  std::uint8_t all = 0;
  convert_in_runs<2 * kHexRun, kHexRun>(std::span(hex), bytes.data(),
                                        [&](const char* digits, std::uint8_t* run) {
                                          for (std::size_t at = 0; at < kHexRun; ++at) {
                                            const std::uint8_t high = hex_value(digits[2 * at]);
                                            const std::uint8_t low = hex_value(digits[2 * at + 1]);
                                            all |= high | low;
                                            run[at] = static_cast<std::uint8_t>(high << 4 | low);
                                          }
                                        });
  return all < 16;
}

[[gnu::flatten]] std::string& append_hex(ByteView bytes, std::string& out) {
  const std::size_t before = out.size();
  out.resize(before + 2 * bytes.size());
  convert_in_runs<kHexRun, 2 * kHexRun>(bytes, &out[before], [](const std::uint8_t* run, char* digits) {
    for (std::size_t at = 0; at < kHexRun; ++at) {
      digits[2 * at] = hex_digit(run[at] >> 4);
      digits[2 * at + 1] = hex_digit(run[at] & 15);
    }
  });
  return out;
}

std::string to_hex(ByteView bytes) {
  std::string hex;
  append_hex(bytes, hex);
  return hex;
}

std::optional<Bytes> from_hex(std::string_view hex) {
  Bytes bytes(hex.size() / 2);
  return read_hex(hex, bytes) ? std::optional(std::move(bytes)) : std::nullopt;
}

TxId TxId::of(ByteView transaction) {
  TxId id;
  crypto_generichash(id.bytes.data(), id.bytes.size(), transaction.data(), transaction.size(), nullptr, 0);
  return id;
}

std::optional<TxId> TxId::parse(std::string_view hex) {
  TxId id;
  return read_hex(hex, id.bytes) ? std::optional(id) : std::nullopt;
}

}  // namespace larkspur
