// How a double spend gets into the pool when its payer is beyond its limits. fluff.cpp has everything else.
#include "relay/fluff.hpp"

namespace larkspur {
namespace {

bool are_rivals(const RawTx& first, const RawTx& second) {
  const Terms one = Terms::of(first);
  const Terms other = Terms::of(second);
  return one.payer == other.payer && one.nonce == other.nonce && first.id() != second.id();
}

}  // namespace

bool Fluff::is_news(const Transaction& transaction) const {
  const Pool& pool = context_.pool;
  return has_room() && transaction.expiry() > std::max(minute_, pool.expired_through()) &&
         !pool.find(transaction.id());
}

bool Fluff::takes_half(const RawTx& half, const RawTx& other) const {
  if (context_.pool.find(half.id())) return false;
  const Verdict found = verdict(half);
  if (!is_excess(found)) return found == Verdict::kTake;
  const Verdict others = verdict(other);
  return (others == Verdict::kTake || is_excess(others)) && settlement_.takes_pair(Terms::of(half).payer);
}

void Fluff::take_pair(Time now, const Transaction& first, const Transaction& second) {
  if (std::min(first.expiry(), second.expiry()) <= std::max(minute_, context_.pool.expired_through())) return;
  end_wait_of(now, first.payer());
  if (is_news(first) && takes_half(first.raw(), second.raw())) append(now, first, false);
  if (is_news(second) && verdict(second.raw()) == Verdict::kTake) append(now, second, false);
}

bool Fluff::prove(const PublicKey& payer, bool pass_on) {
  if (excess_.has_proof(payer)) return true;
  auto halves = settlement_.double_spend(payer);
  if (!halves) return false;
  if (const auto slot = excess_.keep({std::move(halves->first), std::move(halves->second)}))
    excess_feed_.kept(*slot, pass_on);
  return true;
}

void Fluff::meet_excess(Time now, const Transaction& appended) {
  if (!excess_.knows(appended.payer())) return;
  if (const auto slot = excess_.find(Terms::of(appended.raw()))) {
    const std::optional<ExcessSpends::Exhibit> kept = excess_[*slot];
    excess_.erase(*slot);
    if (kept) take_pair(now, appended, kept->spend);
  }
  prove(appended.payer(), context_.settings.listens);
}

void Fluff::keep_excess(Time now, const Transaction& transaction, bool pass_on) {
  if (const auto slot = excess_.find(Terms::of(transaction.raw()))) {
    const std::optional<ExcessSpends::Exhibit> kept = excess_[*slot];
    if (!kept) return;
    if (kept->spend.id() == transaction.id()) {
      if (pass_on) excess_feed_.pass_on(*slot);  // an echo came before our own launch, and must not end it
      return;
    }
    take_pair(now, transaction, kept->spend);
  }
  if (prove(transaction.payer(), pass_on)) return;
  if (const auto slot = excess_.keep({transaction})) excess_feed_.kept(*slot, pass_on);
}

void Fluff::consider_excess(Now now, PeerId peer, const RawTx& raw) {
  const Terms terms = Terms::of(raw);
  const bool pass_on = context_.settings.listens;
  if (prove(terms.payer, pass_on)) return;
  const auto kept_here = [&] {
    const auto slot = excess_.find(terms);
    return slot && excess_[*slot].value().spend.id() == raw.id() ? slot : std::nullopt;
  };
  const bool wanted =
      excess_.find(terms) ? !kept_here() && settlement_.takes_pair(terms.payer) : excess_.has_room_for(terms);
  if (const auto transaction = wanted ? check(now, peer, raw) : std::nullopt)
    keep_excess(now.time, *transaction, pass_on);
  if (const auto slot = kept_here()) excess_feed_.holds(peer, *slot);
}

// It waits for witnesses as a push would, or an echo could come this way. Its sender's pool lacks it.
void Fluff::take_fitting_excess(Time now, const Transaction& transaction) {
  if (!end_wait_of(now, transaction.payer()) && hearsay_.hold(now, std::nullopt, transaction, {}, true))
    return;
  if (!is_news(transaction)) return;
  const Verdict found = verdict(transaction.raw());
  if (found == Verdict::kTake) append(now, transaction, false);
  if (is_excess(found)) keep_excess(now, transaction, true);
}

void Fluff::take_excess(Now now, PeerId peer, wire::Excess&& excess) {
  if (!excess_feed_.admits(now.time, peer, excess.transactions) || !context_.settings.listens) return;
  for (RawTx& raw : excess.transactions) {
    if (context_.links.any_condemned() || !has_room()) return;
    if (context_.pool.find(raw.id()) || hearsay_.holds(raw.id())) continue;
    const Verdict found = verdict(raw);
    if (is_excess(found)) {
      consider_excess(now, peer, raw);
    } else if (found == Verdict::kTake) {
      if (const auto transaction = check(now, peer, std::move(raw)))
        take_fitting_excess(now.time, *transaction);
    }
  }
}

void Fluff::take_conflict(Now now, PeerId peer, const wire::Conflict& conflict) {
  const std::vector<RawTx>& halves = conflict.transactions;
  if (halves.size() != 2 || !are_rivals(halves[0], halves[1]))
    return context_.links.condemn(peer, Drop::Why::kMisbehaved);
  if (!excess_feed_.admits(now.time, peer, halves) || !has_room()) return;
  if (!takes_half(halves[0], halves[1]) && !takes_half(halves[1], halves[0])) return;
  // Both before either, or a forged rival would get any transaction past a home node's subscriptions.
  const auto first = check(now, peer, halves[0]);
  const auto second = first ? check(now, peer, halves[1]) : std::nullopt;
  if (!first || !second) return;
  take_pair(now.time, *first, *second);
  prove(first->payer(), context_.settings.listens);
}

void Fluff::forget_settled_excess(Minute expired_through) {
  const auto is_open = [&](const Transaction& half) {
    const auto position = context_.pool.find(half.id());
    return position && entry_at(context_.pool, *position).fate == Fate::kOpen;
  };
  excess_.erase_if([&](const ExcessSpends::Exhibit& exhibit) {
    if (exhibit.rival) return !is_open(exhibit.spend) || !is_open(*exhibit.rival);
    return exhibit.spend.expiry() <= expired_through || is_final(verdict(exhibit.spend.raw()));
  });
}

}  // namespace larkspur
