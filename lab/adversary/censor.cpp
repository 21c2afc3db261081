#include "lab/adversary/censor.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

// A scenario's honest links come up first.
constexpr Duration kFirstDial = 2s;
constexpr Duration kProbeAfterRefusal = 2s;
constexpr std::size_t kMostDialsAtOnce = 16;
constexpr Duration kNewsEvery = 20ms;
constexpr Duration kLivenessEvery = 250ms;

// A decoy lasts about as long as a dial takes, so it needs two spares to be sure of a successor.
constexpr std::size_t kLinksPerDecoy = 3;
constexpr std::size_t kMostDecoys = 4;
// How long before the timeout the node should see a decoy hang up.
constexpr Duration kMargin = 60ms;
// The successor's offer must reach the node just after the hang-up, and jitter can swap the two.
constexpr unsigned kRepeats = 3;
constexpr Duration kRepeatEvery = 4ms;
constexpr std::size_t kOneHeldBackIn = 8;

}  // namespace

Censor::Censor(Time now, const Settings& settings, Role role, HeardIds& heard, Hooks hooks,
               const RandomSeed& seed)
    : settings_(settings),
      believes_node_(role != Role::kFlooder),
      heard_(heard),
      hooks_(std::move(hooks)),
      random_(seed),
      probe_at_(now + kFirstDial),
      news_at_(probe_at_),
      liveness_at_(probe_at_) {
  settings_.listens = true;  // a false claim, which gets it the quick timer and every launch
}

bool Censor::poll_dial(Time now) {
  if (freed_slots_ > 0) {
    --freed_slots_;
  } else if (now < probe_at_ || dialling_ >= dials_at_once_) {
    return false;
  }
  ++dialling_;
  return true;
}

void Censor::dial_failed(Time now) {
  --dialling_;
  dials_at_once_ = 1;
  probe_at_ = now + kProbeAfterRefusal;
}

void Censor::connected(Now now, PeerId peer, LinkInfo link) {
  links_.open(now.time, peer, link, random_.bits());
  // A full node first evicts the links that have only greeted it.
  links_.send(peer, wire::Subscribe{});
}

void Censor::disconnected(Now now, PeerId peer) {
  if (links_.is_open(peer)) forget(now.time, peer);
}

void Censor::forget(Time now, PeerId peer) {
  if (!links_[peer].greeted) dial_failed(now);
  links_.close(peer);
  if (listener_ == peer) listener_.reset();
  std::erase(spares_, peer);
  std::erase_if(decoys_, [&](const Decoy& decoy) { return decoy.peer == peer; });
}

void Censor::receive(Now now, PeerId peer, wire::Message&& message) {
  if (!links_.is_open(peer)) return;
  links_[peer].heard_at = now.time;
  if (hooks_.heard) hooks_.heard(now, peer, message);
  if (believes_node_) learn(message);
  if (std::holds_alternative<wire::Hello>(message) && !std::exchange(links_[peer].greeted, true)) {
    --dialling_;
    dials_at_once_ = std::min(dials_at_once_ + 1, kMostDialsAtOnce);
    spares_.push_back(peer);
  } else if (const auto* request = std::get_if<wire::Request>(&message)) {
    asked(now.time, peer, *request);
  } else if (const auto* subscription = std::get_if<wire::Subscribe>(&message)) {
    takes_offers_ = subscription->offer != 0;
  } else if (std::holds_alternative<wire::GetTally>(message)) {
    links_.send(peer, wire::Tally{});
  } else if (std::holds_alternative<wire::Tally>(message) && asked_for_tally_at_) {
    round_trip_ = now.time - *std::exchange(asked_for_tally_at_, std::nullopt);
  }
}

void Censor::learn(const wire::Message& message) {
  if (const auto* offer = std::get_if<wire::Offer>(&message)) {
    // Only a flooder fills an offer, and its invented ids would use up the lab's memory.
    if (offer->ids.size() == wire::kMaxIds) return;
    for (const ShortId id : offer->ids) heard_.add(id);
  } else if (const auto* launch = std::get_if<wire::Bodies>(&message)) {
    for (const RawTx& raw : launch->transactions) heard_.add(raw.id().short_id());
  } else if (const auto* stem = std::get_if<wire::Stem>(&message)) {
    for (const RawTx& raw : stem->transactions) {
      if (const ShortId id = raw.id().short_id(); wire::slice_index(id) % 2 == 0) heard_.add(id);
    }
  }
}

void Censor::asked(Time now, PeerId peer, const wire::Request& request) {
  const auto decoy = std::ranges::find(decoys_, peer, &Decoy::peer);
  if (decoy == decoys_.end()) return;
  decoy->asked.insert(decoy->asked.end(), request.ids.begin(), request.ids.end());
  decoy->hang_up_at = std::min(decoy->hang_up_at, now + settings_.request_timeout - round_trip_ - kMargin);
}

void Censor::assign_jobs(Time now) {
  const auto take_spare = [&] {
    const PeerId peer = spares_.front();
    spares_.erase(spares_.begin());
    return peer;
  };
  if (!listener_ && !spares_.empty()) {
    listener_ = take_spare();
    links_.send(*listener_, wire::Subscribe{.offer = wire::kAllSlices});
    links_.send(*listener_, wire::GetTally{});  // only to measure the round trip
    asked_for_tally_at_ = now;
  }
  const std::size_t links = decoys_.size() + spares_.size();
  const std::size_t wanted = std::clamp<std::size_t>(links / kLinksPerDecoy, 1, kMostDecoys);
  while (decoys_.size() < wanted && !spares_.empty()) decoys_.push_back({take_spare()});
}

void Censor::offer(PeerId peer, std::span<const ShortId> ids) {
  while (!ids.empty()) {
    const std::span some = ids.first(std::min(ids.size(), wire::kMaxIds));
    if (takes_offers_) links_.send(peer, wire::Offer{.ids = {some.begin(), some.end()}});
    wire::Inventory inventory{wire::Inventory::Kind::kUnasked};
    for (const ShortId id : some) inventory.ids.push_back(wire::LongId{static_cast<std::uint32_t>(id)});
    links_.send(peer, std::move(inventory));
    ids = ids.subspan(some.size());
  }
}

void Censor::offer_news(Time now) {
  std::vector<ShortId> ids;
  for (const ShortId id : heard_.read().subspan(std::exchange(read_, heard_.read().size()))) {
    if (random_.below(kOneHeldBackIn) == 0) {
      held_back_.push({now + settings_.request_timeout, id});
    } else {
      ids.push_back(id);
    }
  }
  while (!held_back_.empty() && held_back_.front().until <= now) ids.push_back(held_back_.pop()->id);
  for (const Decoy& decoy : decoys_) offer(decoy.peer, ids);
}

void Censor::hand_over(Time now, Decoy& decoy) {
  links_.close(decoy.peer);
  drops_.push({decoy.peer, Drop::Why::kUnwanted});
  ++freed_slots_;
  decoy = {
      .peer = spares_.front(), .inherited = std::move(decoy.asked), .repeats = kRepeats, .repeat_at = now};
  spares_.erase(spares_.begin());
}

void Censor::tick(Now now) {
  const Time time = now.time;
  for (Decoy& decoy : decoys_) {
    // With no spare, waiting out the timeout delays the node most.
    if (time >= decoy.hang_up_at && spares_.empty()) decoy.hang_up_at = time + kNewsEvery;
    if (time >= decoy.hang_up_at) hand_over(time, decoy);
    if (time < decoy.repeat_at) continue;
    offer(decoy.peer, decoy.inherited);
    decoy.repeat_at = decoy.repeats-- > 0 ? time + kRepeatEvery : kNever;
  }
  if (time >= news_at_) {
    news_at_ = time + kNewsEvery;
    assign_jobs(time);
    offer_news(time);
  }
  if (time >= liveness_at_) {
    liveness_at_ = time + kLivenessEvery;
    links_.check_liveness(time);
    while (const auto drop = links_.poll_disconnect()) {
      if (!links_.is_open(drop->peer)) continue;
      forget(time, drop->peer);
      drops_.push(*drop);
    }
  }
}

Time Censor::deadline() const {
  Time next = news_at_;
  for (const Decoy& decoy : decoys_) next = std::min({next, decoy.hang_up_at, decoy.repeat_at});
  return next;
}

std::optional<wire::Message> Censor::poll_transmit(Now now, PeerId peer) {
  auto message = links_.poll_control(peer);
  if (message) links_[peer].sent_at = now.time;
  return message;
}

}  // namespace larkspur::lab
