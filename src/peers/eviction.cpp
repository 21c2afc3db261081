#include "peers/eviction.hpp"

namespace larkspur {
namespace {

PeerId least_useful(std::span<const Tenant> tenants) {
  return std::ranges::min(tenants,
                          [](const Tenant& a, const Tenant& b) {
                            return std::tie(a.useful_at, b.since) < std::tie(b.useful_at, a.since);
                          })
      .peer;
}

}  // namespace

std::optional<PeerId> choose_eviction(Time now, std::vector<Tenant> tenants, const NetAddress& newcomer_group,
                                      bool urgent) {
  const Tenant* idlest = nullptr;
  for (const Tenant& tenant : tenants) {
    if (tenant.idle && now - tenant.since >= kIdleAfter && (!idlest || tenant.since < idlest->since)) {
      idlest = &tenant;
    }
  }
  if (idlest != nullptr) return idlest->peer;

  const auto own_group = std::ranges::count(tenants, newcomer_group, &Tenant::group);
  std::ranges::sort(tenants, {}, [](const Tenant& tenant) { return std::tie(tenant.since, tenant.peer); });
  std::vector<Tenant> younger_half(tenants.begin() + std::ssize(tenants) / 2, tenants.end());
  tenants.erase(tenants.begin(), tenants.begin() + std::ssize(tenants) / 4);

  std::ranges::sort(tenants, {}, [](const Tenant& tenant) { return std::tie(tenant.group, tenant.peer); });
  std::span<const Tenant> largest;
  for (auto first = tenants.begin(); first != tenants.end();) {
    const auto last =
        std::find_if(first, tenants.end(), [&](const Tenant& t) { return t.group != first->group; });
    if (last - first > std::ssize(largest)) largest = {first, last};
    first = last;
  }
  if (std::ssize(largest) >= own_group + 2) return least_useful(largest);
  if (!urgent) return std::nullopt;

  std::erase_if(younger_half, [&](const Tenant& t) { return t.urgent && now - t.since < kShortestTenancy; });
  return younger_half.empty() ? std::nullopt : std::optional(least_useful(younger_half));
}

}  // namespace larkspur
