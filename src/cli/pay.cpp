// `larkspur wallet pay`. docs/shops-and-wallets/orders.md has the rules, which clients/ shares.
//
// A command first finds the order that it means. It sends that order's payment again, or reports how it
// ended. It signs only for a new order, for one that the chain shows to have expired unpaid, or for one that
// the user gives up. It is paid only if its payment was seen to be confirmed: anything may have spent a
// nonce.
#include <fmt/format.h>

#include <thread>

#include "cli/ledger_view.hpp"
#include "cli/order_choice.hpp"
#include "cli/replace.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestWait = 30s;  // by then the network has promised it to everyone

tl::unexpected<std::string> unfinished(std::string_view why, const RawTx& payment) {
  return tl::unexpected(
      fmt::format("{}\nThe payment may still be made, so don't pay in any other way. Run the same command "
                  "again: it finishes this payment, and never pays twice. Its id is {}",
                  why, payment.id().hex()));
}

// One run of the command.
class Paying {
 public:
  Paying(const CommandContext& context, WalletBackend& backend, const PayRequest& request,
         const SigningKey& key, LockedWallet& wallet, const PaymentTerms& terms)
      : context_(context),
        backend_(backend),
        request_(request),
        key_(key),
        wallet_(wallet),
        ledger_(backend, wallet, key.public_key(), terms) {}

  Outcome run() {
    if (const Outcome asked = ledger_.readmit_travelled(refused_for(request_, ledger_.book())); !asked)
      return signed_nothing(asked.error());
    if (const Outcome saved = ledger_.forget_undone_outcomes(); !saved) return signed_nothing(saved.error());
    const auto meant = choose_order(request_, ledger_, backend_);
    if (!meant) return signed_nothing(meant.error());
    if (*meant == nullptr && !request_.was_paid.empty()) return not_its_payment();
    if (*meant == nullptr) return pay_anew();
    order_ = **meant;
    resumed_ = true;
    return request_.was_paid.empty() ? resume() : take_payees_word();
  }

 private:
  static Outcome signed_nothing(const std::string& why) {
    return tl::unexpected(why + "\nThis command has signed nothing.");
  }

  static Outcome not_its_payment() { return signed_nothing("--was-paid names no payment of this order."); }

  Outcome take_payees_word() {
    std::vector<RawTx> payments = order_->payments();
    std::ranges::copy(order_->newest().refused_replacements, std::back_inserter(payments));
    const auto named = std::ranges::find(payments, TxId::parse(request_.was_paid).value(), &RawTx::id);
    if (named == payments.end() || !have_same_terms(*named, order_->payment())) return not_its_payment();
    if (const auto states = ledger_.update_outcome(*order_); !states) return signed_nothing(states.error());
    if (order_->confirmed()) return look_back();
    if (!ledger_.may_be_forgotten(*order_) || ledger_.is_beaten(*order_, named->header().conflict_key))
      return signed_nothing("that payment is not in doubt, or is known not to have paid its order.");
    if (std::ranges::count(order_->payments(), named->id(), &RawTx::id) == 0) {
      if (Outcome saved = wallet_.add(replacement_line(*named)); !saved) return saved;
    }
    return ledger_.save_outcome(*order_, WalletLine::Kind::kWasPaid, *named).and_then([&] {
      return report(*named, "the payee has got it", false);
    });
  }

  // No refusal is final now, since an earlier try may have got through.
  Outcome resume() {
    const NonceUse& use = order_->newest();
    const bool is_open = ledger_.is_open(use);
    // The user's own node has the last word on whether it is too late.
    const bool is_offered =
        backend_.is_trusted() && !order_->reported && ledger_.is_holder(use) && !ledger_.is_dead(use);
    if (use.is_cancelled() || use.given_up || !(is_open || is_offered)) return look_back();
    const std::uint64_t fee = fee_of(use.spends().back());
    if (is_open)
      fmt::print(stderr, "Finishing the same payment of an earlier command, and making no new one.\n");
    if (is_open && request_.fee.exactly.value_or(fee) != fee)
      fmt::print(stderr, "Its fee stays {}, since it is signed.\n", fee);
    const auto sent = ledger_.send_again(use);
    if (is_open && !sent) return unfinished(sent.error().error.message, use.spends().back());
    if (!is_open || !sent->is_on_its_way()) return look_back();
    Outcome clear = ledger_.clear_the_way(use.nonce);
    if (clear && use.replacement) clear = ledger_.check_may_win();
    return clear ? report(*sent) : unfinished(clear.error(), sent->payment);
  }

  // The order has nothing to send.
  Outcome look_back() {
    const NonceUse& use = order_->newest();
    const RawTx newest = use.is_cancelled() ? order_->payment() : use.spends().back();
    const auto states = ledger_.update_outcome(*order_);
    if (!states) return unfinished(states.error(), newest);
    if (order_->is_cancelled()) return cancelled();
    if (const auto paid = order_->confirmed()) return report({*paid, "confirmed"});
    if (ledger_.is_dead(use)) return revive();
    if (use.given_up) return pay_anew();
    const std::string& state = states->at(newest.id());
    if (state == "replaced" && order_->outcome == WalletLine::Kind::kReplaced)
      return in_doubt(
          "not paid, as far as the node knows: the chain has spent the payment's nonce otherwise. But that "
          "may have been an earlier attempt, and a reorganisation could still confirm it.");
    if (ledger_.is_spent(use) && (state == "seen" || state == "relaying") && !ledger_.is_over(use))
      return unfinished("the payment's nonce is said to be spent, and it is not yet known on what.", newest);
    if (ledger_.is_spent(use))
      return in_doubt(
          "it is unknown whether this was paid: the chain has spent the payment's nonce, but the node can't "
          "say on what.");
    if (ledger_.may_give_up(use))
      return in_doubt("the payment has expired, and this node has no chain to say whether it was made.");
    if (use.is_cancelled())
      return unfinished(
          "a cancellation was signed, but is not confirmed. `larkspur wallet cancel` finishes that.", newest);
    return report({newest, "expired"});
  }

  // It has expired unpaid. With the same nonce, no branch can confirm two attempts, whatever the clocks say.
  Outcome revive() {
    const NonceUse& use = order_->newest();
    if (const Outcome dead = ledger_.check_clock(use); !dead) return signed_nothing(dead.error());
    if (use.is_cancelled()) {
      return ledger_.save_outcome(*order_, WalletLine::Kind::kWithdrawn, order_->payment()).and_then([&] {
        return cancelled();
      });
    }
    const std::uint64_t nonce = choose_nonce(ledger_.book().holders, terms_.nonces);
    const auto keeps_its_nonce = [&](const NonceUse& each) { return each.given_up || each.nonce == nonce; };
    if (std::ranges::all_of(order_->attempts, keeps_its_nonce)) return pay_anew();
    return in_doubt(
        "the payment has expired by this machine's clock, and a new one would have another nonce. "
        "So the wallet can't be sure that the chain will never confirm both.");
  }

  // It stays so. Without an id, giving it up makes a new order.
  Outcome cancelled() {
    if (request_.order.empty() && is_giving_up()) return in_doubt("not paid: it was cancelled.");
    return signed_nothing(
        fmt::format("not paid: payment {} was cancelled. To pay after all, give a new --order.",
                    order_->payment().id().hex()));
  }

  // What the payee said of an older attempt says nothing of a newer one.
  bool is_giving_up() const {
    const NonceUse& use = order_->newest();
    return !request_.give_up.empty() && !use.given_up && use.has(TxId::parse(request_.give_up).value().hex());
  }

  // The payment is said to have ended, but it may have been made.
  Outcome in_doubt(std::string_view why) {
    const RawTx payment = order_->payment();
    const auto has_ended = [&](const NonceUse& use) { return use.given_up || ledger_.may_give_up(use); };
    if (!std::ranges::all_of(order_->attempts, has_ended)) {
      const std::string more = fmt::format(
          " That is only a gateway's word, so it can't be given up until {} minutes after its expiry.",
          kLateBlocks);
      return unfinished(std::string(why) + (backend_.is_trusted() ? "" : more), payment);
    }
    if (!is_giving_up()) {
      return tl::unexpected(fmt::format(
          "{}\nAsk the payee. {}To make a new payment all the same, add --give-up {}", why,
          ledger_.may_be_forgotten(*order_) ? "If it was paid, add --was-paid and the id that the payee has. "
                                            : "",
          payment.id().hex()));
    }
    if (Outcome saved = wallet_.add(note_line(WalletLine::Kind::kGivenUp, payment)); !saved) return saved;
    if (order_->newest().is_cancelled() && !request_.order.empty()) return cancelled();
    if (order_->newest().is_cancelled()) order_.reset();
    return pay_anew();
  }

  Outcome pay_anew() {
    resumed_ = false;
    const std::uint64_t nonce = choose_nonce(ledger_.book().holders, terms_.nonces);
    for (const auto& [used, use] : ledger_.book().holders) {
      if (used > nonce || !ledger_.is_dead(use)) continue;
      if (const Outcome dead = ledger_.check_clock(use); !dead) return signed_nothing(dead.error());
    }
    const auto fee = request_.fee.choose(terms_.fees, layout::kMinSize + request_.memo.size());
    if (!fee) return signed_nothing(fee.error());
    Payment payment{.network = terms_.nonces.network,
                    .payee = load<PublicKey>(from_hex(request_.payee).value(), 0),
                    .amount = request_.amount,
                    .fee = *fee,
                    .nonce = nonce,
                    .expiry = terms_.minute + request_.expires_in,
                    .memo = {request_.memo.begin(), request_.memo.end()}};
    if (const Outcome fit = ledger_.check_acceptable(payment); !fit) return signed_nothing(fit.error());
    if (const WalletOrder* cheap = ledger_.underpriced(nonce); cheap != nullptr && may_bump(*cheap))
      return start_again_after_bump(*cheap);
    if (const Outcome clear = ledger_.clear_the_way(nonce); !clear) return signed_nothing(clear.error());
    payment.expiry = read_clocks().minute + request_.expires_in;
    return sign_and_submit(payment);
  }

  // Not against the fee flags of either command.
  bool may_bump(const WalletOrder& earlier) const {
    return !request_.fee.exactly && earlier.call && earlier.call->fees == call_of(request_).fees;
  }

  Outcome start_again_after_bump(const WalletOrder& earlier) {
    const auto terms =
        bump_on_the_way(backend_, {earlier.payment().id().hex(), request_.fee}, key_, wallet_, terms_)
            .and_then([&] { return backend_.terms(key_.public_key()); });
    if (!terms) return tl::unexpected(terms.error() + "\nNothing was signed for this order.");
    return Paying(context_, backend_, request_, key_, wallet_, *terms).run();
  }

  // Signs it again only if the least fee rose or the nonce is taken, and the node has surely not kept it.
  Outcome sign_and_submit(Payment& payment) {
    OrderCall call = call_of(request_);
    call.again |= order_ && (!order_->call || order_->call->again);
    for (int attempt = 1;; ++attempt) {
      const RawTx raw = key_.sign(payment);
      const Outcome saved = wallet_.add(order_line(raw, order_id(), call));
      if (!saved) return unfinished(saved.error(), raw);
      const auto sent = ledger_.send(raw, Submission::kNew, true);
      if (sent) return report(*sent);
      const ApiError& error = sent.error().error;
      if (sent.error().may_travel) return unfinished(error.message, raw);
      const Outcome closed = wallet_.add(note_line(WalletLine::Kind::kFree, raw));
      if (!closed) return unfinished(error.message + "\n" + closed.error(), raw);
      if (error.status == 409 && !terms_.chained && !order_) {
        // Without a chain, `pending_nonce` stops at the first payment that has expired.
        payment.nonce = choose_nonce(ledger_.book().holders, {.next_nonce = payment.nonce + 1});
        continue;
      }
      if (!error.min_fee || request_.fee.exactly || attempt >= kSubmitAttempts) return refused(error, raw);
      const auto raised = request_.fee.choose(terms_.fees, raw.size(), *error.min_fee * raw.size());
      if (!raised) return tl::unexpected(raised.error());
      payment.fee = *raised;
    }
  }

  static Outcome refused(const ApiError& error, const RawTx& raw) {
    const std::string advice =
        error.min_fee ? fmt::format(" This payment needs a fee of {}.", *error.min_fee * raw.size())
        : error.code == "proxy-down"     ? " Nothing was paid. Start the proxy, and pay again."
        : error.code == "first-hop-away" ? " Nothing was paid."
        : error.code == "ledger-behind" ? " Nothing was paid. Pay again once the node has the chain's blocks."
                                        : "";
    return tl::unexpected(error.message + advice);
  }

  // Empty if its first payment is to name it.
  const std::string& order_id() const { return order_ ? order_->id : request_.order; }

  Outcome report(const LedgerView::Sent& sent) {
    if (sent.state == "confirmed") return report(sent.payment, "the chain has confirmed it", false);
    if (!sent.is_on_its_way()) return ended_unpaid(sent);
    return report(sent.payment, backend_.is_trusted() ? "the node has it safe" : "it is out on the network",
                  true);
  }

  static Outcome ended_unpaid(const LedgerView::Sent& sent) {
    if (sent.state == "replaced")
      return unfinished(
          "not paid: the chain has spent the payment's nonce otherwise. But a reorganisation could still "
          "confirm it.",
          sent.payment);
    if (sent.state == "unknown")
      return unfinished("the node took the payment, but can't say what has become of it.", sent.payment);
    return unfinished(fmt::format("the payment has expired. A node that is `watching` can tell {} minutes "
                                  "after its expiry whether it was made.",
                                  kLateBlocks),
                      sent.payment);
  }

  // The file is told last. If the command dies in between, the next one reports the same payment again.
  Outcome report(const RawTx& payment, std::string_view where, bool in_flight) {
    const std::string id = payment.id().hex();
    // Before any wait, since someone who sees no id may give up and pay in another way.
    show(context_,
         {{"id", id},
          {"order", order_id().empty() ? id : order_id()},
          {"network", name(terms_.nonces.network)},
          {"amount", amount_of(payment)},
          {"fee", fee_of(payment)},
          {"nonce", payment.header().conflict_key},
          {"resumed", resumed_}},
         fmt::format("Paid {} with a fee of {} on network {}; {}. Its id is\n{}", amount_of(payment),
                     fee_of(payment), name(terms_.nonces.network), where, id));
    if (std::ferror(stdout) != 0) return unfinished("cannot print the result", payment);
    if (Outcome seen = request_.wait && in_flight ? wait_until_seen(payment) : Outcome(); !seen) return seen;
    if (const Outcome saved = ledger_.save_confirmations(order_id()); !saved)
      return unfinished(saved.error(), payment);
    return mark_reported(payment);
  }

  // The exit status agrees with the file. Or the next command would take a retry for a new order, or the
  // reverse. A kill during a sync would part them, so without an id that sync only says that the end is near.
  Outcome mark_reported(const RawTx& payment) {
    const bool has_id = !request_.order.empty();
    const Outcome marked =
        (has_id ? Outcome() : wallet_.add(note_line(WalletLine::Kind::kPrinted, payment))).and_then([&] {
          return wallet_.add(note_line(WalletLine::Kind::kReported, payment), has_id);
        });
    if (marked) return {};
    const OrderBook book = OrderBook::read(wallet_.lines_after_failure(), terms_.nonces.network);
    const WalletOrder* order = book.find(order_id().empty() ? payment.id().hex() : order_id());
    if (order != nullptr && !order->reported) return unfinished(marked.error(), payment);
    fmt::print(stderr, "{}\n", marked.error());
    return {};
  }

  Outcome wait_until_seen(const RawTx& payment) {
    if (!context_.json)
      fmt::print(stderr, "Waiting until it reaches a peer. If you stop waiting, don't pay again.\n");
    for (const Time end = monotonic_time() + kLongestWait; monotonic_time() < end;
         std::this_thread::sleep_for(50ms)) {
      const std::string state = backend_.state_of(payment.id()).value_or("");
      if (state == "replaced") return ended_unpaid({payment, state});
      if (state != "seen" && state != "confirmed") continue;
      if (!context_.json) fmt::print(stderr, "It has reached a peer, and it is in the pool.\n");
      return {};
    }
    return unfinished("it has reached no peer yet, as far as the wallet can tell" + backend_.why_held_up(),
                      payment);
  }

  const CommandContext& context_;
  WalletBackend& backend_;
  const PayRequest& request_;
  const SigningKey& key_;
  LockedWallet& wallet_;
  LedgerView ledger_;
  const PaymentTerms& terms_ = ledger_.terms();
  std::optional<WalletOrder> order_;  // unless it is new
  bool resumed_ = false;
};

}  // namespace

Outcome pay(const CommandContext& context, WalletBackend& backend, const PayRequest& request) {
  const auto key = read_wallet(context.wallet);
  if (!key) return tl::unexpected(key.error());
  auto wallet = LockedWallet::open(context.wallet);
  if (!wallet) return tl::unexpected(wallet.error());
  for (const std::size_t number : wallet->cut_short()) {
    fmt::print(stderr, "Passing over line {} of {}, which was cut short, as by a crash. You may delete it.\n",
               number, context.wallet);
  }
  const auto terms = backend.terms(key->public_key());
  if (!terms) return tl::unexpected(terms.error());
  return Paying(context, backend, request, *key, *wallet, *terms).run();
}

}  // namespace larkspur
