#include "cli/ledger_view.hpp"

#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "link/clock.hpp"

namespace larkspur {
namespace {

constexpr std::chrono::seconds kBlockLag{5};  // that a block may take to reach a node which is `watching`
constexpr const char* kLedgerBehind =
    "ledger-behind: the ledger may be old. Nothing was paid. Try again once it has caught up.";

}  // namespace

bool LedgerView::Sent::is_on_its_way() const {
  return (state == "relaying" || state == "seen") && payment.header().expiry > read_clocks().minute;
}

LedgerView::LedgerView(WalletBackend& backend, LockedWallet& wallet, const PublicKey& payer,
                       PaymentTerms terms)
    : backend_(backend),
      wallet_(wallet),
      payer_(payer),
      terms_(std::move(terms)),
      book_(OrderBook::read(wallet.lines(), terms_.nonces.network)) {}

bool LedgerView::is_holder(const NonceUse& use) const {
  const NonceUse& holder = book_.holders.at(use.nonce);
  return use.payment && holder.payment && holder.payment->id() == use.payment->id();
}

bool LedgerView::may_give_up(const NonceUse& use) const {
  if (terms_.chained && !is_spent(use)) return is_dead(use);
  return backend_.is_trusted() ? is_spent(use) || use.expiry <= terms_.minute : is_over(use);
}

bool LedgerView::is_beaten(const WalletOrder& order, std::uint64_t nonce) const {
  return std::ranges::any_of(book_.orders, [&](const WalletOrder& other) {
    const auto has_it = [&](const NonceUse& use) { return use.nonce == nonce && other.has_won(use); };
    return other.id != order.id && other.outcome == WalletLine::Kind::kConfirmed &&
           std::ranges::any_of(other.attempts, has_it);
  });
}

bool LedgerView::may_be_forgotten(const WalletOrder& order) const {
  const NonceUse& use = order.newest();
  return may_give_up(use) && !is_beaten(order, use.nonce) && !is_dead(use) &&
         order.outcome != WalletLine::Kind::kReplaced;
}

// Nodes nearly always know a live payment. So not that, if later nonces show another copy of the key.
bool LedgerView::may_hold_nonce(const NonceUse& refused) const {
  if (is_spent(refused) && refused.expiry <= terms_.minute) return true;
  for (std::uint64_t later = refused.nonce + 1; later < terms_.nonces.pending_nonce; ++later) {
    if (!book_.holders.contains(later)) return false;
  }
  return terms_.chained && refused.nonce < terms_.nonces.pending_nonce;
}

Outcome LedgerView::readmit_travelled(const std::vector<RefusedUse>& refused) {
  std::optional<RawTx> found;
  for (const RefusedUse& each : refused) {
    if (is_dead(each.use)) continue;
    const auto state = backend_.state_of(each.use.spends().front().id());
    if (!state) return tl::unexpected(state.error().message);
    const bool is_out = *state == "relaying" || *state == "seen" || *state == "confirmed";
    const bool may_have_won = may_hold_nonce(each.use) && !each.is_passed;
    if (is_out || (!found && (*state != "unknown" || may_have_won))) found = each.use.payment;
    if (is_out) break;
  }
  if (!found) return {};
  return wallet_.add(note_line(WalletLine::Kind::kWasSent, *found)).map([&] {
    book_ = OrderBook::read(wallet_.lines(), terms_.nonces.network);
  });
}

Outcome LedgerView::check_clock(const NonceUse& dead) const {
  for (const RawTx& payment : dead.spends()) {
    const auto state = backend_.state_of(payment.id());
    if (!state) return tl::unexpected(state.error().message);
    if (*state == "unknown" || *state == "expired" || *state == "replaced") continue;
    return tl::unexpected(fmt::format(
        "payment {} has expired by this machine's clock, but the node says that it is {}. Check the clocks.",
        payment.id().hex(), *state));
  }
  return {};
}

tl::expected<LedgerView::States, std::string> LedgerView::update_outcome(WalletOrder& order) {
  using enum WalletLine::Kind;
  States states;
  const auto save = [&](WalletLine::Kind outcome, const RawTx& payment) {
    return save_outcome(order, outcome, payment).map([&] { return states; });
  };
  if (const Outcome asked = readmit_replacement(order); !asked) return tl::unexpected(asked.error());
  for (const RawTx& payment : order.payments()) {
    const auto state = backend_.state_of(payment.id());
    if (!state) return tl::unexpected(state.error().message);
    states[payment.id()] = *state;
    if (*state == "confirmed") return save(kConfirmed, payment);
  }
  for (const NonceUse& use : order.attempts) {
    if (!is_spent(use)) continue;
    if (const Outcome asked = ask_about_rivals(use); !asked) return tl::unexpected(asked.error());
    if (order.has_won(use) && is_beaten(order, use.nonce))
      order.outcome = kUnsettled;  // as the file now says
  }
  const auto noted = order.confirmed();
  // One that is replaced may have lost to another of them, which nodes have forgotten.
  const auto is_replaced = [&](const RawTx& payment) { return states[payment.id()] == "replaced"; };
  if (std::ranges::all_of(order.newest().spends(), is_replaced)) return save(kReplaced, order.payment());
  const bool is_undone = terms_.chained && !terms_.nonces.is_stale && !is_spent(order.newest());  // by a fork
  if (noted && (is_undone || is_replaced(*noted))) return save(kUnsettled, *noted);
  if (noted && terms_.chained && !is_spent(order.newest()))
    return tl::make_unexpected(
        "ledger-behind: the payment was confirmed, but a ledger that may be old has its nonce unspent.");
  if (!noted || order.outcome != kConfirmed) return states;
  const auto was_undone = backend_.was_undone(*noted);
  if (!was_undone) return tl::unexpected(was_undone.error().message);
  return *was_undone ? save(kUnsettled, *noted) : states;
}

Outcome LedgerView::readmit_replacement(WalletOrder& order) {
  NonceUse& use = order.attempts.back();
  if (!is_spent(use) || !is_holder(use)) return {};
  for (const RawTx& refused : use.refused_replacements) {
    if (use.has(refused.id().hex())) continue;
    const auto state = backend_.state_of(refused.id());
    if (!state) return tl::unexpected(state.error().message);
    if (*state != "confirmed") continue;
    return check_right_to_note(order, WalletLine::Kind::kConfirmed, refused).and_then([&] {
      use.replacement = refused;
      return wallet_.add(replacement_line(refused));
    });
  }
  return {};
}

Outcome LedgerView::ask_about_rivals(const NonceUse& use) {
  for (WalletOrder& other : book_.orders) {
    if (other.id == use.order || std::ranges::count(other.attempts, use.nonce, &NonceUse::nonce) == 0)
      continue;
    for (const RawTx& payment : other.payments()) {
      if (payment.header().conflict_key != use.nonce) continue;
      const auto state = backend_.state_of(payment.id());
      if (!state) return tl::unexpected(state.error().message);
      if (*state == "confirmed") return save_outcome(other, WalletLine::Kind::kConfirmed, payment);
    }
  }
  return {};
}

Outcome LedgerView::check_may_win() const {
  if (!terms_.may_be_old()) return {};
  return tl::make_unexpected(
      "ledger-behind: it is sent, but a ledger that may be old can't say whether a block has taken the "
      "payment or its bump.");
}

// An old one may be on a lost branch. So it overrules no outcome, and names no winner among rivals.
Outcome LedgerView::check_right_to_note(const WalletOrder& order, WalletLine::Kind outcome,
                                        const RawTx& payment) const {
  using enum WalletLine::Kind;
  std::size_t versions = 0;
  for (const WalletOrder& each : book_.orders) {
    for (const NonceUse& use : each.attempts) {
      if (use.nonce == payment.header().conflict_key)
        versions += use.spends().size() + use.refused_replacements.size();
    }
  }
  // On any branch, a live payment with no rival is at worst on its way.
  const bool is_plain =
      versions == 1 && payment.id() == order.payment().id() && payment.header().expiry > terms_.minute;
  const bool is_weighty =
      order.outcome == kConfirmed || (outcome == kConfirmed && (order.outcome == kReplaced || !is_plain));
  if (!is_weighty) return {};
  if (!terms_.may_be_old() && (outcome != kConfirmed || backend_.is_firmly(payment, "confirmed"))) return {};
  return tl::make_unexpected(
      "ledger-behind: a ledger that may be old can't say what has become of the payment.");
}

Outcome LedgerView::save_outcome(WalletOrder& order, WalletLine::Kind outcome, const RawTx& payment) {
  if (order.outcome == outcome && order.outcome_of == payment.id().hex()) return {};
  if (Outcome allowed = check_right_to_note(order, outcome, payment); !allowed) return allowed;
  order.outcome = outcome;
  order.outcome_of = payment.id().hex();
  return wallet_.add(note_line(outcome, payment));
}

Outcome LedgerView::forget_undone_outcomes() {
  if (!terms_.chained || terms_.nonces.is_stale) return {};
  for (WalletOrder& order : book_.orders) {
    if (order.outcome == WalletLine::Kind::kUnsettled || !is_open(order.newest())) continue;
    if (Outcome saved = save_outcome(order, WalletLine::Kind::kUnsettled, order.payment()); !saved)
      return saved;
  }
  return {};
}

Outcome LedgerView::save_confirmations(std::string_view but_order) {
  if (terms_.may_be_old()) return {};
  std::string lines;
  for (const WalletOrder& order : book_.orders | std::views::reverse) {
    const NonceUse& use = order.newest();
    const bool is_wanted = (order.is_named() || !order.reported) && order.id != but_order &&
                           order.outcome == WalletLine::Kind::kUnsettled && !use.is_cancelled();
    if (!is_wanted || !is_spent(use) || !is_holder(use)) continue;
    const std::vector<RawTx> spends = use.spends();
    const auto confirmed =
        std::ranges::find_if(spends, [&](const RawTx& each) { return backend_.is_plainly_confirmed(each); });
    if (confirmed == spends.end()) break;  // older ones are even less likely to be known
    lines += note_line(WalletLine::Kind::kConfirmed, *confirmed);
  }
  return lines.empty() ? Outcome() : wallet_.add(lines);
}

Outcome LedgerView::check_acceptable(const Payment& payment) {
  const Coins least =
      Coins{terms_.fees.at("min_fee").to_number<std::uint64_t>()} * (layout::kMinSize + payment.memo.size());
  if (payment.fee < least)
    return tl::unexpected(fmt::format("fee-too-low: This payment needs a fee of {}.", least));
  const ExpiryRange range = ExpiryRange::from_wallet(terms_.minute);
  if (const std::int64_t expiry = payment.expiry - terms_.minutes_ahead;
      expiry < range.earliest || expiry > range.latest)
    return tl::make_unexpected("the gateways' time is far from this machine's. Check the clock.");
  return terms_.chained ? check_funds(payment) : Outcome();
}

Coins LedgerView::open_cost(std::uint64_t first, std::uint64_t end) const {
  Coins sum = 0;
  for (const auto& [nonce, use] : book_.holders) {
    if (is_open(use) && use.payment && nonce >= std::max(first, funds_.nonces.next_nonce) && nonce < end)
      sum += std::max(Terms::of(*use.payment).cost, Terms::of(use.spends().back()).cost);
  }
  return sum;
}

bool LedgerView::covers(const Payment& payment) const {
  const Coins replaced = open_cost(payment.nonce, payment.nonce + 1);
  const Coins others = open_cost(0, UINT64_MAX) - replaced;
  const Coins cost = Coins{payment.amount} + payment.fee;
  const auto balance = funds_.account.at("balance").to_number<std::uint64_t>();
  const boost::json::value* available = funds_.account.as_object().if_contains("available");
  const Coins spare = replaced + (available != nullptr ? available->to_number<std::uint64_t>() : balance);
  return cost <= replaced ? cost <= balance : cost <= spare && cost + others <= balance;
}

// The user may have seen the money come in a block that is still on its way here, so it waits for that.
Outcome LedgerView::check_funds(const Payment& payment) {
  for (std::chrono::seconds waited{}; !covers(payment) && !funds_.may_be_old() && waited < kBlockLag;
       waited += kRetryPause) {
    std::this_thread::sleep_for(kRetryPause);
    const auto newer = backend_.terms(payer_);
    if (!newer) return tl::unexpected(newer.error());
    funds_ = *newer;
  }
  if (covers(payment)) return {};
  return tl::unexpected(fmt::format(
      "{} The balance is said to be {}. With its fee this needs {}, besides the payments that are open.",
      funds_.may_be_old() ? kLedgerBehind : "unfunded: the wallet can't afford it.",
      text(funds_.account.at("balance")), Coins{payment.amount} + payment.fee));
}

const WalletOrder* LedgerView::underpriced(std::uint64_t nonce) const {
  const auto min_fee = terms_.fees.at("min_fee").to_number<std::uint64_t>();
  for (const auto& [earlier, use] : book_.holders) {
    const bool is_missing = terms_.chained && earlier >= terms_.nonces.pending_nonce && earlier < nonce;
    if (!is_missing || !use.payment || !is_open(use) || use.replacement || use.given_up) continue;
    const WalletOrder* order = book_.find(use.order);
    if (!order->reported && !order->printed && fee_of(*use.payment) / use.payment->size() < min_fee)
      return order;
  }
  return nullptr;
}

Outcome LedgerView::clear_the_way(std::uint64_t nonce) const {
  if (!terms_.chained) return {};
  const std::uint64_t pending = terms_.nonces.pending_nonce;
  for (const auto& [earlier, use] : book_.holders) {
    if (earlier >= std::min(nonce, pending) || !is_open(use) || use.wanted().empty()) continue;
    // A gateway's `pending_nonce` is only its word. The user's own node takes on what it is given.
    if (!backend_.is_trusted() && book_.find(use.order)->reported) continue;
    if (Outcome filled = fill(earlier); !filled) return filled;
  }
  for (std::uint64_t earlier = pending; earlier < nonce; ++earlier) {
    if (Outcome filled = fill(earlier); !filled) return filled;
  }
  return {};
}

Outcome LedgerView::fill(std::uint64_t nonce) const {
  const auto found = book_.holders.find(nonce);
  const auto has_ended = [&] {
    return tl::unexpected(fmt::format(
        "the wallet has no live payment with nonce {}, and no later one can be confirmed before that nonce "
        "is "
        "spent. It can use a nonce again {} minutes after its expiry, at a node that is `watching`.",
        nonce, kLateBlocks));
  };
  if (found == book_.holders.end() || !is_open(found->second) || found->second.wanted().empty())
    return has_ended();
  const NonceUse& use = found->second;
  const std::string id = use.wanted().front().id().hex();
  if (!book_.find(use.order)->reported)
    fmt::print(stderr, "First sending the unfinished payment {} again.\n", id);
  const auto sent = send_again(use);
  // This machine's clock may be slow.
  if (sent && (sent->state == "expired" || sent->state == "unknown") && nonce >= terms_.nonces.pending_nonce)
    return has_ended();
  if (sent) return {};
  if (sent.error().error.status == 409) {  // somebody else's payment may fill the gap
    if (const auto now = backend_.terms(payer_); now && now->nonces.pending_nonce > nonce) return {};
  }
  return tl::unexpected(
      fmt::format("{}\nThat was the answer to the earlier payment {}. No later one can "
                  "be confirmed until the node takes it, or it has expired.",
                  sent.error().error.message, id));
}

tl::expected<LedgerView::Sent, Unsent> LedgerView::send(const RawTx& payment, Submission kind,
                                                        bool is_new) const {
  const auto state_if_any = [&] { return backend_.state_of(payment.id()).value_or("unknown"); };
  if (!is_new && !backend_.is_trusted()) {
    if (const std::string state = state_if_any(); state != "unknown") return Sent{payment, state};
  }
  if (auto unsent = backend_.submit(payment, kind)) {
    // That is not final from a ledger below the one that showed the money, as behind a proxy.
    if (is_new && unsent->error.code == "unfunded" &&
        unsent->error.height.value_or(UINT64_MAX) < funds_.account.at("height").to_number<std::uint64_t>())
      unsent->error.message = unsent->may_travel ? "ledger-behind: the ledger may be old." : kLedgerBehind;
    const bool may_have_spent_its_nonce = unsent->error.status == 409 && (unsent->may_travel || !is_new);
    const std::string state = may_have_spent_its_nonce ? state_if_any() : "";
    if (state == "confirmed" || state == "replaced") return Sent{payment, state};
    return tl::unexpected(*unsent);
  }
  if (!backend_.is_trusted()) return Sent{payment, "seen"};
  const auto state = backend_.state_of(payment.id());
  if (!state) return tl::unexpected(Unsent{state.error(), true});
  return Sent{payment, *state};
}

tl::expected<LedgerView::Sent, Unsent> LedgerView::send_again(const NonceUse& use) const {
  std::optional<Unsent> first;
  for (const RawTx& payment : use.wanted()) {
    if (first && payment.header().expiry <= terms_.minute) break;
    auto sent =
        send(payment, payment.id() == use.payment->id() ? Submission::kNew : Submission::kReplace, false);
    if (sent) return sent;
    if (!first) first = sent.error();
  }
  return tl::unexpected(first.value());
}

}  // namespace larkspur
