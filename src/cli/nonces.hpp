// What a wallet has signed, and which nonce it uses next, from lines that `check_wallet_lines` has passed.
//
// A chain may settle a payer's nonces only in order, so a gap would strand every later payment. Hence the
// lowest free nonce is used. One that the chain has not spent is free again once its payment has expired.
// A reorganisation may still bring that payment back. So it stays unfinished, whoever has its nonce now.
#pragma once

#include <map>
#include <vector>

#include "cli/wallet_line.hpp"

namespace larkspur {

struct NonceUse {
  Minute expiry = 0;             // the latest of its spends
  std::optional<RawTx> payment;  // none if it is not this wallet's
  bool reported = false;
  std::optional<RawTx> replacement{};  // its bump or its cancellation

  // The payment and then its replacement, as far as it has them.
  std::vector<RawTx> spends() const;
  bool is_cancelled() const;
  bool holds(const RawTx& other) const { return payment && payment->id() == other.id(); }
};
using NonceUses = std::map<std::uint64_t, NonceUse>;

struct NonceQuery {
  std::uint64_t next_nonce = 0;  // the chain's
  // Payments that expired by then, at or above `next_nonce`, are surely dead. 0 where no chain can say so.
  Minute dead_through = 0;
  Network network = Network::kTest;  // each has nonces of its own
};

// The latest use of each nonce.
NonceUses read_nonce_uses(std::string_view lines, Network network);
// The payments that may have been sent, and that no command has reported, oldest first. Those with one payee,
// amount and memo are attempts at one order, so a report of any ends them all.
std::vector<RawTx> read_unfinished(std::string_view lines, Network network);
std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query);

ByteView memo_in(const RawTx& payment);

}  // namespace larkspur
