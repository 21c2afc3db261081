// The own payments that an outage has held back. They leave in one burst, which is no sign that the wallets
// send more than the upload carries.
//
// So wallets may pay on beside it, if they have offered no more than half of what the upload carries since
// the node's return. Others would keep the queue long, and must wait until it is as short as usual. A new
// payment may take another link, and overtake the burst. So all of them together must be through before the
// burst is due.
#pragma once

#include <utility>

#include "relay/containers/recent_rate.hpp"
#include "relay/links/send_window.hpp"

namespace larkspur {

class HeldBack {
 public:
  // Call at each review. The node has had a peer since `connected_at`, and has these bytes `on_their_way`.
  void review(Time connected_at, std::size_t on_their_way) {
    if (std::exchange(back_at_, connected_at) == connected_at && connected_at != kNever) return;
    bytes_ = on_their_way;
    offered_ = 0;
  }
  // Call for each valid payment, whether it is taken or not.
  void offered(std::size_t bytes) { offered_ += bytes; }

  // Whether a payment may queue behind this many bytes.
  bool leaves_room(Time now, std::size_t on_their_way, const SendWindow& line) const {
    const auto leave_in = [&](std::size_t bytes, Duration time) {
      return static_cast<double>(bytes) <= line.rate() * in_seconds(time);
    };
    const Duration since = now - std::min(now, back_at_);
    if (!leave_in(offered_, (tuning::kWalletWindow + since) / 2) ||
        !leave_in(on_their_way - std::min(bytes_, on_their_way), tuning::kWalletWindow))
      return false;
    // An upload shows its rate only once the burst has filled it for a while.
    return (line.is_free(now) && since < tuning::kWaitForFirstHop + tuning::kUsualSpread) ||
           leave_in(on_their_way, tuning::kPromisedSpread - since);
  }

 private:
  Time back_at_ = kNever;
  std::size_t bytes_ = 0;    // then
  std::size_t offered_ = 0;  // since then
};

}  // namespace larkspur
