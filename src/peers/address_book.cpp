#include "peers/address_book.hpp"

#include <sodium.h>

#include <bit>

#include "peers/network_group.hpp"
#include "peers/retry.hpp"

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

Rank hash_under(const AddressBook::Key& key, const NetAddress& address) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof address>>(address);
  std::array<std::uint8_t, sizeof(Rank)> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return std::bit_cast<Rank>(hash);
}

}  // namespace

AddressBook::AddressBook(const Key& key, std::size_t capacity)
    : key_(key), capacity_(capacity), buckets_{{kCallers, RateLimiter({})}} {}

AddressBook::Key AddressBook::draw_key(Random& random) {
  return std::bit_cast<Key>(std::array{random.bits(), random.bits()});
}

Rank AddressBook::rank_under(const Key& key, const NetAddress& address) {
  return hash_under(key, network_group(address));
}

Rank AddressBook::spare_rank(const NetAddress& address) const {
  return kBestSpare | hash_under(key_, machine_of(address));
}

bool AddressBook::is_spare(const NetAddress& address) const {
  if (tried_.empty() || tried_.back().rank < kBestSpare) return false;
  const auto entry = at_rank(tried_, spare_rank(address));
  return entry != tried_.end() && entry->address == address;
}

bool AddressBook::wants_spares() const {
  std::size_t groups_up = 0;
  for (const TriedAddress& entry : tried_) {
    if (entry.rank >= kBestSpare) break;
    if (entry.state == TriedAddress::State::kUp && ++groups_up == kFewestLinks) return false;
  }
  return true;
}

Rank AddressBook::place_of(const NetAddress& address) const {
  if (is_spare(address)) return spare_rank(address);
  const Rank group = rank_of(address);
  const auto holder = at_rank(tried_, group);
  const bool is_held = holder != tried_.end() && holder->address != address &&
                       holder->state != TriedAddress::State::kDown &&
                       std::ranges::count(seniors_, address, &TriedAddress::address) == 0;
  return is_held && wants_spares() ? spare_rank(address) : group;
}

void AddressBook::erase_new(const NetAddress& address) {
  for (const Rank rank : {rank_of(address), spare_rank(address)}) {
    for (Bucket& bucket : buckets_) {
      const auto candidate = at_rank(bucket.addresses, rank);
      if (candidate != bucket.addresses.end() && candidate->address == address)
        bucket.addresses.erase(candidate);
    }
  }
}

AddressBook::Bucket* AddressBook::bucket_of(Rank source) {
  const auto bucket = std::ranges::find(buckets_, source, &Bucket::source);
  return bucket == buckets_.end() ? nullptr : &*bucket;
}

std::size_t AddressBook::groups_known(std::size_t most) const {
  std::vector<Rank> ranks;
  const auto count = [&](const auto& entries) {
    for (auto each = entries.begin(); each != entries.end() && ranks.size() < most; ++each) {
      if (each->rank < kBestSpare && std::ranges::count(ranks, each->rank) == 0) ranks.push_back(each->rank);
    }
  };
  count(tried_);
  for (const Bucket& bucket : buckets_) {
    if (bucket.source == kCallers) continue;
    count(bucket.addresses);
    count(bucket.fallbacks);
  }
  return ranks.size();
}

bool AddressBook::is_news(Time now, const NewAddress& candidate) const {
  if (scope_of(candidate.address) == Scope::kNowhere || banned_.has(now, candidate.address)) return false;
  if (excluded_.has(candidate.address) || is_spare(candidate.address)) return false;
  const auto holder = at_rank(tried_, candidate.rank);
  return holder == tried_.end() ||
         (holder->state == TriedAddress::State::kDown && holder->address != candidate.address);
}

void AddressBook::add(Time now, Bucket& bucket, const std::vector<NewAddress>& heard, std::size_t most) {
  std::vector<NewAddress>& kept = bucket.addresses;
  for (const NewAddress& candidate : heard) {
    if (kept.size() >= most && candidate.rank >= kept.back().rank) continue;
    if (at_rank(kept, candidate.rank) != kept.end() || !is_news(now, candidate)) continue;
    if (kept.size() >= most) kept.pop_back();
    kept.insert(std::ranges::lower_bound(kept, candidate.rank, {}, &NewAddress::rank), candidate);
  }
}

void AddressBook::hear(Time now, const NetAddress& source, std::span<const NetAddress> addresses) {
  std::vector<NewAddress> heard;
  heard.reserve(addresses.size());
  for (const NetAddress& address : addresses) {
    if (may_share(address, source) && !excluded_.has(address)) heard.push_back({place_of(address), address});
  }
  if (heard.empty()) return;
  if (Bucket* known = bucket_of(rank_of(source))) {
    std::rotate(known, known + 1, std::to_address(buckets_.end()));
  } else {
    if (buckets_.size() > kMostSources) buckets_.erase(buckets_.begin() + 1);
    buckets_.push_back({rank_of(source), RateLimiter(kCredit)});
  }
  Bucket& bucket = buckets_.back();
  add(now, bucket, heard, capacity_ / 2);
  // An answer is in random order.
  for (NewAddress each : std::span(heard).first(std::min(heard.size(), kFallbacks))) {
    if (each.rank >= kBestSpare) each.rank = rank_of(each.address);
    // One for each group, or a liar could name 32 ports of a victim and have each dialled again and again.
    if (const auto known = std::ranges::find(bucket.fallbacks, each.rank, &Fallback::rank);
        known != bucket.fallbacks.end()) {
      known->address = each.address;
      continue;
    }
    if (bucket.fallbacks.size() == kFallbacks) bucket.fallbacks.erase(bucket.fallbacks.begin());
    bucket.fallbacks.push_back({each});
  }
}

void AddressBook::restore_fallbacks(std::span<const Fallback> fallbacks) {
  for (std::size_t place = 0; place < std::min(fallbacks.size(), kMostSources * kFallbacks); ++place) {
    if (place % kFallbacks == 0) buckets_.push_back({buckets_.size(), RateLimiter(kCredit)});
    buckets_.back().fallbacks.push_back(fallbacks[place]);
  }
}

template <typename Change>
void AddressBook::change_fallbacks(const NetAddress& address, Change change) {
  for (Bucket& bucket : buckets_) {
    const auto fallback = std::ranges::find(bucket.fallbacks, address, &Fallback::address);
    if (fallback != bucket.fallbacks.end()) change(*fallback);
  }
}

void AddressBook::note_dial(Time now, const NetAddress& address) {
  change_fallbacks(address, [&](Fallback& fallback) {
    fallback.tried_at = now;
    if (fallback.dials == 0) fallback.first_tried_at = now;
    retry::count_failure(fallback.dials);
  });
}

void AddressBook::hear_caller(Time now, const NetAddress& caller, NetAddress claimed) {
  // Or a stranger could point every public node at a victim.
  const bool plausible =
      scope_of(caller) != Scope::kGlobal || network_group(claimed) == network_group(caller);
  if (!plausible || !may_share(claimed, caller)) claimed.ip = caller.ip;
  if (!may_share(claimed, caller) || false_callers_.has(now, network_group(claimed))) return;
  // An address that was given up for dead is worth trying again. A node that restarts may call only once,
  // so the first call counts however lately the address has failed.
  if (TriedAddress* entry = find(claimed);
      entry && entry->state == TriedAddress::State::kDown &&
      (!std::exchange(entry->called, true) || entry->tried_at + kFalseLocalCallerIgnored < now)) {
    entry->tried_at = kLongAgo;
  }
  add(now, buckets_.front(), {{place_of(claimed), claimed}}, capacity_);
}

void AddressBook::charge(Time now, Rank source) {
  if (Bucket* bucket = bucket_of(source)) bucket->credit.spend(now);
}

void AddressBook::disprove(Time now, const NetAddress& address, std::optional<Rank> source) {
  erase_new(address);
  if (source != kCallers) return;
  const bool global = scope_of(address) == Scope::kGlobal;
  if (!global) ++near_callers_lost_;
  false_callers_.ban(network_group(address), now + (global ? kFalseCallerIgnored : kFalseLocalCallerIgnored));
}

TriedAddress* AddressBook::prove(Time now, const NetAddress& address, std::optional<Rank> source) {
  if (Bucket* bucket = source ? bucket_of(*source) : nullptr) bucket->credit.refund(2);
  if (source == kCallers) near_callers_lost_ = 0;
  change_fallbacks(address, [](Fallback& fallback) { fallback.dials = 0; });
  erase_new(address);
  const Rank rank = place_of(address);
  for (Bucket& bucket : buckets_) {
    if (const auto candidate = at_rank(bucket.addresses, rank); candidate != bucket.addresses.end()) {
      bucket.addresses.erase(candidate);
    }
  }
  auto entry = at_rank(tried_, rank);
  if (entry == tried_.end() || entry->address != address) {
    if (!is_news(now, {rank, address})) return nullptr;
    if (const auto senior = std::ranges::find(seniors_, address, &TriedAddress::address);
        senior != seniors_.end()) {
      // The later ones only stood in for it.
      const auto is_of_group = [&](const TriedAddress& each) { return each.rank == rank; };
      seniors_.erase(std::remove_if(senior, seniors_.end(), is_of_group), seniors_.end());
    } else if (entry != tried_.end() && entry->anchor && rank < kBestSpare &&
               !banned_.has(now, entry->address)) {
      add_senior(*entry);
    }
    if (entry == tried_.end() && tried_.size() >= capacity_) {
      const auto worst = std::find_if(tried_.rbegin(), tried_.rend(),
                                      [](const TriedAddress& other) { return !other.anchor; });
      if (worst != tried_.rend()) entry = std::prev(worst.base());
    }
    if (entry != tried_.end()) tried_.erase(entry);
    entry = tried_.insert(std::ranges::lower_bound(tried_, rank, {}, &TriedAddress::rank), {rank, address});
  }
  entry->state = TriedAddress::State::kUp;
  entry->called = false;
  entry->tried_at = entry->answered_at = now;
  return &*entry;
}

void AddressBook::add_senior(const TriedAddress& entry) {
  if (scope_of(entry.address) == Scope::kNowhere) return;
  if (seniors_.size() == kMostSeniors) seniors_.erase(seniors_.begin());
  seniors_.push_back(entry);
}

void AddressBook::make_way_for(const NetAddress& senior) {
  if (std::ranges::count(seniors_, senior, &TriedAddress::address) == 0) return;
  if (const auto holder = at_rank(tried_, rank_of(senior)); holder != tried_.end())
    holder->state = TriedAddress::State::kDown;
}

TriedAddress* AddressBook::find(const NetAddress& address) {
  const auto entry = at_rank(tried_, place_of(address));
  if (entry != tried_.end() && entry->address == address) return &*entry;
  const auto senior = std::ranges::find(seniors_, address, &TriedAddress::address);
  return senior != seniors_.end() ? &*senior : nullptr;
}

void AddressBook::forget(const NetAddress& address) {
  for (auto* entries : {&tried_, &seniors_})
    std::erase_if(*entries, [&](const TriedAddress& entry) { return entry.address == address; });
}

void AddressBook::forget_dead_fallbacks(Time before) {
  const auto dead = [&](const Fallback& each) {
    return each.keeps_failing() && each.first_tried_at < before;
  };
  for (Bucket& bucket : buckets_) std::erase_if(bucket.fallbacks, dead);
}

void AddressBook::ban(const NetAddress& address, Time until) {
  banned_.ban(address, until);
  disprove(until, address, std::nullopt);
}

void AddressBook::exclude(const BannedRanges& ranges) {
  excluded_ = ranges;
  const auto is_excluded = [&](const auto& entry) { return ranges.has(entry.address); };
  std::erase_if(tried_, is_excluded);
  std::erase_if(seniors_, is_excluded);
  for (Bucket& bucket : buckets_) {
    std::erase_if(bucket.addresses, is_excluded);
    std::erase_if(bucket.fallbacks, is_excluded);
  }
}

std::vector<NetAddress> AddressBook::sample(std::size_t count, const NetAddress& asker,
                                            Random& random) const {
  std::vector<NetAddress> addresses;
  if (count == 0) return addresses;
  addresses.reserve(tried_.size());
  for (const TriedAddress& entry : tried_) {
    if (entry.state != TriedAddress::State::kDown && may_share(entry.address, asker)) {
      addresses.push_back(untranslated(entry.address));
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
