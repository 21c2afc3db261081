#include "peers/visit_schedule.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Rate kFeelers{125ms, 64};
constexpr std::size_t kFeelersAtOnce = 16;
constexpr Duration kRetestUpAfter = 20min;
constexpr Duration kRetestDownAfter = 1min;

// The wait between two requests for addresses is this share of the node's age, within limits.
constexpr int kFetchesInALifetime = 8;
constexpr Duration kLeastFetchWait = 3s;
constexpr Duration kMostPublicFetchWait = 30s;
constexpr Duration kMostHomeFetchWait = 30min;

}  // namespace

VisitSchedule::VisitSchedule(Time now, Time born, bool listens)
    : feelers_(kFeelers), born_(born), fetch_at_(now + kLeastFetchWait), listens_(listens) {}

std::optional<DialAttempt> VisitSchedule::next(DialSearch& search) {
  using enum DialAttempt::Kind;
  if (search.table.count(kFetch) == 0 && search.has_come(fetch_at_)) return choose(search, kFetch);
  if (!listens_ || search.table.count(kFeeler) >= kFeelersAtOnce || !search.has_come(feelers_.ready_at()))
    return std::nullopt;
  const auto feeler = choose(search, kFeeler);
  if (feeler) feelers_.spend(search.now);
  return feeler;
}

std::optional<DialAttempt> VisitSchedule::choose(DialSearch& search, DialAttempt::Kind kind) {
  if (auto attempt = search.best_new(kind, search.book.bar(), true)) return attempt;

  const bool fetch = kind == DialAttempt::Kind::kFetch;
  const TriedAddress* stalest = nullptr;
  Time stale_at = kNever;
  for (const TriedAddress& entry : search.book.tried()) {
    const bool down = entry.state == TriedAddress::State::kDown;
    const Time at = entry.tried_at + (down ? kRetestDownAfter : kRetestUpAfter);
    if (at >= stale_at || (down && (fetch || entry.anchor)) || search.table.is_dialling(entry.rank)) continue;
    stalest = &entry;
    stale_at = at;
  }
  if (stalest == nullptr || !(fetch || search.has_come(stale_at))) return std::nullopt;
  return DialAttempt{kind, stalest->rank, stalest->address};
}

void VisitSchedule::fetch_answered(Time now, Random& random) {
  const Duration wait = std::clamp((now - born_) / kFetchesInALifetime, kLeastFetchWait,
                                   listens_ ? kMostPublicFetchWait : kMostHomeFetchWait);
  fetch_at_ = now + random.draw(Delay::between(wait / 2, 3 * wait / 2));
}

void VisitSchedule::fetch_failed(Time now) { fetch_at_ = now + kLeastFetchWait / 3; }

}  // namespace larkspur
