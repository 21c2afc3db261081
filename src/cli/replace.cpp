#include "cli/replace.hpp"

#include <fmt/format.h>

#include <thread>

#include "chain/spends_by_nonce.hpp"
#include "cli/order_fate.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

enum class Purpose : std::uint8_t { kBump, kBumpOnTheWay, kCancel };

struct Replaced {
  WalletOrder order;
  Sent sent;  // the replacement
  bool resumed = false;

  boost::json::object json() const {
    boost::json::object document = receipt(order, sent);
    document.insert({{"replaces", order.payment().id().hex()}, {"resumed", resumed}});
    return document;
  }
};

tl::unexpected<std::string> too_late(const RawTx& payment) {
  return tl::unexpected(fmt::format("too late: the chain has confirmed the payment {}.", payment.id().hex()));
}

// One run of either command, up to the answer to its submission.
class Replacing {
 public:
  using Result = tl::expected<Replaced, std::string>;

  Replacing(const ReplaceRequest& request, Purpose purpose, const SigningKey& key, LedgerView& ledger)
      : request_(request), purpose_(purpose), key_(key), ledger_(ledger) {}

  Result run() {
    const auto order = find_order();
    if (!order)
      return tl::make_unexpected(
          "this wallet has no such payment on this network, or has given it up, or has used its nonce "
          "again.");
    const NonceUse& use = order->newest();
    const auto fate = OrderFate::ask(ledger_, *order);
    if (!fate) return tl::unexpected(fate.error());
    const std::optional<Sent>& won = fate->confirmed();
    if (won && !(use.replacement && use.replacement->id() == won->payment.id()))
      return too_late(won->payment);
    if (use.replacement) return send_again(*order, won);
    if (ledger_.is_spent(use) || fate->report_of(order->payment()).state == "replaced")
      return tl::make_unexpected("too late: the chain has spent the payment's nonce.");
    return sign(order->payment()).and_then([&](const RawTx& rival) -> Result {
      if (const Outcome saved = ledger_.add(replacement_line(rival)); !saved)
        return in_doubt(saved.error(), rival);
      return send(*ledger_.book().find(order->id), rival, true);
    });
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

  Result send_again(const WalletOrder& order, const std::optional<Sent>& won) {
    const NonceUse& use = order.newest();
    const RawTx rival = use.spends().back();
    const bool pays_itself = payee_of(rival) == key_.public_key() && amount_of(rival) == 1;
    if (purpose_ != Purpose::kCancel ? use.is_cancelled() : !pays_itself) {
      return tl::unexpected(
          fmt::format("the payment has had its one replacement, the {} {}. A third spend of "
                      "the nonce would make this wallet a cheat.",
                      use.is_cancelled() ? "cancellation" : "bump", rival.id().hex()));
    }
    fmt::print(stderr, "A payment gets one replacement, and this one has it. Its fee stays {}.\n",
               fee_of(rival));
    if (won) return Replaced{order, *won, true};
    if (ledger_.is_spent(use))
      return tl::make_unexpected(
          "the chain has spent the payment's nonce, and is not known to have taken the replacement.");
    if (!ledger_.is_open(use)) return ended("expired", rival);
    if (const Outcome clear = clear_the_way(use.nonce); !clear) return in_doubt(clear.error(), rival);
    return send(order, rival, false);
  }

  Result send(WalletOrder order, const RawTx& rival, bool is_new) {
    const auto sent = ledger_.send(rival, Submission::kReplace, is_new);
    if (!sent) return in_doubt(sent.error().message, rival);
    const std::string& state = sent->report.state;
    if (state == "confirmed" || state == "replaced") {
      if (const auto fate = OrderFate::ask(ledger_, order); !fate) return in_doubt(fate.error(), rival);
    }
    if (state == "unknown") return in_doubt("the node can't say what has become of the replacement.", rival);
    if (state != "confirmed") {
      if (!sent->is_on_its_way()) return ended(state == "replaced" ? "replaced" : "expired", rival);
      if (const Outcome may = purpose_ == Purpose::kBump ? ledger_.check_may_win() : Outcome(); !may)
        return in_doubt(may.error(), rival);
      warn_of_cheaper_before(rival.header().conflict_key);
    }
    return Replaced{std::move(order), *sent, !is_new};
  }

  void warn_of_cheaper_before(std::uint64_t end) const {
    const auto suggested = terms_.fees.at("suggested").to_number<std::uint64_t>();
    for (const auto& [nonce, use] : ledger_.book().holders) {
      if (nonce < terms_.nonces.next_nonce || nonce >= end || !use.payment) continue;
      if (const RawTx earlier = use.spends().back(); fee_of(earlier) / earlier.size() < suggested)
        fmt::print(stderr, "It must wait for {}, which pays less than the suggested fee.\n",
                   earlier.id().hex());
    }
  }

  static Result ended(std::string_view how, const RawTx& rival) {
    return tl::unexpected(fmt::format("the replacement {} is {} itself.", rival.id().hex(), how));
  }

  static Result in_doubt(std::string_view why, const RawTx& rival) {
    return tl::unexpected(
        fmt::format("{}\nThe replacement may still travel. Run the same command again: it sends "
                    "the same one. Its id is {}",
                    why, rival.id().hex()));
  }

  const ReplaceRequest& request_;
  Purpose purpose_;
  const SigningKey& key_;
  LedgerView& ledger_;
  const PaymentTerms& terms_ = ledger_.terms();
};

// Whether the chain has settled the nonce, by a ledger that is current before it answers once more.
bool has_ended(WalletBackend& backend, const Replaced& both) {
  Sent said{both.sent.payment, backend.look_up(both.sent.payment.id()).value_or(Report())};
  if (said.report.state != "confirmed") {
    const auto first = backend.look_up(both.order.payment().id());
    if (first && first->state == "confirmed") {
      said = {both.order.payment(), *first};
    } else if (!first || said.report.state != "replaced") {
      return false;
    }
  }
  if (said.report.is_final) return true;
  if (backend.terms(said.payment.header().sender).map(&PaymentTerms::may_be_old) != false) return false;
  const auto again = backend.look_up(said.payment.id());
  return again && again->is_current && again->state == said.report.state;
}

void show_cancelled(const CommandContext& context, const Replaced& both) {
  show(context, both.json(),
       fmt::format(
           "Cancelled, for a fee of {}{}. {}The chain has confirmed this payment to yourself instead:\n{}",
           fee_of(both.sent.payment), as_reported(both.sent.report),
           both.sent.report.is_final ? "" : "Its block is not final yet. ", both.sent.payment.id().hex()));
}

}  // namespace

Outcome bump_on_the_way(const ReplaceRequest& request, const SigningKey& key, LedgerView& ledger) {
  fmt::print(stderr, "Bumping the unfinished payment {}, whose fee no pool takes any more.\n", request.id);
  return Replacing(request, Purpose::kBumpOnTheWay, key, ledger).run().map([](const Replaced&) {});
}

Outcome bump(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request) {
  return with_ledger(context, backend, [&](const SigningKey& key, LedgerView& ledger) {
    return Replacing(request, Purpose::kBump, key, ledger).run().map([&](const Replaced& both) {
      show(context, both.json(),
           fmt::format(
               "Bumped the fee from {} to {}{}. The chain confirms only one of the two. The new id is\n{}",
               fee_of(both.order.payment()), fee_of(both.sent.payment), as_reported(both.sent.report),
               both.sent.payment.id().hex()));
    });
  });
}

// The wallet is not locked while it waits.
Outcome cancel(const CommandContext& context, WalletBackend& backend, const ReplaceRequest& request) {
  Replacing::Result both = tl::unexpected(std::string());
  Outcome sent = with_ledger(context, backend, [&](const SigningKey& key, LedgerView& ledger) {
    both = Replacing(request, Purpose::kCancel, key, ledger).run();
    return both.map([](const Replaced&) {});
  });
  if (!sent) return sent;
  if (both->sent.report.state == "confirmed") {
    show_cancelled(context, *both);
    return {};
  }
  if (!context.json) fmt::print(stderr, "Waiting for the chain. Until then the payment may still be made.\n");
  for (const Time end = monotonic_time() + std::chrono::seconds(request.timeout); !has_ended(backend, *both);
       std::this_thread::sleep_for(backend.is_trusted() ? Duration(kRetryPause) / 10 : kRetryPause * 2)) {
    if (monotonic_time() < end) continue;
    return tl::unexpected(
        fmt::format("not cancelled yet, so the payment may still be made. Run the same command "
                    "again to go on waiting for the cancellation {}",
                    both->sent.payment.id().hex()));
  }
  return with_ledger(context, backend, [&](const SigningKey&, LedgerView& ledger) {
    return OrderFate::ask(ledger, both->order).and_then([&](const OrderFate& fate) -> Outcome {
      const std::optional<Sent>& won = fate.confirmed();
      if (!won) return tl::make_unexpected("not cancelled: the chain has spent the nonce otherwise.");
      if (won->payment.id() != both->sent.payment.id()) return too_late(won->payment);
      show_cancelled(context, {both->order, *won, both->resumed});
      return {};
    });
  });
}

}  // namespace larkspur
