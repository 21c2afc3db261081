#include "link/gateway_search.hpp"

#include <set>

#include "link/entropy.hpp"
#include "link/proxy_visits.hpp"
#include "link/socks.hpp"
#include "peers/network_group.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kNodesAskedAtOnce = 32;
constexpr Duration kWaitForSeeds = std::chrono::seconds(8);
constexpr Duration kWaitForGateways = std::chrono::seconds(12);
constexpr Duration kWaitThroughProxy =
    std::chrono::seconds(20);  // for each, as for a wallet's other requests

class GatewaySearch {
 public:
  GatewaySearch(const Chain& chain, const std::vector<Address>& seeds,
                const std::optional<Tcp::endpoint>& proxy)
      : seeds_(seeds),
        is_proxied_(proxy.has_value()),
        visits_(io_, chain, proxy, seeds, std::bind_front(&GatewaySearch::ended, this),
                [this](const Destination& node, std::uint16_t port) { ports_[node] = port; }) {}

  std::vector<Address> run(std::size_t wanted) {
    for (std::size_t seed = 0; seed < seeds_.size(); ++seed)
      ask(static_cast<SeedIndex>(seed), wire::kMaxAddresses);
    run_while(is_proxied_ ? kWaitThroughProxy : kWaitForSeeds, [&] { return !open_.empty(); });
    const std::vector<Destination> order = draw_order();
    auto next = order.begin();
    run_while(is_proxied_ ? kWaitThroughProxy : kWaitForGateways, [&] {
      for (; next != order.end() && open_.size() < kNodesAskedAtOnce &&
             gateways({order.begin(), next}, wanted).size() < wanted;
           ++next) {
        if (std::holds_alternative<NetAddress>(*next)) ask(*next, 0);
      }
      const auto undecided =
          std::find_if(order.begin(), next, [&](const Destination& node) { return open_.contains(node); });
      return undecided != order.end() && gateways({order.begin(), undecided}, wanted).size() < wanted;
    });
    return gateways(order, wanted);
  }

 private:
  void run_while(Duration longest, const auto& goes_on) {
    const auto end = std::chrono::steady_clock::now() + longest;
    io_.restart();
    while (goes_on() && io_.run_one_until(end) > 0) {
    }
  }

  void ask(const Destination& node, std::uint16_t addresses) {
    asked_.push_back(node);
    open_.insert(node);
    visits_.start({.id = VisitId{asked_.size() - 1},
                   .to = node,
                   .circuit = SocksRequest::fresh_circuit(),
                   .messages = {wire::GetGateway{}, wire::Introduce{.wanted = addresses}}},
                  is_proxied_ ? kWaitThroughProxy : ProxyVisit::kTimeout);
  }

  // A name may be anywhere.
  NetAddress place_of(SeedIndex index) const {
    const Address& seed = seeds_[static_cast<std::size_t>(index)];
    if (const auto literal = seed.literal()) return net_address(*literal);
    return seed.is_loopback() ? NetAddress::v4({127, 0, 0, 1}, seed.port) : NetAddress{};
  }

  void ended(VisitId id, const VisitResult& result) {
    const Destination& node = asked_[static_cast<std::size_t>(id)];
    open_.erase(node);
    const auto* seed = std::get_if<SeedIndex>(&node);
    if (!result || seed == nullptr) return;
    for (const NetAddress& named : result->addresses) {
      if (may_share(named, place_of(*seed))) named_by_[named].insert(*seed);
    }
  }

  std::vector<Destination> draw_order() const {
    Random random(fresh_seed());
    std::set<std::tuple<bool, std::uint64_t, NetAddress>> ranked;
    for (const auto& [node, seeds] : named_by_) ranked.emplace(seeds.size() < 2, random.bits(), node);
    std::vector<Destination> order;
    order.reserve(ranked.size() + seeds_.size());
    for (const auto& rank : ranked) order.emplace_back(std::get<NetAddress>(rank));
    for (std::size_t seed = 0; seed < seeds_.size(); ++seed) order.emplace_back(static_cast<SeedIndex>(seed));
    return order;
  }

  // The first of these nodes that have said that they are one.
  std::vector<Address> gateways(std::span<const Destination> nodes, std::size_t wanted) const {
    std::vector<Address> found;
    std::set<NetAddress> groups;
    for (const Destination& node : nodes) {
      const auto port = ports_.find(node);
      if (port == ports_.end() || port->second == 0 || found.size() == wanted) continue;
      const auto* seed = std::get_if<SeedIndex>(&node);
      const NetAddress place = seed != nullptr ? place_of(*seed) : std::get<NetAddress>(node);
      if (place != NetAddress{} && !groups.insert(network_group(place)).second) continue;
      found.push_back({(seed != nullptr ? seeds_[static_cast<std::size_t>(*seed)] : Address::of(place)).host,
                       port->second});
    }
    return found;
  }

  const std::vector<Address>& seeds_;
  bool is_proxied_;
  boost::asio::io_context io_;
  ProxyVisits visits_;
  std::vector<Destination> asked_;  // by `VisitId`
  std::set<Destination> open_;
  std::map<NetAddress, std::set<SeedIndex>> named_by_;
  std::map<Destination, std::uint16_t> ports_;
};

}  // namespace

std::vector<Address> find_gateways(const Chain& chain, const std::vector<Address>& seeds,
                                   const std::optional<Tcp::endpoint>& proxy, std::size_t wanted) {
  return GatewaySearch(chain, seeds, proxy).run(wanted);
}

}  // namespace larkspur
