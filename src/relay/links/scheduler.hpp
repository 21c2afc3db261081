// Decides who sends next when the upload has no room for everybody. While it has, nothing waits here.
//
// The lanes go in the order of `Lane`, across all links, and a more urgent one may fill the window further.
// Within a lane the peers take *turns* of one message. The outbound ones get every other turn, so that
// strangers can't shut them out. A lane that has had none for a second gets one turn in eight.
//
// If fresh payments keep waiting for a line that shows a queue, the upload counts as *short* for a while.
// `Feed` then offers what it would push, and its subscribers soon move to others.
#pragma once

#include "relay/links/uplink.hpp"

namespace larkspur {

class Scheduler {
 public:
  Scheduler(Links& links, Uplink& uplink) : links_(links), uplink_(uplink) {}

  void reset(PeerId peer);
  // Whether this lane may make a message now. If not, it is woken when it may.
  bool may_send(Time now, PeerId peer, Lane lane);
  // Whether it would need no turn for that.
  bool has_room(Time now, Lane lane) const {
    return (waiting_ == 0 || first_of(waiting_) > lane) && uplink_.has_room(now, lane, promised_);
  }
  // Call after each write to the peer, each poll that gave nothing, and each of its receipts.
  void resume(Time now, PeerId peer);

  // Whether the lane has lately had to keep waiting, for a line that was full.
  bool was_short(Time now, Lane lane) const {
    return now < queues_.at(static_cast<std::size_t>(lane)).short_until;
  }
  void tick(Time now);
  Time deadline() const { return tick_at_; }

 private:
  struct Peer {
    Lanes held = 0;   // by the link's window
    Lanes waits = 0;  // for a turn
    Lanes turns = 0;
    std::uint32_t promised = 0;  // bytes, to those turns
  };
  struct Queue {
    std::array<std::vector<PeerId>, 2> peers;  // inbound and outbound
    bool outbound_next = false;
    Time since = kNever;  // it has not been served in full
    Time short_until = kLongAgo;
  };

  Queue& queue_of(Lane lane) { return queues_.at(static_cast<std::size_t>(lane)); }
  void end_turns(Peer& peer);
  void wake_held(Time now, PeerId peer);
  void give_turns(Time now);
  Lane next_lane(Time now);

  Links& links_;
  Uplink& uplink_;
  PerPeer<Peer> peers_;
  Lanes waiting_ = 0;
  std::size_t promised_ = 0;
  Time tick_at_ = kNever;
  unsigned turns_given_ = 0;
  std::array<Queue, tuning::kQueueOfLane.size() + 1> queues_;
};

}  // namespace larkspur
