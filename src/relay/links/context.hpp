// What every part of the relay works with.
#pragma once

#include "relay/containers/arrivals.hpp"
#include "relay/links/budgets.hpp"

namespace larkspur {

struct Context {
  const Settings& settings;
  const Pool& pool;
  const Arrivals& arrivals;
  Random& random;
  Links& links;
  Budgets& budgets;

  // How much later than other peers an honest one may be with a transaction, as things stand.
  Duration grace() const { return settings.grace + 2 * links.extra_distance() + links.queueing(); }
  // The size of a buffer for this much of the present traffic, or of the designed peak if that is more.
  std::size_t room_for(Duration time) const { return std::max(tuning::at_peak(time), arrivals.in(time)); }
  // How long what is offered is left to its pusher.
  Duration offer_wait() const {
    return (settings.listens ? settings.public_offer_wait : settings.home_offer_wait) +
           (links.hurried() ? Duration{} : links.extra_distance()) + links.queueing();
  }
};

}  // namespace larkspur
