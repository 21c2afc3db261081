#include "cli/wallet_line.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <iterator>
#include <map>
#include <sstream>

#include "tx/decimal.hpp"

namespace larkspur {
namespace {

using Kind = WalletLine::Kind;
using Words = std::span<const std::string>;

constexpr std::size_t kIdDigits = 2 * sizeof(TxId);

bool is_hex(std::string_view word) { return word.find_first_not_of("0123456789abcdef") == std::string::npos; }

// The words are those after the nonce, less any full stop.
bool read_use(Kind kind, Words words, WalletLine& line) {
  if (words.empty()) return line.cut_short;
  const auto expiry = parse_decimal<Minute>(words[0]);
  if (!expiry || words.size() > 2) return false;
  line.expiry = *expiry;
  if (words.size() == 1) {
    if (!line.cut_short) line.kind = kind;
    return line.cut_short || kind == Kind::kUsed;
  }
  RawTx payment = larkspur_tx(from_hex(words[1]).value_or(Bytes()));
  if (!payment.readable() || 2 * payment.size() != words[1].size()) return line.cut_short && is_hex(words[1]);
  line.kind = kind;
  line.payment = std::move(payment);
  return line.payment->header().conflict_key == line.nonce && line.payment->header().expiry == line.expiry;
}

bool read_end(Kind kind, Words words, WalletLine& line) {
  if (!words.empty()) line.id = words[0];
  if (words.size() > 1 || !is_hex(line.id) || line.id.size() > kIdDigits) return false;
  if (kind == Kind::kReported ? !line.id.empty() : !line.cut_short) line.kind = kind;
  return line.cut_short || line.id.size() == kIdDigits || (kind == Kind::kFree && line.id.empty());
}

std::string line_with(std::string_view word, const RawTx& payment) {
  return fmt::format("{} {} {} {} .\n", word, payment.header().conflict_key, payment.header().expiry,
                     to_hex(payment.bytes()));
}

}  // namespace

std::optional<WalletLine> WalletLine::parse(std::string_view text) {
  std::istringstream in(boost::to_lower_copy(std::string(text)));
  std::vector<std::string> words(std::istream_iterator<std::string>(in), {});
  if (words.empty()) return WalletLine();
  WalletLine line{.cut_short = words.size() < 3 || words.back() != "."};
  if (!line.cut_short) words.pop_back();
  const auto is = [&](std::string_view word) {
    return words.size() == 1 ? word.starts_with(words[0]) : word == words[0];
  };
  const bool is_use = is("used-nonce") || is("replacement");
  if (!is_use && !is("reported") && !is("free-nonce")) return std::nullopt;
  if (words.size() == 1) return line;
  const auto nonce = parse_decimal<std::uint64_t>(words[1]);
  if (!nonce) return std::nullopt;
  line.nonce = *nonce;
  const Words rest = Words(words).subspan(2);
  const bool sound = is_use ? read_use(is("used-nonce") ? Kind::kUsed : Kind::kReplacement, rest, line)
                            : read_end(is("reported") ? Kind::kReported : Kind::kFree, rest, line);
  return sound ? std::optional(std::move(line)) : std::nullopt;
}

tl::expected<std::vector<std::size_t>, std::string> check_wallet_lines(std::string_view lines) {
  struct Signed {
    std::size_t number = 0;
    std::optional<RawTx> unnamed;  // until a later line has its id, which shows that it is unchanged
  };
  const auto wrong = [](std::size_t number, std::string_view why) {
    return tl::unexpected(fmt::format("line {} {}", number, why));
  };
  std::map<std::string, Signed> payments;
  std::vector<std::size_t> cut_short;
  std::istringstream in{std::string(lines)};
  std::size_t number = 1;
  for (std::string text; std::getline(in, text); ++number) {
    const auto line = WalletLine::parse(text);
    if (!line) return wrong(number, "is not as the wallet wrote it");
    if (line->cut_short && line->kind == Kind::kNothing) cut_short.push_back(number);
    if (line->payment) payments[line->payment->id().hex()] = {number, line->payment};
    if (line->id.size() < kIdDigits) continue;
    const auto named = payments.find(line->id);
    if (named == payments.end()) return wrong(number, "names a payment that no line before it holds");
    named->second.unnamed.reset();
  }
  for (const auto& [id, payment] : payments) {
    if (payment.unnamed && !larkspur_chain().verify(*payment.unnamed))
      return wrong(payment.number, "holds a payment that was changed after it was signed");
  }
  return cut_short;
}

std::string signed_line(const RawTx& payment) { return line_with("used-nonce", payment); }
std::string replacement_line(const RawTx& payment) { return line_with("replacement", payment); }
std::string reported_line(const RawTx& payment) {
  return fmt::format("reported {} {} .\n", payment.header().conflict_key, payment.id().hex());
}
std::string refused_line(const RawTx& payment) {
  return fmt::format("free-nonce {} {} .\n", payment.header().conflict_key, payment.id().hex());
}
std::string used_nonce_line(std::uint64_t nonce, Minute expiry) {
  return fmt::format("used-nonce {} {} .\n", nonce, expiry);
}

}  // namespace larkspur
