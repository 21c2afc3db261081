#include "lab/testnet/nodes/fault_director.hpp"

#include <algorithm>

namespace larkspur::lab {

FaultDirector::FaultDirector(const Plan& plan, const Stopwatch& stopwatch, LinkEmulator& links,
                             const std::vector<std::unique_ptr<Member>>& members)
    : plan_(plan),
      stopwatch_(stopwatch),
      links_(links),
      members_(members),
      progress_(plan.faults.all().size()) {}

void FaultDirector::skip_the_past() {
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    const Span planned = plan_.faults.all()[index].span;
    if (planned.end <= stopwatch_.now()) progress_[index] = {Stage::kOver, planned};
  }
}

void FaultDirector::step() {
  const auto& faults = plan_.faults.all();
  const Duration now = stopwatch_.now();
  // Beginnings go first, so that a node passes from one fault to the next without a moment of running.
  for (std::size_t index = 0; index < faults.size(); ++index) {
    if (progress_[index].stage == Stage::kAhead && faults[index].span.begin <= now) begin(index);
  }
  for (std::size_t index = 0; index < faults.size(); ++index) {
    const Fault& fault = faults[index];
    Progress& progress = progress_[index];
    if (progress.stage == Stage::kHolding && fault.span.end <= now) release(index);
    if (progress.stage != Stage::kReturning) continue;
    const auto away = [&](NodeIndex node) { return !held(node) && !members_[node]->poll_up(); };
    if (fault.kind == FaultKind::kPartition || std::ranges::count_if(fault.nodes, away) == 0) {
      progress.stage = Stage::kOver;
      progress.span.end = stopwatch_.now();
    }
  }
}

void FaultDirector::begin(std::size_t index) {
  const Fault& fault = plan_.faults.all()[index];
  progress_[index] = {Stage::kHolding, {stopwatch_.now(), kForever}};
  if (fault.kind == FaultKind::kPartition) return choose_sides();
  for (const NodeIndex node : fault.nodes) {
    const bool vanishes = fault.kind == FaultKind::kWipe && plan_.moves_when_wiped(node);
    if (fault.kind == FaultKind::kPowerLoss || vanishes) links_.set_power(node, false);
    fault.kind == FaultKind::kPause ? members_[node]->pause() : members_[node]->kill(fault.kind);
    if (vanishes && plan_.nodes[node].honest()) links_.move(node);
  }
}

void FaultDirector::release(std::size_t index) {
  const Fault& fault = plan_.faults.all()[index];
  progress_[index].stage = Stage::kReturning;
  if (fault.kind == FaultKind::kPartition) return choose_sides();
  for (const NodeIndex node : fault.nodes) {
    if (held(node)) continue;
    links_.set_power(node, true);
    members_[node]->run();
  }
}

bool FaultDirector::held(NodeIndex node) const {
  return std::ranges::any_of(plan_.faults.of(node), [&](std::uint32_t index) {
    return progress_[index].stage == Stage::kHolding &&
           plan_.faults.all()[index].kind != FaultKind::kPartition;
  });
}

void FaultDirector::choose_sides() {
  for (NodeIndex node = 0; node < plan_.nodes.size(); ++node) {
    std::vector<std::uint32_t> partitions = plan_.faults.of(node);
    std::erase_if(partitions, [&](std::uint32_t index) {
      return progress_[index].stage != Stage::kHolding ||
             plan_.faults.all()[index].kind != FaultKind::kPartition;
    });
    links_.set_side(node, sides_.emplace(partitions, sides_.size()).first->second);
  }
}

bool FaultDirector::over() const {
  return std::ranges::all_of(progress_,
                             [](const Progress& progress) { return progress.stage == Stage::kOver; });
}

std::vector<Span> FaultDirector::spans() const {
  std::vector<Span> spans;
  spans.reserve(progress_.size());
  for (const Progress& progress : progress_) spans.push_back(progress.span);
  return spans;
}

}  // namespace larkspur::lab
