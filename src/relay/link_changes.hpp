// Tells each part of the links that open and close, and closes those that a part has asked to drop.
#pragma once

#include "relay/lag.hpp"
#include "relay/pledges/pledges.hpp"
#include "relay/stem/stem_phase.hpp"

namespace larkspur {

class LinkChanges {
 public:
  LinkChanges(Context context, Uplink& uplink, Scheduler& scheduler, Fluff& fluff, Pledges& pledges,
              StemPhase& stems, Lag& lag)
      : context_(context),
        uplink_(uplink),
        scheduler_(scheduler),
        fluff_(fluff),
        pledges_(pledges),
        stems_(stems),
        lag_(lag) {}

  void connected(Now now, PeerId peer, LinkInfo link);
  // The link has begun to count.
  void introduce(Now now, PeerId peer);
  void disconnected(Now now, PeerId peer);
  // Call after any part may have asked for a drop. None closes a link itself, since its caller may be using
  // it.
  void drop_scheduled(Time now);
  std::optional<Drop> poll_drop() { return drops_.pop(); }

 private:
  void forget(Time now, PeerId peer);

  Context context_;
  Uplink& uplink_;
  Scheduler& scheduler_;
  Fluff& fluff_;
  Pledges& pledges_;
  StemPhase& stems_;
  Lag& lag_;
  Fifo<Drop> drops_;
};

}  // namespace larkspur
