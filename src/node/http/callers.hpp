// Who has made a request, on a server that is open to anybody.
//
// That is the far end of the socket, unless the operator trusts that as a proxy. A proxy can name its caller
// in a line before the first request (version 1 of HAProxy's PROXY protocol), as Tor does for each circuit.
// Or it adds to X-Forwarded-For, as nginx does. All but the last address there is the caller's own claim.
#pragma once

#include <optional>
#include <string_view>

#include "larkspur/protocol/net_address.hpp"

namespace larkspur {

inline constexpr std::string_view kProxyLineStart = "PROXY ";
inline constexpr std::size_t kLongestProxyLine = 107;

// Nothing if it names no address.
std::optional<NetAddress> caller_in_proxy_line(std::string_view line);
std::optional<NetAddress> caller_in_forwarded_for(std::string_view header);

}  // namespace larkspur
