#include "peers/link_schedule.hpp"

#include "peers/retry.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// Dials at once: beyond the free slots while some fail, the same with most slots free, and with full slots.
constexpr std::size_t kExtraDials = 8;
constexpr std::size_t kExtraDialsInNeed = 56;
constexpr std::size_t kUpgradeDials = 2;
constexpr unsigned kTurnsForEachDoubtful = 8;

constexpr Duration kNonAnchorWait = 10s;
constexpr Duration kFullWait = 15s;
// For this long, a peer that was replaced for lacking a ledger can't take the slot of one that is of use.
constexpr Duration kReplacedWait = 30s;

constexpr unsigned kRefusalsToBeUrgent = 2;
// Evictions are few. When slots are scarce, nodes that want a third link must not use them up.
constexpr std::size_t kUrgentLinks = 2;
// A node with more slots than usual insists for no more of them.
constexpr std::size_t kInsistedLinks = 8;
constexpr std::uint8_t kMostInsisted = 6;    // times, for each address
constexpr Duration kInsistenceRenewed = 1h;  // one of those

DialAttempt dial_to(const TriedAddress& entry) {
  return {DialAttempt::Kind::kDial, entry.rank, entry.address};
}

}  // namespace

bool LinkSchedule::is_urgent(const DialTable& table) const {
  return table.under_half_full() && table.links() < kUrgentLinks && refusals_ >= kRefusalsToBeUrgent;
}

bool LinkSchedule::insists_on(const TriedAddress& entry, const DialTable& table) {
  return table.full() && entry.state == TriedAddress::State::kFull && entry.insisted < kMostInsisted &&
         table.links_ranked_above(entry.rank) < kInsistedLinks;
}

bool LinkSchedule::try_insisting(Time now, TriedAddress& entry, const DialTable& table) {
  for (; entry.insisted > 0 && now - entry.renewed_at >= kInsistenceRenewed; --entry.insisted)
    entry.renewed_at += kInsistenceRenewed;
  if (!insists_on(entry, table)) return false;
  if (entry.insisted++ == 0) entry.renewed_at = now;
  return true;
}

void LinkSchedule::linked(const DialTable& table) {
  refusals_ = 0;
  if (table.full()) struggling_ = false;
}

Time LinkSchedule::retry_at(const TriedAddress& entry, const DialTable& table) const {
  using namespace retry;
  if (entry.state == TriedAddress::State::kUp) return kLongAgo;
  if (insists_on(entry, table)) return entry.tried_at + backoff(kAloneWait, entry.insisted, kIdleWait);
  if (entry.state == TriedAddress::State::kFull)
    return entry.tried_at + (table.under_half_full() ? kAloneWait : table.full() ? kIdleWait : kFullWait);
  if (table.links() == 0) return entry.tried_at + backoff(kShortestWait, entry.failures, kAloneWait);
  if (!entry.anchor) return entry.tried_at + backoff(kNonAnchorWait, entry.failures, kIdleWait);
  const Duration longest = listens_ ? kPublicWait : kIdleWait;
  const Duration wait = backoff(kShortestWait, entry.failures, longest);
  if (!listens_ && !table.under_half_full()) return entry.tried_at + wait;
  return entry.tried_at + std::min(wait, after_absence(entry.tried_at - entry.answered_at, longest));
}

std::optional<DialAttempt> LinkSchedule::next(DialSearch& search) {
  using enum DialAttempt::Kind;
  using enum TriedAddress::State;
  const DialTable& table = search.table;
  if (table.slots() == 0) return std::nullopt;
  const std::size_t free = table.slots() - table.links() + table.replaceable();
  const Rank bar = free == 0              ? table.worst_standing()
                   : table.needs_spares() ? kWorstRank
                                          : std::max(kBestSpare, table.worst_standing());
  for (const TriedAddress& senior : search.book.seniors()) {
    if (table.standing(senior.rank) <= bar && !table.is_dialling(senior.address) &&
        search.has_come(std::max(retry_at(senior, table), senior.replaced_at + kReplacedWait)))
      return DialAttempt{kReclaim, senior.rank, senior.address};
  }
  const TriedAddress* up = nullptr;
  const TriedAddress* full = nullptr;
  const TriedAddress* doubtful = nullptr;  // it was down or full when last tried
  for (const TriedAddress& entry : search.book.tried()) {
    if (entry.rank >= std::max(bar, table.first_hop().value_or(0) + 1)) break;
    if (table.standing(entry.rank) >= bar || table.is_linked(entry.rank) || table.is_dialling(entry.rank))
      continue;
    if (!search.has_come(retry_at(entry, table))) continue;
    if (free == 0 && !search.has_come(entry.replaced_at + kReplacedWait)) continue;
    // A missing anchor is not expected to fill a slot, so the limit on dials at once does not count it.
    if (entry.anchor && entry.state == kDown) return DialAttempt{kRedial, entry.rank, entry.address};
    if (entry.state == kUp) {
      if (up == nullptr || entry.rank == table.first_hop()) up = &entry;
    } else if (entry.state == kFull && (is_urgent(table) || insists_on(entry, table))) {
      if (full == nullptr) full = &entry;
    } else if (doubtful == nullptr || entry.tried_at < doubtful->tried_at) {
      doubtful = &entry;
    }
  }
  const std::size_t extra = !struggling_ && table.replaceable() == 0 ? 0
                            : table.under_half_full()                ? kExtraDialsInNeed
                                                                     : kExtraDials;
  if (table.count(kDial) >= (free > 0 ? free + extra : kUpgradeDials)) return std::nullopt;
  // It answered seconds ago, and after a mass outage most that are thought to be up would time out.
  if (full != nullptr) return dial_to(*full);
  if (up != nullptr) return dial_to(*up);
  if (auto attempt = search.best_new(kDial, bar, true)) return attempt;
  // Doubtful addresses take turns with untried ones, so that neither kind can use every dial.
  if (doubtful != nullptr && ++turns_ % kTurnsForEachDoubtful == 0) return dial_to(*doubtful);
  // With a slot to fill and nothing better, even a liar's word is worth a dial.
  if (auto attempt = free > 0 ? search.best_new(kDial, bar, false) : std::nullopt) return attempt;
  if (auto attempt = next_fallback(search)) return attempt;
  return doubtful != nullptr ? std::optional(dial_to(*doubtful)) : std::nullopt;
}

// The one that has waited longest. Sources take turns among those that were never dialled.
std::optional<DialAttempt> LinkSchedule::next_fallback(DialSearch& search) {
  using namespace retry;
  if (!search.table.under_half_full()) return std::nullopt;
  const Duration longest = search.table.links() == 0 ? kAloneWait : kIdleWait;
  std::optional<DialAttempt> best;
  Time best_at = kNever;
  for (std::size_t place = 0; place < AddressBook::kFallbacks; ++place) {
    for (const AddressBook::Bucket& bucket : search.book.buckets()) {
      if (place >= bucket.fallbacks.size()) continue;
      const Fallback& fallback = bucket.fallbacks[place];
      const Time at = fallback.tried_at + backoff(kAloneWait, fallback.dials, longest);
      if (at >= best_at || !search.book.is_news(search.now, fallback) ||
          search.table.is_dialling(fallback.rank))
        continue;
      best = DialAttempt{DialAttempt::Kind::kDial, fallback.rank, fallback.address};
      best_at = at;
    }
  }
  return search.has_come(best_at) ? best : std::nullopt;
}

}  // namespace larkspur
