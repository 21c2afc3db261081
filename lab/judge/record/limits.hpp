// The numbers in the promises of docs/interfaces.md.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

inline constexpr Duration kReach99Limit = std::chrono::seconds(10);
inline constexpr Duration kReachAllLimit = std::chrono::seconds(30);
inline constexpr Duration kNearPartition = std::chrono::seconds(10);
inline constexpr Duration kAnswerLimit = std::chrono::seconds(1);
inline constexpr double kPeakRate = 3000;
// Without attacks, and where every line and processor can carry `kSpare` times the load.
inline constexpr double kNationalRate = 10'000;
inline constexpr double kSpare = 1.5;
// Of the deliveries to nodes that have no planned fault or shortage.
inline constexpr double kMostByBlockOnly = 0.01;

// A payer's cap is one allowance, and one more for each so many of its payments that are confirmed.
inline constexpr std::size_t kPaymentsPerAllowance = 512;
inline constexpr std::size_t kMostAllowances = 8;

// A covered spend expires within this stretch from now, and a rival counts for a while after its expiry.
inline constexpr Span kCoveredExpiry{std::chrono::minutes(2), std::chrono::minutes(65)};
inline constexpr Duration kRivalLingers = std::chrono::minutes(2);

inline constexpr double kPrivacyLimit = 0.2;
inline constexpr double kPromisedSpyShare = 0.1;
inline constexpr std::size_t kLeastSenders = 1000;

}  // namespace larkspur::lab
