// The parts that hold stems. Their `Context` has a source of chance of its own, so that holding a stem shifts
// no timer or salt of the fluff.
#pragma once

#include "relay/stem/embargo.hpp"
#include "relay/stem/own_payments.hpp"

namespace larkspur {

struct StemPhase {
  StemPhase(Context context, RouteMemory memory, Uplink& uplink, Scheduler& scheduler, Admission& admission,
            Fluff& fluff, const Repeats& repeats, Fifo<Action>& actions)
      : embargo(context),
        routes(make_stem_routes(context, std::move(memory))),
        queues(context, uplink, scheduler),
        talk(context.links, fluff),
        own(context, admission, fluff, *routes, queues, talk, repeats, actions) {}

  FirstHops& first_hops() const { return routes->first_hops(); }

  Embargo embargo;
  std::unique_ptr<StemRoutes> routes;
  StemQueues queues;
  HopTalk talk;
  OwnPayments own;
};

}  // namespace larkspur
