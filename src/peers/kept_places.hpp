// The places that a public node keeps for inbound peers that have left, so that one can come back after a
// restart even if strangers have filled every slot meanwhile.
//
// A place is a machine's address and an *age*: how long it has held a slot. So the peer says nothing new of
// itself, and its sessions are tied together by its address alone. Its absences add to that age, but only ten
// minutes in all. So strangers can't grow old by calling briefly from many addresses.
//
// A place lasts a day. If there are too many, the youngest is forgotten, so no flood can push out a peer that
// was there before it.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "larkspur/protocol/net_address.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

class KeptPlaces {
 public:
  static constexpr std::size_t kMost = 1024;
  static constexpr Duration kKeptFor = std::chrono::hours(24);
  static constexpr Duration kMostAbsenceCounted = std::chrono::minutes(10);

  struct Age {
    Duration present{};
    Duration absent{};
    Duration total() const { return present + absent; }
  };

  void keep(Time now, const NetAddress& machine, Age age) {
    std::erase_if(places_, [&](const Place& place) { return place.lapsed(now); });
    places_.push_back({machine, now, age});
    if (places_.size() <= kMost) return;
    places_.erase(
        std::ranges::min_element(places_, {}, [&](const Place& place) { return place.age_at(now).total(); }));
  }

  // Of the machine's oldest place.
  std::optional<Age> age_of(Time now, const NetAddress& machine) const {
    const auto place = oldest(now, machine);
    return place == places_.end() ? std::nullopt : std::optional(place->age_at(now));
  }
  // The machine has that place, and has taken it again.
  void take(Time now, const NetAddress& machine) { places_.erase(oldest(now, machine)); }

 private:
  struct Place {
    NetAddress machine;
    Time left_at;
    Age age;

    bool lapsed(Time now) const { return now - left_at > kKeptFor; }
    Age age_at(Time now) const {
      return {age.present, std::min(age.absent + (now - left_at), kMostAbsenceCounted)};
    }
  };

  std::vector<Place>::const_iterator oldest(Time now, const NetAddress& machine) const {
    auto found = places_.end();
    for (auto place = places_.begin(); place != places_.end(); ++place) {
      if (place->machine != machine || place->lapsed(now)) continue;
      if (found == places_.end() || place->age_at(now).total() > found->age_at(now).total()) found = place;
    }
    return found;
  }

  std::vector<Place> places_;
};

}  // namespace larkspur
