#include "relay/guests/guest_payments.hpp"

namespace larkspur {

GuestPayments::GuestPayments(Context context, Admission& admission, const Repeats& repeats,
                             Fifo<Action>& actions, Ways ways)
    : context_(context),
      admission_(admission),
      repeats_(repeats),
      actions_(actions),
      ways_(std::move(ways)),
      payments_(0, SaltedHasher{context.random.table_salt()}),
      by_sender_(context.random.table_salt()) {}

bool GuestPayments::has_room_for(const Header& header) const {
  if (payments_.size() >= tuning::kMostOwnPayments + tuning::kMostShelved) return false;
  if (stuck_ < tuning::kMostShelved || context_.pool.find(header.id)) return true;
  InFlight others = by_sender_.of(header.sender).headers;
  std::erase_if(others, [&](const auto& each) {
    return each.second.id == header.id || context_.pool.find(each.second.id);
  });
  return others.empty() ||
         (others.count(header.conflict_key) < Policy::kMostRivals &&
          admission_.policy().judge_own(header, others) == admission_.policy().judge_own(header, {}));
}

void GuestPayments::add(Time now, const Transaction& transaction) {
  if (payments_.emplace(transaction.id(), Payment{transaction, now + tuning::kLongestLifetime}).second)
    by_sender_.add(transaction.header());
}

void GuestPayments::save(Time now, const Transaction& transaction) {
  add(now, transaction);
  actions_.push(action::Save{.transaction = transaction, .for_guest = true});
}

void GuestPayments::synced(Time now, const TxId& id) {
  const auto found = payments_.find(id);
  if (found != payments_.end() && !std::exchange(found->second.durable, true)) timers_.set(now, id);
}

void GuestPayments::restore(Time now, const Transaction& transaction) {
  add(now, transaction);
  synced(now + tuning::kUsualSpread, transaction.id());
}

void GuestPayments::forget(const TxId& id) {
  const auto found = payments_.find(id);
  if (found == payments_.end()) return;
  set_stuck(found->second, false);
  by_sender_.remove(found->second.transaction.header());
  payments_.erase(found);
}

void GuestPayments::give_up(std::span<const TxId> ids) {
  for (const TxId& id : ids) forget(id);
  if (!ids.empty()) timers_.cancel_if([&](const TxId& id) { return !payments_.contains(id); });
}

void GuestPayments::set_stuck(Payment& payment, bool stuck) {
  if (std::exchange(payment.stuck, stuck) != stuck) stuck ? ++stuck_ : --stuck_;
}

Time GuestPayments::send(Now now, Payment& payment) {
  // A full pool can neither launch it nor see it return, so it is stemmed again now and then.
  if (now.time >= payment.stemmed_at + tuning::kBetweenBlindRounds) {
    if (const auto wait = ways_.pass_on(now.time, payment.transaction)) {
      payment.stemmed_at = now.time;
      return now.time + *wait;
    }
  }
  ways_.launch(now, payment.transaction);
  return now.time + tuning::kSlowLink;
}

std::optional<Time> GuestPayments::look_at(Now now, Payment& payment) {
  const Header& header = payment.transaction.header();
  if (const auto position = context_.pool.find(header.id)) {
    // A backlog is not pushed on, and the next hop could hand the stem back as one.
    if (std::exchange(payment.stemmed_at, kLongAgo) != kLongAgo && entry_at(context_.pool, *position).backlog)
      ways_.launch(now, payment.transaction);
    return repeats_.on_disk(*position) ? std::nullopt : std::optional(now.time + tuning::kSlowLink);
  }
  const bool expired = header.expiry <= admission_.minute();
  if (expired && now.time >= payment.kept_until) return std::nullopt;
  const Verdict verdict = expired ? Verdict::kReject : admission_.judge(header);
  set_stuck(payment, verdict != Verdict::kAccept);
  if (!payment.stuck) return send(now, payment);
  payment.stemmed_at = kLongAgo;
  const bool crowded = stuck_ > 2 * tuning::kMostShelved;
  if (crowded && verdict == Verdict::kReject) return std::nullopt;
  if (crowded) admission_.keep(now, payment.transaction);
  if (!expired && admission_.confirmed(header.id)) admission_.keep_confirmed(now, payment.transaction);
  set_stuck(payment, !context_.pool.find(header.id));
  return now.time + tuning::kAfterShelf;
}

void GuestPayments::tick(Now now) {
  while (const auto id = timers_.poll(now.time)) {
    Payment& payment = payments_.at(*id);
    if (const auto again = look_at(now, payment)) {
      timers_.set(*again, *id);
      continue;
    }
    forget(*id);
    actions_.push(action::Retire{.id = *id, .for_guest = true});
  }
}

}  // namespace larkspur
