// The rate at which a node asks for a backlog, between all its peers, while its line is crowded.
//
// Each peer sends fresh transactions first. But a line is shared among connections, and not by urgency, so
// one peer's backlog takes room from another's pushes. A window for each peer can't prevent that: on a slow
// line, eight of the narrowest are too much. So the backlog has one rate, which falls while fresh ones are
// late and rises while they are not. It is left with what fresh transactions don't use.
#pragma once

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class BacklogPace {
 public:
  // How many ids may be asked for now.
  std::size_t allowed() const {
    return credit_ < tuning::kLeastBacklogRate / 2 ? 0 : static_cast<std::size_t>(credit_);
  }
  // Also call it for those that the pace did not apply to.
  void asked(std::size_t ids) { credit_ -= static_cast<double>(ids); }
  void answered(std::size_t ids) { answered_ += static_cast<double>(ids); }

  // Call five times a second.
  void review(bool fresh_are_late) {
    const double step = 1.0 * tuning::kReviewInterval / tuning::kRateWindow;
    rate_ = fresh_are_late ? std::min(rate_, answered_) * tuning::kBacklogFall
                           : std::max(answered_, std::min(rate_ * tuning::kBacklogRise, 2 * answered_));
    rate_ = std::max(rate_, tuning::kLeastBacklogRate);
    credit_ = std::clamp(credit_ + rate_ * step, -rate_, rate_ * step + tuning::kLeastBacklogRate);
    answered_ -= answered_ * step;
  }

 private:
  double rate_ = 0;      // ids in `tuning::kRateWindow`
  double answered_ = 0;  // older ones fade over that time
  double credit_ = 0;
};

}  // namespace larkspur
