// Holds back busy wallets while the whole network runs above its designed peak.
//
// A node that was away must fetch what it missed while new payments keep coming. Home links leave time for
// that at the peak, and not much above it. Every node sees the network's rate in its own pool, so each cuts
// its wallets by the same share, and together they bring the rate down with no message.
//
// The rate is seen late, and payments that a fault held back look like an overload when they come. Neither
// may get a wallet refused while the true rate is within the peak. So a node also looks at its own wallets:
//
//   - Those that go on as before the rate rose are not the cause. They are spared for ten seconds.
//   - Those that have slowed down since the cut are spared at once.
//   - Quiet ones are always spared, whoever floods the network.
//
// A node that loses half of its peers during an overload takes next to nothing from the other wallets. It
// would have to send all that after the heal, on top of the overload.
#pragma once

#include "larkspur/settings.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class Overload {
 public:
  Overload(Time now, const Settings& settings) : settings_(settings), measured_at_(now), calm_at_(now) {}

  // Call several times a second, with a running count of deliveries that leaves out catch-up. `heard` counts
  // the sources that have just spoken. If that has halved since the cut, a low rate means only that we are
  // cut off.
  void review(Time now, std::uint64_t deliveries, std::ptrdiff_t heard);
  // No payment has reached our pool or our peers' yet. So a new node need not guess what came before its
  // start.
  void found_idle();
  // Whether a wallet's payment may be taken now.
  bool admit(Time now);

 private:
  struct Period {
    double load;    // the network's rate, as a share of the overload rate
    double demand;  // what our wallets submitted, a second
  };
  struct Cap {
    double rate;
    double demand;  // when it was set
    std::ptrdiff_t heard;
    Time set_at;
  };

  void adjust(Time now, std::ptrdiff_t heard);

  const Settings& settings_;
  Time measured_at_;
  std::uint64_t deliveries_ = 0;
  std::uint64_t submitted_ = 0;  // since then
  std::vector<Period> periods_;  // the latest few
  double excess_ = 0;            // by how many seconds' traffic the network is ahead of the overload rate
  Time calm_at_;                 // when that was last none
  double calm_demand_ = 0;       // a usual spread before then
  std::optional<Cap> cap_;
  Time in_touch_at_{};  // with over half as many sources as at the cut
  bool cut_off_ = false;
  Time busy_at_ = kLongAgo;  // the rate was last near the peak
  Time refused_at_ = kLongAgo;
  TokenBucket pace_;
};

}  // namespace larkspur
