// Makes a link's next message when the link has room: picks the lane, asks the part that fills it, and
// charges for it.
#pragma once

#include "relay/pledges/pledges.hpp"
#include "relay/stem/stem_phase.hpp"

namespace larkspur {

class Transmitter {
 public:
  Transmitter(Context context, Uplink& uplink, Scheduler& scheduler, Fluff& fluff, Pledges& pledges,
              StemPhase& stems)
      : context_(context),
        uplink_(uplink),
        scheduler_(scheduler),
        fluff_(fluff),
        pledges_(pledges),
        stems_(stems) {}

  std::optional<wire::Message> poll_transmit(Now now, PeerId peer);

 private:
  Fluff::Output pull(Now now, PeerId peer, Lane lane);

  Context context_;
  Uplink& uplink_;
  Scheduler& scheduler_;
  Fluff& fluff_;
  Pledges& pledges_;
  StemPhase& stems_;
};

}  // namespace larkspur
