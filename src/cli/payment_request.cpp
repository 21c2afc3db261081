#include "cli/payment_request.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <map>

#include "chain/larkspur_chain.hpp"
#include "node/http/http.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

std::optional<std::string> percent_decoded(std::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto letter = static_cast<unsigned char>(text[at]);
    if (letter < ' ' || letter == '\x7f' || letter == '#') return std::nullopt;
    if (letter != '%') {
      plain += letter == '+' ? ' ' : text[at];
      continue;
    }
    const auto byte = from_hex(text.substr(at + 1, 2));
    if (!byte || byte->size() != 1) return std::nullopt;
    plain += static_cast<char>(byte->front());
    at += 2;
  }
  return plain;
}

}  // namespace

tl::expected<PaymentRequest, std::string> PaymentRequest::parse(std::string_view text) {
  constexpr std::string_view kScheme = "larkspur:";
  constexpr std::size_t kLongestMemo = layout::kMaxSize - layout::kMinSize;
  const auto refuse = [](std::string why) { return tl::unexpected("a request" + std::move(why)); };
  const std::string whole = boost::trim_copy_if(std::string(text), boost::is_any_of(" \t\r\n"));
  if (!boost::istarts_with(whole, kScheme)) return refuse(" must begin with larkspur:");
  if (!percent_decoded(whole)) return refuse(" must have any #, % or control character percent-encoded");
  std::string_view rest = std::string_view(whole).substr(kScheme.size());
  const auto payee = TxId::parse(split_off(rest, '?'));
  if (!payee) return refuse("'s key must be 64 hex digits");
  std::map<std::string_view, std::string> fields;
  while (!rest.empty()) {
    std::string_view field = split_off(rest, '&');
    if (field.empty()) continue;
    const bool is_known = field.starts_with("amount=") || field.starts_with("memo=");
    const std::string_view name = split_off(field, '=');
    if (!is_known || !fields.emplace(name, percent_decoded(field).value_or("")).second)
      return refuse("'s only fields are amount= and memo=, each at most once");
  }
  const bool has_amount = fields.contains("amount");
  PaymentRequest request{payee->hex(), parse_decimal<std::uint64_t>(fields["amount"], 1, UINT64_MAX),
                         fields["memo"]};
  if (has_amount && !request.amount)
    return refuse("'s amount must be a whole number above 0, and fit in 64 bits");
  if (request.memo.size() > kLongestMemo)
    return refuse(fmt::format("'s memo must be at most {} bytes", kLongestMemo));
  return request;
}

}  // namespace larkspur
