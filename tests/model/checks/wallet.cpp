#include "tests/model/checks/wallet.hpp"

#include <boost/json/serialize.hpp>

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;
using Verdict = ToldLedger::Verdict;

constexpr Duration kBlockTimeout = 60s;

// Whether the expiry is 5 to 60 minutes after the minute of that date.
bool suits_a_wallet(const Payment& payment, Duration earliest, Duration latest) {
  using std::chrono::minutes;
  return payment.expiry >= floor<minutes>(earliest) + 5min &&
         payment.expiry <= floor<minutes>(latest) + 60min;
}

std::uint64_t cost_up_to(const Model& model, const Payment& payment, std::uint64_t nonce) {
  std::uint64_t cost = 0;
  for (const Payment* spend : model.unsettled_with(payment)) cost += spend->nonce <= nonce ? spend->cost : 0;
  return cost;
}

// Excuse: only higher nonces take its money, and it does not fill the first gap (R19: a cheat).
bool may_be_crowded_out(const Model& model, const Payment& payment, bool has_rival) {
  const Account& account = model.ledger.account_of(payment);
  return (has_rival || payment.nonce > account.next_nonce) && payment.cost <= account.balance &&
         cost_up_to(model, payment, payment.nonce) < cost_up_to(model, payment, UINT64_MAX);
}

}  // namespace

void Wallet::submit(TestedNode& node, const SignedPayment& payment) {
  const bool is_new = !model_.of(payment).given_at;
  model_.of(payment).submitted = true;
  model_.observe();
  const Answer answer = node.submit(payment.raw);
  model_.observe();
  model_.transcript.note("    it gets {}", answer.code());
  if (const auto fault = fault_in(payment, answer.code(), is_new))
    model_.transcript.wrong(fmt::format("submit: {} {}", answer.code(), *fault));
  if (answer.status == 202) {
    model_.of(payment).acknowledged = true;
  } else if (answer.status != 503 && is_new && !model_.peers.given[payment.number]) {
    model_.of(payment).submitted = false;
    model_.of(payment).given_at.reset();
  }
}

std::optional<std::string_view> Wallet::fault_in(const Payment& payment, const std::string& code,
                                                 bool is_new) const {
  const DateRange date = model_.dates.believed();
  const Verdict verdict = model_.ledger.verdict(payment);
  if (code != "202") {
    if (model_.is_own(payment)) return "for a repeat";
    if (verdict == Verdict::kConfirmed && code != "bad-expiry" && model_.is_in_date(payment))
      return "for a confirmed payment";
    return fault_in_refusal(payment, code);
  }
  // The node may hold it already, and then this is a repeat.
  if (!is_new || verdict == Verdict::kConfirmed) return std::nullopt;
  if (!suits_a_wallet(payment, model_.dates.for_final_answers().earliest, date.latest))
    return "for a bad expiry";
  if (verdict != Verdict::kNone) return "for a spent nonce";
  if (payment.cost > model_.ledger.account_of(payment).balance) return "for an unfunded payment";
  const auto is_pooled_rival = [&](const Payment* other) {
    return other->is_rival_of(payment) && model_.is_in_pool(*other) && model_.must_be_admitted(*other);
  };
  if (std::ranges::any_of(model_.unsettled_with(payment), is_pooled_rival)) return "beside a rival";
  return std::nullopt;
}

std::optional<std::string_view> Wallet::fault_in_refusal(const Payment& payment,
                                                         const std::string& code) const {
  const DateRange date = model_.dates.for_final_answers();
  const std::uint64_t balance = model_.ledger.account_of(payment).balance;
  const Duration ledger_age = true_date() - model_.current_at.value_or(Duration{});
  const bool short_of_funds = cost_up_to(model_, payment, UINT64_MAX) > balance;
  const bool conflicts =
      model_.ledger.verdict(payment) != Verdict::kNone ||
      std::ranges::count(model_.unsettled_with(payment), payment.nonce, &Payment::nonce) > 1;
  const Duration wall = model_.dates.wall();
  const bool may_be_ill_dated = !suits_a_wallet(payment, date.latest, date.earliest);
  bool is_true = false;
  if (code == "bad-expiry") {
    // Excuse: if the wall clock and its only block are both wrong, both reject a good date ("Time").
    const Duration block = model_.ledger.tip().time;
    const bool is_misled =
        model_.dates.may_be_in_doubt() && block > true_date() && !suits_a_wallet(payment, block, block);
    is_true = (may_be_ill_dated || is_misled) && !suits_a_wallet(payment, wall + 3s, wall - 3s);
  } else if (code == "conflict") {
    is_true = conflicts;
  } else if (code == "unfunded") {
    if (ledger_age > kBlockTimeout + 3s) return "by a ledger that is behind";
    if (short_of_funds && cost_up_to(model_, payment, payment.nonce) <= balance)
      return "for higher nonces' sake";
    is_true = short_of_funds;
  } else if (code == "ledger-behind") {
    // Excuse: it stands for `unfunded` while the ledger may be old (C11), for any answer until blocks have
    // told the time (promise 4), and for a date on which the blocks and the wall clock differ ("Time").
    const auto awaits_a_block = [&](const Payment* other) {
      return other->is_rival_of(payment) && other->expiry <= date.latest;
    };
    is_true = (short_of_funds && ledger_age > kBlockTimeout - 3s) || model_.dates.may_be_in_doubt() ||
              (may_be_ill_dated && std::chrono::abs(wall - true_date()) > 45s) ||
              payment.expiry <= std::max(model_.closed_through, model_.ledger.tip().time) ||
              std::ranges::any_of(model_.unsettled_with(payment), awaits_a_block);
  } else if (code == "queue-full") {
    is_true = short_of_funds && may_be_crowded_out(model_, payment, conflicts);
  }
  return is_true ? std::nullopt : std::optional("needlessly");
}

bool Wallet::is_owed(const Payment& payment) const {
  // Excuse: the pool has one copy, and a block brings its payments to every node (R4, R6). So one that damage
  // took is owed again only once its block is dropped (R3), or the pool has it back.
  const History& history = model_.of(payment);
  if (history.may_be_ruined && history.seq == 0 && model_.ledger.listing(payment) != nullptr) return false;
  // Excuse: nothing is promised for one that has lost its nonce, or for a cheat's surplus (R2, R3).
  return history.acknowledged && model_.must_be_admitted(payment);
}

void Wallet::check(TestedNode& node) {
  for (const SignedPayment& payment : model_.payments) look_up(node, payment);
  const ToldBlock& tip = model_.ledger.tip();
  for (std::size_t payer = 0; payer < kPayers; ++payer) {
    const Answer answer = node.get("/v1/accounts/" + payer_key(payer));
    if (answer.status != 200 || answer.body.at("height") != tip.height ||
        answer.body.at("balance") != tip.accounts[payer].balance ||
        answer.body.at("next_nonce") != tip.accounts[payer].next_nonce)
      model_.transcript.wrong("account: it is not the chain's", boost::json::serialize(answer.body));
  }
}

States Wallet::allowed_states(const Payment& payment) const {
  const History& history = model_.of(payment);
  const Said& said = said_.at(payment.number);
  const bool may_be_expired = model_.may_be_expired(payment);
  States allowed = model_.states(payment);
  if (!history.given_at) allowed &= kConfirmed;
  if ((allowed & kSeen) != 0 && history.submitted) {
    // Excuse: a block shows a payment to every node, as a peer would (promise 2).
    if (!model_.peers.shown[payment.number] && !history.came_in_a_block)
      allowed = (allowed & ~kSeen) | kRelaying;
    // Excuse: `seen` can go back to `relaying` after a crash, or if the pool has set it aside (A6).
    if (said.state != kSeen || said.at <= std::max(model_.crashed_at, history.aside_at)) allowed |= kRelaying;
  }
  allowed |= model_.unvouched(payment);
  // Excuse: a node forgets an untracked payment after its expiry (A20), and need not know one that it
  // never kept.
  if ((may_be_expired && !model_.is_tracked(payment)) || (!history.kept() && allowed != kConfirmed))
    allowed |= kUnknown;
  return allowed;
}

void Wallet::look_up(TestedNode& node, const SignedPayment& payment) {
  const Duration asked_at = true_date();
  const Answer answer = node.get("/v1/transactions/" + payment.id);
  if (true_date() != asked_at) model_.observe();
  // Excuse: a payment that is not on the node's disk yet (A21).
  if (answer.code() == "queue-full" && model_.of(payment).submitted && !model_.of(payment).kept()) return;
  if (answer.status != 200 && answer.status != 404)
    return model_.transcript.wrong("lookup: " + answer.code());

  State state = answer.status == 404 ? kUnknown : parse_state(answer.body.at("state").as_string());
  if (state == kUndecided) model_.transcript.wrong("lookup: a state that the interface lacks");
  if ((state == kUnknown || state == kExpired) && answer.body.contains("outcome")) state = kUndecided;
  Said& said = said_.at(payment.number);
  if (state != said.state) model_.transcript.note("    p{} is {}", payment.number, names_of(state));
  if (const States allowed = allowed_states(payment); (allowed & state) == 0) {
    const States best = allowed & (model_.states(payment) | kRelaying);
    const bool fell_back = (best & said.state & (kSeen | kConfirmed | kReplaced)) != 0;
    model_.transcript.wrong(
        fell_back ? fmt::format("lookup: {} turns {}", names_of(said.state), names_of(state))
                  : fmt::format("lookup: {}, not {}", names_of(state), names_of(best != 0 ? best : allowed)),
        fmt::format("It is p{}.", payment.number));
  }
  said = {state, true_date()};
  if (answer.status == 200) check_details(payment, answer.body);
}

void Wallet::check_details(const Payment& payment, const boost::json::object& answer) const {
  const auto wrong = [&](const std::string& kind) {
    model_.transcript.wrong("lookup: " + kind, fmt::format("It is p{}.", payment.number));
  };
  const bool covered = answer.at("covered").as_bool();
  if (covered && !model_.may_be_covered(payment)) wrong("covered, though it is not");
  if (!covered && model_.must_be_covered(payment)) wrong("not covered, though it is");
  if (!covered && answer.at("covered_for_ms") != 0) wrong("a count without cover");

  const ToldBlock* listing = model_.ledger.listing(payment);
  const auto* height = answer.if_contains("height");
  if (height != nullptr && (listing == nullptr || *height != listing->height))
    wrong("another block's height");
  if (height == nullptr && answer.at("state") == "confirmed") wrong("no height");

  const auto* is_final = answer.if_contains("final");
  const ToldBlock* settler = model_.ledger.spending(payment);
  const bool could_be_undone = settler == nullptr || settler->height > model_.ledger.final_height;
  if ((is_final != nullptr) != (answer.at("state") == "confirmed" || answer.at("state") == "replaced"))
    wrong("final is not said of just the settled");
  if (is_final != nullptr && *is_final == true && could_be_undone) wrong("final, though it is not");
  if (is_final != nullptr && *is_final == false && !could_be_undone &&
      model_.ledger.verdict(payment) != Verdict::kUnproven)
    wrong("not final, though it is");

  PaymentSet named;
  for (const auto& id : answer.at("conflicts").as_array()) {
    const Payment* rival = model_.find(id);
    if (rival == nullptr || !rival->is_rival_of(payment)) return wrong("a conflict that is none");
    named.set(rival->number);
  }
  for (const Payment& rival : model_.payments) {
    if (rival.is_rival_of(payment) && model_.is_in_pool(payment) && model_.is_in_pool(rival) &&
        !named[rival.number])
      wrong("a rival in the pool is not named");
  }
}

}  // namespace larkspur::model
