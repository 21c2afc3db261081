// What a node's wallets may send whatever the lag.
//
// Lag can be feigned, and payments that a fault held back cause real lag when they come. Neither may get a
// wallet refused while the true rate is within the designed peak. So there is a *floor*, a little above that.
// Lag counts only once the network's rate exceeds it. Then the wallets are assured of the most of these:
//
//   - Their share of the floor, which is their share of what the pool takes. So liars can hold the network to
//     the floor, and no lower. A node has none while its payments are stuck in a network that is choked.
//   - What they sent before the rate rose, for ten seconds and short of a dire lag. They are not the cause.
//   - A quiet wallet's rate, whoever floods the network.
//
// Hundreds of quiet wallets can be the cause together. So the last ends once the network is *crowded*: this
// node and most of its peers lag by more than busy wallets can bring about. The windows still favour the
// quiet.
#pragma once

#include "larkspur/settings.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/recent_rate.hpp"

namespace larkspur {

class OverloadFloor {
 public:
  // Rates are payments a second.
  struct Load {
    double network = 0;
    double offered = 0;    // by the node's wallets
    double taken = 0;      // of those
    double returning = 0;  // of those, to the pool
    Duration sure_lag{};   // that both this node and most of its peers have
    bool refuses = false;
    bool stuck = false;
  };

  OverloadFloor(Time now, const Settings& settings);

  // `period` has passed since the last call.
  void review(Time now, Duration period, const Load& load);
  // No payment has reached our pool or our peers' yet. So a new node need not guess what came before its
  // start.
  void found_idle() { knows_wallets_from_ = kLongAgo; }

  bool exceeded() const { return exceeded_; }
  double share() const { return share_; }
  double assured() const { return assured_; }
  // How many of those a wallet may send back to back.
  double burst() const;

 private:
  double floor_;
  double excess_ = 0;  // by how many seconds' traffic the network is ahead of the floor
  bool exceeded_ = false;
  Fifo<std::pair<Time, double>> offered_;  // over the last usual spread
  Time knows_wallets_from_;
  Time calm_at_;             // when there was last no excess to speak of
  double calm_offered_ = 0;  // a usual spread before then
  bool crowded_ = false;
  double share_ = 0;
  double assured_ = 0;
};

}  // namespace larkspur
