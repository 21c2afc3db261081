#include "proxied/key_routes.hpp"

#include <bit>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {
namespace {

// A visit takes payments until it has this much, which leaves room in one message for the largest.
constexpr std::size_t kVisitBytes = 32 << 10;
// A route gives a payment up after this many failed visits, and slows down after as many in a row.
constexpr unsigned kMostFailures = 3;
constexpr Duration kPaceWhenFailing = 8 * KeyRoutes::kPace;
// A route that has had no answer for this long is replaced before its next visit, and slows down. Further
// visits would only hang too, and use up the sockets.
constexpr Duration kStuckAfter = std::chrono::seconds(3);
constexpr std::size_t kMostHistories = 65'536;

}  // namespace

CircuitTag KeyRoutes::new_circuit() {
  ++circuits_;
  return std::bit_cast<CircuitTag>(std::array{random_.bits(), random_.bits()});
}

KeyRoutes::History& KeyRoutes::history_of(const Sender& sender) {
  if (!histories_.contains(sender)) {
    if (histories_.size() == kMostHistories) histories_.erase(oldest_histories_.pop().value());
    oldest_histories_.push(sender);
  }
  return histories_[sender];
}

std::optional<Destination> KeyRoutes::next_recipient(const Sender& sender, Key& key) const {
  std::vector<Destination> in_use;
  std::ranges::transform(key.routes, std::back_inserter(in_use), &Route::to);
  const auto choice = recipients_.next(sender, key.last_rank, in_use);
  if (!choice) return std::nullopt;
  key.last_rank = choice->rank;
  return choice->to;
}

void KeyRoutes::add_routes(const Sender& sender, Key& key) {
  const History history = history_of(sender);
  const std::size_t seeds = history.may_widen() ? 0 : std::min(recipients_.seeds(), kMostSeedRoutes);
  for (std::size_t seed = 0; seed < seeds; ++seed) {
    const Destination to = static_cast<SeedIndex>((sender[0] + seed) % recipients_.seeds());
    auto route = std::ranges::find(key.routes, to, &Route::to);
    if (route == key.routes.end()) route = key.routes.insert(route, {to, new_circuit()});
    route->keeps_recipient = true;
  }
  while (key.routes.size() < (history.wide ? kWideRoutes : kUsualRoutes) + seeds) {
    const auto to = next_recipient(sender, key);
    if (!to) return;
    key.routes.push_back({*to, new_circuit()});
  }
}

void KeyRoutes::replace(const Sender& sender, Key& key, Route& route) {
  if (!route.keeps_recipient) route.to = next_recipient(sender, key).value_or(route.to);
  route.circuit = new_circuit();
  route.stuck_at = kNever;
}

void KeyRoutes::enqueue(Time now, Key& key, std::size_t index, const Parcel& parcel) {
  Route& route = key.routes[index];
  if (route.waiting.empty()) due_.set(std::max(now, route.free_at), {parcel.raw.header().sender, index});
  route.waiting.emplace(parcel.raw.id(), parcel);
  key.used_at = now;
}

void KeyRoutes::forget_idle_keys(Time now) {
  if (now < swept_at_ + kIdleKept / 4) return;
  swept_at_ = now;
  std::erase_if(keys_, [&](const auto& each) {
    return now >= each.second.used_at + kIdleKept &&
           std::ranges::all_of(each.second.routes, [](const Route& route) { return route.waiting.empty(); });
  });
}

KeyRoutes::Key& KeyRoutes::enqueue_by_all_routes(Time now, const RawTx& raw) {
  Key& key = keys_[raw.header().sender];
  add_routes(raw.header().sender, key);
  for (std::size_t route = 0; route < key.routes.size(); ++route) enqueue(now, key, route, {raw});
  return key;
}

bool KeyRoutes::send(Time now, const RawTx& raw) {
  forget_idle_keys(now);
  History& history = history_of(raw.header().sender);
  ++history.sent;
  Key& key = enqueue_by_all_routes(now, raw);
  while (!key.recent.empty() && key.recent.front().first < now - kPatience - kPace) key.recent.pop();
  if (!history.wide) key.recent.push({now, raw});
  if (!history.may_widen() && key.routes.size() < kWideRoutes) repeats_.set(now + kPatience, raw);
  return history.may_widen();
}

void KeyRoutes::widen(Time now, const Sender& sender) {
  if (std::exchange(history_of(sender).wide, true)) return;
  for (const auto& [sent_at, raw] : std::exchange(keys_[sender].recent, {})) enqueue_by_all_routes(now, raw);
}

void KeyRoutes::renew(Time now, const Sender& sender) {
  const auto found = keys_.find(sender);
  if (found == keys_.end() || now < found->second.renewed_at + tuning::kPromisedSpread) return;
  Key& key = found->second;
  key.renewed_at = now;
  for (std::size_t count = 0; count < std::min(kUsualRoutes, key.routes.size()); ++count)
    replace(sender, key, key.routes[key.renewed++ % key.routes.size()]);
}

std::optional<KeyRoutes::Delivery> KeyRoutes::poll(Time now) {
  while (const auto raw = repeats_.poll(now)) enqueue_by_all_routes(now, *raw);
  const auto due = due_.poll(now);
  if (!due) return std::nullopt;
  Key& key = keys_.at(due->first);
  Route& route = key.routes[due->second];
  if (now >= route.stuck_at) {
    route.failures = kMostFailures;
    replace(due->first, key, route);
  }
  route.stuck_at = std::min(route.stuck_at, now + kStuckAfter);
  Delivery delivery{due->first, due->second, route.to, route.circuit};
  for (std::size_t bytes = 0;
       !route.waiting.empty() && bytes < kVisitBytes && delivery.parcels.size() < wire::kMaxBodies;) {
    delivery.parcels.push_back(route.waiting.extract(route.waiting.begin()).mapped());
    bytes += delivery.parcels.back().raw.size();
  }
  route.free_at = now + (route.failures < kMostFailures ? kPace : kPaceWhenFailing);
  if (!route.waiting.empty()) due_.set(now, *due);
  return delivery;
}

void KeyRoutes::delivered(const Delivery& delivery) {
  const auto found = keys_.find(delivery.key);
  if (found == keys_.end() || delivery.route >= found->second.routes.size()) return;
  Route& route = found->second.routes[delivery.route];
  route.failures = 0;
  route.stuck_at = kNever;
}

void KeyRoutes::failed(Time now, const Delivery& delivery) {
  const auto found = keys_.find(delivery.key);
  if (found == keys_.end() || delivery.route >= found->second.routes.size()) return;
  Key& key = found->second;
  if (Route& route = key.routes[delivery.route]; route.circuit == delivery.circuit) {
    ++route.failures;
    replace(delivery.key, key, route);
  }
  for (const auto& [raw, failures] : delivery.parcels) {
    if (failures + 1 < kMostFailures) enqueue(now, key, delivery.route, {raw, failures + 1});
  }
}

void KeyRoutes::clear() {
  keys_.clear();
  due_ = {};
  repeats_ = {};
}

}  // namespace larkspur
