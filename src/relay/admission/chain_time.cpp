#include "relay/admission/chain_time.hpp"

#include <algorithm>

namespace larkspur {
namespace {

bool within(Duration most, Duration one, Duration other) { return std::chrono::abs(one - other) <= most; }

// A node that has just started is given the newest block, however long ago that was made.
bool could_be_newest(Duration block, Duration wall) {
  return block - tuning::kClocksAgree <= wall && wall <= block + tuning::kLongestBlockGap;
}

}  // namespace

Duration clock_offset(Time now, Duration unix_time) {
  return std::min(unix_time, tuning::kLatestChainTime) - now.time_since_epoch();
}

ChainTime::ChainTime(Now wall, std::uint64_t boot, ClockMemory memory) : boot_(boot) {
  if (!memory.dated) return;
  const Duration passed = clock_offset(wall.time, std::chrono::minutes(memory.minute));
  // As in `hear`, a block that was ahead of chain time leaves that in doubt.
  was_borne_out_ = boot != 0 && memory.boot == boot && passed <= memory.booted_at + tuning::kClocksAgree;
  has_quorum_ = was_borne_out_ && memory.by_quorum;
  chain_ = passed_ = was_borne_out_ ? std::max(passed, memory.booted_at) : passed;
  // What neither the wall clock nor a quorum bears out is one block's word.
  if (was_borne_out_ && !has_quorum_ && !could_be_newest(*chain_, clock_offset(wall))) {
    was_borne_out_ = false;
    blocks_.push_back(*chain_);
  }
}

bool ChainTime::overrules(Now wall) const {
  if (!chain_) return false;
  const Duration own = clock_offset(wall);
  const Duration most = overruled_ ? tuning::kClocksAgreeAgain : tuning::kClocksAgree;
  // After a paused virtual machine, the older blocks seem more recent than they are. So the newest may bear
  // the wall clock out alone, but not a slow one, if that block may simply have come late.
  const bool newest_counts = !blocks_.empty() && (own > *chain_ || went_back_);
  if (within(most, own, *chain_) || (newest_counts && within(most, own, blocks_.back()))) return false;
  return own < *chain_ || has_quorum_;
}

bool ChainTime::stands(Now wall) const {
  if (has_quorum_) return !blocks_.empty() || !overrules(wall) || clock_offset(wall) < *chain_;
  return was_borne_out_ && could_be_newest(*chain_, clock_offset(wall));
}

void ChainTime::hear(Now wall, std::chrono::sys_seconds time, bool fresh) {
  const Duration offset = clock_offset(wall.time, time.time_since_epoch());
  if (!fresh) {
    const Duration believed = overrules(wall) ? *chain_ : clock_offset(wall);
    if (is_known() && offset > std::max(believed, *passed_) + tuning::kClocksAgree) {
      has_quorum_ = was_borne_out_ = false;
      blocks_.clear();
    }
    passed_ = std::max(offset, passed_.value_or(offset));
    return;
  }
  if (blocks_.size() == tuning::kDatingBlocks) blocks_.erase(blocks_.begin());
  blocks_.push_back(offset);
  passed_ = offset;
  went_back_ = time < latest_;
  if (!went_back_ || offset >= chain_.value_or(offset) - tuning::kClocksAgree) latest_ = time;
  take_median();
}

void ChainTime::take_median() {
  auto sorted = blocks_;
  std::ranges::sort(sorted);
  const Duration median = sorted[(sorted.size() - 1) / 2];
  const auto agrees = [&](Duration block) { return within(tuning::kClocksAgree, block, median); };
  if (std::cmp_greater(std::ranges::count_if(blocks_, agrees), tuning::kDatingBlocks / 2)) {
    has_quorum_ = was_borne_out_ = true;
  } else if (was_borne_out_ && median > *chain_ + tuning::kClocksAgree) {
    has_quorum_ = was_borne_out_ = false;
  } else if (was_borne_out_ && median < *chain_) {
    return;  // they may have come late
  }
  if (!chain_ || !within(tuning::kChainTimeJitter, median, *chain_)) chain_ = median;
}

void ChainTime::follow(Now wall) {
  if (!blocks_.empty() && !stands(wall) && !overrules(wall) &&
      could_be_newest(blocks_.back(), clock_offset(wall))) {
    was_borne_out_ = true;
    chain_ = blocks_.back();
  }
  overruled_ = overrules(wall);
}

void ChainTime::remember(Now wall, ClockMemory& memory) const {
  if (!is_known()) return;
  const bool by_newest = has_quorum_ && !blocks_.empty() && !overrules(wall) &&
                         !within(tuning::kClocksAgree, clock_offset(wall), *chain_);
  memory.boot = boot_;
  memory.booted_at = by_newest ? blocks_.back() : *chain_;
  memory.by_quorum = has_quorum_;
}

}  // namespace larkspur
