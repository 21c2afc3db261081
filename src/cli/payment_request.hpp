// A request for payment, as a till shows it: `larkspur:KEY?amount=25&memo=order-17`.
//
// The values are percent-encoded, and `+` is a space. It refuses whatever it would have to pass over, since a
// payment with part of its memo pays for nothing. tests/data/request-vectors.json holds it and both clients
// to the same rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tl/expected.hpp>

namespace larkspur {

struct PaymentRequest {
  std::string payee;                    // 64 hex digits, in lower case
  std::optional<std::uint64_t> amount;  // or else the payer chooses
  std::string memo;

  // The error is a sentence for the user, and quotes nothing.
  static tl::expected<PaymentRequest, std::string> parse(std::string_view text);
};

}  // namespace larkspur
