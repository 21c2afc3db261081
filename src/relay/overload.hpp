// Holds back busy wallets while the whole network runs far above its designed peak.
//
// At three times the peak, payments alone fill 86% of a home link, and a node that restarts can never catch
// up. Every node sees the network's rate in its own pool, so each cuts its wallets by the same share and
// together they bring the rate down, with no message. The cut is a cap and not a chance, so that it stops
// biting as soon as the wallets slow down, and a quiet wallet never feels it, whoever floods the network.
#pragma once

#include "larkspur/settings.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class Overload {
 public:
  Overload(Time now, const Settings& settings) : settings_(settings), measured_at_(now) {}

  // Call several times a second, with a running count of deliveries that leaves out catch-up.
  void review(Time now, std::uint64_t deliveries);
  // Whether a wallet's payment may be taken now. If so, it is counted.
  bool admit(Time now);

 private:
  const Settings& settings_;
  Time measured_at_;
  std::uint64_t deliveries_ = 0;
  std::uint64_t admitted_ = 0;  // since then
  std::vector<double> loads_;   // the latest measurements since the last cut
  std::optional<double> cap_;   // payments a second
  TokenBucket pace_;
};

}  // namespace larkspur
