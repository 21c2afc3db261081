// A SOCKS5 proxy's address, as a user gives it.
#pragma once

#include "link/address.hpp"

namespace larkspur {

// Looking up its name would be a look-up, which is what a proxy's user is promised never happens.
inline tl::expected<Tcp::endpoint, std::string> parse_proxy(std::string_view text) {
  auto address = Address::parse(text);
  if (!address) return tl::unexpected(address.error());
  if (address->host == "localhost") address->host = "127.0.0.1";
  if (const auto proxy = address->literal(); proxy && address->port != 0) return *proxy;
  return tl::unexpected("'" + std::string(text) + "' needs an IP address or localhost, and a port above 0");
}

}  // namespace larkspur
