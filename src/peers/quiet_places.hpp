// The quiet links that other nodes have dialled to this one. They take no inbound slot.
//
// Who is admitted, here or to a slot, never depends on how many there are. A sender that was refused would be
// pushed towards spies. And a spy that could count them would see whose they are, as their senders restart.
//
// - Every newcomer gets a *place*, unless its own machine has too many.
// - A place outlasts its link by a day, and its machine returns to it. So a restart changes nothing here.
// - Once there are too many places, a batch of the others goes. The limit is secret, and is drawn afresh
//   after each batch and every few seconds. So a spy can't fill all but one and then wait for a sender.
//
// Over half of `most` stay. A quarter of `most` stay for their age, which is their time with a link, so no
// flood removes those. The rest are shared evenly among network groups, and then by a secret rank of the
// group. A sender that is evicted dials again, and is admitted.
#pragma once

#include "larkspur/protocol/endpoint.hpp"
#include "larkspur/protocol/random.hpp"

namespace larkspur {

class QuietPlaces {
 public:
  static constexpr std::size_t kForOneMachine = 16;
  static constexpr Duration kLimitLasts = std::chrono::seconds(2);
  // Where every slot is taken, there are about a third as many quiet links.
  static constexpr std::size_t most_beside(std::size_t slots) {
    return std::max<std::size_t>(2 * slots, 256);
  }

  QuietPlaces(std::size_t most, const Random& random);

  struct Admission {
    bool admitted = false;
    std::vector<PeerId> evicted;  // the caller must close their links
  };
  Admission admit(Time now, PeerId peer, const NetAddress& remote);
  void release(Time now, PeerId peer);
  // Call it often. The caller must close the links that it returns.
  std::vector<PeerId> review(Time now);
  // With a link or without.
  std::size_t taken() const { return places_.size(); }

 private:
  struct Place {
    NetAddress machine;
    NetAddress group;
    std::optional<PeerId> peer;
    Time changed_at{};       // when it last got a link, or lost one
    Duration held{};         // before that
    std::size_t elders = 0;  // older places in its group, at the last eviction

    Duration age(Time now) const { return peer ? held + (now - changed_at) : held; }
  };

  std::size_t draw_limit() { return most_ - random_.below(most_ / 4); }
  std::vector<PeerId> evict_a_batch(Time now);

  std::size_t most_;
  Random random_;
  std::size_t limit_;
  Time review_at_ = kLongAgo;
  std::vector<Place> places_;
};

}  // namespace larkspur
