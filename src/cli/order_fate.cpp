#include "cli/order_fate.hpp"

#include <ranges>

namespace larkspur {
namespace {

constexpr const char* kOldLedger =
    "ledger-behind: a ledger that may be old can't say what has become of the payment.";

Sent as_sent(const Winner& winner) {
  return {winner.payment,
          {.state = "confirmed",
           .is_final = winner.by == Winner::By::kNode || !winner.reported_by.empty(),
           .reported_by = winner.reported_by}};
}

std::vector<RawTx> with_nonce(std::vector<RawTx> payments, std::uint64_t nonce) {
  std::erase_if(payments, [&](const RawTx& payment) { return payment.header().conflict_key != nonce; });
  return payments;
}

}  // namespace

std::string final_payments(const LedgerView& ledger) {
  std::map<std::uint64_t, std::optional<Sent>> asked;
  const auto confirmed = [&](const NonceUse* use) {
    const auto [answer, is_new] = asked.try_emplace(use->nonce);
    for (const RawTx& payment : is_new ? use->spends() : std::vector<RawTx>()) {
      if (const Report report = ledger.backend().glance(payment); report.state == "confirmed")
        return answer->second = Sent{payment, report};
    }
    return answer->second;
  };
  std::vector<const NonceUse*> spent;
  for (const auto& [nonce, use] : ledger.book().holders) {
    if (ledger.is_spent(use) && ledger.book().winner_of(nonce) == nullptr) spent.push_back(&use);
  }
  // The oldest are forgotten, the next are final, and the newest are not yet.
  const auto is_past = [&](const NonceUse* use) {
    const auto found = confirmed(use);
    return !found || found->report.is_final;
  };
  spent.erase(std::ranges::partition_point(spent, is_past), spent.end());
  std::string lines;
  for (const NonceUse* use : spent | std::views::reverse) {
    const auto found = confirmed(use);
    if (!found || !found->report.is_final) break;
    lines += final_line(found->payment, found->report.reported_by);
  }
  return lines;
}

std::optional<Sent> OrderFate::proven(const OrderBook& book, const WalletOrder& order) {
  for (const NonceUse& use : order.attempts) {
    const Winner* winner = book.winner_of(use.nonce);
    if (winner != nullptr && winner->by == Winner::By::kNode && order.has(winner->payment.id()) &&
        have_same_terms(winner->payment, order.payment()))
      return as_sent(*winner);
  }
  return std::nullopt;
}

tl::expected<OrderFate, std::string> OrderFate::ask(LedgerView& ledger, const WalletOrder& order) {
  OrderFate fate(ledger, order);
  for (const NonceUse& use : fate.order_.attempts) {
    if (fate.has_winner_.contains(use.nonce)) continue;
    const Found found = fate.ask_about(use.nonce);
    if (!found) return tl::unexpected(found.error());
    const std::optional<Sent>& winner = *found;
    fate.has_winner_[use.nonce] = winner.has_value();
    if (winner && fate.order_.has(winner->payment.id()) && !fate.is_paid()) fate.confirmed_ = winner;
  }
  if (!fate.order_.paid_by || fate.confirmed_) return fate;
  return fate.ask_about_word(*fate.order_.paid_by).map([&] { return fate; });
}

Outcome OrderFate::ask_about_word(const TxId& id) {
  return may_be_paid_by(id).and_then([&](bool stands) -> Outcome {
    if (stands) return {};
    if (ledger_->terms().nonces.is_stale) return tl::make_unexpected(kOldLedger);
    order_.paid_by.reset();
    return ledger_->add(note_line(WalletLine::Kind::kPaidBy, order_.payment()));
  });
}

tl::expected<bool, std::string> OrderFate::may_be_paid_by(const TxId& id) const {
  const auto has_it = [&](const WalletOrder& order) { return order.has(id); };
  if (confirmed_ || !ledger_->may_give_up(order_.newest()) || ledger_->is_dead(order_.newest()) ||
      std::ranges::any_of(ledger_->book().orders, has_it))
    return false;
  const auto said = ledger_->backend().look_up(id);
  if (!said) return tl::unexpected(said.error().message);
  const RawTx& ours = order_.payment();
  if (said->payment &&
      (said->payment->header().sender != ours.header().sender || !have_same_terms(*said->payment, ours)))
    return false;
  return !ledger_->terms().chained || said->state == "confirmed" || said->state == "unknown";
}

OrderFate::Found OrderFate::ask_about(std::uint64_t nonce) {
  std::optional<Winner> saved;
  if (const Winner* winner = ledger_->book().winner_of(nonce)) saved = *winner;
  if (saved && saved->by == Winner::By::kNode) return as_sent(*saved);
  const PaymentTerms& terms = ledger_->terms();
  const bool is_spent = nonce < terms.nonces.next_nonce;
  std::vector<RawTx> payments = versions(nonce);
  for (const WalletOrder& other : ledger_->book().orders) {
    if (is_spent && other.id != order_.id)
      std::ranges::copy(with_nonce(other.payments(), nonce), std::back_inserter(payments));
  }
  for (const RawTx& payment : payments) {
    const auto report = ledger_->backend().look_up(payment.id());
    if (!report) return tl::unexpected(report.error().message);
    reports_[payment.id()] = *report;
    if (report->state == "confirmed") return take_confirmation({payment, *report}, saved);
  }
  if (!saved) return std::nullopt;
  if (!terms.chained || (is_spent && report_of(saved->payment).state != "replaced")) return as_sent(*saved);
  if (terms.nonces.is_stale) return tl::make_unexpected(kOldLedger);
  return ledger_->add(note_line(WalletLine::Kind::kUnsettled, saved->payment)).map([] {
    return std::optional<Sent>();
  });
}

// What is only a word ends once a ledger shows otherwise.
OrderFate::Found OrderFate::take_confirmation(const Sent& sent, const std::optional<Winner>& saved) {
  if (!ledger_->believes(sent.report)) return tl::make_unexpected(kOldLedger);
  const bool is_same = saved && saved->payment.id() == sent.payment.id();
  std::string line;
  if (saved && !is_same) line = note_line(WalletLine::Kind::kUnsettled, saved->payment);
  if (sent.report.is_final && !(is_same && !saved->reported_by.empty() && !sent.report.reported_by.empty()))
    line = final_line(sent.payment, sent.report.reported_by);
  return ledger_->add(line).map([&] { return std::optional(sent); });
}

Report OrderFate::report_of(const RawTx& payment) const {
  const auto found = reports_.find(payment.id());
  return found != reports_.end() ? found->second : Report{.state = "replaced"};
}

std::vector<RawTx> OrderFate::versions(std::uint64_t nonce) const {
  return with_nonce(order_.payments(), nonce);
}

// One alone may have lost to another of them, which nodes have forgotten.
bool OrderFate::is_replaced(std::uint64_t nonce) const {
  return std::ranges::all_of(versions(nonce),
                             [&](const RawTx& payment) { return report_of(payment).state == "replaced"; });
}

bool OrderFate::may_be_forgotten(std::uint64_t nonce) const {
  const Winner* saved = ledger_->book().winner_of(nonce);
  const bool is_beaten = has_winner_.at(nonce) && (saved == nullptr || saved->by != Winner::By::kPayee);
  return ledger_->may_give_up(order_.newest()) && !is_beaten && !ledger_->is_dead(order_.newest()) &&
         !is_replaced(nonce);
}

// Whether the payment that has it is in the file. If not, a copy or a newer file has paid since.
bool OrderFate::knows(std::uint64_t nonce) const {
  const auto has_the_nonce = [&](const RawTx& payment) {
    const std::string state = ledger_->backend().glance(payment).state;
    return state == "relaying" || state == "seen" || state == "confirmed";
  };
  return ledger_->book().winner_of(nonce) != nullptr ||
         std::ranges::any_of(ledger_->book().orders, [&](const WalletOrder& order) {
           return std::ranges::any_of(with_nonce(order.payments(), nonce), has_the_nonce);
         });
}

bool OrderFate::has_lost(std::uint64_t nonce) const {
  if (!ledger_->backend().is_trusted()) return false;
  const NonceQuery& used = ledger_->terms().nonces;
  for (std::uint64_t later = nonce + 1; later < std::max(used.next_nonce, used.pending_nonce); ++later) {
    if (!knows(later)) return false;  // it may have paid this order
  }
  const Winner* saved = ledger_->book().winner_of(nonce);
  if (saved != nullptr && saved->by == Winner::By::kNode) return !order_.has(saved->payment.id());
  // A copy of the wallet may have bumped or cancelled the same order.
  const auto is_other_order = [&](const TxId& id) {
    const Report rival = reports_.contains(id) ? Report() : ledger_->backend().look_up(id).value_or(Report());
    if (rival.state != "confirmed" || !rival.payment) return false;
    const auto terms = std::pair(payee_of(*rival.payment), amount_of(*rival.payment));
    const RawTx& ours = order_.payment();
    return terms != std::pair(payee_of(ours), amount_of(ours)) &&
           terms != std::pair(ours.header().sender, std::uint64_t{1});
  };
  std::vector<TxId> rivals;
  for (const RawTx& payment : versions(nonce)) {
    const Report report = report_of(payment);
    if (report.state != "replaced" || !report.is_final) return false;
    std::ranges::copy(report.conflicts, std::back_inserter(rivals));
  }
  return std::ranges::any_of(rivals, is_other_order);
}

}  // namespace larkspur
