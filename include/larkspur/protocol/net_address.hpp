// Where a node listens, as peers tell each other.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace larkspur {

struct NetAddress {
  std::array<std::uint8_t, 16> ip{};  // IPv6 in network order, with IPv4 as ::ffff:a.b.c.d
  std::uint16_t port = 0;

  static constexpr NetAddress v4(std::array<std::uint8_t, 4> ip, std::uint16_t port) {
    return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, ip[0], ip[1], ip[2], ip[3]}, port};
  }
  bool is_v4() const { return std::equal(ip.begin(), ip.begin() + 12, v4({}, 0).ip.begin()); }
  auto operator<=>(const NetAddress&) const = default;
};
static_assert(sizeof(NetAddress) == 18);

}  // namespace larkspur
