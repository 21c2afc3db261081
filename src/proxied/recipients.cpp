#include "proxied/recipients.hpp"

#include <bit>

#include "peers/network_group.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {
namespace {

// A round fails unless its answers have this share of a typical one in common.
constexpr double kAgreement = 0.75;
// While a seed has named too few, it is asked again after a wait that quadruples.
constexpr Duration kFirstRetry = std::chrono::seconds(2);
constexpr Duration kLongestRetryWithNoList = std::chrono::minutes(1);
// A seed can guess who is asking when a node first starts. So the first list is replaced soon.
constexpr Duration kMeanFirstRefresh = std::chrono::minutes(2);

// Or a liar could make its first list last, by never answering again. The other seeds do without it.
// That holds only while most of them work. A stranger can make rounds fail at every seed, by a flood.
constexpr unsigned kMostFailedRounds = 5;

template <typename Value>
void put(Bytes& out, const Value& value) {
  std::ranges::copy(std::bit_cast<std::array<std::uint8_t, sizeof value>>(value), std::back_inserter(out));
}

// The addresses that are in at least this many of the lists, sorted. No list may have one twice.
std::vector<NetAddress> in_at_least(std::ptrdiff_t needed, std::span<const std::vector<NetAddress>> lists) {
  std::vector<NetAddress> votes;
  for (const auto& list : lists) votes.insert(votes.end(), list.begin(), list.end());
  std::ranges::sort(votes);
  std::vector<NetAddress> chosen;
  for (auto first = votes.begin(); first != votes.end();) {
    const auto last = std::upper_bound(first, votes.end(), *first);
    if (last - first >= needed) chosen.push_back(*first);
    first = last;
  }
  return chosen;
}

// The addresses that two of these sorted lists have, less those of any pair that agrees suspiciously well.
std::vector<NetAddress> vouched_for(std::span<const std::vector<NetAddress>> lists) {
  struct Pair {
    std::size_t one = 0, other = 0;
    std::vector<NetAddress> common;
    bool has(std::size_t list) const { return list == one || list == other; }
  };
  // With fewer lists, one liar could have honest pairs dropped.
  if (lists.size() < 4) return in_at_least(2, lists);
  std::vector<Pair> pairs;
  for (std::size_t one = 0; one < lists.size(); ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      Pair& pair = pairs.emplace_back(Pair{one, other});
      std::ranges::set_intersection(lists[one], lists[other], std::back_inserter(pair.common));
    }
  }
  const std::vector<NetAddress> in_three = in_at_least(3, lists);
  std::vector<NetAddress> chosen = in_three;
  for (const Pair& pair : pairs) {
    // Liars must have no say in their own measure, but of four lists the other two may include one.
    std::size_t usual = 0;
    for (const Pair& each : pairs) {
      if (lists.size() == 4 ? &each != &pair : !each.has(pair.one) && !each.has(pair.other))
        usual = std::max(usual, each.common.size());
    }
    std::vector<NetAddress> theirs_alone;
    std::ranges::set_difference(pair.common, in_three, std::back_inserter(theirs_alone));
    if (theirs_alone.size() <= 2 * usual) std::ranges::copy(theirs_alone, std::back_inserter(chosen));
  }
  std::ranges::sort(chosen);
  return chosen;
}

}  // namespace

Recipients::Recipients(Time now, std::size_t seeds, bool local_addresses, ByteView saved, Random& random)
    : random_(random), local_addresses_(local_addresses), seeds_(seeds) {
  if (!restore(saved)) {
    secret_ = {};
    random.fill_if_blank(secret_);
    seeds_.assign(seeds, {});
    unsaved_ = true;
  }
  for (Seed& seed : seeds_) {
    seed.ask_at = seed.named.size() >= kEnough ? now + random.draw(Delay::exponential(kMeanRefresh)) : now;
  }
  count_votes();
}

// The secret; for each seed a count and that many addresses; and the BLAKE2b-256 of all that.
std::optional<Bytes> Recipients::poll_save() {
  if (!std::exchange(unsaved_, false)) return std::nullopt;
  Bytes bytes(secret_.begin(), secret_.end());
  for (const Seed& seed : seeds_) {
    put(bytes, static_cast<std::uint16_t>(seed.named.size()));
    for (const NetAddress& address : seed.named) put(bytes, address);
  }
  put(bytes, TxId::of(bytes));
  return bytes;
}

bool Recipients::restore(ByteView saved) {
  if (saved.size() < sizeof secret_ + sizeof(TxId)) return false;
  const ByteView body = saved.first(saved.size() - sizeof(TxId));
  if (load<TxId>(saved, body.size()) != TxId::of(body)) return false;
  secret_ = load<RandomSeed>(body, 0);
  std::size_t at = sizeof secret_;
  for (Seed& seed : seeds_) {
    if (body.size() - at < sizeof(std::uint16_t)) return false;
    const std::size_t count = load<std::uint16_t>(body, at);
    at += sizeof(std::uint16_t);
    if (body.size() - at < count * sizeof(NetAddress)) return false;
    for (; seed.named.size() < count; at += sizeof(NetAddress))
      seed.named.push_back(load<NetAddress>(body, at));
  }
  return at == body.size();
}

std::optional<SeedIndex> Recipients::poll_seed(Time now) {
  const auto due = std::ranges::find_if(seeds_, [&](const Seed& seed) { return seed.ask_at <= now; });
  if (due == seeds_.end()) return std::nullopt;
  if (due->to_ask == 0) due->to_ask = due->awaited = kAsksInARound;
  if (--due->to_ask == 0) due->ask_at = kNever;
  return static_cast<SeedIndex>(due - seeds_.begin());
}

Time Recipients::deadline() const {
  return seeds_.empty() ? kNever : std::ranges::min_element(seeds_, {}, &Seed::ask_at)->ask_at;
}

void Recipients::believe_if_agreed(Seed& seed) {
  if (seed.believed || seed.answers.size() < kAsksInARound - 1) return;
  std::vector<NetAddress> common = in_at_least(kAsksInARound - 1, seed.answers);
  std::ranges::sort(seed.answers, {}, [](const auto& answer) { return answer.size(); });
  const auto typical = static_cast<double>(seed.answers[kAsksInARound / 2].size());
  if (static_cast<double>(common.size()) < kAgreement * typical) return;
  seed.believed = true;
  seed.settled = seed.named.size() >= kEnough;
  unsaved_ |= seed.named != common;
  seed.named = std::move(common);
  count_votes();
}

void Recipients::finish_ask(Time now, Seed& seed) {
  if (--seed.awaited > 0) return;
  seed.answers = {};
  const bool believed = std::exchange(seed.believed, false);
  const bool settled = believed && seed.settled;
  seed.failed_rounds = believed ? 0 : seed.failed_rounds + 1;
  const auto working = std::ranges::count_if(
      seeds_, [](const Seed& each) { return each.failed_rounds <= kMostFailedRounds / 2; });
  if (seed.failed_rounds >= kMostFailedRounds && !seed.named.empty() && 2 * working > std::ssize(seeds_)) {
    seed.named.clear();
    unsaved_ = true;
    count_votes();
  }
  if (seed.named.size() >= kEnough) {
    seed.retries = 0;
    seed.ask_at = now + random_.draw(Delay::exponential(settled ? kMeanRefresh : kMeanFirstRefresh));
    return;
  }
  const Duration longest = seed.named.empty() ? kLongestRetryWithNoList : kMeanRefresh;
  const Duration wait = std::min(kFirstRetry * (1 << 2 * std::min(seed.retries++, 8U)), longest);
  seed.ask_at = now + random_.draw(Delay::between(wait, 2 * wait));
}

void Recipients::failed(Time now, SeedIndex seed) {
  finish_ask(now, seeds_.at(static_cast<std::size_t>(seed)));
}

void Recipients::answered(Time now, SeedIndex index, std::vector<NetAddress> addresses) {
  Seed& seed = seeds_.at(static_cast<std::size_t>(index));
  std::erase_if(addresses, [&](const NetAddress& address) {
    const Scope scope = scope_of(address);
    return local_addresses_ ? scope == Scope::kNowhere : scope != Scope::kGlobal;
  });
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  seed.answers.push_back(std::move(addresses));
  believe_if_agreed(seed);
  finish_ask(now, seed);
}

void Recipients::exclude(const NetAddress& address) {
  own_ = address;
  count_votes();
}

void Recipients::ban(const BannedRanges& ranges) {
  banned_ = ranges;
  count_votes();
}

void Recipients::count_votes() {
  std::vector<std::vector<NetAddress>> lists;
  std::ranges::transform(seeds_, std::back_inserter(lists), &Seed::named);
  // Of the first two lists to come, one may be the liar's, and then it would have chosen every address.
  const std::size_t quorum = std::min(seeds_.size(), std::max<std::size_t>(3, seeds_.size() / 2 + 1));
  std::erase(lists, std::vector<NetAddress>{});
  if (lists.size() < quorum) lists.clear();
  all_.clear();
  for (const NetAddress& address : seeds_.size() > 1 ? vouched_for(lists) : in_at_least(1, lists)) {
    if (address != own_ && !banned_.has(address)) all_.emplace_back(address);
  }
  if (all_.size() >= kEnough) return;
  for (std::size_t seed = 0; seed < seeds_.size(); ++seed) all_.emplace_back(static_cast<SeedIndex>(seed));
}

std::optional<Recipients::Choice> Recipients::next(const Sender& key, std::uint64_t after,
                                                   std::span<const Destination> in_use) const {
  const SaltedHasher rank_of{Random(secret_).about(load<Fingerprint>(key, 0), SaltedHasher{}(key)).bits()};
  std::optional<Choice> best;
  for (const Destination& to : all_) {
    const std::uint64_t rank = std::visit(rank_of, to);
    // Unsigned differences go round the circle.
    if (best && rank - after - 1 >= best->rank - after - 1) continue;
    if (std::ranges::find(in_use, to) == in_use.end()) best = Choice{to, rank};
  }
  return best;
}

std::optional<Destination> Recipients::next_to_probe() {
  if (seeds_.empty()) return std::nullopt;
  const std::uint64_t to_seeds = ++probes_ / 4;
  if (probes_ % 4 == 0) return static_cast<SeedIndex>(to_seeds % seeds_.size());
  return all_[(probes_ - to_seeds) % all_.size()];
}

}  // namespace larkspur
