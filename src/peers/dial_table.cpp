#include "peers/dial_table.hpp"

#include <set>

#include "peers/network_group.hpp"

namespace larkspur {

DialTicket DialTable::add(const DialAttempt& attempt) {
  auto place = std::ranges::find(attempts_, DialAttempt::Kind::kFree, &DialAttempt::kind);
  if (place == attempts_.end()) place = attempts_.emplace(place);
  *place = attempt;
  return static_cast<DialTicket>(place - attempts_.begin());
}

DialAttempt DialTable::remove(DialTicket ticket) {
  if ((*this)[ticket].kind == DialAttempt::Kind::kLink) --links_;
  return std::exchange((*this)[ticket], {});
}

void DialTable::make_link(Time now, DialTicket ticket, DialAttempt attempt) {
  attempt.kind = DialAttempt::Kind::kLink;
  attempt.since = now;
  (*this)[ticket] = attempt;
  ++links_;
}

std::size_t DialTable::count(DialAttempt::Kind kind) const {
  return std::ranges::count(attempts_, kind, &DialAttempt::kind);
}

std::size_t DialTable::repeated_groups() const {
  std::set<NetAddress> groups;
  for (const DialAttempt& attempt : attempts_) {
    if (attempt.kind == DialAttempt::Kind::kLink) groups.insert(network_group(attempt.address));
  }
  return links_ - groups.size();
}

bool DialTable::is_dialling(Rank rank) const {
  return std::ranges::any_of(attempts_, [&](const DialAttempt& attempt) {
    return attempt.rank == rank && attempt.kind != DialAttempt::Kind::kLink &&
           attempt.kind != DialAttempt::Kind::kReclaim;
  });
}

bool DialTable::is_dialling(const NetAddress& address) const {
  return std::ranges::count(attempts_, address, &DialAttempt::address) > 0;
}

std::size_t DialTable::links_ranked_above(Rank rank) const {
  return std::ranges::count_if(attempts_, [&](const DialAttempt& attempt) {
    return attempt.kind == DialAttempt::Kind::kLink && attempt.rank < rank;
  });
}

std::optional<DialTicket> DialTable::link_of(Rank rank) const {
  const auto link = std::ranges::find_if(attempts_, [&](const DialAttempt& attempt) {
    return attempt.rank == rank && attempt.kind == DialAttempt::Kind::kLink;
  });
  if (link == attempts_.end()) return std::nullopt;
  return static_cast<DialTicket>(link - attempts_.begin());
}

bool DialTable::has_or_wants_link(Rank rank) const {
  return std::ranges::any_of(attempts_, [&](const DialAttempt& attempt) {
    return attempt.rank == rank && (attempt.kind == DialAttempt::Kind::kLink || attempt.wants_link());
  });
}

DialTicket DialTable::worst_link() const {
  const DialAttempt* worst = nullptr;
  for (const DialAttempt& attempt : attempts_) {
    if (attempt.kind != DialAttempt::Kind::kLink) continue;
    if (worst == nullptr || standing(attempt.rank) > standing(worst->rank)) worst = &attempt;
  }
  return static_cast<DialTicket>(worst - attempts_.data());
}

}  // namespace larkspur
