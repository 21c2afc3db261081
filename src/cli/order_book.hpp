// A wallet's orders on one network, from lines that `check_wallet_lines` has passed.
//
// An order has one nonce until it is given up, so no branch of the chain can confirm two of its payments. A
// nonce belongs to the order that signed it last. An order that has lost it stays unfinished, since a
// reorganisation may bring its payment back.
//
// Older programs wrote no orders. Their unreported payments with equal terms are attempts at one.
#pragma once

#include "cli/nonces.hpp"
#include "cli/wallet_line.hpp"

namespace larkspur {

struct WalletOrder {
  std::string id;                    // its caller's, or else its first payment's
  std::optional<OrderCall> call{};   // none if an older program made it
  std::vector<NonceUse> attempts{};  // at least one, and the oldest first
  bool printed = false;              // a command came close to succeeding with it, and may have
  bool reported = false;             // one has, since it was last signed or given up
  // What was last seen of it: `kConfirmed`, `kWasPaid`, `kReplaced`, `kWithdrawn` or `kUnsettled`.
  WalletLine::Kind outcome = WalletLine::Kind::kUnsettled;
  std::string outcome_of{};  // that payment's id

  const NonceUse& newest() const { return attempts.back(); }
  const RawTx& payment() const { return *newest().payment; }
  // Whether its id is its caller's.
  bool is_named() const { return call && id != attempts.front().payment->id().hex(); }
  // With their replacements, the newest first.
  std::vector<RawTx> payments() const;
  // As last seen. It may be the cancellation.
  std::optional<RawTx> confirmed() const;
  // Whether that is a payment of this attempt.
  bool has_won(const NonceUse& use) const { return confirmed() && use.has(outcome_of); }
  // For good, as far as the wallet has seen.
  bool is_cancelled() const;
  bool is_unfinished() const { return !is_cancelled() && !reported; }
};

// A node has refused it for good, but a proxy may have tried another node first.
struct RefusedUse {
  NonceUse use;
  bool is_named = false;   // its order's id is its caller's
  bool is_passed = false;  // another payment has taken its nonce since
};

struct OrderBook {
  std::vector<WalletOrder> orders;  // the oldest first
  NonceUses holders;                // the latest use of each nonce
  std::vector<RefusedUse> refused;  // whose orders have not been signed again

  static OrderBook read(std::string_view lines, Network network);
  const WalletOrder* find(std::string_view id) const;
};

}  // namespace larkspur
