// A shop beside a simulated node. It takes every payment for its own, a pool filler's aside, and writes down
// each change that the node reports. Like the real node's stream, it has confirmations straight from the
// blocks. It asks about any other payment only when that arrives, when its fate changes, when the relay says
// that its coverage or its pledge may have changed, and after a restart.
#pragma once

#include "lab/blocks/block_history.hpp"
#include "lab/sim/host/sim_pool.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

class SimShop {
 public:
  SimShop(const Plan& plan, const Catalogue& catalogue, SimPool& pool, const Ledger& ledger);

  void restarted(Duration now, Relay& relay);
  // After any input to the relay.
  void update(Duration now, Relay& relay);
  void block_taken(Duration now, const BlockHistory::Entry& block);
  void wiped();

  void add_to(Shops& shops, NodeIndex node) { shops.events[node] = std::move(events_); }

 private:
  struct Told {
    ShopEvent::What state = ShopEvent::What::kOpen;
    bool pledged = false;
  };

  void look_at(Duration now, const Relay& relay, Position position);
  void show(Duration now, TxIndex tx, ShopEvent::What state);

  const Plan& plan_;
  const Catalogue& catalogue_;
  SimPool& pool_;
  const Ledger& ledger_;
  Position next_ = 0;
  std::uint16_t disk_ = 0;
  boost::unordered_flat_map<TxIndex, Told> told_;
  std::vector<ShopEvent> events_;
};

}  // namespace larkspur::lab
