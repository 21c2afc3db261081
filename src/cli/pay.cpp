// `larkspur wallet pay`. docs/shops-and-wallets/orders.md has the rules, which clients/ shares.
//
// A command sends its order's payment again, or reports how it ended. It signs only for a new order, for one
// that has expired unpaid, or for one that has lost its nonce in a final block or is given up.
#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "cli/order_fate.hpp"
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

Outcome signed_nothing(const std::string& why) {
  return tl::unexpected(why + "\nThis command has signed nothing.");
}

Outcome ended_unpaid(const Sent& sent) {
  if (sent.report.state == "replaced")
    return unfinished("not paid: the chain has spent the payment's nonce otherwise.", sent.payment);
  if (sent.report.state == "unknown")
    return unfinished("the node can't say what has become of the payment.", sent.payment);
  return unfinished(fmt::format("the payment has expired. A node that is `watching` can tell {} minutes "
                                "after its expiry whether it was made.",
                                kLateBlocks),
                    sent.payment);
}

// One run of the command.
class Paying {
 public:
  Paying(const CommandContext& context, const PayRequest& request, const SigningKey& key, LedgerView& ledger)
      : context_(context), request_(request), key_(key), ledger_(ledger) {}

  Outcome run() {
    const WalletOrder* known = ledger_.book().find(request_.order);
    if (known == nullptr && !request_.was_paid.empty())
      return signed_nothing("--was-paid names no payment of this order.");
    if (known == nullptr) return check_no_unnamed_twin().and_then([&] { return pay_anew(); });
    if (!has_the_terms(known->payment())) {
      return signed_nothing(fmt::format("that --order has another payee, amount or memo. Its payment is {}.",
                                        known->payment().id().hex()));
    }
    if (const auto paid = OrderFate::proven(ledger_.book(), *known)) return report(*paid);
    return request_.was_paid.empty() ? resume() : take_payees_word();
  }

 private:
  // A copy, since each new line changes the book.
  WalletOrder order() const { return *ledger_.book().find(request_.order); }
  PublicKey payee() const { return load<PublicKey>(from_hex(request_.payee).value(), 0); }

  bool has_the_terms(const RawTx& payment) const {
    return amount_of(payment) == request_.amount && payee_of(payment) == payee() &&
           std::ranges::equal(memo_in(payment), Bytes(request_.memo.begin(), request_.memo.end()));
  }

  // An older program left it with no id, so this command may be its retry.
  Outcome check_no_unnamed_twin() const {
    for (const WalletOrder& other : ledger_.book().orders) {
      const NonceUse& use = other.newest();
      const bool is_left = !use.given_up && (use.struck_out ? !ledger_.is_over(use) : !other.finished);
      if (!is_left || !has_the_terms(other.payment())) continue;
      if (const auto first = TxId::parse(other.id); first && other.has(*first)) {
        return signed_nothing(
            "an equal order has no id of yours, and this may be its retry. First finish that one, with "
            "--order " +
            other.id);
      }
    }
    return {};
  }

  Outcome take_payees_word() {
    const std::vector<RawTx> payments = order().payments();
    const TxId id = TxId::parse(request_.was_paid).value();
    const auto named = std::ranges::find(payments, id, &RawTx::id);
    const auto fate = OrderFate::ask(ledger_, order());
    if (!fate) return signed_nothing(fate.error());
    if (fate->is_paid()) return look_back();
    const bool is_own = named != payments.end();
    const auto may_be = is_own ? has_the_terms(*named) && fate->may_be_forgotten(named->header().conflict_key)
                               : fate->may_be_paid_by(id);
    if (!may_be) return signed_nothing(may_be.error());
    if (!*may_be)
      return signed_nothing("that payment is not in doubt, or is known not to have paid its order.");
    return ledger_
        .add(is_own ? note_line(WalletLine::Kind::kWasPaid, *named) : paid_by_line(order().payment(), id))
        .and_then([&] { return look_back(); });
  }

  Outcome resume() {
    const NonceUse use = order().newest();
    if (use.struck_out && !ledger_.book().holders.contains(use.nonce)) {
      if (Outcome saved = ledger_.add(note_line(WalletLine::Kind::kWasSent, order().payment())); !saved)
        return saved;
    }
    if (use.is_cancelled() || use.given_up || !ledger_.is_open(use)) return look_back();
    const std::uint64_t fee = fee_of(use.spends().back());
    if (resumed_)
      fmt::print(stderr, "Finishing the same payment of an earlier command, and making no new one.\n");
    if (request_.fee.exactly.value_or(fee) != fee)
      fmt::print(stderr, "Its fee stays {}, since it is signed. `larkspur wallet bump` raises it.\n", fee);
    const auto sent = ledger_.send_again(use);
    if (!sent) return refused(sent.error());
    if (!sent->is_on_its_way()) return look_back();
    Outcome clear = ledger_.clear_the_way(use.nonce);
    if (clear && use.replacement) clear = ledger_.check_may_win();
    return clear ? report(*sent) : unfinished(clear.error(), sent->payment);
  }

  // No refusal ends it. If the least fee has risen above it before it got out, it is bumped.
  Outcome refused(const ApiError& error) {
    const WalletOrder left = order();
    if (error.code == "fee-too-low" && may_bump(left) && ledger_.refresh() && ledger_.needs_bump(left)) {
      const Outcome bumped = bump(left);
      return bumped ? resume() : unfinished(bumped.error(), left.payment());
    }
    return unfinished(error.message, left.newest().spends().back());
  }

  // The order has nothing to send.
  Outcome look_back() {
    const NonceUse use = order().newest();
    const RawTx newest = use.is_cancelled() ? order().payment() : use.spends().back();
    const auto fate = OrderFate::ask(ledger_, order());
    if (!fate) return unfinished(fate.error(), newest);
    if (const std::optional<Sent>& won = fate->confirmed()) {
      if (fate->is_paid()) return report(*won);
      if (ledger_.book().winner_of(use.nonce) != nullptr) return cancelled();
      return unfinished("it was cancelled, but by a block that is not final.", newest);
    }
    if (const std::optional<TxId>& lacked = fate->paid_by()) return report_word(*lacked);
    if (const Outcome dead = ledger_.is_dead(use) ? ledger_.check_clock(use) : Outcome(); !dead)
      return signed_nothing(dead.error());
    const auto has_ended = [&](const NonceUse& each) { return each.given_up || fate->has_lost(each.nonce); };
    if (std::ranges::all_of(order().attempts, has_ended) || (use.is_cancelled() && ledger_.is_dead(use)))
      return give_up();
    return ledger_.is_dead(use) || use.given_up ? revive() : explain_doubt(*fate, use, newest);
  }

  Outcome explain_doubt(const OrderFate& fate, const NonceUse& use, const RawTx& newest) {
    const Report said = fate.report_of(newest);
    if (ledger_.is_spent(use) && (said.state == "seen" || said.state == "relaying") && !ledger_.is_over(use))
      return unfinished("the payment's nonce is said to be spent, and it is not yet known on what.", newest);
    if (fate.may_be_forgotten(use.nonce))
      return in_doubt("the payment can no longer be made, and it is unknown whether it was.", true);
    if (ledger_.may_give_up(use))
      return in_doubt(
          "not paid by any payment in this file: the chain has spent its nonce otherwise. But a fork may "
          "undo that, or a payment that this file lacks may have paid the order.",
          true);
    if (use.is_cancelled())
      return unfinished(
          "a cancellation was signed, but is not confirmed. `larkspur wallet cancel` finishes that.", newest);
    if (use.expiry <= terms_.minute) return ended_unpaid({newest, {.state = "expired"}});
    if (said.state == "expired") return ended_unpaid({newest, said});
    return unfinished("another payment is said to have the payment's nonce, but nothing proves that.",
                      newest);
  }

  // With the same nonce, no branch can confirm two attempts, whatever the clocks say.
  Outcome revive() {
    const std::uint64_t nonce = choose_nonce(ledger_.book().holders, terms_.nonces);
    const auto keeps_its_nonce = [&](const NonceUse& each) { return each.given_up || each.nonce == nonce; };
    if (std::ranges::all_of(order().attempts, keeps_its_nonce)) return pay_anew();
    return in_doubt(
        "the payment has expired by this machine's clock, and a new one would have another nonce. "
        "So the wallet can't be sure that the chain will never confirm both.");
  }

  Outcome cancelled() const {
    return signed_nothing(
        fmt::format("not paid: payment {} was cancelled. To pay after all, give a new --order.",
                    order().payment().id().hex()));
  }

  // The payment is said to have ended, but it may have been made.
  Outcome in_doubt(std::string_view why, bool may_be_paid = false) {
    std::vector<NonceUse> standing = order().attempts;
    std::erase_if(standing, std::mem_fn(&NonceUse::given_up));
    const RawTx payment = standing.back().spends().front();
    if (!std::ranges::all_of(standing, [&](const NonceUse& use) { return ledger_.may_give_up(use); }))
      return unfinished(why, payment);
    // What the payee said of an older attempt says nothing of a newer one.
    if (const auto named = TxId::parse(request_.give_up); named && standing.back().has(named->hex()))
      return give_up();
    return tl::unexpected(
        fmt::format("{}\nAsk the payee. {}To make a new payment all the same, add --give-up {}", why,
                    may_be_paid ? "If it was paid, add --was-paid and the id that the payee has. " : "",
                    payment.id().hex()));
  }

  Outcome give_up() {
    const bool is_noted = std::ranges::all_of(order().attempts, &NonceUse::given_up);
    const std::string line = is_noted ? "" : note_line(WalletLine::Kind::kGivenUp, order().payment());
    if (!order().newest().is_cancelled()) return pay_anew(line);
    return ledger_.add(line).and_then([&] { return cancelled(); });
  }

  // `given_up` is saved only with the new payment. A backup from between the two would pay the order again.
  Outcome pay_anew(const std::string& given_up = "") {
    resumed_ = false;
    const std::uint64_t nonce = choose_nonce(ledger_.book().holders, terms_.nonces);
    for (const auto& [used, use] : ledger_.book().holders) {
      if (used > nonce || !ledger_.is_dead(use)) continue;
      if (const Outcome dead = ledger_.check_clock(use); !dead) return signed_nothing(dead.error());
    }
    const auto fee = request_.fee.choose(terms_.fees, layout::kMinSize + request_.memo.size());
    if (!fee) return signed_nothing(fee.error());
    Payment payment{.network = terms_.nonces.network,
                    .payee = payee(),
                    .amount = request_.amount,
                    .fee = *fee,
                    .nonce = nonce,
                    .expiry = terms_.minute + request_.expires_in,
                    .memo = {request_.memo.begin(), request_.memo.end()}};
    if (const Outcome fit = ledger_.check_acceptable(payment); !fit) return signed_nothing(fit.error());
    if (const WalletOrder* cheap = ledger_.underpriced(nonce); cheap != nullptr && may_bump(*cheap)) {
      const Outcome bumped = bump(*cheap);
      if (!bumped) return tl::unexpected(bumped.error() + "\nNothing was signed for this order.");
      return run();  // since the ledger may have moved
    }
    if (const Outcome clear = ledger_.clear_the_way(nonce); !clear) return signed_nothing(clear.error());
    const std::string finals = final_payments(ledger_);
    payment.expiry = read_clocks().minute + request_.expires_in;
    const RawTx raw = key_.sign(payment);
    if (const Outcome saved = ledger_.add(given_up + order_line(raw, request_.order, fee_flags()) + finals);
        !saved)
      return unfinished(saved.error(), raw);
    const auto sent = ledger_.send(raw, Submission::kNew, true);
    return sent ? report(*sent) : refused(sent.error());
  }

  std::string fee_flags() const {
    const auto word = [](std::optional<std::uint64_t> fee) { return fee ? std::to_string(*fee) : "-"; };
    return word(request_.fee.exactly) + "/" + word(request_.fee.limit);
  }

  // Not against the fee flags of either command.
  bool may_bump(const WalletOrder& earlier) const {
    return !request_.fee.exactly && earlier.fee_flags == fee_flags();
  }

  Outcome bump(const WalletOrder& earlier) {
    return bump_on_the_way({earlier.payment().id().hex(), request_.fee}, key_, ledger_).and_then([&] {
      return ledger_.refresh();
    });
  }

  std::string where_is(const Report& said, std::uint64_t nonce) const {
    if (said.state != "confirmed")
      return said.reported_by.empty() ? "the node has it safe" : "it is out on the network";
    if (said.is_final) return "a final block has confirmed it";
    const Winner* saved = ledger_.book().winner_of(nonce);
    if (saved != nullptr && saved->by == Winner::By::kPayee) return "the payee has got it";
    return "the chain has confirmed it, in a block that is not known to be final";
  }

  Outcome report(const Sent& sent) {
    const bool in_flight = sent.report.state != "confirmed";
    if (in_flight && !sent.is_on_its_way()) return ended_unpaid(sent);
    const RawTx& payment = sent.payment;
    boost::json::object document = receipt(order(), sent);
    document.insert({{"network", name(terms_.nonces.network)}, {"resumed", resumed_}});
    // Before any wait, since someone who sees no id may give up and pay in another way.
    show(context_, document,
         fmt::format("Paid {} with a fee of {} on network {}; {}{}.{} Its id is\n{}", amount_of(payment),
                     fee_of(payment), name(terms_.nonces.network),
                     where_is(sent.report, payment.header().conflict_key), as_reported(sent.report),
                     document.at("versions").as_array().size() > 1
                         ? " The chain may confirm another of its versions instead."
                         : "",
                     payment.id().hex()));
    return finish(payment, request_.wait && in_flight);
  }

  // The file lacks that payment, so its fee and nonce are unknown.
  Outcome report_word(const TxId& id) {
    boost::json::object document = receipt(order(), {order().payment(), {.state = "confirmed"}});
    document["id"] = id.hex();
    boost::json::array& versions = document["versions"].as_array();
    versions.emplace(versions.begin(), id.hex());
    for (const char* unknown : {"fee", "nonce"}) document.erase(unknown);
    document.insert({{"network", name(terms_.nonces.network)}, {"resumed", true}});
    show(context_, document,
         fmt::format("Paid {} on network {}; the payee has got it. Its id is\n{}", request_.amount,
                     name(terms_.nonces.network), id.hex()));
    return finish(order().payment(), false);
  }

  Outcome finish(const RawTx& payment, bool waits) {
    if (std::ferror(stdout) != 0) return unfinished("cannot print the result", payment);
    if (Outcome seen = waits ? wait_until_seen(payment) : Outcome(); !seen) return seen;
    const Outcome saved =
        ledger_.add(order().finished ? "" : note_line(WalletLine::Kind::kReported, payment));
    return saved ? saved : unfinished(saved.error(), payment);
  }

  Outcome wait_until_seen(const RawTx& payment) {
    if (!context_.json)
      fmt::print(stderr, "Waiting until it reaches a peer. If you stop waiting, don't pay again.\n");
    WalletBackend& backend = ledger_.backend();
    for (const Time end = monotonic_time() + kLongestWait; monotonic_time() < end;
         std::this_thread::sleep_for(50ms)) {
      const Report said = backend.look_up(payment.id()).value_or(Report());
      if (said.state == "replaced") return ended_unpaid({payment, said});
      if (said.state != "seen" && said.state != "confirmed") continue;
      if (!context_.json) fmt::print(stderr, "It has reached a peer, and it is in the pool.\n");
      return {};
    }
    return unfinished("it has reached no peer yet, as far as the wallet can tell" + backend.why_held_up(),
                      payment);
  }

  const CommandContext& context_;
  const PayRequest& request_;
  const SigningKey& key_;
  LedgerView& ledger_;
  const PaymentTerms& terms_ = ledger_.terms();
  bool resumed_ = true;
};

}  // namespace

Outcome pay(const CommandContext& context, WalletBackend& backend, const PayRequest& request) {
  return with_ledger(context, backend, [&](const SigningKey& key, LedgerView& ledger) {
    return Paying(context, request, key, ledger).run();
  });
}

}  // namespace larkspur
