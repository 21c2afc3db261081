// Holds wallets to what the upload carries, once they have been found to send more.
//
// `StemQueues` notices that, but measures a slow line coarsely, and knows nothing of second stems and
// launches. So from then on only a few seconds' worth of payments may be on their way. One that has to be
// sent again keeps its place meanwhile, and so goes before any new one. That ends when the wallets slow down,
// or the line turns out to carry what they send.
#pragma once

#include <algorithm>
#include <cmath>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class WalletWindow {
 public:
  // Call for each new payment, taken or not. The node now sends `sending` bytes a second in all.
  void submitted(Time now, std::size_t bytes, double sending, bool congested) {
    const double elapsed = (now - std::exchange(submitted_at_, now)) / Seconds(tuning::kUsualSpread);
    demand_ =
        demand_ * std::exp(-elapsed) + static_cast<double>(bytes) / Seconds(tuning::kUsualSpread).count();
    if (capacity_ || congested) capacity_ = std::max(capacity_.value_or(0) * std::exp(-elapsed / 8), sending);
    if (capacity_ > demand_) capacity_.reset();
  }
  bool in_force(Time now) const { return capacity_ && now - submitted_at_ < tuning::kPromisedSpread; }
  bool has_room(std::size_t on_their_way) const {
    return !capacity_ || on_their_way < tuning::kCrowdingBytes ||
           static_cast<double>(on_their_way) < *capacity_ * Seconds(tuning::kWalletWindow).count();
  }

 private:
  using Seconds = std::chrono::duration<double>;

  Time submitted_at_{};
  double demand_ = 0;  // both in bytes a second
  std::optional<double> capacity_;
};

}  // namespace larkspur
