#include "node/gateway/caller_limits.hpp"

namespace larkspur {

void CallerLimits::for_each_allowance(const NetAddress& caller, const auto& visit) const {
  NetAddress site{.port = 1};  // which no caller has
  if (debts_.size() >= kMostRemembered && !debts_.contains(caller)) return visit(site, kCallersInASite);
  visit(caller, 1);
  if (caller.is_v4()) return;
  std::copy_n(caller.ip.begin(), 48 / 8, site.ip.begin());
  visit(site, kCallersInASite);
}

Duration CallerLimits::admit(Time now, const NetAddress& caller, std::size_t requests) {
  if (now >= sweep_at_) {
    erase_if(debts_, [&](const auto& debt) { return debt.second.paid_until() <= now; });
    sweep_at_ = now + std::chrono::seconds(1);
  }
  Time allowed_at = now;
  for_each_allowance(caller, [&](const NetAddress& key, int /*share*/) {
    if (const auto debt = debts_.find(key); debt != debts_.end())
      allowed_at = std::max(allowed_at, debt->second.paid_until() - kBurst);
  });
  if (allowed_at == now) charge(now, caller, requests);
  return allowed_at - now;
}

void CallerLimits::charge(Time now, const NetAddress& caller, std::size_t requests) {
  if (requests == 0) return;
  for_each_allowance(caller, [&](const NetAddress& key, int share) {
    debts_[key].spend(now, cost_ * static_cast<Duration::rep>(requests) / share);
  });
}

}  // namespace larkspur
