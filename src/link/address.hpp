// A HOST:PORT as an operator writes it: `example.org:7400`, `192.0.2.1:7400` or `[2001:db8::1]:7400`.
#pragma once

// Boost 1.81's Asio uses std::exchange without including it.
#include <utility>
//
#include <boost/asio/ip/tcp.hpp>
#include <string>
#include <tl/expected.hpp>

#include "larkspur/protocol/endpoint.hpp"

namespace larkspur {

using Tcp = boost::asio::ip::tcp;

struct Address {
  std::string host;  // a name in lower case, or an IP address in its usual form, without brackets
  std::uint16_t port = 0;

  // Port 0 passes, since a listener may ask for any port. The error is a phrase for the operator.
  static tl::expected<Address, std::string> parse(std::string_view text);
  static Address of(const Tcp::endpoint& endpoint);
  static Address of(const NetAddress& address);

  std::string text() const;
  // A hash of `text`, so it is the same in every run. Saved first hops and stem routes depend on that.
  AddressKey key() const;
  // Nothing if the host is a name.
  std::optional<Tcp::endpoint> literal() const;
  // Whether it names this machine alone, judged without asking DNS.
  bool is_loopback() const;
  // Only Tor can find such a name, and no name server may be asked for it (RFC 7686).
  bool is_onion() const { return host == "onion" || host.ends_with(".onion"); }

  bool operator==(const Address&) const = default;
};

NetAddress net_address(const Tcp::endpoint& endpoint);

}  // namespace larkspur
