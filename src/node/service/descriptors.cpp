#include "node/service/descriptors.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "link/peer_links.hpp"
#include "store/disk/rocks_engine.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kMostApiConnections = 8192;
constexpr std::size_t kFewestApiConnections = 64;
constexpr std::size_t kMostGatewayConnections = 32'768;
constexpr std::size_t kAmpleDescriptors = 3000;
constexpr std::size_t kFewestVisits = 256;
constexpr std::size_t kDescriptorsForStoreAndDialling = 256;
static_assert(2 * store::kMostEngineFiles <= kDescriptorsForStoreAndDialling);

}  // namespace

DescriptorShares DescriptorShares::take(const NodeConfig& config) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (const rlimit raised{limit.rlim_max, limit.rlim_max}; setrlimit(RLIMIT_NOFILE, &raised) == 0)
    limit = raised;
  DescriptorShares shares{LinkOptions().max_handshakes, QuietPlaces::most_beside(config.max_inbound)};
  const std::size_t inbound = config.max_inbound + Discovery::kMostPending + shares.handshakes;
  const std::size_t reserved = kDescriptorsForStoreAndDialling + (config.listen ? inbound : 0);
  std::size_t spare = std::max<std::size_t>(limit.rlim_cur, reserved) - reserved;

  if (config.listen && spare < shares.quiet_places + 3 * kMostReaders / 2) {
    shares.quiet_places = shares.handshakes /= 2;
  } else if (config.listen) {
    spare -= shares.quiet_places;
  }
  const std::size_t for_reloads = config.listen && spare >= kAmpleDescriptors ? spare / 16 : 0;
  shares.most_inbound = config.listen ? config.max_inbound + for_reloads : SIZE_MAX;
  spare -= for_reloads;
  if (config.send_proxy) shares.visits = std::clamp(spare / 2, kFewestVisits, ProxyVisit::kMostOpen);
  spare -= std::min(spare, shares.visits);
  if (config.public_api)
    shares.gateway_connections = std::clamp(spare / 4 * 3, kFewestApiConnections, kMostGatewayConnections);
  shares.api_connections = std::clamp(spare - std::min(spare, shares.gateway_connections),
                                      kFewestApiConnections, kMostApiConnections);
  shares.readers = std::min(kMostReaders, 2 * shares.api_connections / 3);
  if (shares.readers < kMostReaders) {
    spdlog::warn(
        "with a limit of {} open files, the API takes only {} connections and {} readers; see `ulimit -n`",
        limit.rlim_cur, shares.api_connections, shares.readers);
  }
  return shares;
}

}  // namespace larkspur
