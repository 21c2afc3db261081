// The machines of a run, as the command line names them.
#pragma once

#include <vector>

#include "link/address.hpp"

namespace larkspur::lab {

// For TCP and UDP. It is below the ports that Linux hands out, so no node's socket can have taken it.
inline constexpr std::uint16_t kLabPort = 7500;

// HOST or HOST:PORT for each, between commas or white space. `@FILE` stands for a file's text.
tl::expected<std::vector<Address>, std::string> parse_hosts(const std::string& list);
// To IPv4 addresses.
tl::expected<std::vector<Tcp::endpoint>, std::string> resolve_hosts(const std::vector<Address>& hosts);

}  // namespace larkspur::lab
