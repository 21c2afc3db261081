// How a node shares out its file descriptors, so that no use of them can starve another.
//
// The disk and the peers get theirs first. Visits through a send proxy get half of the rest, a gateway three
// quarters of what is then left, and the API what remains. Readers hold their connections for good, so a
// third of the API's are kept from them, for wallets, blocks and health checks. If descriptors are scarce,
// others' quiet links get half of the handshakes' share.
#pragma once

#include "node/service/config.hpp"

namespace larkspur {

struct DescriptorShares {
  static constexpr std::size_t kMostReaders = 512;

  // Raises the process's limit as far as it may.
  static DescriptorShares take(const NodeConfig& config);

  std::size_t handshakes = 0;
  std::size_t quiet_places = 0;
  std::size_t most_inbound = 0;  // to which a reload may raise `max_inbound`
  std::size_t visits = 0;
  std::size_t gateway_connections = 0;
  std::size_t api_connections = 0;
  std::size_t readers = 0;  // of those
};

}  // namespace larkspur
