// One connection through the send proxy, as `ProxiedPayments` asks its shell for it. docs/protocol.md has the
// exchange.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

enum class VisitId : std::uint64_t {};

// One of the shell's seeds, by its place in their list. It may be a name, which only the proxy may resolve.
enum class SeedIndex : std::uint16_t {};
// A public node that can be visited.
using Destination = std::variant<NetAddress, SeedIndex>;

// Random bytes, which the shell gives the proxy as SOCKS5 credentials. Tor never puts connections with
// different credentials on one circuit.
using CircuitTag = std::array<std::uint8_t, 16>;

// The shell connects, makes the usual handshake, sends `messages`, reads one `Addresses`, and hangs up.
struct ProxyVisit {
  // The shell gives a visit up after this long.
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  // Each takes a socket, and one of the 28,000 ports from which Linux dials the proxy.
  static constexpr std::size_t kMostOpen = 16'384;

  VisitId id{};
  Destination to;
  CircuitTag circuit{};
  std::vector<wire::Message> messages;  // any number of `Stem`, and then one `Introduce`
};

enum class VisitFailure : std::uint8_t {
  kNoProxy,   // the proxy itself can't be reached
  kNoAnswer,  // anything else: the proxy could not connect, the node hung up or misbehaved, or time ran out
};
using VisitResult = tl::expected<wire::Addresses, VisitFailure>;

}  // namespace larkspur
