#include "peers/quiet_hops.hpp"

#include "peers/retry.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostHopEntries = 48;
// The draw waits for the answers of all the first peers, but no longer than this. Spies answer quickest.
constexpr Duration kWaitForAnswers = 1s;
// A dial that takes longer may be to a false address, so the next candidate is dialled beside it.
constexpr Duration kHopefulFor = 500ms;
// For this many such dials, the draw makes one more at once. Liars name false addresses faster than they
// fail.
constexpr std::size_t kHangingForAnExtraDial = 3;
// From one link to the next, so that a hop that keeps hanging up costs little.
constexpr Duration kBetweenLinks = 500ms;
// Two failures are never this far apart, unless our own machine was asleep.
constexpr Duration kMostAbsenceAtOnce = 30s;

}  // namespace

bool QuietHops::Entry::given_up() const {
  return link != Link::kUp && away >= (used ? kUsedGivenUpAfter : kUnusedGivenUpAfter);
}

QuietHops::QuietHops(std::size_t wanted, const OutboundSelector& peers, const std::optional<SavedHops>& saved,
                     const Random& random)
    : wanted_(wanted),
      peers_(peers),
      random_(random),
      key_(saved ? saved->key : AddressBook::draw_key(random_)) {
  if (!saved) return;
  replaced_at_ = saved->replaced_at;
  for (const SavedHops::Hop& hop : saved->hops) {
    entries_.push_back({.role = entries_.size() < wanted_ ? Entry::Role::kHop : Entry::Role::kReserve,
                        .used = hop.used,
                        .address = hop.address,
                        .rank = AddressBook::rank_under(key_, hop.address),
                        .away = std::chrono::minutes(hop.minutes_away)});
  }
}

SavedHops QuietHops::save() const {
  SavedHops saved{.key = key_, .replaced_at = replaced_at_};
  for (const Entry& hop : entries_) {
    const Duration away = hop.link == Entry::Link::kUp ? Duration{} : hop.away;
    if (hop.role == Entry::Role::kHop)
      saved.hops.push_back({hop.address, hop.used, static_cast<std::uint8_t>(away / 1min)});
  }
  for (const Entry& entry : entries_) {
    if (entry.role == Entry::Role::kReserve && entry.used) saved.hops.push_back({entry.address, true});
  }
  return saved;
}

bool QuietHops::is_drawing() const {
  return count(Entry::Role::kHop) < wanted_ && count(Entry::Role::kCandidate) > 0 && is_large_network();
}

std::size_t QuietHops::expected() const {
  if (!first_draw_over_ && is_drawing()) return wanted_;
  const auto is_expected = [](const Entry& hop) { return hop.role == Entry::Role::kHop && !hop.given_up(); };
  return std::min<std::size_t>(wanted_, std::ranges::count_if(entries_, is_expected));
}

DialTicket QuietHops::ticket_of(const Entry& entry) const {
  return static_cast<DialTicket>(kFirstTicket + (&entry - entries_.data()));
}

void QuietHops::hear(const NetAddress& source, std::span<const NetAddress> addresses) {
  if (wanted_ == 0) return;
  std::vector<NewAddress> best;
  for (const NetAddress& address : addresses) {
    const Rank rank = AddressBook::rank_under(key_, address);
    if (best.size() == kFromAnAnswer && rank >= best.back().rank) continue;
    if (!may_share(address, source) || peers_.is_peer(address) || peers_.book().excluded().has(address))
      continue;
    const auto is_it = [&](const Entry& hop) {
      return hop.role == Entry::Role::kHop && hop.address == address;
    };
    if (std::ranges::count(best, rank, &NewAddress::rank) > 0 || std::ranges::any_of(entries_, is_it))
      continue;
    best.insert(std::ranges::lower_bound(best, rank, {}, &NewAddress::rank), {rank, address});
    best.resize(std::min(best.size(), kFromAnAnswer));
  }
  for (const NewAddress& heard : best) add_candidate(heard);
  due_ = kLongAgo;
}

void QuietHops::drop_excluded() {
  const std::size_t hops = count(Entry::Role::kHop);
  for (Entry& entry : entries_) {
    if (peers_.book().excluded().has(entry.address))
      entry = {.link = entry.link};  // its ticket may still be out
  }
  if (count(Entry::Role::kHop) == hops) return;
  rank_anew();
  first_draw_over_ = false;
  // The next answer with addresses may be long in coming.
  for (const TriedAddress& known : peers_.book().tried()) {
    if (count(Entry::Role::kCandidate) < kFromAnAnswer * wanted_) hear(known.address, {&known.address, 1});
  }
  due_ = kLongAgo;
}

void QuietHops::add_candidate(const NewAddress& heard) {
  Entry* free = nullptr;
  Entry* oldest = nullptr;
  for (Entry& entry : entries_) {
    if (entry.role != Entry::Role::kNone && entry.address == heard.address) return;
    if (entry.link != Entry::Link::kDown) continue;
    if (entry.role == Entry::Role::kNone) free = &entry;
    if (entry.role == Entry::Role::kCandidate && (oldest == nullptr || entry.heard < oldest->heard))
      oldest = &entry;
  }
  if (free == nullptr) free = entries_.size() < kMostHopEntries ? &entries_.emplace_back() : oldest;
  if (free != nullptr)
    *free = {
        .role = Entry::Role::kCandidate, .address = heard.address, .rank = heard.rank, .heard = ++heard_};
}

std::optional<QuietHops::Entry*> QuietHops::place_for(Now now, const Entry& candidate) {
  // Either way round, or a clock that was once years ahead would stop all replacements.
  const bool within_limit =
      std::chrono::minutes(std::abs(std::int64_t{now.minute} - replaced_at_)) >= kBetweenReplacements;
  Entry* leaving = nullptr;
  for (Entry& hop : entries_) {
    if (hop.role != Entry::Role::kHop) continue;
    const bool may_leave =
        hop.used ? hop.given_up() && within_limit : hop.given_up() || candidate.rank < hop.rank;
    if (hop.rank == candidate.rank) return may_leave && !hop.used ? std::optional(&hop) : std::nullopt;
    if (may_leave && (leaving == nullptr ||
                      std::pair(hop.given_up(), hop.rank) > std::pair(leaving->given_up(), leaving->rank)))
      leaving = &hop;
  }
  if (count(Entry::Role::kHop) < wanted_) return nullptr;
  return leaving != nullptr ? std::optional(leaving) : std::nullopt;
}

bool QuietHops::has_come(Time now, Time time) {
  if (time > now) due_ = std::min(due_, time);
  return time <= now;
}

void QuietHops::follow_peers(Time now) {
  const DialTable& table = peers_.table();
  const std::size_t before = std::exchange(peers_seen_, table.links());
  if (peers_seen_ <= before) return;
  due_ = kLongAgo;
  draw_at_ = std::min(draw_at_, table.full() ? now : now + kWaitForAnswers);
  if (before > 0) return;
  // Our own line is back, so it may never have been the hops that were away.
  reserve_sought_since_ = kNever;
  for (Entry& entry : entries_) {
    entry.retry_at = kLongAgo;
    entry.missing_since = entry.counted_until = kNever;
  }
}

QuietHops::Entry* QuietHops::next_candidate(Now now) {
  if (peers_seen_ == 0 || !has_come(now.time, draw_at_)) return nullptr;
  first_draw_over_ |= !is_drawing();
  if (!is_large_network()) return nullptr;
  std::size_t hopeful = 0;
  std::size_t hanging = 0;
  bool flooded = false;
  Entry* best = nullptr;
  for (Entry& entry : entries_) {
    if (entry.role != Entry::Role::kCandidate || !place_for(now, entry)) continue;
    flooded |= entry.failures > 0;
    if (entry.link == Entry::Link::kDialling) {
      ++(has_come(now.time, entry.changed_at + kHopefulFor) ? hanging : hopeful);
    } else if (peers_.is_peer(entry.address)) {
      entry = {};
    } else if (!has_come(now.time, entry.retry_at)) {
      ++hopeful;
    } else if (best == nullptr || entry.rank < best->rank) {
      best = &entry;
    }
  }
  const std::size_t missing = wanted_ - count(Entry::Role::kHop);
  const std::size_t extra = missing == 0 || flooded ? 0 : hanging / kHangingForAnExtraDial;
  return hopeful == 0 || hopeful < missing + extra ? best : nullptr;
}

QuietHops::Entry* QuietHops::reserve_that_is(Entry::Link link) {
  const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.role == Entry::Role::kReserve && entry.link == link;
  });
  return found != entries_.end() ? &*found : nullptr;
}

QuietHops::Entry* QuietHops::next_reserve(Time now) {
  if (!wants_reserve_ || peers_seen_ == 0 || count(Entry::Role::kHop) == 0 ||
      reserve_that_is(Entry::Link::kUp) != nullptr)
    return nullptr;
  const Duration in_vain = reserve_sought_at_ - std::min(reserve_sought_since_, reserve_sought_at_);
  const Time turn =
      reserve_sought_at_ + std::max(kHopefulFor, retry::after_absence(in_vain, retry::kPublicWait));
  if (!has_come(now, turn)) return nullptr;
  Entry* last = reserve_that_is(Entry::Link::kDown);
  // One that seems absent leaves the turn to a successor, and is dialled beside it.
  if (last != nullptr && last->failures == kTriesWhenBusy && last->changed_at < turn) return last;
  reserve_sought_at_ = now;
  reserve_sought_since_ = std::min(reserve_sought_since_, now);
  due_ = std::min(due_, now + kHopefulFor);
  if (last != nullptr && last->failures < kTriesWhenBusy) return last;
  const auto is_free = [&](const Entry& entry) {
    const auto shares_group = [&](const Entry& hop) {
      return hop.role == Entry::Role::kHop && hop.rank == entry.rank;
    };
    return entry.role == Entry::Role::kCandidate && entry.link == Entry::Link::kDown &&
           !peers_.is_peer(entry.address) && std::ranges::none_of(entries_, shares_group);
  };
  // A node that has restarted may have heard of none.
  if (const auto tried = peers_.book().tried(); !tried.empty() && std::ranges::none_of(entries_, is_free)) {
    const NetAddress& address = tried[random_.below(tried.size())].address;
    hear(address, {&address, 1});
  }
  Entry& best = *std::ranges::min_element(
      entries_, {}, [&](const Entry& entry) { return std::pair(!is_free(entry), entry.rank); });
  if (!is_free(best)) return nullptr;
  best.role = Entry::Role::kReserve;
  return &best;
}

DialTicket QuietHops::put_back(Entry& reserve) {
  reserve.link = Entry::Link::kDown;
  if (!reserve.used) reserve.role = Entry::Role::kCandidate;
  return ticket_of(reserve);
}

std::optional<DialTicket> QuietHops::want_reserve(bool wanted) {
  if (std::exchange(wants_reserve_, wanted) == wanted) return std::nullopt;
  due_ = kLongAgo;
  reserve_sought_since_ = kNever;
  if (Entry* last = reserve_that_is(Entry::Link::kDown)) last->failures = 0;
  Entry* surplus = reserve_that_is(Entry::Link::kUp);
  return surplus != nullptr ? std::optional(put_back(*surplus)) : std::nullopt;
}

void QuietHops::give_up_reserve(DialTicket ticket) {
  at(ticket) = {};
  rank_anew();
  due_ = kLongAgo;
}

std::optional<Dial> QuietHops::poll_dial(Now now) {
  follow_peers(now.time);
  if (now.time < due_) return std::nullopt;
  due_ = kNever;
  if (wanted_ == 0) return std::nullopt;
  const auto missing = std::ranges::find_if(entries_, [&](const Entry& hop) {
    return hop.role == Entry::Role::kHop && hop.link == Entry::Link::kDown &&
           has_come(now.time, hop.retry_at);
  });
  Entry* next = missing != entries_.end() ? &*missing : next_candidate(now);
  if (next == nullptr) next = next_reserve(now.time);
  if (next == nullptr) return std::nullopt;
  due_ = kLongAgo;
  next->link = Entry::Link::kDialling;
  next->changed_at = now.time;
  next->admitted = false;
  return Dial{.ticket = ticket_of(*next), .address = next->address};
}

void QuietHops::rank_anew() {
  key_ = AddressBook::draw_key(random_);
  for (Entry& entry : entries_) entry.rank = AddressBook::rank_under(key_, entry.address);
}

void QuietHops::start_anew(Now now) {
  replaced_at_ = now.minute;
  rank_anew();
  for (Entry& entry : entries_) {
    if (entry.role == Entry::Role::kCandidate) entry.role = Entry::Role::kNone;
  }
}

std::optional<DialTicket> QuietHops::connected(Now now, DialTicket ticket) {
  due_ = kLongAgo;
  Entry& entry = at(ticket);
  if (entry.role == Entry::Role::kReserve &&
      (!wants_reserve_ || reserve_that_is(Entry::Link::kUp) != nullptr))
    return put_back(entry);
  entry.link = Entry::Link::kUp;
  entry.changed_at = now.time;
  if (entry.role == Entry::Role::kHop || entry.role == Entry::Role::kReserve) return std::nullopt;
  const auto place = entry.role == Entry::Role::kCandidate ? place_for(now, entry) : std::nullopt;
  entry.role = Entry::Role::kHop;
  Entry* leaving = place.value_or(&entry);
  if (leaving == nullptr) return std::nullopt;
  if (leaving->used) start_anew(now);
  const Entry::Link link = std::exchange(*leaving, {}).link;
  if (link == Entry::Link::kDialling) leaving->link = link;  // its ticket is still out
  return link == Entry::Link::kUp ? std::optional(ticket_of(*leaving)) : std::nullopt;
}

void QuietHops::mark_admitted(DialTicket ticket) {
  at(ticket).admitted = true;
  at(ticket).failures = 0;
  if (is_reserve(ticket)) reserve_sought_since_ = kNever;
}

bool QuietHops::mark_used(DialTicket ticket) {
  if (std::exchange(at(ticket).used, true)) return false;
  if (!is_reserve(ticket)) return true;
  for (Entry& former : entries_) {
    if (former.role == Entry::Role::kReserve && former.used && &former != &at(ticket))
      former = {.link = former.link};  // its ticket may still be out
  }
  return true;
}

void QuietHops::closed(Time now, DialTicket ticket, DialFailure failure) {
  due_ = kLongAgo;
  Entry& entry = at(ticket);
  entry.link = Entry::Link::kDown;
  if (entry.role != Entry::Role::kHop) {
    entry.retry_at = now + retry::kShortestWait;
    if (entry.role == Entry::Role::kReserve) put_back(entry);
    if (failure != DialFailure::kBusy || ++entry.failures > kTriesWhenBusy) entry.failures = kTriesWhenBusy;
    if (!entry.used && entry.failures == kTriesWhenBusy) entry = {};
    return;
  }
  if (entry.admitted) {
    entry.away = {};
  } else if (peers_seen_ > 0 && entry.counted_until < now) {
    entry.away =
        std::min(entry.away + std::min(now - entry.counted_until, kMostAbsenceAtOnce), kUsedGivenUpAfter);
  }
  entry.counted_until = now;
  entry.missing_since = entry.admitted ? now : std::min(entry.missing_since, now);
  // From the start of the dial, since one to a machine without power hangs.
  entry.retry_at = entry.changed_at + retry::after_absence(now - entry.missing_since, retry::kPublicWait);
  if (entry.admitted) entry.retry_at = entry.changed_at + kBetweenLinks;
  if (failure != DialFailure::kLasting || entry.used) return;
  entry.away = kUsedGivenUpAfter;
  entry.retry_at = now + ban_for(entry.address);
}

}  // namespace larkspur
