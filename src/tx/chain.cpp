#include "larkspur/chain.hpp"

#include <boost/locale/utf.hpp>
#include <stdexcept>

#include "tx/hex.hpp"

namespace larkspur {

void JsonFields::text(std::string_view name, std::string_view utf8) {
  out_.append(",\"").append(name).append("\":\"");
  namespace utf = boost::locale::utf;
  for (const char* next = utf8.begin(); next != utf8.end();) {
    const char* const first = next;
    const utf::code_point letter = utf::utf_traits<char>::decode(next, utf8.end());
    if (letter == utf::illegal || letter == utf::incomplete) {
      out_ += "\\ufffd";
      next = first + 1;
    } else if (letter < ' ' || letter == '"' || letter == '\\') {
      const auto byte = static_cast<std::uint8_t>(letter);
      out_.append("\\u00").append(to_hex({&byte, 1}));
    } else {
      out_.append(first, next);
    }
  }
  out_ += '"';
}

void JsonFields::hex(std::string_view name, ByteView bytes) {
  append_hex(bytes, out_.append(",\"").append(name).append("\":\"")) += '"';
}

void JsonFields::number(std::string_view name, std::uint64_t value) {
  out_.append(",\"").append(name).append("\":\"").append(std::to_string(value)) += '"';
}

Chain::Chain(const Traits& traits) : traits_(traits) {
  if (traits.min_size == 0 || traits.min_size > traits.max_size || traits.max_size > kLargestSize)
    throw std::invalid_argument("a chain's sizes must satisfy 0 < min_size <= max_size <= 16,384");
  const Layout& layout = traits.layout;
  if (layout.fields.size() > Layout::kMostFields ||
      layout.size() > std::min(Layout::kMostBytes, traits.min_size))
    throw std::invalid_argument(
        "a chain's layout may have 16 fields, and 256 bytes or min_size if that is less");
  for (const auto [kind, size] : layout.fields) {
    const bool integer = kind == Field::Kind::kSmall || kind == Field::Kind::kClose;
    if (size < (kind == Field::Kind::kKey ? 3 : 1) || (integer && size > sizeof(std::uint64_t)))
      throw std::invalid_argument(
          "a field needs a byte at least, a key 3, and an integer may have 8 at most");
  }
}

std::optional<Header> Chain::read_within_limits(ByteView bytes) const {
  if (bytes.size() < traits_.min_size) return std::nullopt;
  bytes = bytes.first(std::min(bytes.size(), traits_.max_size));
  const auto header = read(bytes);
  return header && header->size >= traits_.min_size && header->size <= bytes.size() ? header : std::nullopt;
}

void Chain::verify_many(std::span<const RawTx> transactions, std::span<bool> verdicts) const {
  std::ranges::transform(transactions, verdicts.begin(), [this](const RawTx& raw) { return verify(raw); });
}

std::unique_ptr<Policy> Chain::make_policy(const Policy::Context& context) const {
  return std::make_unique<Policy>(context);
}

void Chain::describe(const RawTx& transaction, JsonFields& fields) const {
  fields.hex("sender", transaction.header().sender);
  fields.number("conflict_key", transaction.header().conflict_key);
  if (const auto key = recipient(transaction)) fields.hex("recipient", *key);
}

}  // namespace larkspur
