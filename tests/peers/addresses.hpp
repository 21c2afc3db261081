// Addresses on the internet, for tests.
#pragma once

#include "larkspur/protocol/net_address.hpp"

namespace larkspur {

// Each `group` below 20,000 is another network group.
inline NetAddress in_group(unsigned group, std::uint8_t machine = 1) {
  return NetAddress::v4(
      {static_cast<std::uint8_t>(11 + group / 256), static_cast<std::uint8_t>(group), 0, machine}, 7400);
}

}  // namespace larkspur
