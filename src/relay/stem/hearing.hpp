// Whether a sender would have heard of its payment, had that got out.
//
// A payment that does not come back may have been swallowed. But the sender's line may be full, or it may be
// catching up. Or its ledger differs from the others', who have settled the payment or can't take it yet.
// Blaming the hops then, or launching it, would give the sender away for nothing. So silence alone proves
// nothing. Tallies do, and so does a later hop that turns out not to hold the payment.
//
// A hop says when it declines a stem, and why. It may lie. So its word counts only where the sender sees a
// lag of its own that fits, against *every* source. One honest source is then enough to rule out a false lag.
// Even so it takes three nodes to stop a payment's time. Two will do for a while, if the sender's own
// knowledge bears them out: it has been deaf, or it holds a rival that the late block may have confirmed. So
// one liar gains nothing, and nor do any number while the sender keeps up.
//
// Its clock can lag too. So "unable" counts if by either clock the payment is about to expire. It also counts
// if the time is in doubt, unless a source that knows the time would surely take the payment.
#pragma once

#include "relay/admission/admission.hpp"
#include "relay/fluff/tallies/tally_checker.hpp"
#include "relay/stem/own_payment.hpp"

namespace larkspur {

class Hearing {
 public:
  Hearing(const Links& links, const TallyChecker& checker, const Admission& admission)
      : links_(links), checker_(checker), admission_(admission) {}

  // Whether the node holds all that half of its sources held when this attempt should have reached them.
  bool would_have_heard(const OwnPayment::Attempt& attempt) const {
    return checker_.level_at() >= attempt.due;
  }
  bool is_behind(Time now) const { return checker_.sources_level_since(now - tuning::kBehind) == 0; }

  // Whether a lag of the node's own explains what came of an attempt that reached this hop.
  // A hop that passed the payment on just before its block came says nothing.
  bool lag_explains(Now now, const Header& payment, const OwnPayment::Attempt& attempt, PeerId hop) const {
    if (attempt.unable()) {
      return admission_.may_be_too_late(now, payment) || admission_.clock().in_doubt();
    }
    return sources_side_with(hop) || (!attempt.refused() && is_behind(now.time));
  }

  // Whether the node has a reason of its own to expect that, beyond a late block. It would have heard of any
  // payment that such a block settled, unless it was behind at the time: a catch-up leaves those out.
  bool bears_out(Time now, const OwnPayment::Attempt& attempt, bool holds_a_rival) const {
    return attempt.unable() || is_behind(now) || links_.height() < deaf_through_ ||
           (!attempt.held() && holds_a_rival);
  }
  // Call at each review.
  void review(Time now) {
    const auto is_new = [&](PeerId peer) { return links_[peer].opened_at > now - tuning::kSlowLink; };
    if (is_behind(now) || std::ranges::all_of(links_.sources(), is_new)) behind_at_ = now;
    if (links_.sources().empty()) return;
    const auto height_of = [&](PeerId peer) { return links_[peer].height; };
    const std::uint64_t lowest = height_of(std::ranges::min(links_.sources(), {}, height_of));
    // Word of a block can come just after a tally that it has shortened.
    deaf_through_ = behind_at_ > now - tuning::kSlowLink ? lowest : std::min(deaf_through_, lowest);
  }

 private:
  // Whether its ledger is ahead of ours, like every source's. If ours is ahead, the payment is valid and is
  // due.
  bool sources_side_with(PeerId hop) const {
    const auto is_ahead = [&](PeerId peer) { return links_[peer].height > links_.height(); };
    return is_ahead(hop) && std::ranges::all_of(links_.sources(), is_ahead);
  }
  const Links& links_;
  const TallyChecker& checker_;
  const Admission& admission_;
  Time behind_at_ = kLongAgo;
  std::uint64_t deaf_through_ = 0;  // every source had this block when the node last caught up
};

}  // namespace larkspur
