// The header of a simulated TCP packet. Its payload is only a length.
#pragma once

#include <array>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// A place in one direction of a connection, in bytes from its start.
using StreamOffset = std::uint64_t;

struct Segment {
  // At an MTU of 1,500, with Ethernet, IP and TCP's timestamps.
  static constexpr std::uint32_t kMostPayload = 1448;
  static constexpr std::uint32_t kHeaders = 66;

  enum class Purpose : std::uint8_t {
    kOrdinary,
    kOpen,
    kReset,
    kAskWindow,  // it must be acknowledged, though it is empty
  };
  struct Range {
    StreamOffset begin = 0;
    StreamOffset end = 0;
  };

  Purpose purpose = Purpose::kOrdinary;
  std::uint32_t length = 0;
  StreamOffset sequence = 0;
  Duration sent_at{};

  // Of the other direction.
  StreamOffset acknowledged = 0;
  StreamOffset window_end = 0;
  Duration echo{};                   // the `sent_at` of what moved `acknowledged`
  std::array<Range, 3> selective{};  // what has come beyond a hole, the latest first
};

}  // namespace larkspur::lab
