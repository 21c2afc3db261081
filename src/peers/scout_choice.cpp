// Whom a scout dials next. scout.cpp has what it makes of the outcome.
#include "peers/scout.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using State = Contact::State;

// Dials at once: beyond the free slots while some fail, and with no link at all; to better a full set of
// links, and to test.
constexpr std::size_t kExtraDials = 8;
constexpr std::size_t kExtraDialsAlone = 32;
constexpr std::size_t kUpgradeDials = 2;
constexpr std::size_t kTestDials = 16;
constexpr std::size_t kMostDials = 64;  // of all kinds together
constexpr std::size_t kLinksToDoWithoutSpares = 2;

// The longest waits before a missing peer or seed is tried again. Public nodes heal a partition, and the 30 s
// to catch up start at the heal. A home node that has links saves its bytes.
constexpr Duration kAloneWait = 2s;
constexpr Duration kPublicWait = 8s;
constexpr Duration kIdleWait = 30min;
constexpr Duration kFirstWait = 250ms;
constexpr Duration kStrangerWait = 10s;
constexpr Duration kFullWait = 15s;

constexpr Duration kFirstSeedWait = 1s;
constexpr Duration kSoonestSeedRevisit = 20s;
constexpr Duration kPublicSeedRevisit = 2min;
constexpr Duration kHomeSeedRevisit = 24h;
constexpr Duration kRetestUpAfter = 20min;
constexpr Duration kRetestDownAfter = 1min;

// What is missing and needed is tried again after this share of its absence, so that finding it adds little
// to the outage itself. Doubling would add up to half.
constexpr int kTriesInAnAbsence = 32;

Duration share_of(Duration absence, Duration longest) {
  return std::clamp(absence / kTriesInAnAbsence, kFirstWait, longest);
}

// It doubles with every other failure.
Duration backoff(Duration first, std::uint8_t failures, Duration longest) {
  return std::min(first * (1 << std::min(failures / 2, 16)), longest);
}

}  // namespace

std::optional<Dial> Scout::poll_dial(Time now) {
  if (now < due_) return std::nullopt;
  due_ = kNever;
  if (errands_.size() - count(Kind::kFree) - links_ >= kMostDials) return std::nullopt;
  if (!is_time(now, dials_.ready_at())) return std::nullopt;
  auto errand = next_seed(now);
  if (!errand) errand = next_link(now);
  if (!errand) errand = next_visit(now);
  if (!errand) return std::nullopt;

  due_ = now;
  dials_.spend(now);
  if (errand->kind == Kind::kTest) tests_.spend(now);
  if (errand->teller) book_.charge(now, *errand->teller);
  auto place = std::ranges::find(errands_, Kind::kFree, &Errand::kind);
  if (place == errands_.end()) place = errands_.emplace(place);
  *place = *errand;
  return Dial{.ticket = static_cast<DialTicket>(place - errands_.begin()),
              .seed = errand->kind == Kind::kSeed ? std::optional(errand->seed) : std::nullopt,
              .address = errand->address,
              .visit = errand->kind != Kind::kDial && errand->kind != Kind::kRedial};
}

Duration Scout::wait_for(const Seed& seed) const {
  if (links_ == 0 || (options_.listens && (seed.wanted || seed.failures > 0))) {
    // A whole network may be knocking at a busy seed, and would keep it from answering anybody.
    if (seed.busy || seed.failures == 0) return backoff(kFirstSeedWait, seed.failures, kPublicWait);
    return share_of(seed.tried_at - seed.missing_since, kPublicWait);
  }
  if (seed.wanted) return backoff(kFirstSeedWait, seed.failures, kIdleWait);
  // A seed may have lost its book, or be on another island. And a node whose first answers named only liars
  // would never hear of anybody else.
  const Duration longest = options_.listens ? kPublicSeedRevisit : needy() ? kIdleWait : kHomeSeedRevisit;
  return std::clamp(3 * (seed.tried_at - born_), kSoonestSeedRevisit, longest);
}

std::optional<Scout::Errand> Scout::next_seed(Time now) {
  std::optional<Errand> first;
  Time first_at = kNever;
  for (std::size_t index = 0; index < seeds_.size(); ++index) {
    const Seed& seed = seeds_[index];
    const Time at = seed.tried_at + std::chrono::duration_cast<Duration>(wait_for(seed) * seed.jitter);
    if (seed.dialling || at >= first_at) continue;
    first = Errand{.kind = Kind::kSeed, .seed = index};
    first_at = at;
  }
  if (!first || !is_time(now, std::max(first_at, seed_dials_.ready_at()))) return std::nullopt;
  seeds_[first->seed].dialling = true;
  seed_dials_.spend(now);
  return first;
}

Time Scout::retry_at(const Contact& contact) const {
  if (contact.state == State::kUp) return kLongAgo;
  if (contact.state == State::kFull) {
    return contact.tried_at + (needy() ? kAloneWait : links_ < options_.slots ? kFullWait : kIdleWait);
  }
  if (links_ == 0) return contact.tried_at + backoff(kFirstWait, contact.failures, kAloneWait);
  if (!contact.regular) return contact.tried_at + backoff(kStrangerWait, contact.failures, kIdleWait);
  const Duration longest = options_.listens ? kPublicWait : kIdleWait;
  const Duration wait = backoff(kFirstWait, contact.failures, longest);
  if (!options_.listens && !needy()) return contact.tried_at + wait;
  return contact.tried_at + std::min(wait, share_of(contact.tried_at - contact.answered_at, longest));
}

std::optional<Scout::Errand> Scout::next_link(Time now) {
  if (options_.slots == 0) return std::nullopt;
  const std::size_t free = options_.slots - links_;
  const Rank bar = free > 0 ? kWorstRank : standing(worst_link()->rank);
  const Contact* up = nullptr;
  const Contact* full = nullptr;
  const Contact* doubtful = nullptr;
  for (const Contact& contact : book_.contacts()) {
    if (contact.rank >= std::max(bar, first_hop_.value_or(0) + 1)) break;
    if (standing(contact.rank) >= bar || linked(contact.rank) || under_way(contact.rank)) continue;
    if (!is_time(now, retry_at(contact))) continue;
    // A missing regular is not expected to fill a slot, so it neither waits for a turn nor takes one.
    if (contact.regular && contact.state == State::kDown) {
      return Errand{Kind::kRedial, contact.rank, contact.address};
    }
    if (contact.state == State::kUp) {
      if (up == nullptr || contact.rank == first_hop_) up = &contact;
    } else if (contact.state == State::kFull && insists()) {
      if (full == nullptr) full = &contact;
    } else if (doubtful == nullptr || contact.tried_at < doubtful->tried_at) {
      doubtful = &contact;
    }
  }
  const std::size_t extra = !struggling_ ? 0 : links_ == 0 ? kExtraDialsAlone : kExtraDials;
  if (count(Kind::kDial) >= (free > 0 ? free + extra : kUpgradeDials)) return std::nullopt;
  // It answered seconds ago, and after a mass outage most that are thought to be up would time out.
  if (full != nullptr) return Errand{Kind::kDial, full->rank, full->address};
  if (up != nullptr) return Errand{Kind::kDial, up->rank, up->address};
  if (auto rumour = best_rumour(now, Kind::kDial, bar, true)) return rumour;
  // They take turns with the untried, or a book of contacts that refuse at once would use up every dial.
  doubtful_turn_ = !doubtful_turn_;
  if (doubtful != nullptr && doubtful_turn_) {
    return Errand{Kind::kDial, doubtful->rank, doubtful->address};
  }
  // With a slot to fill and nothing better, even a liar's word is worth a dial.
  if (auto rumour = free > 0 ? best_rumour(now, Kind::kDial, bar, false) : std::nullopt) return rumour;
  if (auto spare = next_spare(now)) return spare;
  return doubtful ? std::optional(Errand{Kind::kDial, doubtful->rank, doubtful->address}) : std::nullopt;
}

std::optional<Scout::Errand> Scout::next_spare(Time now) {
  if (!needy() || links_ >= kLinksToDoWithoutSpares) return std::nullopt;
  while (const auto spare = book_.next_spare(now, spares_tried_)) {
    if (!under_way(spare->rank)) return Errand{Kind::kDial, spare->rank, spare->address};
  }
  return std::nullopt;
}

std::optional<Scout::Errand> Scout::next_visit(Time now) {
  const bool ask = count(Kind::kAsk) == 0 && is_time(now, ask_at_);
  if (!ask && !(options_.listens && count(Kind::kTest) < kTestDials && is_time(now, tests_.ready_at()))) {
    return std::nullopt;
  }
  const Kind kind = ask ? Kind::kAsk : Kind::kTest;
  if (auto rumour = best_rumour(now, kind, book_.bar(), true)) return rumour;

  const Contact* stalest = nullptr;
  Time stale_at = kNever;
  for (const Contact& contact : book_.contacts()) {
    const bool down = contact.state == State::kDown;
    const Time at = contact.tried_at + (down ? kRetestDownAfter : kRetestUpAfter);
    if (at >= stale_at || (down && (ask || contact.regular)) || under_way(contact.rank)) continue;
    stalest = &contact;
    stale_at = at;
  }
  if (stalest != nullptr && (ask || is_time(now, stale_at)))
    return Errand{kind, stalest->rank, stalest->address};
  return std::nullopt;
}

std::optional<Scout::Errand> Scout::best_rumour(Time now, Kind kind, Rank bar, bool on_credit) {
  std::optional<Errand> best;
  for (const AddressBook::Bucket& bucket : book_.buckets()) {
    for (const Rumour& rumour : bucket.rumours) {
      if (rumour.rank >= (best ? best->rank : bar)) break;
      if (on_credit && !is_time(now, bucket.credit.ready_at())) break;
      if (!under_way(rumour.rank)) best = Errand{kind, rumour.rank, rumour.address, bucket.teller};
    }
  }
  return best;
}

bool Scout::is_time(Time now, Time time) {
  if (time > now) due_ = std::min(due_, time);
  return time <= now;
}

bool Scout::under_way(Rank rank) const {
  return std::ranges::any_of(
      errands_, [&](const Errand& errand) { return errand.rank == rank && errand.kind != Kind::kLink; });
}

bool Scout::linked(Rank rank) const {
  return std::ranges::any_of(
      errands_, [&](const Errand& errand) { return errand.rank == rank && errand.kind == Kind::kLink; });
}

std::size_t Scout::count(Kind kind) const { return std::ranges::count(errands_, kind, &Errand::kind); }

const Scout::Errand* Scout::worst_link() const {
  const Errand* worst = nullptr;
  for (const Errand& errand : errands_) {
    if (errand.kind == Kind::kLink && (!worst || standing(errand.rank) > standing(worst->rank)))
      worst = &errand;
  }
  return worst;
}

}  // namespace larkspur
