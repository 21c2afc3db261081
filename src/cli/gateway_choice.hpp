// Which gateways a wallet uses, and in which order.
//
// Each new gateway is one more chance of meeting a spy. So the order lasts: it is kept beside the wallet, in
// WALLET.gateways, which has a line of `HOST:PORT NETWORK` for each. New ones go last, in an order that
// follows from the wallet's secret. So wallets that are given the same list spread over it, and no gateway
// can put itself first.
//
// The network lasts too, or a gateway could have a payment that was meant as a test signed for `lark`.
// So do TLS and a path, as the address's URL, or a command that names only a seed would do without them.
#pragma once

#include <filesystem>

#include "cli/gateway_backend.hpp"

namespace larkspur {

// As given on the command line.
struct GatewayOptions {
  std::vector<Address> gateways;
  std::vector<ServerUrl> urls;  // those of them that have a scheme or a path, which undoes what was saved
  std::vector<Address> seeds;
  std::optional<Tcp::endpoint> proxy;  // every connection goes through it, and no name is looked up here
  std::optional<Network> network;      // if not, the one that is saved, or that two gateways agree on

  bool any() const { return !gateways.empty() || !seeds.empty(); }
};

// The error is a sentence for the user.
tl::expected<GatewayBackend, std::string> choose_gateways(const GatewayOptions& options,
                                                          const std::filesystem::path& wallet);

}  // namespace larkspur
