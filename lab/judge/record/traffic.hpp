// A node's traffic on its peer links, and what that would come to on a real wire.
#pragma once

#include <cstdint>

namespace larkspur::lab {

// Ethernet, IPv4, and TCP with timestamps, as a capture counts them.
inline constexpr std::uint64_t kPacketHeaders = 14 + 20 + 32;

// The packets that one write to a socket causes at an MTU of 1,500, both ways. The receiver acknowledges
// every second one, and the last. journal/compact-encoding.md compares this estimate with captures.
constexpr std::uint64_t packets_for_write(std::uint64_t bytes) {
  constexpr std::uint64_t kSegment = 1500 - 20 - 32;
  const std::uint64_t segments = (bytes + kSegment - 1) / kSegment;
  return segments + (segments + 1) / 2;
}

struct Traffic {
  std::uint64_t sent = 0;  // socket bytes
  std::uint64_t received = 0;
  std::uint64_t packets = 0;  // both ways

  std::uint64_t on_wire() const { return sent + received + packets * kPacketHeaders; }

  Traffic operator+(const Traffic& more) const {
    return {sent + more.sent, received + more.received, packets + more.packets};
  }
  Traffic operator-(const Traffic& earlier) const {
    return {sent - earlier.sent, received - earlier.received, packets - earlier.packets};
  }
};

}  // namespace larkspur::lab
