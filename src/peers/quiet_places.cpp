#include "peers/quiet_places.hpp"

#include "peers/kept_places.hpp"
#include "peers/network_group.hpp"

namespace larkspur {

QuietPlaces::QuietPlaces(std::size_t most, const Random& random)
    : most_(most), random_(random), limit_(draw_limit()) {}

QuietPlaces::Admission QuietPlaces::admit(Time now, PeerId peer, const NetAddress& remote) {
  std::erase_if(places_, [&](const Place& place) { return place.left_at < now - KeptPlaces::kKeptFor; });
  const NetAddress machine = machine_of(remote);
  std::size_t linked = 0;
  for (Place& place : places_) {
    if (place.machine != machine) continue;
    if (!place.peer) {
      place = {machine, peer};
      return {true};
    }
    ++linked;
  }
  if (linked >= kForOneMachine && !may_be_gateway(remote)) return {};
  Admission admission{true};
  if (places_.size() >= limit_) admission.evicted = evict_a_batch();
  places_.push_back({machine, peer});
  return admission;
}

std::vector<PeerId> QuietPlaces::evict_a_batch() {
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
  return places_.size() >= limit_ ? evict_a_batch() : std::vector<PeerId>();
}

void QuietPlaces::release(Time now, PeerId peer) {
  const auto place = std::ranges::find(places_, std::optional(peer), &Place::peer);
  if (place != places_.end()) *place = {place->machine, std::nullopt, now};
}

}  // namespace larkspur
