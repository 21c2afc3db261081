// Short ways to write a wallet's lines, and to ask what they say.
#pragma once

#include <fmt/format.h>

#include "cli/order_book.hpp"

namespace larkspur {

// These two are as older programs wrote them.
inline std::string signed_line(const RawTx& payment) {
  return fmt::format("used-nonce {} {} {} .\n", payment.header().conflict_key, payment.header().expiry,
                     to_hex(payment.bytes()));
}
inline std::string used_nonce_line(std::uint64_t nonce, Minute expiry) {
  return fmt::format("used-nonce {} {} .\n", nonce, expiry);
}
inline std::string reported_line(const RawTx& payment) {
  return note_line(WalletLine::Kind::kReported, payment);
}
inline std::string refused_line(const RawTx& payment) { return note_line(WalletLine::Kind::kFree, payment); }

inline NonceUses read_nonce_uses(const std::string& lines, Network network) {
  return OrderBook::read(lines, network).holders;
}

inline std::uint64_t choose_nonce(const std::string& lines, const NonceQuery& query) {
  return choose_nonce(read_nonce_uses(lines, query.network), query);
}

inline std::vector<RawTx> read_unfinished(const std::string& lines, Network network) {
  std::vector<RawTx> payments;
  for (const WalletOrder& order : OrderBook::read(lines, network).orders) {
    if (!order.finished && !order.newest().struck_out)
      std::ranges::reverse_copy(order.payments(), std::back_inserter(payments));
  }
  return payments;
}

}  // namespace larkspur
