// What work costs a node whose `cpu` is 1. The simulator charges this, and the judge reckons with it.
#pragma once

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

// To take a payment, as measured on a node's deciding thread. Other threads check its signature.
inline constexpr Duration kPaymentTime = std::chrono::microseconds(15);
// For one signature on that thread, as evidence needs.
inline constexpr Duration kSignatureTime = std::chrono::microseconds(52);
// System calls and encryption, for a frame in or out.
inline constexpr Duration kFrameTime = std::chrono::microseconds(8);

}  // namespace larkspur::lab
