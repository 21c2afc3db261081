// Finds out whether a SOCKS5 proxy would serve us. It logs in and hangs up, so the proxy sends nothing on.
#pragma once

#include "link/address.hpp"
#include "link/clock.hpp"

namespace larkspur {

enum class ProxyState : std::uint8_t {
  kWorks,
  kIgnoresCredentials,  // it works, but can't be told which connections to keep apart
  kUnreachable,
  kRefuses,
  kSilent,
};
// A phrase for the operator, about "it".
std::string_view describe(ProxyState state);
inline bool works(ProxyState state) {
  return state == ProxyState::kWorks || state == ProxyState::kIgnoresCredentials;
}

// Calls `done` once, from the event loop. The proxy gets 3 s for each of its answers.
void probe_proxy(boost::asio::io_context& io, const Tcp::endpoint& proxy,
                 std::function<void(ProxyState)> done);

}  // namespace larkspur
