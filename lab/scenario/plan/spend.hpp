// What a transaction asks of its payer's account.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

struct Payer {
  enum class Kind : std::uint8_t {
    kWallet,         // a key of a node's wallet, which the first block makes rich
    kHandToMouth,    // a node's key for fresh funds: it is paid each sum just before it spends it
    kDoubleSpender,  // owns enough for one of its two spends
    kSpammer,        // rich
    kPauper,         // no block names it
    kOverspender,    // signs more than it owns, which `Plan::overspenders` gives
    kPoolFiller,     // owns something for one block only
  };
  Kind kind = Kind::kWallet;
  std::uint32_t number = 0;

  bool honest() const { return kind == Kind::kWallet || kind == Kind::kHandToMouth; }
  bool cheats_shops() const { return kind == Kind::kDoubleSpender || kind == Kind::kOverspender; }
  auto operator<=>(const Payer&) const = default;
  // For Boost's tables.
  friend std::size_t hash_value(Payer payer) {
    return (std::size_t{payer.number} << 8) | std::size_t(payer.kind);
  }
};

struct Spend {
  static constexpr std::uint64_t kAmount = 1000;

  Payer payer;
  std::uint64_t nonce = 0;
  std::uint64_t fee = 0;
  // The first of the transactions that share this payer and nonce, or kUnknownTx if it has the nonce to
  // itself.
  TxIndex contest = kUnknownTx;
  BlockNumber funded_in = 0;  // of a new account. The next block moves a pool filler's money on
  std::uint64_t amount = kAmount;
  bool races = false;            // an overspender sends it to one of several nodes that it tries to mislead
  Minute lives = kWalletExpiry;  // how far its expiry is ahead of its node's clock

  std::uint64_t cost() const { return amount + fee; }
};

}  // namespace larkspur::lab
