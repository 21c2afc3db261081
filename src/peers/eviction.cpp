#include "peers/eviction.hpp"

namespace larkspur {
namespace {

Tenant last_of(std::span<const Tenant> tenants) {
  return std::ranges::max(tenants, {},
                          [](const Tenant& tenant) { return std::pair(tenant.rank, tenant.since); });
}

}  // namespace

std::optional<PeerId> choose_eviction(Time now, std::vector<Tenant> tenants, const Newcomer& newcomer) {
  const Tenant* idlest = nullptr;
  for (const Tenant& tenant : tenants) {
    if (tenant.idle && now - tenant.since >= kIdleAfter && (!idlest || tenant.since < idlest->since)) {
      idlest = &tenant;
    }
  }
  if (idlest != nullptr) return idlest->peer;

  const auto own_group = std::ranges::count(tenants, newcomer.group, &Tenant::group);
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
  if (std::ssize(largest) >= own_group + 2) return last_of(largest).peer;
  if (!newcomer.urgent) return std::nullopt;

  std::erase_if(younger_half,
                [&](const Tenant& t) { return t.came_on_a_turn && now - t.since < kShortestTenancy; });
  if (younger_half.empty()) return std::nullopt;
  const Tenant last = last_of(younger_half);
  const bool outranks = own_group == 0 && newcomer.rank < last.rank;
  return newcomer.has_turn || outranks ? std::optional(last.peer) : std::nullopt;
}

}  // namespace larkspur
