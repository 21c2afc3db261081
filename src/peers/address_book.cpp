#include "peers/address_book.hpp"

#include <sodium.h>

#include <bit>

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Rate kCredit{15s, 8};
// Callers share a bucket, so they can't share credit. One that does not answer is ignored for this long.
constexpr Duration kFalseCallerIgnored = 1min;
constexpr Duration kFalseLocalCallerIgnored = 2s;

template <typename Entries>
auto at_rank(Entries& entries, Rank rank) {
  const auto place = std::ranges::lower_bound(entries, rank, {}, &Entries::value_type::rank);
  return place != entries.end() && place->rank == rank ? place : entries.end();
}

}  // namespace

AddressBook::AddressBook(const Key& key, std::size_t capacity)
    : key_(key), capacity_(capacity), buckets_{{kCallers, Allowance({})}} {}

Rank AddressBook::rank_of(const NetAddress& address) const {
  const auto group = std::bit_cast<std::array<std::uint8_t, sizeof address>>(network_group(address));
  std::array<std::uint8_t, sizeof(Rank)> hash{};
  crypto_shorthash(hash.data(), group.data(), group.size(), key_.data());
  return std::bit_cast<Rank>(hash);
}

AddressBook::Bucket* AddressBook::bucket_of(Rank teller) {
  const auto bucket = std::ranges::find(buckets_, teller, &Bucket::teller);
  return bucket == buckets_.end() ? nullptr : &*bucket;
}

bool AddressBook::is_news(Time now, const Rumour& rumour) const {
  if (scope_of(rumour.address) == Scope::kNowhere || banned_.has(now, rumour.address)) return false;
  const auto holder = at_rank(contacts_, rumour.rank);
  return holder == contacts_.end() ||
         (holder->state == Contact::State::kDown && holder->address != rumour.address);
}

void AddressBook::add(Time now, Bucket& bucket, const std::vector<Rumour>& heard, std::size_t most) {
  std::vector<Rumour>& kept = bucket.rumours;
  for (const Rumour& rumour : heard) {
    if (kept.size() >= most && rumour.rank >= kept.back().rank) continue;
    if (at_rank(kept, rumour.rank) != kept.end() || !is_news(now, rumour)) continue;
    if (kept.size() >= most) kept.pop_back();
    kept.insert(std::ranges::lower_bound(kept, rumour.rank, {}, &Rumour::rank), rumour);
  }
}

void AddressBook::hear(Time now, const NetAddress& teller, std::span<const NetAddress> addresses) {
  std::vector<Rumour> heard;
  heard.reserve(addresses.size());
  for (const NetAddress& address : addresses) {
    if (may_share(address, teller)) heard.push_back({rank_of(address), address});
  }
  if (heard.empty()) return;
  if (Bucket* known = bucket_of(rank_of(teller))) {
    std::rotate(known, known + 1, std::to_address(buckets_.end()));
  } else {
    if (buckets_.size() > kMostTellers) buckets_.erase(buckets_.begin() + 1);
    buckets_.push_back({rank_of(teller), Allowance(kCredit)});
  }
  Bucket& bucket = buckets_.back();
  add(now, bucket, heard, capacity_ / 2);
  if (heard.size() <= std::max(capacity_ / 2, kSpares)) return;
  bucket.spares.resize(kSpares);  // an answer is in random order
  std::ranges::transform(std::span(heard).first(kSpares), bucket.spares.begin(), &Rumour::address);
}

std::optional<Rumour> AddressBook::next_spare(Time now, std::size_t& place) const {
  for (; place < kMostTellers * kSpares; ++place) {
    const std::size_t teller = 1 + place % kMostTellers;
    if (teller >= buckets_.size() || buckets_[teller].spares.empty()) continue;
    const NetAddress& address = buckets_[teller].spares[place / kMostTellers];
    if (const Rumour spare{rank_of(address), address}; is_news(now, spare)) {
      ++place;
      return spare;
    }
  }
  return std::nullopt;
}

void AddressBook::hear_caller(Time now, const NetAddress& caller, NetAddress claimed) {
  // Or a stranger could point every public node at a victim.
  const bool plausible =
      scope_of(caller) != Scope::kGlobal || network_group(claimed) == network_group(caller);
  if (!plausible || !may_share(claimed, caller)) claimed.ip = caller.ip;
  if (!may_share(claimed, caller) || false_callers_.has(now, network_group(claimed))) return;
  // A contact that was given up for dead is worth trying again.
  if (Contact* contact = find(claimed); contact && contact->state == Contact::State::kDown &&
                                        contact->tried_at + kFalseLocalCallerIgnored < now) {
    contact->tried_at = kLongAgo;
  }
  add(now, buckets_.front(), {{rank_of(claimed), claimed}}, capacity_);
}

void AddressBook::charge(Time now, Rank teller) {
  if (Bucket* bucket = bucket_of(teller)) bucket->credit.spend(now);
}

void AddressBook::disprove(Time now, const NetAddress& address, std::optional<Rank> teller) {
  const Rank rank = rank_of(address);
  for (Bucket& bucket : buckets_) {
    const auto rumour = at_rank(bucket.rumours, rank);
    if (rumour != bucket.rumours.end() && rumour->address == address) bucket.rumours.erase(rumour);
  }
  if (teller != kCallers) return;
  const bool global = scope_of(address) == Scope::kGlobal;
  false_callers_.ban(network_group(address), now + (global ? kFalseCallerIgnored : kFalseLocalCallerIgnored));
}

Contact* AddressBook::prove(Time now, const NetAddress& address, std::optional<Rank> teller) {
  if (Bucket* bucket = teller ? bucket_of(*teller) : nullptr) bucket->credit.refund(2);
  const Rank rank = rank_of(address);
  for (Bucket& bucket : buckets_) {
    if (const auto rumour = at_rank(bucket.rumours, rank); rumour != bucket.rumours.end()) {
      bucket.rumours.erase(rumour);
    }
  }
  auto contact = at_rank(contacts_, rank);
  if (contact == contacts_.end() || contact->address != address) {
    if (!is_news(now, {rank, address})) return nullptr;
    if (contact == contacts_.end() && contacts_.size() >= capacity_) {
      const auto worst = std::find_if(contacts_.rbegin(), contacts_.rend(),
                                      [](const Contact& other) { return !other.regular; });
      if (worst != contacts_.rend()) contact = std::prev(worst.base());
    }
    if (contact != contacts_.end()) contacts_.erase(contact);
    contact =
        contacts_.insert(std::ranges::lower_bound(contacts_, rank, {}, &Contact::rank), {rank, address});
  }
  contact->state = Contact::State::kUp;
  contact->tried_at = contact->answered_at = now;
  return &*contact;
}

Contact* AddressBook::find(const NetAddress& address) {
  const auto contact = at_rank(contacts_, rank_of(address));
  return contact != contacts_.end() && contact->address == address ? &*contact : nullptr;
}

void AddressBook::forget(const NetAddress& address) {
  if (const Contact* contact = find(address))
    contacts_.erase(contacts_.begin() + (contact - contacts_.data()));
}

void AddressBook::ban(const NetAddress& address, Time until) {
  banned_.ban(address, until);
  disprove(until, address, std::nullopt);
}

std::vector<NetAddress> AddressBook::sample(std::size_t count, const NetAddress& asker,
                                            Random& random) const {
  std::vector<NetAddress> addresses;
  if (count == 0) return addresses;
  addresses.reserve(contacts_.size());
  for (const Contact& contact : contacts_) {
    if (contact.state != Contact::State::kDown && may_share(contact.address, asker)) {
      addresses.push_back(contact.address);
    }
  }
  // Shuffled even if all are taken, since their order would give our ranks, and so our peers, away.
  count = std::min(count, addresses.size());
  for (std::size_t place = 0; place < count; ++place) {
    std::swap(addresses[place], addresses[place + random.below(addresses.size() - place)]);
  }
  addresses.resize(count);
  return addresses;
}

}  // namespace larkspur
