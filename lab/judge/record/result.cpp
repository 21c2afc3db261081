#include "lab/judge/record/result.hpp"

#include <algorithm>
#include <numeric>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {

Percentiles Percentiles::of(std::vector<double> seconds) {
  std::ranges::sort(seconds);
  constexpr std::size_t kRungs = 200;
  std::vector<double> ladder{seconds.front()};
  for (std::size_t rung = 1; rung <= kRungs; ++rung) {
    ladder.push_back(seconds[(seconds.size() * rung + kRungs - 1) / kRungs - 1]);
  }
  return {ladder[kRungs / 2], ladder[kRungs * 99 / 100], seconds.back(), ladder};
}

void Unexcused::add(Duration slowest) {
  over_10s += slowest > kReach99Limit ? 1 : 0;
  over_30s += slowest > kReachAllLimit ? 1 : 0;
}

bool ByBlockOnly::too_many() const { return share() > kMostByBlockOnly; }

void Violations::add(Violation violation) {
  if (!violation.rule.empty()) ++by_rule_[violation.rule];
  if (++counts_[static_cast<std::size_t>(violation.promise)] <= kExamplesOfEach) {
    examples_.push_back(std::move(violation));
  }
}

void Violations::add(const Violations& later) {
  const auto before = counts_;
  auto by_rule = by_rule_;
  for (const auto& [rule, count] : later.by_rule_) by_rule[rule] += count;
  for (const Violation& example : later.examples_) add(example);
  by_rule_ = std::move(by_rule);
  std::ranges::transform(before, later.counts_, counts_.begin(), std::plus());
}

std::size_t Violations::total() const { return std::reduce(counts_.begin(), counts_.end()); }

}  // namespace larkspur::lab
