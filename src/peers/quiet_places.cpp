#include "peers/quiet_places.hpp"

#include <bit>
#include <cstdlib>
#include <map>

#include "peers/kept_places.hpp"
#include "peers/network_group.hpp"

namespace larkspur {

QuietPlaces::QuietPlaces(std::size_t most, const Random& random)
    : most_(most), random_(random), limit_(draw_limit()) {}

QuietPlaces::Admission QuietPlaces::admit(Time now, PeerId peer, const NetAddress& remote) {
  std::erase_if(places_, [&](const Place& place) {
    return !place.peer && now - place.changed_at > KeptPlaces::kKeptFor;
  });
  const NetAddress machine = machine_of(remote);
  std::size_t linked = 0;
  for (Place& place : places_) {
    if (place.machine != machine) continue;
    if (!place.peer) {
      place = {machine, place.group, peer, now, place.held};
      return {true};
    }
    ++linked;
  }
  if (linked >= kForOneMachine && !may_be_gateway(remote)) return {};
  Admission admission{true};
  if (places_.size() >= limit_) admission.evicted = evict_a_batch(now);
  // TRIAL_MACHINES: places are shared among machines, and not among groups.
  places_.push_back({machine, std::getenv("TRIAL_MACHINES") ? machine : caller_group(remote), peer, now});
  return admission;
}

std::vector<PeerId> QuietPlaces::evict_a_batch(Time now) {
  std::ranges::stable_sort(places_, std::greater(), [&](const Place& place) { return place.age(now); });
  std::map<NetAddress, std::size_t> in_group;
  for (Place& place : places_) place.elders = in_group[place.group]++;
  std::ranges::stable_sort(std::span(places_).subspan(most_ / 4), {}, [&](const Place& place) {
    const auto group = std::bit_cast<Fingerprint>(place.group.ip);
    // TRIAL_OFFSET=N: each group's count starts at a lasting secret below N.
    static const unsigned spread = std::getenv("TRIAL_OFFSET") ? std::atoi(std::getenv("TRIAL_OFFSET")) : 1;
    return std::tuple(place.elders + random_.about(group, 1).bits() % spread, !place.peer, random_.about(group, 0).bits());
  });
  std::vector<PeerId> evicted;
  for (const std::size_t level = draw_limit() - most_ / 4; places_.size() > level; places_.pop_back()) {
    if (const auto peer = places_.back().peer) evicted.push_back(*peer);
  }
  limit_ = draw_limit();
  return evicted;
}

std::vector<PeerId> QuietPlaces::review(Time now) {
  if (now < review_at_) return {};
  review_at_ = now + kLimitLasts;
  limit_ = draw_limit();
  return places_.size() >= limit_ ? evict_a_batch(now) : std::vector<PeerId>();
}

void QuietPlaces::release(Time now, PeerId peer) {
  const auto place = std::ranges::find(places_, std::optional(peer), &Place::peer);
  if (place != places_.end()) *place = {place->machine, place->group, std::nullopt, now, place->age(now)};
}

}  // namespace larkspur
