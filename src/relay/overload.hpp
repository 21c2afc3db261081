// Holds back busy wallets while the network as a whole can't keep up.
//
// All nodes hear of much the same lag (lag.hpp), so each cuts its wallets by the same share. The first cut is
// small, and the cap then falls for as long as the lag grows. So it is as deep as the overload is. Once the
// lag is gone, the network has carried all that was let in meanwhile, and the cap goes to that rate. From
// there it rises slowly, and is trimmed at the first sign of lag. It is lifted when it refuses nobody.
//
// Lag can be feigned, and payments that a fault held back cause real lag when they come. Neither may get a
// wallet refused while the true rate is within the designed peak. So there is a *floor*, a little above that:
//
//   - Lag counts only once the network's rate is above the floor.
//   - The wallets keep their share of the floor, so liars can hold the network to that and no lower.
//   - Wallets that go on as before the rate rose are not the cause. They are spared for ten seconds.
//   - Quiet wallets are spared, whoever floods the network.
//
// Thousands of such wallets can be the cause together. So nobody is spared once the lag is *dire*: this node
// and most of its peers are so far behind that payments are about to be late.
//
// A node that loses half of its peers during an overload takes next to nothing from wallets that are still
// too busy. It would have to send all that after the heal, on top of the overload.
#pragma once

#include "larkspur/settings.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/recent_rate.hpp"

namespace larkspur {

class Overload {
 public:
  struct Signs {
    double network_rate = 0;
    Duration network_lag{};
    Duration own_lag{};
    bool cut_off = false;  // most sources are silent, so that neither a low rate nor a low lag means much
  };

  Overload(Time now, const Settings& settings);

  // Call several times a second.
  void review(Time now, const Signs& signs);
  // No payment has reached our pool or our peers' yet. So a new node need not guess what came before its
  // start.
  void found_idle() { knows_wallets_from_ = kLongAgo; }
  // Whether a wallet's payment may be taken now.
  bool admit(Time now);

 private:
  struct Cap {
    double rate = 0;
    double allowed = 0;  // that, or what the floor leaves
    bool shut = false;
    double growth = tuning::kQuickestEasing;  // the share by which it rises each second
    Time eased_from = kNever;                 // when the lag last went
  };
  // A stretch of time in which the network lags.
  struct Spell {
    Time began_at{};
    double admitted = 0;
    Duration worst_lag = tuning::kTooMuchLag;
    bool is_dire = false;  // payments are about to be late
  };

  // Returns whether the network is well ahead of the floor.
  bool measure(Time now, Duration period, double network_rate);
  // What the floor leaves to the wallets.
  double least_rate(Time now, double network_rate, bool may_rise) const;
  bool is_dire() const { return spell_ && spell_->is_dire; }
  void cut(Time now, Duration period, Duration lag);
  void ease(Time now, Duration period);

  double floor_;
  Time measured_at_;
  std::uint64_t submitted_ = 0;  // these two since then
  std::uint64_t admitted_ = 0;
  RecentRate demand_;
  RecentRate taken_;
  double excess_ = 0;                      // by how many seconds' traffic the network is ahead of the floor
  Fifo<std::pair<Time, double>> demands_;  // over the last usual spread
  Time knows_wallets_from_;
  Time calm_at_;            // when there was last no excess to speak of
  double calm_demand_ = 0;  // a usual spread before then
  std::optional<Cap> cap_;
  std::optional<Spell> spell_;
  Time in_touch_at_ = kLongAgo;  // with most sources, under a cap
  Time refused_at_ = kLongAgo;
  double credit_ = 0;  // in payments, since a `TokenBucket` would carry a low rate's debt into a higher one
  Time credited_at_ = kLongAgo;
};

}  // namespace larkspur
