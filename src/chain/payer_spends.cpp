#include "chain/payer_spends.hpp"

#include "larkspur/policy.hpp"

namespace larkspur {

bool PayerSpends::in_time_for_cover(const Spend& spend, Minute now) {
  return spend.expiry >= now + kLeastMinutesAhead && spend.expiry <= now + kMostMinutesAhead;
}

const SpendsByNonce::Entry& PayerSpends::add_pending(const Spend& spend, Position position, Minute now) {
  const bool too_soon = spend.expiry < now + kLeastMinutesAhead;
  const bool too_late = spend.expiry > now + kMostMinutesAhead;
  if (!in_time_for_cover(spend, now)) first_untimely = std::min(first_untimely, spend.nonce);
  const Minute lead = too_late ? kMostMinutesAhead : kLeastMinutesAhead - 1;
  review_at = std::min(review_at, too_soon ? spend.expiry : spend.expiry - lead);
  return pending.add(spend, position);
}

// The expiry of any but the lowest changes nothing, so those wait for its review.
void PayerSpends::add_other(const Spend& spend, Position position) {
  if (others.empty() || spend.nonce <= first_in_doubt)
    review_at = std::min(review_at, spend.expiry + kMinutesRivalsLinger);
  first_in_doubt = std::min(first_in_doubt, spend.nonce);
  others.push_back({spend, position});
}

void PayerSpends::add_spent(const Spend& spend, Position position) {
  review_at = std::min(review_at, spend.expiry);
  others.push_back({spend, position});
}

void PayerSpends::add_aside(const Spend& spend, Position position) {
  add_other(spend, position);
  if (lowest_aside && spend.nonce >= lowest_aside->conflict_key) return;
  lowest_aside = {spend.nonce, position};
  review_at = std::min(review_at, spend.expiry);  // it can't be shown after that, so another must be
}

}  // namespace larkspur
