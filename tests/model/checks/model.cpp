#include "tests/model/checks/model.hpp"

#include <fmt/format.h>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;
using Verdict = ToldLedger::Verdict;

constexpr std::array<std::string_view, 7> kStateNames{"seen",    "relaying", "confirmed", "replaced",
                                                      "expired", "absent",   "unknown"};

std::uint64_t total_cost(const std::vector<const Payment*>& payments) {
  std::uint64_t total = 0;
  for (const Payment* payment : payments) total += payment->cost;
  return total;
}

// Deleting takes the newest block and the wall clock.
Duration deletable_through(const Model& model) {
  return std::min(model.ledger.tip().time, model.dates.wall() + 3s);
}

void observe_expiry(Model& model, const Payment& payment) {
  History& history = model.of(payment);
  history.may_be_deleted |= model.closed_through >= payment.expiry;
  // Excuse: a payment is followed for at least two hours after its expiry (S21).
  history.may_be_unfollowed |= model.closed_through >= payment.expiry + 2h;
}

}  // namespace

State parse_state(std::string_view name) {
  return static_cast<State>(1U << (std::ranges::find(kStateNames, name) - kStateNames.begin()));
}

std::string names_of(States states) {
  std::vector<std::string_view> names;
  std::ranges::copy_if(kStateNames, back_inserter(names),
                       [&](auto name) { return parse_state(name) & states; });
  return fmt::format("{}", fmt::join(names, " or "));
}

void Model::observe() {
  closed_through = std::max(closed_through, deletable_through(*this));
  for (const Payment& payment : payments) {
    History& history = of(payment);
    if (!history.given_at && (history.submitted || peers.given[payment.number]))
      history.given_at = true_date();
    if (history.given_at) observe_expiry(*this, payment);

    if (history.submitted && !must_be_admitted(payment)) history.aside_at = true_date();

    history.could_be |= states(payment) | unvouched(payment);
    if (const ToldBlock* block = ledger.listing(payment))
      history.could_be_in.emplace(block->height, block->hash());
  }
}

// A step shows whole or not at all, so nothing is observed between its blocks.
void Model::tell(std::span<const ToldBlock> blocks) {
  for (const ToldBlock& block : blocks) {
    for (const Payment& payment : payments) {
      History& history = of(payment);
      history.came_in_a_block |= (block.listed | block.failed)[payment.number];
      if (!history.given_at && history.came_in_a_block) history.given_at = true_date();
      if (!block.listed[payment.number]) continue;
      history.listed_at = true_date();
      if (!history.first_listed_at) history.first_listed_at = true_date();
    }
    ledger.add(block);
  }
  observe();
}

void Model::drop_above(std::uint64_t height) {
  observe();
  ledger.drop_above(height);
  observe();
}

void Model::doubt_verdicts() {
  for (const Payment& payment : payments)
    of(payment).before_reset |= (of(payment).could_be | states(payment)) & (kConfirmed | kReplaced);
}

void Model::reset_ledger() {
  doubt_verdicts();
  drop_above(0);
  ledger = {};
  current_at.reset();
}

void Model::node_started() {
  current_at.reset();
  started_at = true_date();
  observe();
}

const SignedPayment* Model::find(const boost::json::value& id) const {
  const auto found = std::ranges::find(payments, std::string_view(id.as_string()), &SignedPayment::id);
  return found == payments.end() ? nullptr : &*found;
}

std::vector<const Payment*> Model::unsettled_with(const Payment& payment) const {
  std::vector<const Payment*> found{&payment};
  for (const Payment& other : payments) {
    if (other.number != payment.number && other.payer == payment.payer && of(other).given_at &&
        may_be_live(other) && other.nonce >= ledger.account_of(payment).next_nonce)
      found.push_back(&other);
  }
  return found;
}

States Model::states(const Payment& payment) const {
  const bool is_unspent = ledger.verdict(payment) == Verdict::kNone && ledger.tip().height > 0;
  const State lapsed = is_unspent ? kExpired : kUndecided;
  const States unsettled = (may_be_live(payment) ? kSeen : 0) | (may_be_expired(payment) ? lapsed : 0);
  switch (ledger.verdict(payment)) {
    case Verdict::kNone:
      break;
    case Verdict::kConfirmed:
      return kConfirmed;
    case Verdict::kReplaced:
      return kReplaced;
    case Verdict::kUnproven:
      // It may know that no skipped block had it, or hold a confirmed rival.
      if (!ledger.spending(payment)->skipped[payment.number]) return kReplaced | unsettled;
  }
  return unsettled;
}

// Excuse: a payment that was confirmed before a reset may stay `unknown` once it has expired (A20, S16).
States Model::unvouched(const Payment& payment) const {
  return (of(payment).before_reset & kConfirmed) != 0 && may_be_expired(payment) ? kUndecided : 0;
}

bool Model::may_be_expired(const Payment& payment) const {
  return of(payment).may_be_deleted || !may_be_live(payment);
}

bool Model::is_own(const Payment& payment) const {
  const History& history = of(payment);
  return history.acknowledged && (!may_be_expired(payment) || true_date() < *history.given_at + 71min);
}

bool Model::is_tracked(const Payment& payment) const {
  return is_own(payment) || (of(payment).reported && !of(payment).may_be_unfollowed);
}

bool Model::may_be_live(const Payment& payment) const { return ledger.tip().time < payment.expiry; }

bool Model::is_in_date(const Payment& payment) const {
  return !may_be_expired(payment) &&
         payment.expiry > std::max(closed_through, dates.believed().latest + 1min) &&
         payment.expiry <= dates.believed().earliest + 69min;
}

bool Model::must_be_admitted(const Payment& payment) const {
  if (!is_in_date(payment) || ledger.tip().height == 0) return false;
  if (const Verdict verdict = ledger.verdict(payment); verdict != Verdict::kNone)
    return verdict == Verdict::kConfirmed;
  const auto unsettled = unsettled_with(payment);
  return std::ranges::count(unsettled, payment.nonce, &Payment::nonce) <= 2 &&
         total_cost(unsettled) <= ledger.account_of(payment).balance;
}

bool Model::may_be_covered(const Payment& payment) const {
  const DateRange date = dates.believed();
  const auto unsettled = unsettled_with(payment);
  std::uint64_t cost = 0;
  for (std::uint64_t nonce = ledger.account_of(payment).next_nonce; nonce <= payment.nonce; ++nonce) {
    const auto is_certain = [&](const Payment* spend) { return spend->nonce == nonce && is_in_pool(*spend); };
    std::optional<std::uint64_t> least;
    for (const Payment* spend : unsettled) {
      const bool alone = std::ranges::count_if(unsettled, is_certain) == (is_certain(spend) ? 1 : 0);
      if (spend->nonce == nonce && (nonce < payment.nonce || spend == &payment) && alone &&
          spend->expiry >= date.earliest + 2min && spend->expiry <= date.latest + 66min)
        least = std::min(least.value_or(UINT64_MAX), spend->cost);
    }
    if (!least) return false;
    cost += *least;
  }
  return ledger.verdict(payment) == Verdict::kNone && cost <= ledger.account_of(payment).balance;
}

bool Model::must_be_covered(const Payment& payment) const {
  const DateRange date = dates.believed();
  std::uint64_t spends = 0;
  for (const Payment& spend : payments) {
    if (spend.payer != payment.payer || !of(spend).given_at || spend.nonce > payment.nonce ||
        spend.nonce < ledger.account_of(payment).next_nonce)
      continue;
    if (!is_in_pool(spend) || spend.expiry <= date.latest + 3min || spend.expiry >= date.earliest + 64min)
      return false;
    ++spends;
  }
  return spends == payment.nonce + 1 - ledger.account_of(payment).next_nonce && may_be_covered(payment);
}

}  // namespace larkspur::model
