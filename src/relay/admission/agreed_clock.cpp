#include "relay/admission/agreed_clock.hpp"

#include <algorithm>

namespace larkspur {
namespace {

Duration offset_at(Time now, Duration unix_time) {
  return std::min(unix_time, tuning::kLatestChainTime) - now.time_since_epoch();
}

Minute minute_by(Duration offset, Time now) { return Now::at(now, now.time_since_epoch() + offset).minute; }

bool within(Duration most, Duration one, Duration other) { return std::chrono::abs(one - other) <= most; }

}  // namespace

AgreedClock::AgreedClock(Now wall, const Settings& settings, ClockMemory memory, bool holds_nothing)
    : probation_(settings.clock_probation),
      block_timeout_(settings.block_timeout),
      boot_(settings.boot),
      needs_blocks_(settings.chain_ledger),
      dated_(memory.dated || settings.dated_blocks),
      followed_(offset_of(wall)),
      believed_(followed_),
      reckoning_(holds_nothing && !dated_ ? followed_
                                          : offset_at(wall.time, std::chrono::minutes(memory.minute))),
      believed_from_(wall.time),
      on_trust_until_(wall.time + probation_),
      step_stands_at_(on_trust_until_) {
  if (memory.dated) {
    was_borne_out_ = boot_ != 0 && memory.boot == boot_;
    has_quorum_ = was_borne_out_ && memory.by_quorum;
    chain_ = passed_ = was_borne_out_ ? std::max(reckoning_, memory.booted_at) : reckoning_;
  }
  followed_ = offset_of(read(wall));
  follow(wall);
}

AgreedClock::Offset AgreedClock::offset_of(Now now) {
  return offset_at(now.time, std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
}

void AgreedClock::hear_peers(Time now, std::optional<std::pair<Offset, Offset>> clocks, bool of_all) {
  // A veto that ends an agreement lingers, or a silent peer could move the time with each new link.
  if (clocks && !of_all && (heeds_peers() || now < vetoed_until_))
    vetoed_until_ = now + tuning::kBreakRemembered;
  peers_ = clocks;
  all_spoke_ = of_all && now >= vetoed_until_;
  if (!clocks) return;
  // So does a time at either end, or a liar could do the same.
  const Time until = now + tuning::kBreakRemembered;
  if (clocks->first <= lowest_.offset || now >= lowest_.until) lowest_ = {clocks->first, until};
  if (clocks->second >= highest_.offset || now >= highest_.until) highest_ = {clocks->second, until};
}

std::optional<AgreedClock::Offset> AgreedClock::by_peers(Now wall) const {
  if (!heeds_peers() || !in_doubt()) return std::nullopt;
  const Offset own = offset_of(read_alone(wall));
  const Offset nearest = std::clamp(own, lowest_.offset, highest_.offset);
  const bool is_possible = nearest + tuning::kClocksAgree >= reckoning_;
  return is_possible && !within(tuning::kClocksAgree, own, nearest) ? std::optional(nearest) : std::nullopt;
}

Now AgreedClock::read_with_peers(Now wall) const {
  const auto offset = by_peers(wall);
  return offset ? Now::at(wall.time, wall.time.time_since_epoch() + *offset) : read_alone(wall);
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

bool AgreedClock::is_contested(Now wall) const {
  return blocks_.empty() && overruled(wall) && offset_of(wall) > *chain_;
}

bool AgreedClock::stands(Now wall) const {
  if (has_quorum_) return !is_contested(wall);
  if (peers_ && peers_->first > offset_of(wall) + tuning::kClocksApart) return false;
  if (called_slow_ && within(tuning::kClocksAgree, offset_of(wall), *called_slow_)) return false;
  return was_borne_out_ && within(tuning::kClocksAgree, offset_of(wall), *chain_);
}

void AgreedClock::hear(Now wall, std::optional<std::chrono::sys_seconds> time, bool fresh,
                       bool repeats_newest) {
  newest_since_ = fresh ? wall.time : repeats_newest ? std::min(newest_since_, wall.time) : kNever;
  if (fresh && (blocks_.size() == tuning::kDatingBlocks || (!time && !blocks_.empty())))
    blocks_.erase(blocks_.begin());
  if (time) {
    const Offset offset = offset_at(wall.time, time->time_since_epoch());
    if (!dated_) reckoning_ = std::min(reckoning_, offset);  // it has rested on the wall clock alone
    if (!fresh && was_borne_out_ &&
        offset > std::max(offset_of(read(wall)), *passed_) + tuning::kClocksAgree) {
      has_quorum_ = was_borne_out_ = false;
      blocks_.clear();
    }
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
  if (blocks_.empty()) has_quorum_ = was_borne_out_ = false;
  if (blocks_.empty()) return chain_.reset();
  auto sorted = blocks_;
  std::ranges::sort(sorted);
  const Offset median = sorted[(sorted.size() - 1) / 2];
  const auto agrees = [&](Offset block) { return within(tuning::kClocksAgree, block, median); };
  if (std::cmp_greater(std::ranges::count_if(blocks_, agrees), tuning::kDatingBlocks / 2)) {
    has_quorum_ = was_borne_out_ = true;
  } else if (was_borne_out_ && median > *chain_ + tuning::kClocksAgree) {
    has_quorum_ = was_borne_out_ = false;
  } else if (was_borne_out_ && median < *chain_) {
    return;  // they may have come late
  }
  if (!chain_ || !within(tuning::kChainTimeJitter, median, *chain_)) chain_ = median;
}

bool AgreedClock::follow(Now wall) {
  const Time now = wall.time;
  if (is_contested(wall) && has_halted(now)) has_quorum_ = false;  // no block will settle it
  if (!stands(wall) && !blocks_.empty() && !overruled(wall) &&
      within(tuning::kClocksAgree, offset_of(wall), blocks_.back())) {
    was_borne_out_ = true;
    chain_ = blocks_.back();
  }
  stands_ = stands(wall);
  overruled_ = overruled(wall);
  if (!asks_peers()) {
    peers_.reset();
    called_slow_.reset();
  }
  const std::optional<Offset> peers_time = by_peers(wall);
  const Offset offset = peers_time.value_or(overruled_ ? *chain_ : offset_of(wall));
  confirmed_ = stands_ && within(tuning::kClocksAgree, offset, *chain_);
  const auto leaps_from = [&](Offset earlier) { return offset > earlier + tuning::kClockLeap; };
  const auto steps_from = [&](Offset earlier) { return offset > earlier + tuning::kChainTimeJitter; };
  if (steps_from(followed_)) step_stands_at_ = now + probation_;
  if (leaps_from(std::exchange(followed_, offset))) believed_from_ = now + tuning::kClockLeapBelievedAfter;

  // A block that is far ahead of both the wall clock and the other blocks bears out nothing.
  const bool is_wild = stands_ && passed_ > std::max(offset_of(wall), *chain_) + tuning::kClocksAgree;
  if (passed_) reckoning_ = std::max(reckoning_, std::min(offset_of(wall), is_wild ? *chain_ : *passed_));
  const Time on_probation_until = leaps_from(reckoning_) ? believed_from_ + probation_ : step_stands_at_;
  if (!steps_from(reckoning_) || (now >= on_probation_until && !in_doubt()))
    reckoning_ = peers_time ? std::min(reckoning_, offset) : offset;
  believed_ = std::max(believed_, reckoning_);
  if (!leaps_from(believed_) || now >= believed_from_ || confirmed()) believed_ = offset;

  const std::pair before(expired_, agreed_);
  const Minute minute = read(wall).minute;
  expired_ = believed_ == offset ? minute : minute_by(believed_, now);
  agreed_ = {.minute = reckoning_ == offset ? minute : minute_by(reckoning_, now),
             .dated = was_borne_out_ || (dated_ && passed_ && reckoning_ <= *passed_ + tuning::kClockLeap),
             .in_doubt = in_doubt()};
  if (was_borne_out_) {
    agreed_.boot = boot_;
    agreed_.booted_at = stands_ && !confirmed_ && !blocks_.empty() ? blocks_.back() : *chain_;
    agreed_.by_quorum = has_quorum_;
  }
  return std::pair(expired_, agreed_) != before;
}

AgreedClock::ForWallets AgreedClock::for_wallets(Now wall) const {
  ForWallets ranges = for_wallets_alone(wall);
  if (!peers_ || !expects_time() || stands(wall)) return ranges;
  const auto [lowest, highest] = *peers_;
  // One honest peer among these is enough to make it valid.
  if (all_spoke_ && within(tuning::kClocksApart, lowest_.offset, highest_.offset) &&
      lowest + tuning::kClocksAgree >= reckoning_)
    return {{ExpiryRange::from_wallet(gone()).earliest, UINT32_MAX},
            ExpiryRange::from_wallet(read(wall).minute)};
  ExpiryRange& sure = ranges.sure;
  sure.earliest = std::max(sure.earliest, ExpiryRange::from_wallet(minute_by(lowest, wall.time)).earliest);
  sure.latest = std::min(sure.latest, ExpiryRange::from_peer(minute_by(highest, wall.time)).latest);
  return ranges;
}

AgreedClock::ForWallets AgreedClock::for_wallets_alone(Now wall) const {
  const Now now = read_alone(wall);
  const ExpiryRange usual = ExpiryRange::from_wallet(now.minute);
  if (!expects_time() || stands(wall)) return {usual, usual};
  const ExpiryRange possible{ExpiryRange::from_wallet(gone()).earliest, UINT32_MAX};
  if (is_contested(wall)) {
    const ExpiryRange by_wall = ExpiryRange::from_wallet(wall.minute);
    return {{usual.earliest, by_wall.latest}, {by_wall.earliest, usual.latest}};
  }
  // A clock that is known to be that slow may be so by any amount.
  const Offset best_guess = offset_of(blocks_.empty() ? wall : now);
  if (newest_since_ == kNever || !passed_ || *passed_ > best_guess + tuning::kUnprovenClockMargin)
    return {possible, {.earliest = UINT32_MAX}};
  // Once the chain is seen to have halted, its old block is no sign that the wall clock is fast.
  const Minute earliest = has_halted(now.time) ? now.minute : minute_by(*passed_, now.time);
  const Minute latest =
      minute_by(std::max(offset_of(now), *passed_) + tuning::kUnprovenClockMargin, now.time);
  return {possible,
          {ExpiryRange::from_wallet(latest).earliest,
           std::min(usual.latest, ExpiryRange::from_peer(earliest).latest)}};
}

ClockStatus AgreedClock::status(Now wall) const {
  ClockStatus status{.dated = dated_, .in_doubt = in_doubt()};
  if (was_borne_out_ || !blocks_.empty()) status.wall_ahead = offset_of(wall) - *chain_;
  if (overruled(wall)) status.instead = wall.time.time_since_epoch() + *chain_;
  if (const auto offset = by_peers(wall)) status.by_peers = wall.time.time_since_epoch() + *offset;
  return status;
}

}  // namespace larkspur
