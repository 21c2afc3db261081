// How two nodes of different ages find what they have in common. docs/protocol.md says when to use which.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace larkspur::wire {

// A version fixes the framing, and the bytes and meaning of the messages that every node must know.
using Version = std::uint8_t;

struct VersionRange {
  Version lowest = 0;
  Version highest = 0;
};
inline constexpr VersionRange kVersions{1, 1};  // what this program speaks

inline std::optional<Version> highest_common(VersionRange ours, VersionRange theirs) {
  const Version highest = std::min(ours.highest, theirs.highest);
  return highest >= std::max(ours.lowest, theirs.lowest) ? std::optional(highest) : std::nullopt;
}

// A feature is an optional part of the protocol, with one bit. A link has the features that both ends state.
using Features = std::uint32_t;
inline constexpr Features kCompactBodies = 1;   // a `LinkCodec` adds this one
inline constexpr Features kQuiet = 8;           // from the dialler: this link is `LinkInfo::quiet`
inline constexpr Features kPulses = 16;         // `Pulse`
inline constexpr Features kDeclines = 32;       // `Declined` and `Height`
inline constexpr Features kRelaunching = 256;   // `Bodies` may say that they are a launch
inline constexpr Features kSheets = 1024;       // `WantSheets`, `SheetOffer`, `GetSheet` and `Sheet`
inline constexpr Features kBehind = 2048;       // `Behind`
inline constexpr Features kWatermarks = 4096;   // `Bodies` and `Offer` may have one
inline constexpr Features kTalking = 8192;      // `StemsTaken`
inline constexpr Features kKeysInFull = 16384;  // compact `Bodies` may skip the tables; a `LinkCodec` adds it
inline constexpr Features kOfQuietLinks = kTalking | kDeclines;  // those that a quiet link may have
inline constexpr Features kFeatures = kTalking | kWatermarks | kBehind | kSheets | kRelaunching | kPulses |
                                      kDeclines;  // what the relay supports

}  // namespace larkspur::wire
