#include "peers/seed_schedule.hpp"

#include "peers/retry.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Rate kSeedDials{100ms,
                          24};  // a third of all dials, so that many missing seeds leave some for links
// With a book, seeds hear of a restart only if the book has not helped by then.
constexpr Duration kHeadStartOfABook = 1s;
constexpr Duration kFirstSeedWait = 1s;
constexpr Duration kSoonestSeedRevisit = 20s;
constexpr Duration kPublicSeedRevisit = 2min;
constexpr Duration kHomeSeedRevisit = 24h;

}  // namespace

SeedSchedule::SeedSchedule(Time now, Time born, std::size_t seeds, bool listens, bool has_book)
    : seeds_(seeds, has_book ? Seed{.wanted = listens, .tried_at = now + kHeadStartOfABook} : Seed{}),
      dials_(kSeedDials),
      born_(born),
      listens_(listens) {}

Time SeedSchedule::next_dial_at(const Seed& seed, const DialTable& table) const {
  const auto about = [&](Duration wait) { return std::chrono::duration_cast<Duration>(wait * seed.jitter); };
  if (table.links() == 0 || (listens_ && (seed.wanted || seed.failures > 0))) {
    // A whole network may be dialling a busy seed, and would keep it from answering anybody.
    if (seed.busy || seed.failures == 0)
      return seed.tried_at + about(retry::backoff(kFirstSeedWait, seed.times_busy, retry::kPublicWait));
    // A dial to a machine without power hangs, and that time counts as waiting.
    return seed.dialled_at +
           about(retry::after_absence(seed.tried_at - seed.missing_since, retry::kPublicWait));
  }
  if (seed.wanted)
    return seed.tried_at + about(retry::backoff(kFirstSeedWait, seed.failures, retry::kIdleWait));
  // A seed may have lost its book, or be on another island. And a node whose first answers named only liars
  // would never hear of anybody else.
  const Duration at_home = table.under_half_full() ? retry::kIdleWait : kHomeSeedRevisit;
  return seed.tried_at + about(std::clamp(3 * (seed.tried_at - born_), kSoonestSeedRevisit,
                                          listens_ ? kPublicSeedRevisit : at_home));
}

std::optional<DialAttempt> SeedSchedule::next(DialSearch& search) {
  std::optional<DialAttempt> first;
  Time first_at = kNever;
  for (std::size_t index = 0; index < seeds_.size(); ++index) {
    const Seed& seed = seeds_[index];
    const Time at = next_dial_at(seed, search.table);
    if (seed.dialling || at >= first_at) continue;
    first = DialAttempt{.kind = DialAttempt::Kind::kSeed, .seed = index};
    first_at = at;
  }
  if (!first || !search.has_come(std::max(first_at, dials_.ready_at()))) return std::nullopt;
  seeds_[first->seed].dialling = true;
  seeds_[first->seed].dialled_at = search.now;
  dials_.spend(search.now);
  return first;
}

void SeedSchedule::finished(Time now, std::size_t seed, Random& random) {
  seeds_[seed].dialling = false;
  seeds_[seed].tried_at = now;
  seeds_[seed].jitter = 0.5 + random.share();
}

void SeedSchedule::answered(std::size_t seed) {
  seeds_[seed].wanted = false;
  seeds_[seed].busy = false;
  seeds_[seed].failures = seeds_[seed].times_busy = 0;
}

void SeedSchedule::failed(Time now, std::size_t seed, DialFailure failure) {
  Seed& state = seeds_[seed];
  if (state.failures == 0) state.missing_since = now;
  state.busy = failure != DialFailure::kAbsent;
  if (state.busy) retry::count_failure(state.times_busy);
  retry::count_failure(state.failures);
}

}  // namespace larkspur
