// The numbers in the promises of docs/interfaces.md.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

inline constexpr Duration kReach99Limit = std::chrono::seconds(10);
inline constexpr Duration kReachAllLimit = std::chrono::seconds(30);
inline constexpr Duration kNearPartition = std::chrono::seconds(10);
inline constexpr Duration kAnswerLimit = std::chrono::seconds(1);
inline constexpr double kPeakRate = 3000;

inline constexpr double kPrivacyLimit = 0.2;
inline constexpr double kPromisedSpyShare = 0.1;
inline constexpr std::size_t kLeastSenders = 1000;

}  // namespace larkspur::lab
