#include "cli/replace.hpp"

#include <fmt/format.h>

#include <thread>

#include "chain/spends_by_nonce.hpp"
#include "cli/ledger_view.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

enum class Purpose : std::uint8_t { kBump, kBumpOnTheWay, kCancel };

struct Replaced {
  RawTx payment;
  RawTx replacement;
  bool resumed = false;
  bool is_confirmed = false;

  boost::json::object json() const {
    return {{"id", replacement.id().hex()},
            {"replaces", payment.id().hex()},
            {"amount", amount_of(replacement)},
            {"fee", fee_of(replacement)},
            {"nonce", replacement.header().conflict_key},
            {"resumed", resumed}};
  }
};

tl::unexpected<std::string> too_late(const RawTx& payment) {
  return tl::unexpected(fmt::format("too late: the chain has confirmed the payment {}.", payment.id().hex()));
}

// One run of either command, up to the answer to its submission.
class Replacing {
 public:
  using Result = tl::expected<Replaced, std::string>;

  Replacing(WalletBackend& backend, const ReplaceRequest& request, Purpose purpose, const SigningKey& key,
            LockedWallet& wallet, const PaymentTerms& terms)
      : backend_(backend),
        request_(request),
        purpose_(purpose),
        key_(key),
        wallet_(wallet),
        ledger_(backend, wallet, key.public_key(), terms) {}

  Result run() {
    if (const Outcome saved = ledger_.forget_undone_outcomes(); !saved) return tl::unexpected(saved.error());
    auto order = find_order();
    if (!order)
      return tl::make_unexpected(
          "this wallet has no such payment on this network, or has given it up, or has used its nonce "
          "again.");
    const NonceUse& use = order->newest();
    const auto states = ledger_.update_outcome(*order);
    if (!states) return tl::unexpected(states.error());
    const auto confirmed = order->confirmed();
    if (confirmed && !(use.replacement && use.replacement->id() == confirmed->id()))
      return too_late(*confirmed);
    if (use.replacement) return send_again(*order);
    if (ledger_.is_spent(use) || states->at(use.payment->id()) == "replaced")
      return tl::make_unexpected("too late: the chain has spent the payment's nonce.");
    return sign(*use.payment).and_then([&](const RawTx& rival) { return send_new({*use.payment, rival}); });
  }

 private:
  // Only the order that holds a nonce may replace its payment.
  std::optional<WalletOrder> find_order() const {
    const auto is_named = [id = TxId::parse(request_.id).value().hex()](const NonceUse& use) {
      return !use.given_up && use.has(id);
    };
    for (const WalletOrder& order : ledger_.book().orders) {
      if (std::ranges::any_of(order.attempts, is_named) && ledger_.is_holder(order.newest())) return order;
    }
    return std::nullopt;
  }

  // A cancellation is worth sending behind a gap, which a later order may fill.
  Outcome clear_the_way(std::uint64_t nonce) const {
    const Outcome clear = ledger_.clear_the_way(nonce);
    return purpose_ != Purpose::kCancel ? clear : Outcome();
  }

  tl::expected<RawTx, std::string> sign(const RawTx& payment) {
    const Terms old = Terms::of(payment);
    // It may have been signed under a fast clock.
    const Minute old_expiry = old.expiry <= ExpiryRange::from_wallet(terms_.minute).latest ? old.expiry : 0;
    Payment order{.network = terms_.nonces.network,
                  .payee = key_.public_key(),
                  .nonce = old.nonce,
                  .expiry = std::max(old_expiry, terms_.minute + PayRequest().expires_in)};
    if (purpose_ != Purpose::kCancel) {
      order.payee = payee_of(payment);
      order.amount = amount_of(payment);
      order.memo.assign(memo_in(payment).begin(), memo_in(payment).end());
    }
    const std::uint64_t least = std::max<std::uint64_t>(2 * std::min(old.fee, UINT64_MAX / 2), 1);
    FeeChoice choice = request_.fee;
    choice.limit = choice.limit.value_or(FeeChoice::kUsualLimitPerByte * payment.size());
    const auto fee = choice.choose(terms_.fees, layout::kMinSize + order.memo.size(), least);
    if (!fee) return tl::unexpected(fee.error());
    if (*fee < least)
      return tl::unexpected(fmt::format("a replacement needs twice the fee, which is {}.", least));
    order.fee = *fee;
    return ledger_.check_acceptable(order).and_then([&] { return clear_the_way(order.nonce); }).map([&] {
      return key_.sign(order);
    });
  }

  Result send_new(const Replaced& both) {
    if (const Outcome saved = wallet_.add(replacement_line(both.replacement)); !saved)
      return in_doubt(saved.error(), both);
    const auto sent = ledger_.send(both.replacement, Submission::kReplace, true);
    if (sent) return judge(both, *sent);
    if (sent.error().may_travel || !wallet_.add(note_line(WalletLine::Kind::kFree, both.replacement)))
      return in_doubt(sent.error().error.message, both);
    return tl::unexpected(sent.error().error.message + "\nThe payment stands as it was.");
  }

  Result send_again(const WalletOrder& order) {
    const NonceUse& use = order.newest();
    const Replaced both{*use.payment, *use.replacement, true};
    const bool is_cancelled = use.is_cancelled();
    const std::string id = both.replacement.id().hex();
    const bool pays_itself =
        payee_of(both.replacement) == key_.public_key() && amount_of(both.replacement) == 1;
    if (purpose_ != Purpose::kCancel ? is_cancelled : !pays_itself) {
      return tl::unexpected(
          fmt::format("the payment has had its one replacement, the {} {}. A third spend of "
                      "the nonce would make this wallet a cheat.",
                      is_cancelled ? "cancellation" : "bump", id));
    }
    fmt::print(stderr, "A payment gets one replacement, and this one has it. Its fee stays {}.\n",
               fee_of(both.replacement));
    if (order.confirmed()) return judge(both, {both.replacement, "confirmed"});
    if (ledger_.is_spent(use))
      return tl::make_unexpected(
          "the chain has spent the payment's nonce, and is not known to have taken the replacement.");
    if (!ledger_.is_open(use)) return judge(both, {both.replacement, "expired"});
    if (const Outcome clear = clear_the_way(use.nonce); !clear) return in_doubt(clear.error(), both);
    const auto sent = ledger_.send(both.replacement, Submission::kReplace, false);
    return sent ? judge(both, *sent) : in_doubt(sent.error().error.message, both);
  }

  Result judge(Replaced both, const LedgerView::Sent& sent) {
    const OrderBook book = OrderBook::read(wallet_.lines(), terms_.nonces.network);  // with the replacement
    WalletOrder order = *book.find(book.holders.at(both.payment.header().conflict_key).order);
    if (sent.state == "confirmed" || sent.state == "replaced") {
      if (const auto states = ledger_.update_outcome(order); !states) return in_doubt(states.error(), both);
    }
    both.is_confirmed = sent.state == "confirmed";
    if (both.is_confirmed) return both;
    if (sent.state == "unknown")
      return in_doubt("the node can't say what has become of the replacement.", both);
    if (!sent.is_on_its_way()) {
      return tl::unexpected(fmt::format("the replacement {} is {} itself.", sent.payment.id().hex(),
                                        sent.state == "replaced" ? "replaced" : "expired"));
    }
    if (const Outcome may = purpose_ == Purpose::kBump ? ledger_.check_may_win() : Outcome(); !may)
      return in_doubt(may.error(), both);
    const auto suggested = terms_.fees.at("suggested").to_number<std::uint64_t>();
    for (const auto& [nonce, use] : ledger_.book().holders) {
      if (nonce < terms_.nonces.next_nonce || nonce >= both.payment.header().conflict_key || !use.payment)
        continue;
      if (const RawTx earlier = use.spends().back(); fee_of(earlier) / earlier.size() < suggested)
        fmt::print(stderr, "It must wait for {}, which pays less than the suggested fee.\n",
                   earlier.id().hex());
    }
    return both;
  }

  static Result in_doubt(std::string_view why, const Replaced& both) {
    return tl::unexpected(
        fmt::format("{}\nThe replacement may still travel. Run the same command again: it sends "
                    "the same one. Its id is {}",
                    why, both.replacement.id().hex()));
  }

  WalletBackend& backend_;
  const ReplaceRequest& request_;
  Purpose purpose_;
  const SigningKey& key_;
  LockedWallet& wallet_;
  LedgerView ledger_;
  const PaymentTerms& terms_ = ledger_.terms();
};

Replacing::Result replace_payment(const CommandContext& context, WalletBackend& backend,
                                  const ReplaceRequest& request, Purpose purpose) {
  const auto key = read_wallet(context.wallet);
  if (!key) return tl::unexpected(key.error());
  return LockedWallet::open(context.wallet).and_then([&](LockedWallet wallet) {
    return backend.terms(key->public_key()).and_then([&](const PaymentTerms& terms) {
      return Replacing(backend, request, purpose, *key, wallet, terms).run();
    });
  });
}

}  // namespace

Outcome bump_on_the_way(WalletBackend& backend, const ReplaceRequest& request, const SigningKey& key,
                        LockedWallet& wallet, const PaymentTerms& terms) {
  fmt::print(stderr, "First bumping the unfinished payment {}, whose fee no pool takes any more.\n",
             request.id);
  return Replacing(backend, request, Purpose::kBumpOnTheWay, key, wallet, terms)
      .run()
      .map([](const Replaced&) {});
}

Outcome bump(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request) {
  return replace_payment(context, backend, request, Purpose::kBump).map([&](const Replaced& both) {
    show(
        context, both.json(),
        fmt::format("Bumped the fee from {} to {}. The chain confirms only one of the two. The new id is\n{}",
                    fee_of(both.payment), fee_of(both.replacement), both.replacement.id().hex()));
  });
}

// The wallet is not locked while it waits.
Outcome cancel(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request) {
  const auto both = replace_payment(context, backend, request, Purpose::kCancel);
  if (!both) return tl::unexpected(both.error());
  const std::string id = both->replacement.id().hex();
  if (!context.json) fmt::print(stderr, "Waiting for the chain. Until then the payment may still be made.\n");
  const auto note_confirmed = [&](const RawTx& winner) {
    return LockedWallet::open(context.wallet).and_then([&](LockedWallet wallet) {
      return wallet.add(note_line(WalletLine::Kind::kConfirmed, winner));
    });
  };
  const Time end = monotonic_time() + std::chrono::seconds(request.timeout);
  for (bool is_current = false; !both->is_confirmed;) {
    const std::string state = backend.state_of(both->replacement.id()).value_or("");
    const std::string state_of_payment =
        state == "confirmed" ? "" : backend.state_of(both->payment.id()).value_or("");
    const bool has_ended = state == "confirmed" || state_of_payment == "confirmed" ||
                           (state == "replaced" && !state_of_payment.empty());
    const bool is_lost = state_of_payment == "confirmed";
    if (has_ended && is_current &&
        backend.is_firmly(is_lost ? both->payment : both->replacement, is_lost ? state_of_payment : state)) {
      if (state == "confirmed") break;
      if (is_lost)
        return note_confirmed(both->payment).and_then([&]() -> Outcome { return too_late(both->payment); });
      return tl::make_unexpected("not cancelled: the chain has spent the nonce otherwise.");
    }
    is_current = has_ended && !is_current &&
                 backend.terms(both->payment.header().sender).map(&PaymentTerms::may_be_old) == false;
    if (is_current) continue;  // since it may have been old a moment ago
    if (monotonic_time() >= end) {
      return tl::unexpected(
          fmt::format("not cancelled yet, so the payment may still be made. Run the same command "
                      "again to go on waiting for the cancellation {}",
                      id));
    }
    std::this_thread::sleep_for(backend.is_trusted() ? Duration(kRetryPause) / 10 : kRetryPause * 2);
  }
  if (Outcome noted = both->is_confirmed ? Outcome() : note_confirmed(both->replacement); !noted)
    return noted;
  show(
      context, both->json(),
      fmt::format("Cancelled, for a fee of {}. The chain has confirmed this payment to yourself instead:\n{}",
                  fee_of(both->replacement), id));
  return {};
}

}  // namespace larkspur
