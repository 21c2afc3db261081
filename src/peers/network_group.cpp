#include "peers/network_group.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kV4At = 12;
constexpr NetAddress kNat64{{0, 0x64, 0xff, 0x9b}};
constexpr NetAddress kLocalhostV6{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};

NetAddress prefix(const NetAddress& address, std::size_t bytes) {
  NetAddress kept;
  std::copy_n(address.ip.begin(), bytes, kept.ip.begin());
  return kept;
}

Scope scope_of_v4(std::uint8_t a, std::uint8_t b, std::uint8_t c) {
  if (a == 0 || (a >= 224 && a < 240) || (a & b & c) == 255) return Scope::kNowhere;
  if (a == 127) return Scope::kLoopback;
  const bool private_use = a == 10 || (a == 172 && (b & 0xf0) == 16) || (a == 192 && b == 168);
  const bool shared = (a == 100 && (b & 0xc0) == 64) || (a == 169 && b == 254) || a >= 240;
  const bool for_tests = (a == 198 && (b & 0xfe) == 18) || (a == 192 && b == 0 && c == 2) ||
                         (a == 198 && b == 51 && c == 100) || (a == 203 && b == 0 && c == 113);
  return private_use || shared || for_tests ? Scope::kPrivate : Scope::kGlobal;
}

// NAT64, 6to4 and Teredo addresses come free with an IPv4 address, and so count as that.
NetAddress untunnelled(const NetAddress& address) {
  const auto& ip = address.ip;
  if (ip[0] == 0x20 && ip[1] == 0x02) return NetAddress::v4({ip[2], ip[3], ip[4], ip[5]}, address.port);
  if (ip[0] != 0x20 || ip[1] != 0x01 || ip[2] != 0 || ip[3] != 0) return untranslated(address);
  const auto flipped = [&](std::size_t at) { return static_cast<std::uint8_t>(~ip[at]); };
  return NetAddress::v4({flipped(12), flipped(13), flipped(14), flipped(15)}, address.port);
}

}  // namespace

NetAddress untranslated(const NetAddress& address) {
  const auto& ip = address.ip;
  return prefix(address, kV4At) == kNat64 ? NetAddress::v4({ip[12], ip[13], ip[14], ip[15]}, address.port)
                                          : address;
}

std::optional<NetAddress> translated(NetAddress address) {
  if (!address.is_v4() || scope_of(address) != Scope::kGlobal) return std::nullopt;
  std::copy_n(kNat64.ip.begin(), kV4At, address.ip.begin());
  return address;
}

Scope scope_of(const NetAddress& address) {
  const auto& ip = address.ip;
  if (address.port == 0) return Scope::kNowhere;
  if (ip[0] == 0x20 && ip[1] == 0x01 && ip[2] == 0x0d && ip[3] == 0xb8) return Scope::kPrivate;
  if ((ip[0] & 0xe0) == 0x20) return Scope::kGlobal;
  if (address.is_v4()) return scope_of_v4(ip[kV4At], ip[kV4At + 1], ip[kV4At + 2]);
  if (ip == kLocalhostV6.ip) return Scope::kLoopback;
  if (const NetAddress plain = untranslated(address); plain != address) return scope_of(plain);
  const bool link_local = ip[0] == 0xfe && (ip[1] & 0xc0) == 0x80;  // of no use without its interface
  return prefix(address, kV4At) == NetAddress{} || ip[0] == 0xff || link_local ? Scope::kNowhere
                                                                               : Scope::kPrivate;
}

bool may_share(const NetAddress& address, const NetAddress& peer) {
  const Scope scope = scope_of(address);
  // A peer that was dialled by name through a proxy has no address, and may be anywhere.
  return scope == Scope::kGlobal || (scope_of(peer) != Scope::kNowhere && scope >= scope_of(peer));
}

NetAddress network_group(const NetAddress& address) {
  if (scope_of(address) != Scope::kGlobal) return address;
  const NetAddress plain = untunnelled(address);
  return prefix(plain, plain.is_v4() ? kV4At + 2 : 4);
}

NetAddress caller_group(const NetAddress& address) { return {network_group(address).ip}; }

NetAddress machine_of(const NetAddress& address) {
  const NetAddress plain = untunnelled(address);
  return plain.is_v4() || scope_of(plain) != Scope::kGlobal ? NetAddress{plain.ip} : prefix(plain, 8);
}

bool is_localhost(const NetAddress& address) {
  return address.ip == kLocalhostV6.ip || address.ip == NetAddress::v4({127, 0, 0, 1}, 0).ip;
}

bool may_be_gateway(const NetAddress& address) {
  const Scope scope = scope_of(address);
  return is_localhost(address) || (scope != Scope::kGlobal && scope != Scope::kLoopback);
}

}  // namespace larkspur
