#include "cli/replace.hpp"

#include <fmt/format.h>

#include <thread>

#include "chain/spends_by_nonce.hpp"
#include "cli/wallet_file.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

enum class Purpose : std::uint8_t { kBump, kCancel };

struct Replaced {
  RawTx payment;
  RawTx replacement;
  bool resumed = false;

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
      : backend_(backend), request_(request), purpose_(purpose), key_(key), wallet_(wallet), terms_(terms) {}

  Result run() {
    const auto is_named = [id = TxId::parse(request_.id)](const auto& each) {
      return std::ranges::any_of(each.second.spends(), [&](const RawTx& spend) { return spend.id() == id; });
    };
    const auto found = std::ranges::find_if(uses_, is_named);
    if (found == uses_.end())
      return tl::make_unexpected(
          "this wallet has no such payment on this network, or has used its nonce again.");
    const NonceUse& use = found->second;
    const RawTx payment = use.spends().front();
    const auto state = backend_.state_of(payment.id());
    if (!state) return tl::unexpected(state.error().message);
    if (*state == "confirmed") return too_late(payment);
    if (use.replacement) return send_again({payment, *use.replacement, true}, use.is_cancelled());
    if (found->first < terms_.nonces.next_nonce || *state == "replaced")
      return tl::make_unexpected("too late: the chain has spent the payment's nonce.");
    return sign(payment).and_then([&](const RawTx& replacement) { return send_new({payment, replacement}); });
  }

 private:
  tl::expected<RawTx, std::string> sign(const RawTx& payment) const {
    const Terms old = Terms::of(payment);
    Payment order{.network = terms_.nonces.network,
                  .payee = key_.public_key(),
                  .nonce = old.nonce,
                  .expiry = std::max(old.expiry, terms_.minute + PayRequest().expires_in)};
    if (purpose_ == Purpose::kBump) {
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
    // No gateway's refusal would give the nonce its one replacement back.
    const boost::json::value* available = terms_.account.as_object().if_contains("available");
    if (terms_.chained && available != nullptr &&
        Coins{order.amount} + *fee > Coins{old.cost} + available->to_number<std::uint64_t>())
      return tl::unexpected(fmt::format("the wallet can't afford a fee of {}.", *fee));
    order.fee = *fee;
    return key_.sign(order);
  }

  Result send_new(const Replaced& both) {
    if (const Outcome saved = wallet_.add(replacement_line(both.replacement)); !saved)
      return in_doubt(saved.error(), both);
    const auto unsent = backend_.submit(both.replacement, Submission::kReplace);
    if (!unsent) return sent(both);
    if (unsent->may_travel || !wallet_.add(refused_line(both.replacement)))
      return in_doubt(unsent->error.message, both);
    return tl::unexpected(unsent->error.message + "\nThe payment stands as it was.");
  }

  Result send_again(const Replaced& both, bool is_cancelled) {
    const std::string id = both.replacement.id().hex();
    const bool pays_itself = payee_of(both.replacement) == key_.public_key();
    if (purpose_ == Purpose::kBump ? is_cancelled : !pays_itself) {
      return tl::unexpected(
          fmt::format("the payment has had its one replacement, the {} {}. A third spend of "
                      "the nonce would make this wallet a cheat.",
                      is_cancelled ? "cancellation" : "bump", id));
    }
    fmt::print(stderr, "A payment gets one replacement, and this one has it. Its fee stays {}.\n",
               fee_of(both.replacement));
    const auto unsent = backend_.submit_again(both.replacement, Submission::kReplace);
    const std::string state = backend_.state_of(both.replacement.id()).value_or("");
    if (state == "confirmed") return both;
    if (state == "replaced" || state == "expired")
      return tl::unexpected(fmt::format("the replacement {} is {} itself.", id, state));
    return unsent ? in_doubt(unsent->error.message, both) : sent(both);
  }

  Result sent(const Replaced& both) const {
    const auto suggested = terms_.fees.at("suggested").to_number<std::uint64_t>();
    for (const auto& [nonce, use] : uses_) {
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
  const PaymentTerms& terms_;
  NonceUses uses_ = read_nonce_uses(wallet_.lines(), terms_.nonces.network);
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
  const Time end = monotonic_time() + std::chrono::seconds(request.timeout);
  while (true) {
    const std::string state = backend.state_of(both->replacement.id()).value_or("");
    if (state == "confirmed") break;
    if (backend.state_of(both->payment.id()) == "confirmed") return too_late(both->payment);
    if (state == "replaced")
      return tl::make_unexpected("not cancelled: the chain has spent the nonce otherwise.");
    if (monotonic_time() >= end) {
      return tl::unexpected(
          fmt::format("not cancelled yet, so the payment may still be made. Run the same command "
                      "again to go on waiting for the cancellation {}",
                      id));
    }
    std::this_thread::sleep_for(backend.is_trusted() ? Duration(kRetryPause) / 10 : kRetryPause * 2);
  }
  show(
      context, both->json(),
      fmt::format("Cancelled, for a fee of {}. The chain has confirmed this payment to yourself instead:\n{}",
                  fee_of(both->replacement), id));
  return {};
}

}  // namespace larkspur
