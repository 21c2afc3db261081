#include "cli/wallet_line.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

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
constexpr std::size_t kCheckDigits = 8;

struct FirstWord {
  std::string_view word;
  Kind kind;
};
constexpr auto kFirstWords = std::to_array<FirstWord>({{"order", Kind::kUsed},
                                                       {"used-nonce", Kind::kUsed},
                                                       {"replacement", Kind::kReplacement},
                                                       {"printed", Kind::kPrinted},
                                                       {"reported", Kind::kReported},
                                                       {"free-nonce", Kind::kFree},
                                                       {"was-sent", Kind::kWasSent},
                                                       {"given-up", Kind::kGivenUp},
                                                       {"final", Kind::kFinal},
                                                       {"confirmed", Kind::kConfirmed},
                                                       {"was-paid", Kind::kWasPaid},
                                                       {"paid-by", Kind::kPaidBy},
                                                       {"replaced", Kind::kReplaced},
                                                       {"unsettled", Kind::kUnsettled},
                                                       {"withdrawn", Kind::kWithdrawn}});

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
  if (kind == Kind::kFinal && words.size() == 2) {
    const Bytes names = from_hex(words[1]).value_or(Bytes());
    std::istringstream in(std::string(names.begin(), names.end()));
    line.gateways.assign(std::istream_iterator<std::string>(in), {});
    if (line.gateways.empty() && !line.cut_short) return false;
    words = words.first(1);
  }
  if (kind == Kind::kPaidBy && words.size() == 2) {
    line.paid_by = TxId::parse(words[1]);
    if (!line.paid_by && !line.cut_short) return false;
    words = words.first(1);
  }
  if (words.size() > 1 || !is_hex(line.id) || line.id.size() > kIdDigits) return false;
  if (kind == Kind::kReported ? !line.id.empty() : !line.cut_short) line.kind = kind;
  return line.cut_short || line.id.size() == kIdDigits || (kind == Kind::kFree && line.id.empty());
}

std::string check_word(const std::string& label) {
  return TxId::of(Bytes(label.begin(), label.end())).hex().substr(0, kCheckDigits);
}

// The words are EXPIRY ORDER HOW FEES CHECK HEX, or the first of them.
bool read_order(Words words, WalletLine& line) {
  if (words.size() < 6)
    return line.cut_short && read_use(Kind::kUsed, words.first(words.empty() ? 0 : 1), line);
  if (words.size() > 6 || !read_use(Kind::kUsed, std::array{words[0], words[5]}, line)) return false;
  if (!line.payment) return true;
  const Bytes order = from_hex(words[1]).value_or(Bytes());
  line.order.assign(order.begin(), order.end());
  line.fee_flags = words[3];
  return words[4] == check_word(fmt::format("{} {} {}", words[1], words[2], words[3]));
}

std::string line_with(std::string_view word, const RawTx& payment, std::string_view rest) {
  return fmt::format("{} {} {} {} .\n", word, payment.header().conflict_key, payment.header().expiry, rest);
}

}  // namespace

std::optional<WalletLine> WalletLine::parse(std::string_view text) {
  std::istringstream in(boost::to_lower_copy(std::string(text)));
  std::vector<std::string> words(std::istream_iterator<std::string>(in), {});
  if (words.empty()) return WalletLine();
  WalletLine line{.cut_short = words.size() < 3 || words.back() != "."};
  if (!line.cut_short) words.pop_back();
  const auto* first = std::ranges::find_if(kFirstWords, [&](const FirstWord& each) {
    return words.size() == 1 ? each.word.starts_with(words[0]) : each.word == words[0];
  });
  if (first == kFirstWords.end()) return std::nullopt;
  if (words.size() == 1) return line;
  const auto nonce = parse_decimal<std::uint64_t>(words[1]);
  if (!nonce) return std::nullopt;
  line.nonce = *nonce;
  const Words rest = Words(words).subspan(2);
  const bool is_use = first->kind == Kind::kUsed || first->kind == Kind::kReplacement;
  const bool sound = first->word == "order" ? read_order(rest, line)
                     : is_use               ? read_use(first->kind, rest, line)
                                            : read_end(first->kind, rest, line);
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

std::vector<WalletLine> parse_lines(std::string_view lines) {
  std::vector<WalletLine> parsed;
  std::istringstream in{std::string(lines)};
  for (std::string line; std::getline(in, line);) parsed.push_back(WalletLine::parse(line).value());
  return parsed;
}

std::string order_line(const RawTx& payment, std::string_view order, std::string_view fee_flags) {
  const std::string label = fmt::format("{} once {}", to_hex(Bytes(order.begin(), order.end())), fee_flags);
  return line_with("order", payment,
                   fmt::format("{} {} {}", label, check_word(label), to_hex(payment.bytes())));
}

std::string replacement_line(const RawTx& payment) {
  return line_with("replacement", payment, to_hex(payment.bytes()));
}

std::string final_line(const RawTx& payment, const std::vector<std::string>& gateways) {
  const std::string names = fmt::format("{}", fmt::join(gateways, " "));
  return fmt::format("final {} {}{}{} .\n", payment.header().conflict_key, payment.id().hex(),
                     names.empty() ? "" : " ", to_hex(Bytes(names.begin(), names.end())));
}

std::string paid_by_line(const RawTx& payment, const TxId& other) {
  return fmt::format("paid-by {} {} {} .\n", payment.header().conflict_key, payment.id().hex(), other.hex());
}

std::string note_line(Kind kind, const RawTx& payment) {
  return fmt::format("{} {} {} .\n", std::ranges::find(kFirstWords, kind, &FirstWord::kind)->word,
                     payment.header().conflict_key, payment.id().hex());
}

}  // namespace larkspur
