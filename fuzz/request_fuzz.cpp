// A request for payment, as a stranger's till shows it.
#include <fmt/format.h>

#include "cli/payment_request.hpp"
#include "fuzz/input.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  const auto read = PaymentRequest::parse(text_of(input.rest()));
  if (!read) return;
  std::string written = "larkspur:" + read->payee + "?memo=";
  for (const unsigned char byte : read->memo) written += fmt::format("%{:02x}", byte);
  if (read->amount) written += fmt::format("&amount={}", *read->amount);
  const auto again = PaymentRequest::parse(written);
  require(again && again->payee == read->payee && again->amount == read->amount && again->memo == read->memo,
          "what was read can be written and read again");
  require(read->amount != 0U, "no request is for nothing");
}

}  // namespace larkspur::fuzz
