// What a wallet has signed, and which nonce it uses next, from the lines that follow the key in its file:
//
//   used-nonce N EXPIRY HEX   this payment was signed, and may have been sent
//   reported N ID             its command has told the user how it ended
//   free-nonce N ID           the node refused it for good, and it never travelled
//   used-nonce N EXPIRY       somebody else holds N, as when the file was copied
//
// A chain may settle a payer's nonces only in order, so a gap would strand every later payment. Hence the
// lowest free nonce is used. One that the chain has not spent is free again once its payment has expired.
// A reorganisation may still bring that payment back. So it stays unfinished, whoever has its nonce now.
#pragma once

#include <map>
#include <vector>

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct NonceUse {
  Minute expiry = 0;
  std::optional<RawTx> payment;  // none if it is not this wallet's
  bool reported = false;

  bool holds(const RawTx& other) const { return payment && payment->id() == other.id(); }
};
using NonceUses = std::map<std::uint64_t, NonceUse>;

struct NonceQuery {
  std::uint64_t next_nonce = 0;  // the chain's
  // Payments that expired by then, at or above `next_nonce`, are surely dead. 0 where no chain can say so.
  Minute dead_through = 0;
  Network network = Network::kTest;  // each has nonces of its own
};

// The latest use of each nonce. A line that a crash cut short neither uses a nonce nor frees one, since a
// payment is sent only once its line is on disk. But `reported` was true before its first byte was written,
// so it counts as soon as it names its payment.
NonceUses read_nonce_uses(std::string_view lines, Network network);
// The payments that may have been sent, and that no command has reported, oldest first. Those with one payee,
// amount and memo are attempts at one order, so a report of any ends them all.
std::vector<RawTx> read_unfinished(std::string_view lines, Network network);
std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query);

ByteView memo_in(const RawTx& payment);

std::string signed_line(const RawTx& payment);
std::string reported_line(const RawTx& payment);
std::string refused_line(const RawTx& payment);
// These two name no payment. Older wallets hold only such lines.
std::string used_nonce_line(std::uint64_t nonce, Minute expiry);
std::string free_nonce_line(std::uint64_t nonce);

}  // namespace larkspur
