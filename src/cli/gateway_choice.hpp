// Which gateways a wallet uses, and in which order.
//
// Each new gateway is one more chance of meeting a spy. So the order lasts: it is kept beside the wallet, in
// WALLET.gateways, which has a line of `HOST:PORT NETWORK` for each. New ones go last, in an order that
// follows from the wallet's secret. So wallets that are given the same list spread over it, and no gateway
// can put itself first.
//
// The network lasts too, or a gateway could have a payment that was meant as a test signed for `lark`.
// So does TLS, as `https://` before the address, or a command that names only a seed would do without it.
#pragma once

#include <filesystem>

#include "cli/gateway_backend.hpp"

namespace larkspur {

// As given on the command line.
struct GatewayOptions {
  std::vector<Address> gateways;
  std::vector<Address> with_tls;     // some of those
  std::vector<Address> without_tls;  // in so many words, which undoes what was saved
  std::vector<Address> seeds;
  std::optional<Tcp::endpoint> proxy;  // every connection goes through it, and no name is looked up here
  std::optional<Network> network;      // if not, the one that is saved, or that two gateways agree on

  bool any() const { return !gateways.empty() || !seeds.empty(); }
};

// The error is a sentence for the user.
tl::expected<GatewayBackend, std::string> choose_gateways(const GatewayOptions& options,
                                                          const std::filesystem::path& wallet);

}  // namespace larkspur
