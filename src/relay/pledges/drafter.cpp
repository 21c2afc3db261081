#include "relay/pledges/drafter.hpp"

namespace larkspur {

Drafter::Drafter(const Spendable& spendable, Marks& marks, std::chrono::sys_seconds time,
                 std::size_t max_bytes, std::uint64_t salt)
    : spendable_(spendable),
      marks_(marks),
      time_(time),
      max_bytes_(max_bytes),
      room_(max_bytes),
      runs_(0, SaltedHasher{salt}),
      taken_(0, SaltedHasher{salt}) {}

BlockDraft Drafter::fill(Time now) && {
  draft_.complete = true;
  // A copy, since it grows if a fork has left a gap below a pledge.
  for (const Marks::Entry* entry : std::vector(marks_.unsettled())) {
    if (entry->pledged && !has_expired(entry->payment.expiry(), time_))
      draft_.complete &= take_through(entry->payment);
  }
  const auto best = draft_.complete
                        ? spendable_.policy.best_at(max_bytes_, Now::at(now, time_.time_since_epoch()))
                        : std::nullopt;
  for (const Position position : best.value_or(std::vector<Position>{})) {
    if (taken_.contains(entry_at(spendable_.pool, position).id)) continue;
    if (const auto raw = spendable_.pool.body(position)) take_through(Transaction::checked_earlier(*raw));
  }
  draft_.save = marks_.save();
  return std::move(draft_);
}

std::optional<Transaction> Drafter::unmarked_for(const Slot& slot, const Transaction& last) const {
  if (!marks_.has_room()) return std::nullopt;
  if (slot.key == last.conflict_key()) return last;
  return spendable_.best_in(slot, [&](const Header& header) {
    return has_expired(header.expiry, time_) ? std::nullopt : std::optional(spendable_.policy.bid(header));
  });
}

bool Drafter::take_through(const Transaction& last) {
  const auto [place, is_new] = runs_.try_emplace(last.sender());
  Run& run = place->second;
  if (is_new) run.account = spendable_.account(last.sender());
  while (!run.stuck && spendable_.next_key(run.account) <= last.conflict_key()) {
    const Slot slot{last.sender(), spendable_.next_key(run.account)};
    const Marks::Entry* mark = marks_.find(slot);
    const auto payment = mark != nullptr ? mark->payment : unmarked_for(slot, last);
    const auto after = payment && !has_expired(payment->expiry(), time_)
                           ? spendable_.policy.account_after(payment->header(), run.account)
                           : std::nullopt;
    run.stuck = !after || payment->size() > room_;
    if (run.stuck) return !after;
    if (mark == nullptr) marks_.add(*payment);
    run.account = *after;
    room_ -= payment->size();
    taken_.insert(payment->id().fingerprint());
    draft_.payments.push_back(payment->raw());
  }
  return true;
}

}  // namespace larkspur
