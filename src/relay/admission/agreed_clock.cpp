#include "relay/admission/agreed_clock.hpp"

#include <algorithm>

namespace larkspur {
namespace {

Duration offset_of(Time now, Duration unix_time) { return unix_time - now.time_since_epoch(); }

Duration offset_of(Now now) {
  return offset_of(now.time, std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
}

Minute minute_by(Duration offset, Time now) { return Now::at(now, now.time_since_epoch() + offset).minute; }

bool within(Duration most, Duration one, Duration other) { return std::chrono::abs(one - other) <= most; }

}  // namespace

AgreedClock::AgreedClock(Now wall, Duration probation, ClockMemory memory, bool holds_nothing)
    : probation_(probation),
      dated_(memory.dated),
      followed_(offset_of(wall)),
      believed_(followed_),
      reckoning_(holds_nothing && !dated_ ? followed_
                                          : offset_of(wall.time, std::chrono::minutes(memory.minute))),
      believed_from_(wall.time),
      on_trust_until_(wall.time + probation),
      step_stands_at_(on_trust_until_) {
  if (dated_) chain_ = passed_ = reckoning_;
  followed_ = offset_of(read(wall));
  follow(wall);
}

bool AgreedClock::disagrees(Now wall) const {
  const Offset own = offset_of(wall);
  const Duration most = overruled_ ? tuning::kClocksAgreeAgain : tuning::kClocksAgree;
  // After a paused virtual machine, the older blocks seem more recent than they are. So the newest may bear
  // the wall clock out alone, but not a slow one, if that block may simply have come late.
  const bool newest_counts = !blocks_.empty() && (own > *chain_ || went_back_);
  if (within(most, own, *chain_) || (newest_counts && within(most, own, blocks_.back()))) return false;
  return own < *chain_ || has_quorum_;
}

void AgreedClock::hear(Now wall, std::optional<std::chrono::sys_seconds> time, bool fresh) {
  if (fresh && (blocks_.size() == tuning::kDatingBlocks || (!time && !blocks_.empty())))
    blocks_.erase(blocks_.begin());
  if (time) {
    const Offset offset =
        offset_of(wall.time, std::min<Duration>(time->time_since_epoch(), tuning::kLatestChainTime));
    passed_ = fresh ? offset : std::max(offset, passed_.value_or(offset));
    if (fresh) {
      blocks_.push_back(offset);
      went_back_ = *time < latest_;
      latest_ = went_back_ && offset < chain_.value_or(offset) - tuning::kClocksAgree ? latest_ : *time;
    }
  }
  if (time || fresh) dated_ = time || !blocks_.empty();
  if (fresh) take_median();
}

void AgreedClock::take_median() {
  has_quorum_ = false;
  if (blocks_.empty()) return chain_.reset();
  auto sorted = blocks_;
  std::ranges::sort(sorted);
  const Offset median = sorted[(sorted.size() - 1) / 2];
  const auto agrees = [&](Offset block) { return within(tuning::kClocksAgree, block, median); };
  has_quorum_ = std::cmp_greater(std::ranges::count_if(blocks_, agrees), tuning::kDatingBlocks / 2);
  if (!chain_ || !within(tuning::kChainTimeJitter, median, *chain_)) chain_ = median;
}

bool AgreedClock::follow(Now wall) {
  const Time now = wall.time;
  overruled_ = overruled(wall);
  const Offset offset = overruled_ ? *chain_ : offset_of(wall);
  confirmed_ = has_quorum_ && within(tuning::kClocksAgree, offset, *chain_);
  const auto leaps_from = [&](Offset earlier) { return offset > earlier + tuning::kClockLeap; };
  const auto steps_from = [&](Offset earlier) { return offset > earlier + tuning::kChainTimeJitter; };
  if (steps_from(followed_)) step_stands_at_ = now + probation_;
  if (leaps_from(std::exchange(followed_, offset))) believed_from_ = now + tuning::kClockLeapBelievedAfter;

  // A block that is far ahead of both the wall clock and the other blocks bears out nothing.
  const bool is_wild = has_quorum_ && passed_ > std::max(offset_of(wall), *chain_) + tuning::kClocksAgree;
  if (passed_) reckoning_ = std::max(reckoning_, std::min(offset_of(wall), is_wild ? *chain_ : *passed_));
  const bool has_stood = now - believed_from_ >= probation_ && (confirmed_ || !overruled_);
  if (leaps_from(reckoning_) ? has_stood : !steps_from(reckoning_) || now >= step_stands_at_)
    reckoning_ = offset;
  believed_ = std::max(believed_, reckoning_);
  if (!leaps_from(believed_) || now >= believed_from_ || confirmed()) believed_ = offset;

  const std::pair before(expired_, agreed_);
  const Minute minute = read(wall).minute;
  expired_ = believed_ == offset ? minute : minute_by(believed_, now);
  agreed_ = {.minute = reckoning_ == offset ? minute : minute_by(reckoning_, now),
             .dated = dated_ && passed_ && reckoning_ <= *passed_ + tuning::kClockLeap};
  return std::pair(expired_, agreed_) != before;
}

ClockStatus AgreedClock::status(Now wall) const {
  ClockStatus status{.dated = dated_};
  if (!blocks_.empty()) status.wall_ahead = offset_of(wall) - *chain_;
  if (overruled(wall)) status.instead = wall.time.time_since_epoch() + *chain_;
  return status;
}

}  // namespace larkspur
