// Who pays for each of a plan's transactions, and with which nonce. wallets.cpp makes the keys and the bytes.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

struct Payer {
  enum class Kind : std::uint8_t {
    kWallet,         // one of a node's usual keys, which the first block makes rich
    kHandToMouth,    // a node's key for fresh funds: it is paid each sum just before it spends it
    kDoubleSpender,  // owns enough for one of its two spends
    kSpammer,        // rich
    kPauper,         // no block names it
  };
  Kind kind = Kind::kWallet;
  std::uint32_t number = 0;
  auto operator<=>(const Payer&) const = default;
};

// A payer's nonces never fall as its transactions' numbers rise, but they have gaps.
struct Spend {
  static constexpr std::uint64_t kAmount = 1000;

  Payer payer;
  std::uint64_t nonce = 0;
  std::uint64_t fee = 0;
  // The first of the transactions that share this payer and nonce, or kUnknownTx if it has the nonce to
  // itself.
  TxIndex contest = kUnknownTx;

  std::uint64_t cost() const { return kAmount + fee; }
};

Spend spend_of(const Plan& plan, TxIndex tx);
// Costs about 20 us.
PublicKey key_of(const Plan& plan, Payer payer);
// The payee of the first half of every double spend.
PublicKey shop_key(const Plan& plan);

}  // namespace larkspur::lab
