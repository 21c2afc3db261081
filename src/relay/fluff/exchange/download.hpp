// Whether a node's line can bring in all that the network carries.
//
// Nothing paces a push. So on a line that is too thin for them, queues grow until links fall silent, and what
// the node has sent on those links is lost with them. Such a node takes no pushes. It fetches what tallies
// show as a backlog, which keeps its queues short. Three peers still offer everything. That shows how much
// the network makes, and that the node's own payments are out, which takes three nodes' word.
//
// The line is *too thin* once most pushers are seconds late, and less comes in than the network makes. That
// is over when the network makes less than the line has brought meanwhile, or when the node has caught up.
//
// A slow processor looks the same at home. A public node can't go by late pushers, whose uploads may be full.
// It does the same once it is not level and its own input keeps waiting, unless the network lags as much. It
// goes on until it is level. Each payment then comes once, in place of two to four times, and what a block
// has brought meanwhile does not come at all.
// No peer can withhold any, since every peer's tallies cover everything.
//
// The node tells its peers. They spare it their launches, and list their oldest entries first. Otherwise
// fresh payments would pass the old ones, which would wait until the load had ended.
#pragma once

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class Download {
 public:
  struct Reading {
    double network_rate = 0;  // transactions in `tuning::kRateWindow`, by what peers push and offer
    bool pushers_are_late = false;
    Time level_at = kLongAgo;  // as `TallyChecker::level_at`
    Duration push_lag{};
  };

  // The pool has taken a transaction.
  void came() { ++brought_; }

  // Call five times a second.
  void review(Time now, const Reading& reading) {
    brings_ = too_thin() ? std::max(brings_, brought_) : brought_;
    const bool fits = reading.network_rate < tuning::kShareOfLine * brings_;
    nearly_fits_ =
        tuning::kShareOfLine * reading.network_rate < brings_ || now < since_ + tuning::kPromisedSpread;
    stays_full_ &= reading.level_at <= std::max(since_, now - tuning::kKeepingUp);
    if (too_thin_) {
      // Offers take a while to begin, and come in bursts.
      if (!fits) fits_from_ = std::max(fits_from_, now + tuning::kUsualSpread);
      too_thin_ = stays_full_ && now < fits_from_;
    } else if (reading.pushers_are_late && !fits && brought_ >= tuning::kEnoughToJudge) {
      too_thin_ = stays_full_ = true;
      since_ = now;
      fits_from_ = now + tuning::kDeadAfter;
    }
    // A link can starve before most pushers are that late.
    if (!too_thin_ && reading.push_lag >= tuning::kSlowLink) {
      stays_full_ = true;
      since_ = now;
    }
    brought_ -= brought_ * tuning::kReviewInterval / tuning::kRateWindow;
  }

  bool too_thin() const { return too_thin_; }
  // Whether it is that by more, and for longer, than chance can explain.
  bool far_too_thin() const { return too_thin_ && !nearly_fits_; }
  // Whether it has been too thin, or pushes have lagged by a second, and the node has yet to catch up.
  bool stays_full() const { return stays_full_; }

 private:
  double brought_ = 0;  // older ones fade over `tuning::kRateWindow`
  double brings_ = 0;   // the most that this has been while the line was too thin
  bool too_thin_ = false;
  bool nearly_fits_ = true;
  bool stays_full_ = false;
  Time since_ = kLongAgo;
  Time fits_from_ = kNever;
};

}  // namespace larkspur
