// What work costs a node whose `cpu` is 1. The simulator charges this, and the judge reckons with it.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// To take a payment, as measured on a node's deciding thread. Its parts have the shares that they have of all
// threads' time, so a processor that is slowed down falls behind as a real one does.
inline constexpr Duration kCopyTime = std::chrono::microseconds(2);   // each body that comes, wanted or not
inline constexpr Duration kCheckTime = std::chrono::microseconds(9);  // its signature
inline constexpr Duration kStoreTime = std::chrono::microseconds(4);  // a new entry of the pool
inline constexpr Duration kPaymentTime = kCopyTime + kCheckTime + kStoreTime;
// Ids that are offered or listed cost as much as one copy, in this number.
inline constexpr std::size_t kIdsPerCopy = 32;
// System calls and encryption, for a frame in or out.
inline constexpr Duration kFrameTime = std::chrono::microseconds(8);

}  // namespace larkspur::lab
