#include "proxied/key_routes.hpp"

#include <bit>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {
namespace {

// A visit takes payments until it has this much, which leaves room in one message for the largest.
constexpr std::size_t kVisitBytes = 32 << 10;
// A route slows down after this many failed visits in a row.
constexpr unsigned kMostFailures = 3;
constexpr Duration kPaceWhenFailing = 6 * KeyRoutes::kPace;
// A route that has had no answer for this long is replaced before its next visit, and slows down. Further
// visits would only hang too, and use up the sockets.
constexpr Duration kStuckAfter = std::chrono::seconds(3);
// By then a payment that is not back has been queued anew.
constexpr Duration kKeepsTryingFor = 2 * tuning::kPromisedSpread;
constexpr std::size_t kMostAnswering = 8;
constexpr Duration kAnsweringFor = tuning::kPromisedSpread;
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

std::optional<Destination> KeyRoutes::next_recipient(Time now, const Sender& sender, Key& key) const {
  std::vector<Destination> in_use;
  std::ranges::transform(key.routes, std::back_inserter(in_use), &Route::to);
  for (const auto& [to, at] : answering_) {
    if (now < key.stranded_at || now >= at + kAnsweringFor) break;
    if (std::ranges::find(in_use, to) == in_use.end()) return to;
  }
  const auto choice = recipients_.next(sender, key.last_rank, in_use);
  if (!choice) return std::nullopt;
  key.last_rank = choice->rank;
  return choice->to;
}

void KeyRoutes::add_routes(Time now, const Sender& sender, Key& key) {
  const History history = history_of(sender);
  const std::size_t seeds = history.may_widen() ? 0 : std::min(recipients_.seeds(), kMostSeedRoutes);
  for (std::size_t seed = 0; seed < seeds; ++seed) {
    const Destination to = static_cast<SeedIndex>((sender[0] + seed) % recipients_.seeds());
    auto route = std::ranges::find(key.routes, to, &Route::to);
    if (route == key.routes.end()) route = key.routes.insert(route, {to, new_circuit()});
    route->keeps_recipient = true;
  }
  const std::size_t wanted = (history.wide ? kWideRoutes : kUsualRoutes) + seeds;
  while (key.routes.size() < wanted) {
    const auto to = next_recipient(now, sender, key);
    if (!to) break;
    key.routes.push_back({*to, new_circuit()});
  }
  // With few recipients to turn to, it must at least try other exits.
  for (std::size_t index = 0; history.wide && index < key.routes.size() && key.routes.size() < wanted;
       ++index) {
    const Destination to = key.routes[index].to;
    if (std::ranges::count(key.routes, to, &Route::to) == 1) key.routes.push_back({to, new_circuit()});
  }
}

void KeyRoutes::replace(Time now, const Sender& sender, Key& key, Route& route) {
  if (!route.keeps_recipient) route.to = next_recipient(now, sender, key).value_or(route.to);
  route.circuit = new_circuit();
  route.used = route.reused = false;
  route.stuck_at = kNever;
}

void KeyRoutes::enqueue(Time now, Key& key, std::size_t index, const Parcel& parcel) {
  Route& route = key.routes[index];
  if (route.waiting.empty()) due_.set(std::max(now, route.free_at), {parcel.raw.header().sender, index});
  Time& until = route.waiting.emplace(parcel.raw.id(), parcel).first->second.until;
  until = std::max(until, parcel.until);
  key.used_at = now;
}

KeyRoutes::Turn KeyRoutes::turn_of(Time now, const Key& key, const Route& route) {
  if (!route.spare) return Turn::kFirstTry;
  if (route.reused && now < route.stuck_at) return Turn::kHasCircuit;
  return now >= key.stranded_at ? Turn::kStranded : Turn::kLast;
}

void KeyRoutes::reorder(Time now, const Sender& sender, Key& key) {
  for (std::size_t index = 0; index < key.routes.size(); ++index) {
    Route& route = key.routes[index];
    const Turn before = std::exchange(route.turn, turn_of(now, key, route));
    if (before != route.turn && ready_.erase({before, index, route.ready_at, sender}) > 0)
      ready_.insert({route.turn, index, route.ready_at, sender});
  }
}

bool KeyRoutes::drop_stale(Time now, Route& route) {
  std::erase_if(route.waiting, [&](const auto& each) { return now >= each.second.until; });
  route.spare |= route.waiting.empty();
  return route.waiting.empty();
}

void KeyRoutes::forget_idle_keys(Time now) {
  if (now < swept_at_ + kIdleKept / 4) return;
  swept_at_ = now;
  std::erase_if(ready_,
                [&](const Ready& each) { return drop_stale(now, keys_.at(each.key).routes[each.route]); });
  if (ready_.empty()) ready_since_ = kNever;
  std::erase_if(keys_, [&](const auto& each) {
    return now >= each.second.used_at + kIdleKept &&
           std::ranges::all_of(each.second.routes, [](const Route& route) { return route.waiting.empty(); });
  });
}

KeyRoutes::Key& KeyRoutes::enqueue_by_all_routes(Time now, const RawTx& raw) {
  Key& key = keys_[raw.header().sender];
  add_routes(now, raw.header().sender, key);
  for (std::size_t route = 0; route < key.routes.size(); ++route)
    enqueue(now, key, route, {raw, now + kKeepsTryingFor});
  return key;
}

bool KeyRoutes::send(Time now, const RawTx& raw) {
  forget_idle_keys(now);
  History& history = history_of(raw.header().sender);
  ++history.sent;
  Key& key = enqueue_by_all_routes(now, raw);
  for (std::size_t index = 0; index < std::min(kUsualRoutes, key.routes.size()); ++index)
    key.routes[index].spare = false;
  for (Route& route : key.routes) route.reused = route.used;
  reorder(now, raw.header().sender, key);
  while (!key.recent.empty() && key.recent.front().first < now - kPatience - kPace) key.recent.pop();
  if (!history.wide) key.recent.push({now, raw});
  if (!history.may_widen()) repeats_.set(now + kRepeatAfter, raw);
  return history.may_widen();
}

void KeyRoutes::widen(Time now, const Sender& sender) {
  if (std::exchange(history_of(sender).wide, true)) return;
  for (const auto& [sent_at, raw] : std::exchange(keys_[sender].recent, {})) {
    enqueue_by_all_routes(now, raw);
    if (now < sent_at + kRepeatAfter) repeats_.set(sent_at + kRepeatAfter, raw);
  }
}

void KeyRoutes::hurry(Time now, const Sender& sender) {
  Key& key = keys_[sender];
  key.used_at = key.stranded_at = now;
  widen(now, sender);
}

void KeyRoutes::renew(Time now, const Sender& sender) {
  const auto found = keys_.find(sender);
  if (found == keys_.end() || now < found->second.renewed_at + tuning::kPromisedSpread) return;
  Key& key = found->second;
  key.renewed_at = now;
  for (std::size_t count = 0; count < std::min(kUsualRoutes, key.routes.size()); ++count)
    replace(now, sender, key, key.routes[key.renewed++ % key.routes.size()]);
}

std::optional<KeyRoutes::Delivery> KeyRoutes::poll(Time now, bool spare_too) {
  while (const auto raw = repeats_.poll(now)) enqueue_by_all_routes(now, *raw);
  while (const auto due = due_.poll(now)) {
    Key& key = keys_.at(due->first);
    Route& route = key.routes[due->second];
    route.ready_at = now;
    route.turn = turn_of(now, key, route);
    ready_.insert({route.turn, due->second, now, due->first});
  }
  while (!ready_.empty() && now >= ready_.begin()->since + kPace &&
         drop_stale(now, keys_.at(ready_.begin()->key).routes[ready_.begin()->route]))
    ready_.erase(ready_.begin());
  if (ready_.empty()) ready_since_ = kNever;
  if (ready_.empty() || (ready_.begin()->may_be_held() && !spare_too)) return std::nullopt;
  const auto [turn, index, since, sender] = ready_.extract(ready_.begin()).value();
  ready_since_ = ready_.empty() ? kNever : std::min(ready_since_, since);
  Key& key = keys_.at(sender);
  Route& route = key.routes[index];
  if (now >= route.stuck_at) {
    route.failures = kMostFailures;
    replace(now, sender, key, route);
  }
  route.stuck_at = std::min(route.stuck_at, now + kStuckAfter);
  key.stranded_at = std::min(key.stranded_at, now + kStuckAfter);
  Delivery delivery{sender, index, route.to, route.circuit, !std::exchange(route.used, true), route.spare};
  for (std::size_t bytes = 0;
       !route.waiting.empty() && bytes < kVisitBytes && delivery.parcels.size() < wire::kMaxBodies;) {
    delivery.parcels.push_back(route.waiting.extract(route.waiting.begin()).mapped());
    bytes += delivery.parcels.back().raw.size();
  }
  route.free_at = now + (route.failures < kMostFailures ? kPace : kPaceWhenFailing);
  route.spare |= route.waiting.empty();
  if (!route.waiting.empty()) due_.set(now, {sender, index});
  return delivery;
}

Time KeyRoutes::next_due(bool spare_too) const {
  const bool any = !ready_.empty() && (spare_too || !ready_.begin()->may_be_held());
  return std::min(
      {any ? std::min(ready_since_, ready_.begin()->since) : kNever, due_.deadline(), repeats_.deadline()});
}

KeyRoutes::Key* KeyRoutes::key_of(const Delivery& delivery) {
  const auto found = keys_.find(delivery.key);
  return found != keys_.end() && delivery.route < found->second.routes.size() ? &found->second : nullptr;
}

void KeyRoutes::delivered(Time now, const Delivery& delivery) {
  Key* key = key_of(delivery);
  if (key == nullptr) return;
  key->stranded_at = kNever;
  key->routes[delivery.route].failures = 0;
  key->routes[delivery.route].stuck_at = kNever;
  reorder(now, delivery.key, *key);
}

void KeyRoutes::failed(Time now, const Delivery& delivery) {
  Key* key = key_of(delivery);
  if (key == nullptr) return;
  if (Route& route = key->routes[delivery.route]; route.circuit == delivery.circuit) {
    ++route.failures;
    replace(now, delivery.key, *key, route);
  }
  for (const Parcel& parcel : delivery.parcels) {
    if (now < parcel.until) enqueue(now, *key, delivery.route, parcel);
  }
  if (Route& route = key->routes[delivery.route]; !delivery.spare && !route.waiting.empty())
    route.spare = false;
  reorder(now, delivery.key, *key);
}

void KeyRoutes::stalled(Time now, Delivery& delivery) {
  heard_from(now, delivery.to, false);
  Key* key = key_of(delivery);
  for (const Parcel& parcel : std::exchange(delivery.parcels, {})) {
    if (key != nullptr && now < parcel.until) enqueue(now, *key, delivery.route, parcel);
  }
  if (key == nullptr) return;
  reorder(now, delivery.key, *key);
  if (now >= key->stranded_at) return;
  const auto hangs = [&](const Route& route) { return route.failures > 0 || now >= route.stuck_at; };
  if (2 * std::ranges::count_if(key->routes, hangs) > std::ssize(key->routes)) widen(now, delivery.key);
}

void KeyRoutes::hangs_alone(Time now, const Delivery& delivery) {
  Key* key = key_of(delivery);
  if (key == nullptr || delivery.spare || now < key->stranded_at) return;
  Route& route = key->routes[delivery.route];
  route.spare = route.waiting.empty();
  reorder(now, delivery.key, *key);
}

void KeyRoutes::heard_from(Time now, const Destination& to, bool answered) {
  std::erase_if(answering_, [&](const auto& each) { return each.first == to; });
  if (answered) answering_.emplace(answering_.begin(), to, now);
  if (answering_.size() > kMostAnswering) answering_.pop_back();
}

void KeyRoutes::clear() {
  keys_.clear();
  answering_.clear();
  due_ = {};
  ready_.clear();
  ready_since_ = kNever;
  repeats_ = {};
}

}  // namespace larkspur
