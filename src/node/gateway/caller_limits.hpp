// How much each caller of a gateway may ask.
//
// A caller is an IPv4 address, an IPv6 /64, or a circuit to an onion service. The last two are cheap to have
// many of. So they also share the allowance of their *site*: their /48, or all of Tor. A refused request
// costs neither anything, so one caller can't use up its site.
//
// A caller is remembered only while it is in debt. Beyond `kMostRemembered`, newcomers share one site's
// allowance.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/protocol/net_address.hpp"
#include "relay/containers/token_bucket.hpp"
#include "store/disk/fresh_hasher.hpp"

namespace larkspur {

class CallerLimits {
 public:
  static constexpr std::chrono::seconds kBurst{4};
  static constexpr int kCallersInASite = 16;
  static constexpr std::size_t kMostRemembered = std::size_t{1} << 18;

  explicit CallerLimits(std::size_t per_second)
      : cost_(Duration(std::chrono::seconds(1)) / static_cast<Duration::rep>(per_second)) {}

  // Charges for so many requests and returns zero, or else says how long the caller must wait.
  Duration admit(Time now, const NetAddress& caller, std::size_t requests);
  // For work that has been done already.
  void charge(Time now, const NetAddress& caller, std::size_t requests);

 private:
  // Calls `visit(key, share)` for each allowance that the caller draws on. `share` is how many callers' it
  // is.
  void for_each_allowance(const NetAddress& caller, const auto& visit) const;

  Duration cost_;
  boost::unordered_flat_map<NetAddress, TokenBucket, store::FreshHasher> debts_;
  Time sweep_at_ = kLongAgo;
};

}  // namespace larkspur
