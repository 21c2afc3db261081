#include "link/address.hpp"

#include <algorithm>
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kLongestHostName = 253;

bool is_host_name(std::string_view host) {
  return !host.empty() && host.size() <= kLongestHostName && std::ranges::all_of(host, [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '-' || c == '.' || c == '_';
  });
}

}  // namespace

tl::expected<Address, std::string> Address::parse(std::string_view text) {
  const auto bad = [&](const char* why) { return tl::unexpected("'" + std::string(text) + "' " + why); };
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return bad("is not HOST:PORT");

  Address address;
  const auto port = parse_decimal<std::uint16_t>(text.substr(colon + 1));
  if (!port) return bad("needs a port from 0 to 65535");
  address.port = *port;

  const std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  address.host = bracketed ? host.substr(1, host.size() - 2) : host;
  if (const auto endpoint = address.literal(); endpoint && endpoint->address().is_v6() == bracketed) {
    return of(*endpoint);
  }
  if (!is_host_name(host)) return bad("needs a host name, an IPv4 address, or an IPv6 address in brackets");
  for (char& c : address.host) c = static_cast<char>(std::tolower(c));
  // With a last dot, Tor would not know an onion name, and would have an exit look it up.
  const Address undotted{address.host.substr(0, address.host.find_last_not_of('.') + 1), address.port};
  return undotted.is_onion() ? undotted : address;
}

Address Address::of(const Tcp::endpoint& endpoint) {
  namespace ip = boost::asio::ip;
  ip::address host = endpoint.address();
  if (host.is_v6() && host.to_v6().is_v4_mapped()) host = ip::make_address_v4(ip::v4_mapped, host.to_v6());
  return {host.to_string(), endpoint.port()};
}

Address Address::of(const NetAddress& address) {
  return of(Tcp::endpoint(boost::asio::ip::address_v6(address.ip), address.port));
}

NetAddress net_address(const Tcp::endpoint& endpoint) {
  const auto ip = endpoint.address();
  return ip.is_v4() ? NetAddress::v4(ip.to_v4().to_bytes(), endpoint.port())
                    : NetAddress{ip.to_v6().to_bytes(), endpoint.port()};
}

std::string Address::text() const {
  const bool bracketed = host.find(':') != std::string::npos;
  return (bracketed ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

AddressKey Address::key() const {
  const std::string name = text();
  return AddressKey{TxId::of(Bytes(name.begin(), name.end())).fingerprint().low};
}

std::optional<Tcp::endpoint> Address::literal() const {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(host, error);
  if (error) return std::nullopt;
  return Tcp::endpoint(ip, port);
}

bool Address::is_loopback() const {
  const auto endpoint = literal();
  return endpoint ? endpoint->address().is_loopback() : host == "localhost";
}

}  // namespace larkspur
