// A locked wallet beside one answer about its account: how each payment stands, and the gate that comes
// before every signature. docs/shops-and-wallets/orders.md has the rules, which clients/ shares.
#pragma once

#include "chain/spends_by_nonce.hpp"
#include "cli/commands.hpp"
#include "cli/order_book.hpp"
#include "cli/wallet_file.hpp"

namespace larkspur {

class LedgerView {
 public:
  struct Sent {
    RawTx payment;
    std::string state;  // afterwards

    // The one judge of a payment whose nonce is unspent. A node repeats its 202 whatever has become of it.
    bool is_on_its_way() const;
  };
  using States = std::map<TxId, std::string>;

  // The references must outlive it.
  LedgerView(WalletBackend& backend, LockedWallet& wallet, const PublicKey& payer, PaymentTerms terms);

  const PaymentTerms& terms() const { return terms_; }
  // As the command found it.
  const OrderBook& book() const { return book_; }

  bool is_holder(const NonceUse& use) const;
  bool is_spent(const NonceUse& use) const { return use.nonce < terms_.nonces.next_nonce; }
  // The next block could confirm it.
  bool is_open(const NonceUse& use) const {
    return is_holder(use) && !is_spent(use) && use.expiry > terms_.minute;
  }
  // No block can confirm it any more.
  bool is_over(const NonceUse& use) const { return use.expiry + kLateBlocks <= terms_.minute; }
  // The chain shows that it expired unpaid.
  bool is_dead(const NonceUse& use) const {
    return !is_spent(use) && use.expiry <= terms_.nonces.dead_through;
  }
  // Through gateways, only the wallet's own clock can end a payment.
  bool may_give_up(const NonceUse& use) const;
  // A node has shown that another order's payment has this nonce.
  bool is_beaten(const WalletOrder& order, std::uint64_t nonce) const;
  // It has ended, and nothing shows that a block did not take it.
  bool may_be_forgotten(const WalletOrder& order) const;
  // Puts back one that is out after all, or else one that has been, or whose nonce was spent on nobody knows
  // what.
  Outcome readmit_travelled(const std::vector<RefusedUse>& refused);
  // A payment is dead by this machine's clock, which may be ahead.
  Outcome check_clock(const NonceUse& dead) const;

  // Asks about the order's payments and their rivals, until one is confirmed. Nodes soon forget, so that is
  // saved.
  tl::expected<States, std::string> update_outcome(WalletOrder& order);
  // For a payment that has a bump, or is one. A block that an old ledger lacks may have the other.
  Outcome check_may_win() const;
  Outcome save_outcome(WalletOrder& order, WalletLine::Kind outcome, const RawTx& payment);
  // A reorganisation has opened their nonces again, and anything may spend those now.
  Outcome forget_undone_outcomes();
  // Of earlier orders that a command may name again, while nodes still know.
  Outcome save_confirmations(std::string_view but_order);

  // A refused payment may hold its nonce until it expires. So none is signed that would be refused.
  Outcome check_acceptable(const Payment& payment);
  // The first in the way of this nonce that never got out, and that no pool takes any more without a bump.
  const WalletOrder* underpriced(std::uint64_t nonce) const;
  // Sees that a payment is out for each unspent nonce below this one. Without them no block could take it.
  Outcome clear_the_way(std::uint64_t nonce) const;

  // Unless it `is_new`, gateways are first asked whether it is out, or it would be shown to every carrier.
  tl::expected<Sent, Unsent> send(const RawTx& payment, Submission kind, bool is_new) const;
  // The newest of its wanted payments that is taken.
  tl::expected<Sent, Unsent> send_again(const NonceUse& use) const;

 private:
  bool may_hold_nonce(const NonceUse& refused) const;
  Outcome readmit_replacement(WalletOrder& order);
  Outcome check_right_to_note(const WalletOrder& order, WalletLine::Kind outcome, const RawTx& payment) const;
  Outcome ask_about_rivals(const NonceUse& use);
  // Of the open payments with these nonces.
  Coins open_cost(std::uint64_t first, std::uint64_t end) const;
  bool covers(const Payment& payment) const;
  Outcome check_funds(const Payment& payment);
  Outcome fill(std::uint64_t nonce) const;

  WalletBackend& backend_;
  LockedWallet& wallet_;
  PublicKey payer_;
  PaymentTerms terms_;
  PaymentTerms funds_ = terms_;  // the latest answer
  OrderBook book_;
};

}  // namespace larkspur
