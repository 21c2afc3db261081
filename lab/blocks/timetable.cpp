#include "lab/blocks/timetable.hpp"

#include <cmath>

#include "lab/blocks/made_block.hpp"

namespace larkspur::lab {
namespace {

// Time for a real node to take a block, and for its wallet to hear of that.
constexpr Duration kWalletsWait = std::chrono::milliseconds(200);

// From 0 up to 1. It is asked for too often to seed `Dice`, so this is SplitMix64's finalizer.
double scatter(std::uint64_t seed, NodeIndex node, BlockNumber block) {
  std::uint64_t bits = seed * 0x9e3779b97f4a7c15 + (std::uint64_t{node} << 32 | block);
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return static_cast<double>((bits ^ bits >> 31) >> 11) * 0x1p-53;
}

}  // namespace

Timetable::Timetable(const Plan& plan)
    : plan_(plan),
      blocks_in_interval_(static_cast<BlockNumber>(
          std::ceil(plan.scenario.chain.interval / to_seconds(kLongestBetweenBlocks)))),
      interval_(from_seconds(plan.scenario.chain.interval / blocks_in_interval_)),
      spread_(from_seconds(plan.scenario.chain.spread)) {}

BlockNumber Timetable::made_by(Duration at) const {
  return 1 + static_cast<BlockNumber>(std::max(at, Duration{}) / interval_);
}

Duration Timetable::told_at(NodeIndex node, BlockNumber block) const {
  if (plan_.is_maker(node)) return made_at(block);
  return made_at(block) + from_seconds(to_seconds(spread_) * scatter(plan_.scenario.seed, node, block));
}

Span Timetable::starting_after(const Fault& fault) const {
  if (fault.kind == FaultKind::kPartition || fault.kind == FaultKind::kWipe || fault.span.end == kForever)
    return {};
  return {fault.span.end, fault.span.end + from_seconds(plan_.scenario.chain.restart_lag)};
}

Duration Timetable::started_by(NodeIndex node, Duration at) const {
  for (Duration before = kForever; before != at;) {
    before = at;
    for (const std::uint32_t index : plan_.faults.of(node)) {
      if (const Span span = starting_after(plan_.faults.all()[index]); span.contains(at)) at = span.end;
    }
  }
  return at;
}

BlockNumber Timetable::due(NodeIndex node, Duration at) const {
  BlockNumber block = made_by(at - spread_);
  while (told_at(node, block + 1) <= at) ++block;
  for (const std::uint32_t index : plan_.faults.of(node)) {
    const Fault& fault = plan_.faults.all()[index];
    if ((fault.kind == FaultKind::kPartition && fault.span.contains(at)) ||
        starting_after(fault).contains(at))
      block = std::min(block, made_by(fault.span.begin));
  }
  return block;
}

BlockNumber Timetable::awaited_by(TxIndex submission) const {
  const Submission& planned = plan_.submission(submission);
  const BlockNumber own = due(planned.node, planned.at - kWalletsWait);
  const Submission& original = plan_.submission(planned.tx);
  return planned.tx == submission ? own : std::max(own, due(original.node, original.at - kWalletsWait));
}

Duration Timetable::in_touch_since(NodeIndex node, Duration at) const {
  Duration since = kLongAgo;
  for (const std::uint32_t index : plan_.faults.of(node)) {
    const Span span = plan_.faults.all()[index].span;
    if (span.contains(at)) return kForever;
    if (span.end <= at) since = std::max(since, span.end);
  }
  return since;
}

}  // namespace larkspur::lab
