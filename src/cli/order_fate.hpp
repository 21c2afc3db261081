// What has become of an order's payments.
//
// Whatever was signed may be confirmed, until a final block gives its nonce to another. No refusal and no
// spent nonce shows anything. Nodes soon forget, so a confirmation is saved, but only once it is final.
#pragma once

#include "cli/ledger_view.hpp"

namespace larkspur {

// Of earlier orders, while nodes still know. It gives the lines that say so.
std::string final_payments(const LedgerView& ledger);

class OrderFate {
 public:
  // Asks about its payments and their rivals, and saves what is final. `ledger` must outlive the result.
  static tl::expected<OrderFate, std::string> ask(LedgerView& ledger, const WalletOrder& order);
  // Its payment, if the user's own node has shown it in a final block.
  static std::optional<Sent> proven(const OrderBook& book, const WalletOrder& order);

  // It may be the cancellation.
  const std::optional<Sent>& confirmed() const { return confirmed_; }
  bool is_paid() const { return confirmed_ && have_same_terms(confirmed_->payment, order_.payment()); }
  // `replaced` if a saved winner has spared the question.
  Report report_of(const RawTx& payment) const;
  // Whether it has ended, and nothing shows that a block did not take a payment with this nonce.
  bool may_be_forgotten(std::uint64_t nonce) const;
  // For a payment that the file lacks: whether the order's nonce is gone, and nothing speaks against it.
  tl::expected<bool, std::string> may_be_paid_by(const TxId& id) const;
  // The order's `paid_by`, unless a ledger has now shown it to be wrong.
  const std::optional<TxId>& paid_by() const { return order_.paid_by; }
  // Whether the user's own node has shown that a final block gave this nonce to another order.
  bool has_lost(std::uint64_t nonce) const;

 private:
  OrderFate(LedgerView& ledger, WalletOrder order) : ledger_(&ledger), order_(std::move(order)) {}

  using Found = tl::expected<std::optional<Sent>, std::string>;
  Found ask_about(std::uint64_t nonce);
  Found take_confirmation(const Sent& sent, const std::optional<Winner>& saved);
  Outcome ask_about_word(const TxId& id);
  bool knows(std::uint64_t nonce) const;
  std::vector<RawTx> versions(std::uint64_t nonce) const;
  bool is_replaced(std::uint64_t nonce) const;

  LedgerView* ledger_;
  WalletOrder order_;
  std::map<TxId, Report> reports_;
  std::map<std::uint64_t, bool> has_winner_;
  std::optional<Sent> confirmed_;
};

}  // namespace larkspur
