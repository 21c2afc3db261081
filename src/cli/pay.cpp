// `larkspur wallet pay`.
//
// A command that failed or was killed is safe to run again. Its payment is *unfinished* until a command has
// reported how it ended. One with the same payee, amount and memo takes it up, and signs nothing unless the
// chain shows that it is dead. If it can no longer be made, and the node can't tell whether it was, only the
// user can give it up.
//
// A dead payment stays unfinished, since a reorganisation may bring it back. So an order is signed again only
// with the nonce of its earlier attempts. Then no branch can confirm two of them, whatever the clocks say.
//
// A bump is one more attempt at its order, with the same nonce: cli/replace.hpp.
//
// A new payment is signed only when the node holds all the earlier ones that the chain has yet to confirm.
// Without them, no block could take it.
//
// A gateway may hold a payment back, and lie about it. So through gateways only the wallet's own clock can
// end a payment: until then it can't be given up, and its order is repeated only once it is confirmed.
#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "chain/spends_by_nonce.hpp"
#include "cli/commands.hpp"
#include "cli/nonces.hpp"
#include "cli/wallet_file.hpp"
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
        terms_(terms),
        uses_(read_nonce_uses(wallet.lines(), terms.nonces.network)),
        attempts_(read_unfinished(wallet.lines(), terms.nonces.network)) {
    std::erase_if(attempts_, [&](const RawTx& payment) { return !is_requested(payment); });
  }

  Outcome run() {
    const NonceUse* live = find_live_attempt();
    for (const RawTx& payment : attempts_) {
      if (live != nullptr && live->spends().back().id() == payment.id()) continue;
      const auto state = backend_.state_of(payment.id());
      if (!state) return unfinished(state.error().message, payment);
      if (*state != "confirmed") continue;
      resumed_ = true;
      return report(payment, "the chain has confirmed it", false);
    }
    if (live == nullptr) return pay_unless_in_doubt();
    const std::vector<RawTx> spends = live->spends();
    if (live->is_cancelled()) return cancelled(spends.front(), spends.back());
    return resume(spends.back(), live->replacement ? Submission::kReplace : Submission::kNew);
  }

 private:
  const NonceUse* find_live_attempt() const {
    for (const auto& [nonce, use] : uses_) {
      if (use.payment && !use.reported && is_requested(*use.payment) && !is_dead(nonce, use)) return &use;
    }
    return nullptr;
  }

  // Each earlier attempt is dead, or has lost its nonce.
  Outcome pay_unless_in_doubt() {
    const std::uint64_t nonce = choose_nonce(wallet_.lines(), terms_.nonces);
    std::optional<RawTx> doubtful;
    for (const RawTx& payment : attempts_) {
      if (payment.header().conflict_key != nonce) doubtful = payment;
      if (payment.header().conflict_key < nonce) continue;
      if (const Outcome dead = check_dead(payment); !dead) return signed_nothing(dead.error());
    }
    if (attempts_.empty()) {
      return check_not_a_correction().and_then([&] { return check_not_held_back(); }).and_then([&] {
        return pay_anew();
      });
    }
    if (!doubtful) return pay_anew();
    return in_doubt(
        *doubtful,
        "the payment has expired by this machine's clock, and a new one would have another nonce. "
        "So the wallet can't be sure that the chain will never confirm both.");
  }

  // Whoever repeats an order with another fee means to correct it. A block may have taken it meanwhile.
  Outcome check_not_a_correction() const {
    for (const auto& [nonce, use] : uses_ | std::views::reverse) {
      if (!use.payment || !is_requested(*use.payment) || use.expiry + kLateBlocks <= terms_.minute) continue;
      if (request_.again || !request_.fee.exactly || request_.fee.exactly == fee_of(*use.payment)) break;
      return signed_nothing(fmt::format(
          "this is the payment {0} with only another fee, and both would be paid. To raise its fee, use "
          "`larkspur wallet bump {0}`. To pay a second time, add --again.",
          use.payment->id().hex()));
    }
    return {};
  }

  // A gateway that overstates the nonce strands a payment in the pools. The user, who is told that it has not
  // arrived, orders it again. Once the gap is filled, both are paid.
  Outcome check_not_held_back() const {
    if (request_.again) return {};
    for (const auto& [nonce, use] : uses_) {
      if (!use.payment || !is_requested(*use.payment) || !may_be_held_back(*use.payment)) continue;
      if (std::ranges::any_of(use.spends(), std::bind_front(&Paying::is_confirmed, this))) continue;
      return signed_nothing(
          fmt::format("this is the same order as payment {}, which may yet be confirmed. To pay a second "
                      "time, add --again.",
                      use.payment->id().hex()));
    }
    return {};
  }

  bool may_be_held_back(const RawTx& payment) const {
    const auto use = uses_.find(payment.header().conflict_key);
    const Minute expiry =
        use != uses_.end() && use->second.holds(payment) ? use->second.expiry : payment.header().expiry;
    return !backend_.is_trusted() && expiry + kLateBlocks > terms_.minute;
  }

  bool is_confirmed(const RawTx& payment) const { return backend_.state_of(payment.id()) == "confirmed"; }

  Outcome cancelled(const RawTx& payment, const RawTx& cancellation) {
    if (is_confirmed(cancellation))
      return in_doubt(payment, "not paid: it was cancelled. But a reorganisation could still confirm it.");
    return in_doubt(payment,
                    "a cancellation of this payment was sent, but the chain has not been seen to confirm it. "
                    "`larkspur wallet cancel` waits for that.");
  }

  static Outcome signed_nothing(const std::string& why) {
    return tl::unexpected(why + "\nThis command has signed nothing.");
  }

  Outcome pay_anew() {
    resumed_ = false;
    const std::uint64_t nonce = choose_nonce(wallet_.lines(), terms_.nonces);
    const Outcome clear = fill_gaps_before(nonce).and_then([&] { return check_free(nonce); });
    if (!clear) return signed_nothing(clear.error());
    return sign_and_submit(nonce);
  }

  PublicKey payee() const { return load<PublicKey>(from_hex(request_.payee).value(), 0); }
  Bytes memo() const { return {request_.memo.begin(), request_.memo.end()}; }

  bool is_requested(const RawTx& payment) const {
    return payee_of(payment) == payee() && amount_of(payment) == request_.amount &&
           std::ranges::equal(memo_in(payment), memo());
  }

  bool is_dead(std::uint64_t nonce, const NonceUse& use) const {
    return nonce >= terms_.nonces.next_nonce && use.expiry <= terms_.nonces.dead_through;
  }

  Outcome fill_gaps_before(std::uint64_t nonce) const {
    if (!terms_.chained || nonce < terms_.nonces.next_nonce) return {};
    for (auto each = uses_.lower_bound(terms_.nonces.next_nonce); each != uses_.lower_bound(nonce); ++each) {
      const NonceUse& use = each->second;
      if (use.expiry <= terms_.minute) {
        return tl::unexpected(fmt::format(
            "the payment with nonce {} has expired, and no later one can be confirmed before that nonce is "
            "spent. The wallet can use it again {} minutes after the expiry, at a node that is `watching`.",
            each->first, kLateBlocks));
      }
      // Gateways have shown that a reported payment is out, and they would see it once more.
      if (!use.payment || (use.reported && !backend_.is_trusted())) continue;
      const std::string id = use.payment->id().hex();
      if (!use.reported) fmt::print(stderr, "First sending the unfinished payment {} again.\n", id);
      if (use.replacement && !backend_.submit_again(*use.replacement, Submission::kReplace)) continue;
      // After a conflict, somebody else's payment fills the gap.
      if (const auto unsent = backend_.submit_again(*use.payment, Submission::kNew);
          unsent && unsent->error.status != 409) {
        return tl::unexpected(
            fmt::format("{}\nThat was the answer to the earlier payment {}. No later one can "
                        "be confirmed until the node takes it, or it has expired.",
                        unsent->error.message, id));
      }
    }
    return {};
  }

  Outcome check_free(std::uint64_t nonce) const {
    const auto use = uses_.find(nonce);
    for (const RawTx& spend : use != uses_.end() ? use->second.spends() : std::vector<RawTx>()) {
      if (Outcome dead = check_dead(spend); !dead) return dead;
    }
    return {};
  }

  // A payment is dead by this machine's clock, which may be ahead.
  Outcome check_dead(const RawTx& payment) const {
    const auto state = backend_.state_of(payment.id());
    if (!state) return tl::unexpected(state.error().message);
    if (*state == "unknown" || *state == "expired") return {};
    return tl::unexpected(
        fmt::format("payment {} has expired by this machine's clock, but the node says that "
                    "it is {}. Check the clocks.",
                    payment.id().hex(), *state));
  }

  // A payment that gateways refuse holds its nonce until it expires. So none is signed that they would.
  Outcome check_acceptable(std::uint64_t fee, std::uint64_t nonce) const {
    if (backend_.is_trusted() || !terms_.chained) return {};
    const Coins least =
        Coins{terms_.fees.at("min_fee").to_number<std::uint64_t>()} * (layout::kMinSize + memo().size());
    if (fee < least) return tl::unexpected(fmt::format("this payment needs a fee of {}.", least));
    Coins cost = Coins{request_.amount} + fee;
    for (const auto& [earlier, use] : uses_) {
      if (earlier >= terms_.nonces.next_nonce && earlier < nonce && use.payment)
        cost += Terms::of(use.spends().back()).cost;
    }
    const auto balance = terms_.account.at("balance").to_number<std::uint64_t>();
    if (cost <= balance) return {};
    return tl::unexpected(
        fmt::format("the gateway says that the balance is {}. With fees, and any earlier payments that are "
                    "open, this needs {}.",
                    balance, cost));
  }

  // Signs it again only if the least fee rose in the meantime, and the node has surely not kept it.
  Outcome sign_and_submit(std::uint64_t nonce) {
    const auto fee = request_.fee.choose(terms_.fees, layout::kMinSize + memo().size());
    const Outcome fit = fee.and_then([&](std::uint64_t whole) { return check_acceptable(whole, nonce); });
    if (!fit) return signed_nothing(fit.error());
    Payment payment{.network = terms_.nonces.network,
                    .payee = payee(),
                    .amount = request_.amount,
                    .fee = *fee,
                    .nonce = nonce,
                    .expiry = read_clocks().minute + request_.expires_in,
                    .memo = memo()};
    for (int attempt = 1;; ++attempt) {
      const RawTx raw = key_.sign(payment);
      if (const Outcome saved = wallet_.add(signed_line(raw)); !saved) return unfinished(saved.error(), raw);
      const auto unsent = backend_.submit(raw, Submission::kNew);
      if (!unsent) return report(raw, safe_where());
      const ApiError& error = unsent->error;
      if (unsent->may_travel) return unfinished(error.message, raw);
      // After a conflict the nonce is somebody's: another copy of this wallet's, most likely.
      const Outcome closed =
          wallet_.add(error.status == 409 ? used_nonce_line(nonce, payment.expiry) : refused_line(raw));
      if (!closed) return unfinished(error.message + "\n" + closed.error(), raw);
      if (!error.min_fee || request_.fee.exactly || attempt == kSubmitAttempts) return refused(error, raw);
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

  // No refusal is final now, since an earlier attempt may have got through.
  Outcome resume(const RawTx& payment, Submission kind) {
    resumed_ = true;
    if (!may_give_up(payment))
      fmt::print(stderr, "Finishing the same payment of an earlier command, and making no new one.\n");
    if (request_.fee.exactly && request_.fee.exactly != fee_of(payment))
      fmt::print(stderr, "Its fee stays {}, since it is signed.\n", fee_of(payment));
    const auto unsent = backend_.submit_again(payment, kind);
    const auto state = backend_.state_of(payment.id());
    if (!state) return unfinished(unsent ? unsent->error.message : state.error().message, payment);
    if (*state == "replaced") return replaced(payment);
    if (*state == "confirmed") return report(payment, "the chain has confirmed it", false);
    const std::uint64_t nonce = payment.header().conflict_key;
    if (nonce < terms_.nonces.next_nonce) {
      return in_doubt(payment,
                      "the chain has spent the payment's nonce, but the node can't say on what. Unless "
                      "another wallet has this key, the payment was made.");
    }
    if (!unsent && *state != "expired") {
      const Outcome clear = fill_gaps_before(nonce);
      return clear ? report(payment, safe_where()) : unfinished(clear.error(), payment);
    }
    if (unsent && unsent->error.code != "bad-expiry") return unfinished(unsent->error.message, payment);
    if (!terms_.chained && payment.header().expiry <= terms_.minute)
      return in_doubt(payment,
                      "the payment has expired, and this node has no chain to say whether it was made.");
    if (!terms_.chained)
      return unfinished("it is too late to send it again, and it has yet to expire.", payment);
    return unfinished(fmt::format("it is too late to send it again. A node that is `watching` can tell {} "
                                  "minutes after its expiry whether it was made.",
                                  kLateBlocks),
                      payment);
  }

  std::string_view safe_where() const {
    return backend_.is_trusted() ? "the node has it safe" : "it is out on the network";
  }

  bool may_give_up(const RawTx& payment) const { return TxId::parse(request_.give_up) == payment.id(); }

  // The payment can no longer be made, but it may have been.
  Outcome in_doubt(const RawTx& payment, std::string_view why) {
    if (may_be_held_back(payment)) {
      return unfinished(
          fmt::format(
              "{} That is only a gateway's word, so it can't be given up until {} minutes after its expiry.",
              why, kLateBlocks),
          payment);
    }
    if (may_give_up(payment)) {
      attempts_.clear();
      return wallet_.add(reported_line(payment)).and_then([&] { return pay_anew(); });
    }
    return tl::unexpected(fmt::format(
        "{}\nAsk the payee. To make a new payment all the same, add --give-up {}", why, payment.id().hex()));
  }

  // The file is told last. If the command dies in between, the next one reports the same payment again.
  Outcome report(const RawTx& payment, std::string_view where, bool in_flight = true) {
    const std::string id = payment.id().hex();
    // Before any wait, since someone who sees no id may give up and pay in another way.
    show(context_,
         {{"id", id},
          {"amount", amount_of(payment)},
          {"fee", fee_of(payment)},
          {"nonce", payment.header().conflict_key},
          {"resumed", resumed_}},
         fmt::format("Paid {} with a fee of {} on network {}; {}. Its id is\n{}", amount_of(payment),
                     fee_of(payment), name(terms_.nonces.network), where, id));
    if (std::ferror(stdout) != 0) return unfinished("cannot print the result", payment);
    if (Outcome seen = request_.wait && in_flight ? wait_until_seen(payment) : Outcome(); !seen) return seen;
    mark_reported(payment);
    return {};
  }

  void mark_reported(const RawTx& payment) {
    if (const Outcome marked = wallet_.add(reported_line(payment)); !marked)
      fmt::print(stderr, "{}. The same command may report this payment once more.\n", marked.error());
  }

  Outcome replaced(const RawTx& payment) {
    if (std::ranges::any_of(attempts_, [&](const RawTx& other) { return other.id() != payment.id(); })) {
      return in_doubt(
          payment,
          "the chain has spent the payment's nonce otherwise, but it may have confirmed an earlier "
          "attempt at the same payment.");
    }
    return in_doubt(payment,
                    "not paid: the chain has spent the payment's nonce otherwise. But a reorganisation could "
                    "still confirm it.");
  }

  Outcome wait_until_seen(const RawTx& payment) {
    if (!context_.json)
      fmt::print(stderr, "Waiting until it reaches a peer. If you stop waiting, don't pay again.\n");
    for (const Time end = monotonic_time() + kLongestWait; monotonic_time() < end;
         std::this_thread::sleep_for(50ms)) {
      const std::string state = backend_.state_of(payment.id()).value_or("");
      if (state == "replaced") return replaced(payment);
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
  PaymentTerms terms_;
  NonceUses uses_;               // as the command found them
  std::vector<RawTx> attempts_;  // the unfinished payments that it found for its request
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
