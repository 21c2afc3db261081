#include "cli/gateway_flags.hpp"

#include "link/proxy_address.hpp"

namespace larkspur {
namespace {

struct NamedServers {
  std::vector<Address> addresses;
  std::vector<ServerUrl> urls;  // as in `GatewayOptions`
};

tl::expected<NamedServers, std::string> read_servers(const std::vector<std::string>& texts, bool proxied) {
  NamedServers named;
  for (const std::string& text : texts) {
    const auto url = ServerUrl::parse(text);
    if (!url) return tl::unexpected(url.error());
    const Address& address = url->address;
    if (address.is_onion() && !proxied)
      return tl::unexpected("the onion address " + address.text() + " needs --proxy");
    if (std::ranges::count(named.addresses, address) == 0) named.addresses.push_back(address);
    if (url->path.empty() && text.find("://") == std::string::npos) continue;
    const auto same = std::ranges::find(named.urls, address, &ServerUrl::address);
    if (same == named.urls.end()) {
      named.urls.push_back(*url);
    } else if (same->path != url->path) {
      return tl::unexpected(address.text() + " has two paths, but one server can't check itself; name one");
    } else {
      same->has_tls |= url->has_tls;
    }
  }
  return named;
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
  const auto gateways = read_servers(gateways_, has_proxy_);
  if (!gateways) return tl::unexpected("--gateway: " + gateways.error());
  const auto seeds = read_servers(seeds_, has_proxy_);
  if (!seeds) return tl::unexpected("--seed-node: " + seeds.error());
  if (std::ranges::any_of(seeds->urls, [](const ServerUrl& url) { return url != ServerUrl{url.address}; }))
    return tl::make_unexpected("--seed-node: a node's links have no TLS and no path; give a HOST:PORT");
  GatewayOptions options{.gateways = gateways->addresses,
                         .urls = gateways->urls,
                         .seeds = seeds->addresses,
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
