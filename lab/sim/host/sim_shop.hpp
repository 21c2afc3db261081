// A shop beside a simulated node. It takes every payment for its own, a pool filler's aside, and writes down
// each change that the node reports. Like the real node's stream, it asks about a payment only when it
// arrives, when its fate changes, when the relay says that its coverage may have changed, and after a
// restart.
#pragma once

#include "lab/sim/host/sim_pool.hpp"
#include "lab/sim/host/sim_vigil.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

class SimShop {
 public:
  SimShop(const Plan& plan, const Catalogue& catalogue, SimPool& pool, const HostClock& clock);

  void restarted(Duration now, Relay& relay);
  // After any input to the relay.
  void update(Duration now, Relay& relay);
  void gap(Duration now, const TxId& id);
  void wiped();

  SimVigil& vigil() { return vigil_; }

  void add_to(Shops& shops, NodeIndex node);

 private:
  void look_at(Duration now, const Relay& relay, Position position);
  void show(Duration now, TxIndex tx, ShopEvent::What what);

  const Plan& plan_;
  const Catalogue& catalogue_;
  SimPool& pool_;
  const HostClock& clock_;
  SimVigil vigil_;
  std::vector<Duration> first_peers_{kForever};  // by disk
  Position next_ = 0;
  std::uint16_t disk_ = 0;
  boost::unordered_flat_map<TxIndex, ShopEvent::What> shown_;
  std::vector<ShopEvent> events_;
};

}  // namespace larkspur::lab
