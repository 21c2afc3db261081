// A wallet's orders on one network, from lines that `check_wallet_lines` has passed.
//
// An order has one nonce until it is given up, so no branch of the chain can confirm two of its payments. A
// nonce belongs to the order that signed it last.
//
// An order of an older program that had no id gets that of its first payment. The oldest programs wrote no
// orders: their unreported payments with equal terms are attempts at one.
#pragma once

#include "cli/nonces.hpp"
#include "cli/wallet_line.hpp"

namespace larkspur {

struct WalletOrder {
  std::string id;
  std::optional<std::string> fee_flags;  // of the command that last signed it, unless the oldest programs did
  std::vector<NonceUse> attempts;        // at least one. The struck out come first, and then the oldest.
  bool finished = false;                 // a command has come to its end, since it was last signed
  // What its payee has got, if the file lacks that payment. A copy signed it, or a newer file.
  std::optional<TxId> paid_by;

  const NonceUse& newest() const { return attempts.back(); }
  const RawTx& payment() const { return newest().payment.value(); }
  // With their replacements, the newest first.
  std::vector<RawTx> payments() const;
  bool has(const TxId& payment_id) const;
};

// The payment that has a nonce for good.
struct Winner {
  // Only the user's own node gives proof. A report is of gateways, or of a program that knew no `final`.
  enum class By : std::uint8_t { kNode, kReport, kPayee };

  RawTx payment;
  By by = By::kNode;
  std::vector<std::string> reported_by;
};

struct OrderBook {
  std::vector<WalletOrder> orders;  // the oldest first
  NonceUses holders;                // the latest use of each nonce
  std::map<std::uint64_t, Winner> winners;

  static OrderBook read(std::span<const WalletLine> lines, Network network);
  static OrderBook read(std::string_view lines, Network network) { return read(parse_lines(lines), network); }
  const WalletOrder* find(std::string_view id) const;
  const Winner* winner_of(std::uint64_t nonce) const;
};

}  // namespace larkspur
