// The parts that hold stems. Their `Context` has a source of chance of its own, so that holding a stem shifts
// no timer or salt of the fluff.
#pragma once

#include "relay/stem/embargo.hpp"
#include "relay/stem/own_payments.hpp"

namespace larkspur {

// The lab overrides this, and the virtual methods of these parts: see `Variant`.
struct StemMaker {
  static const StemMaker& of(const Settings& settings) {
    static const StemMaker kOurs;
    return settings.variant.stem ? *settings.variant.stem : kOurs;
  }
  virtual ~StemMaker() = default;

  virtual std::unique_ptr<Embargo> embargo(Context context) const {
    return std::make_unique<Embargo>(context);
  }
  virtual std::unique_ptr<StemRoutes> routes(Context context, RouteMemory memory) const {
    return std::make_unique<StemRoutes>(context, std::move(memory));
  }
  virtual std::unique_ptr<OwnPayments> own(Context context, Admission& admission, Fluff& fluff,
                                           StemRoutes& routes, StemQueues& queues, HopTalk& talk,
                                           const Repeats& repeats, Fifo<Action>& actions) const {
    return std::make_unique<OwnPayments>(context, admission, fluff, routes, queues, talk, repeats, actions);
  }
};

struct StemPhase {
  StemPhase(Context context, RouteMemory memory, Uplink& uplink, Scheduler& scheduler, Admission& admission,
            Fluff& fluff, const Repeats& repeats, Fifo<Action>& actions)
      : embargo(StemMaker::of(context.settings).embargo(context)),
        routes(StemMaker::of(context.settings).routes(context, std::move(memory))),
        queues(context, uplink, scheduler),
        talk(context.links, fluff),
        own(StemMaker::of(context.settings)
                .own(context, admission, fluff, *routes, queues, talk, repeats, actions)) {}

  FirstHops& first_hops() const { return routes->first_hops(); }

  std::unique_ptr<Embargo> embargo;
  std::unique_ptr<StemRoutes> routes;
  StemQueues queues;
  HopTalk talk;
  std::unique_ptr<OwnPayments> own;
};

}  // namespace larkspur
