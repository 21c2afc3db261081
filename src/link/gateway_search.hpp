// How a wallet with no node finds gateways: it asks the seeds for public nodes, and asks those in a random
// order whether they are one. A node names only a port, so it can't send wallets to another machine.
//
// The first in that order are taken, and not the first to answer, or spies with fast lines would have more
// than their share. A node is asked sooner if two seeds name it, so one seed can't fill the list with its
// friends. The seeds themselves come last.
#pragma once

#include "larkspur/chain.hpp"
#include "link/address.hpp"

namespace larkspur {

// Blocks for at most 20 s, or 40 s with a proxy, and may find fewer than are `wanted`. No two are in one
// network group. With a SOCKS5 proxy, nothing else is dialled, and no name is looked up.
std::vector<Address> find_gateways(const Chain& chain, const std::vector<Address>& seeds,
                                   const std::optional<Tcp::endpoint>& proxy, std::size_t wanted);

}  // namespace larkspur
