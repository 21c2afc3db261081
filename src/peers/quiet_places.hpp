// The quiet links that other nodes have dialled to this one. They take no inbound slot.
//
// Who is admitted, here or to a slot, never depends on how many there are. A sender that was refused would be
// pushed towards spies. And a spy that could count them would see whose they are, as their senders restart.
//
// - Every newcomer gets a *place*, unless its own machine has too many.
// - A place outlasts its link by a day, and its machine returns to it. So a restart changes nothing here.
// - Once there are too many places, a batch of the newest goes. The limit is secret, and is drawn afresh
//   after each batch and every few seconds. So a spy can't fill all but one and then wait for a sender.
//
// Over half of `most` stay, so no flood removes those. Who goes never depends on an address, or spies could
// tell from their own losses where the others live. A sender that is evicted dials again, and is admitted.
// Its payments wait for that. journal/quiet-places.md has the designs that lost.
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
    std::optional<PeerId> peer;
    Time left_at = kNever;
  };

  std::size_t draw_limit() { return most_ - random_.below(most_ / 4); }
  std::vector<PeerId> evict_a_batch();

  std::size_t most_;
  Random random_;
  std::size_t limit_;
  Time review_at_ = kLongAgo;
  std::vector<Place> places_;  // the oldest first
};

}  // namespace larkspur
