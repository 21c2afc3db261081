#include "cli/gateway_flags.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "link/proxy_address.hpp"

namespace larkspur {
namespace {

tl::expected<std::vector<Address>, std::string> read_addresses(const std::vector<std::string>& texts,
                                                               bool proxied) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const auto address = GatewayUrl::parse(text).map(&GatewayUrl::address);
    if (!address) return tl::unexpected(address.error());
    if (address->is_onion() && !proxied)
      return tl::unexpected("the onion address " + address->text() + " needs --proxy");
    if (std::ranges::count(addresses, *address) == 0) addresses.push_back(*address);
  }
  return addresses;
}

std::vector<Address> those_with(std::string_view scheme, const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    if (const auto url = GatewayUrl::parse(text); url && boost::istarts_with(text, scheme))
      addresses.push_back(url->address);
  }
  return addresses;
}

}  // namespace

void GatewayFlags::add_to(CLI::App& command) {
  for (CLI::Option* option :
       {command.add_option("--gateway", gateways_,
                           "Use gateways, and no node; give three or more; https:// for TLS"),
        command.add_option("--seed-node", seeds_, "Or find gateways from this node")}) {
    option->type_name("HOST:PORT")->allow_extra_args(false)->excludes("--data")->excludes("--token-file");
  }
  command.add_option("--proxy", proxy_, "Reach them only through this SOCKS5 proxy, such as Tor")
      ->type_name("HOST:PORT")
      ->each([this](const std::string&) { has_proxy_ = true; });
  command.add_option("--network", network_, "The gateways' network (default: what they said at first)")
      ->check(CLI::IsMember({"lark", "test"}));
}

tl::expected<GatewayOptions, std::string> GatewayFlags::read() const {
  const auto gateways = read_addresses(gateways_, has_proxy_);
  if (!gateways) return tl::unexpected("--gateway: " + gateways.error());
  const auto seeds = read_addresses(seeds_, has_proxy_);
  if (!seeds) return tl::unexpected("--seed-node: " + seeds.error());
  if (!those_with("https://", seeds_).empty())
    return tl::make_unexpected("--seed-node: a node's links have no TLS; give a HOST:PORT");
  GatewayOptions options{.gateways = *gateways,
                         .with_tls = those_with("https://", gateways_),
                         .without_tls = those_with("http://", gateways_),
                         .seeds = *seeds,
                         .network = parse_network(network_)};
  if (!options.any() && (has_proxy_ || options.network))
    return tl::make_unexpected("--proxy and --network need --gateway or --seed-node");
  if (!has_proxy_) return options;
  const auto proxy = parse_proxy(proxy_);
  if (!proxy) return tl::unexpected("--proxy: " + proxy.error());
  options.proxy = *proxy;
  return options;
}

}  // namespace larkspur
