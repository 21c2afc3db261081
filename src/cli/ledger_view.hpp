// A locked wallet beside one answer about its account: how each payment stands, and the gate that comes
// before every signature. docs/shops-and-wallets/orders.md has the rules, which clients/ shares.
#pragma once

#include "chain/spends_by_nonce.hpp"
#include "cli/commands.hpp"
#include "cli/order_book.hpp"
#include "cli/wallet_file.hpp"

namespace larkspur {

struct Sent {
  RawTx payment;
  Report report;  // afterwards

  // The one judge of a payment whose nonce is unspent.
  bool is_on_its_way() const;
};

// What `pay`, `bump` and `cancel` all say in their JSON.
boost::json::object receipt(const WalletOrder& order, const Sent& sent);

class LedgerView {
 public:
  // The references must outlive it.
  LedgerView(WalletBackend& backend, LockedWallet& wallet, const PublicKey& payer, PaymentTerms terms);

  WalletBackend& backend() const { return backend_; }
  const PaymentTerms& terms() const { return terms_; }
  // Asks for the account again.
  Outcome refresh();
  const OrderBook& book() const { return book_; }
  // Saves these lines, if there are any. That ends all references into the book.
  Outcome add(const std::string& lines);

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
  // A payment is dead by this machine's clock, which may be ahead.
  Outcome check_clock(const NonceUse& dead) const;

  // An old ledger may be on a lost branch.
  bool believes(const Report& settled) const {
    return settled.is_final || (settled.is_current && !terms_.may_be_old());
  }
  // For a payment that has a bump, or is one. A block that an old ledger lacks may have the other.
  Outcome check_may_win() const;

  // A refused payment holds its nonce until it expires. So none is signed that would be refused.
  Outcome check_acceptable(const Payment& payment);
  // It never got out, and no pool takes it any more.
  bool needs_bump(const WalletOrder& order) const;
  // The first such order in the way of this nonce.
  const WalletOrder* underpriced(std::uint64_t nonce) const;
  // Sees that a payment is out for each unspent nonce below this one. Without them no block could take it.
  Outcome clear_the_way(std::uint64_t nonce) const;

  // Unless it `is_new`, gateways are first asked whether it is out, or it would be shown to every carrier.
  tl::expected<Sent, ApiError> send(const RawTx& payment, Submission kind, bool is_new) const;
  // The newest of its wanted payments that is taken.
  tl::expected<Sent, ApiError> send_again(const NonceUse& use) const;

 private:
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
  std::vector<WalletLine> lines_;
  OrderBook book_;
};

// Waits for the wallet's turn, and asks for its account.
Outcome with_ledger(const CommandContext& context, WalletBackend& backend,
                    const std::function<Outcome(const SigningKey&, LedgerView&)>& work);

}  // namespace larkspur
