#include "cli/ledger_view.hpp"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>
#include <thread>

#include "link/clock.hpp"

namespace larkspur {
namespace {

constexpr std::chrono::seconds kBlockLag{5};  // that a block may take to reach a node which is `watching`
constexpr const char* kLedgerBehind =
    "ledger-behind: the ledger may be old. Try again once it has caught up.";

}  // namespace

bool Sent::is_on_its_way() const {
  return (report.state == "relaying" || report.state == "seen") &&
         payment.header().expiry > read_clocks().minute;
}

boost::json::object receipt(const WalletOrder& order, const Sent& sent) {
  const RawTx& payment = sent.payment;
  std::vector<std::string> versions{payment.id().hex()};
  for (const NonceUse& use : order.attempts) {
    for (const RawTx& rival : use.given_up || sent.report.is_final ? std::vector<RawTx>() : use.spends()) {
      if (have_same_terms(rival, order.payment()) && std::ranges::count(versions, rival.id().hex()) == 0)
        versions.push_back(rival.id().hex());
    }
  }
  boost::json::object document{{"id", payment.id().hex()},
                               {"order", order.id},
                               {"state", sent.report.state},
                               {"amount", amount_of(payment)},
                               {"fee", fee_of(payment)},
                               {"nonce", payment.header().conflict_key},
                               {"versions", boost::json::value_from(versions)},
                               {"final", sent.report.is_final}};
  if (!sent.report.reported_by.empty())
    document["reported_by"] = boost::json::value_from(sent.report.reported_by);
  return document;
}

Outcome with_ledger(const CommandContext& context, WalletBackend& backend,
                    const std::function<Outcome(const SigningKey&, LedgerView&)>& work) {
  const auto key = read_wallet(context.wallet);
  if (!key) return tl::unexpected(key.error());
  auto wallet = LockedWallet::open(context.wallet);
  if (!wallet) return tl::unexpected(wallet.error());
  for (const std::size_t number : wallet->cut_short()) {
    fmt::print(stderr, "Passing over line {} of {}, which was cut short, as by a crash. You may delete it.\n",
               number, context.wallet);
  }
  return backend.terms(key->public_key()).and_then([&](const PaymentTerms& terms) {
    LedgerView ledger(backend, *wallet, key->public_key(), terms);
    return work(*key, ledger);
  });
}

LedgerView::LedgerView(WalletBackend& backend, LockedWallet& wallet, const PublicKey& payer,
                       PaymentTerms terms)
    : backend_(backend),
      wallet_(wallet),
      payer_(payer),
      terms_(std::move(terms)),
      lines_(parse_lines(wallet.lines())),
      book_(OrderBook::read(lines_, terms_.nonces.network)) {}

Outcome LedgerView::refresh() {
  return backend_.terms(payer_).map([&](const PaymentTerms& terms) { funds_ = terms_ = terms; });
}

Outcome LedgerView::add(const std::string& lines) {
  if (lines.empty()) return {};
  return wallet_.add(lines).map([&] {
    std::ranges::move(parse_lines(lines), std::back_inserter(lines_));
    book_ = OrderBook::read(lines_, terms_.nonces.network);
  });
}

bool LedgerView::is_holder(const NonceUse& use) const {
  const auto holder = book_.holders.find(use.nonce);
  return use.payment && holder != book_.holders.end() && holder->second.has(use.payment->id().hex());
}

bool LedgerView::may_give_up(const NonceUse& use) const {
  if (terms_.chained && !is_spent(use)) return is_dead(use);
  return backend_.is_trusted() ? is_spent(use) || use.expiry <= terms_.minute : is_over(use);
}

Outcome LedgerView::check_clock(const NonceUse& dead) const {
  for (const RawTx& payment : dead.spends()) {
    const auto state = backend_.look_up(payment.id()).map([](const Report& said) { return said.state; });
    if (!state) return tl::unexpected(state.error().message);
    if (*state == "unknown" || *state == "expired" || *state == "replaced") continue;
    return tl::unexpected(fmt::format(
        "payment {} has expired by this machine's clock, but the node says that it is {}. Check the clocks.",
        payment.id().hex(), *state));
  }
  return {};
}

Outcome LedgerView::check_may_win() const {
  if (!terms_.may_be_old()) return {};
  return tl::make_unexpected(
      "ledger-behind: it is sent, but a ledger that may be old can't say whether a block has taken the "
      "payment or its bump.");
}

Outcome LedgerView::check_acceptable(const Payment& payment) {
  const Coins least =
      Coins{terms_.fees.at("min_fee").to_number<std::uint64_t>()} * (layout::kMinSize + payment.memo.size());
  if (payment.fee < least)
    return tl::unexpected(fmt::format("fee-too-low: This payment needs a fee of {}.", least));
  if (payment.fee > UINT64_MAX - payment.amount)
    return tl::make_unexpected("malformed: the amount and the fee together do not fit in 64 bits.");
  const ExpiryRange range = ExpiryRange::from_wallet(terms_.minute);
  if (const std::int64_t expiry = payment.expiry - terms_.minutes_ahead;
      expiry < range.earliest || expiry > range.latest)
    return tl::make_unexpected("bad-expiry: the network's time is far from this machine's. Check the clock.");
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
  return tl::unexpected(
      fmt::format("{} The balance at height {} is said to be {}. With its fee this needs {}, besides the "
                  "payments that are open.",
                  funds_.may_be_old() ? kLedgerBehind : "unfunded: the wallet can't afford it.",
                  text(funds_.account.at("height")), text(funds_.account.at("balance")),
                  Coins{payment.amount} + payment.fee));
}

bool LedgerView::needs_bump(const WalletOrder& order) const {
  const NonceUse& use = order.newest();
  return is_open(use) && !order.finished && !use.replacement && !use.given_up &&
         fee_of(order.payment()) / order.payment().size() <
             terms_.fees.at("min_fee").to_number<std::uint64_t>();
}

const WalletOrder* LedgerView::underpriced(std::uint64_t nonce) const {
  for (const auto& [earlier, use] : book_.holders) {
    const bool is_missing = terms_.chained && earlier >= terms_.nonces.pending_nonce && earlier < nonce;
    if (is_missing && use.payment && needs_bump(*book_.find(use.order))) return book_.find(use.order);
  }
  return nullptr;
}

Outcome LedgerView::clear_the_way(std::uint64_t nonce) const {
  if (!terms_.chained) return {};
  const std::uint64_t pending = terms_.nonces.pending_nonce;
  for (const auto& [earlier, use] : book_.holders) {
    if (earlier >= std::min(nonce, pending) || !is_open(use) || use.wanted().empty()) continue;
    // A gateway's `pending_nonce` is only its word. The user's own node takes on what it is given.
    if (!backend_.is_trusted() && book_.find(use.order)->finished) continue;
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
  if (!book_.find(use.order)->finished)
    fmt::print(stderr, "First sending the unfinished payment {} again.\n", id);
  const auto sent = send_again(use);
  // This machine's clock may be slow.
  if (sent && (sent->report.state == "expired" || sent->report.state == "unknown") &&
      nonce >= terms_.nonces.pending_nonce)
    return has_ended();
  if (sent) return {};
  if (sent.error().status == 409) {  // somebody else's payment may fill the gap
    if (const auto now = backend_.terms(payer_); now && now->nonces.pending_nonce > nonce) return {};
  }
  return tl::unexpected(
      fmt::format("{}\nThat was the answer to the earlier payment {}. No later one can "
                  "be confirmed until the node takes it, or it has expired.",
                  sent.error().message, id));
}

tl::expected<Sent, ApiError> LedgerView::send(const RawTx& payment, Submission kind, bool is_new) const {
  const auto word_if_any = [&] { return backend_.look_up(payment.id()).value_or(Report()); };
  if (!is_new && !backend_.is_trusted()) {
    if (const Report said = word_if_any(); said.state != "unknown") return Sent{payment, said};
  }
  auto taken = backend_.submit(payment, kind);
  if (taken) return Sent{payment, *taken};
  ApiError& error = taken.error();
  // That says nothing from a ledger below the one that showed the money, as behind a proxy.
  if (error.code == "unfunded" &&
      error.height.value_or(UINT64_MAX) < funds_.account.at("height").to_number<std::uint64_t>())
    error.message = kLedgerBehind;
  const Report said = error.status == 409 ? word_if_any() : Report();  // it may have spent the nonce itself
  if (said.state == "confirmed" || said.state == "replaced") return Sent{payment, said};
  return tl::unexpected(error);
}

tl::expected<Sent, ApiError> LedgerView::send_again(const NonceUse& use) const {
  std::optional<ApiError> first;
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
