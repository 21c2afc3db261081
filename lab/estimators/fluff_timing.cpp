#include "lab/estimators/fluff_timing.hpp"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include <bit>

namespace larkspur::lab {
namespace {

// A clue's class: the suspect's kind, its path to the reporter, the report's rank, and its time. The paths
// are none, none with a launch, one link of either direction, and two links of any directions by a middle
// node of either kind.
constexpr std::uint32_t kOneLink = 2, kTwoLinks = 4, kPaths = kTwoLinks + 8, kRanks = 6, kTimes = 16;
// Suspects without any clue differ by their kind, and by whether they dial a spy. Each group has a weight.
constexpr std::uint32_t kGroups = 4;
constexpr std::uint32_t kClueClasses = 2 * kPaths * kRanks * kTimes;
constexpr std::size_t kWeights = kGroups + kClueClasses + 2 * kPaths;
constexpr std::size_t kReportsTracedTwice = 12;
constexpr std::size_t kLaunchersKept = 12;
constexpr std::size_t kPasses = 2;
constexpr float kLearningRate = 0.25F;

// Each class also shares a weight with all of its kind and path, so that rare classes learn from common ones.
std::uint32_t shared_weight(std::uint32_t weight) {
  return kGroups + kClueClasses + (weight - kGroups) / (kRanks * kTimes);
}

std::vector<Report> earliest_fluff(const Knowledge& knowledge, const SeenTransaction& seen) {
  std::vector<Report> heard = reports(knowledge, seen.sightings, Phase::kFluff);
  heard.resize(std::min(heard.size(), kFluffSightingsKept));
  return heard;
}

// The classes of times span about twice the usual time from the first report to the last.
double time_step_of(const Lessons& lessons) {
  constexpr double kLeastStep = 0.005;
  std::vector<double> spans{0};
  for (const SeenTransaction& seen : lessons.sightings) {
    const std::vector<Report> heard = earliest_fluff(lessons.knowledge, seen);
    if (!heard.empty()) spans.push_back(heard.back().at - heard.front().at);
  }
  std::ranges::sort(spans);
  return std::max(kLeastStep, 2 * spans[spans.size() / 2] / kTimes);
}

// Weighs every suspect on one graph as the launcher of one fluff after another.
class Scales {
 public:
  Scales(const Knowledge& knowledge, const std::vector<float>& weights, double time_step)
      : knowledge_(knowledge),
        weights_(weights),
        per_step_(static_cast<float>(1 / time_step)),
        group_(knowledge.nodes.size(), kGroups),
        chance_(knowledge.nodes.size()) {
    for (const NodeIndex node : knowledge.suspects) {
      group_[node] = 2 * static_cast<int>(knowledge.nodes[node].kind) + dials_a_spy(knowledge, node);
      ++members_[group_[node]];
    }
  }

  void weigh(std::span<const Report> reports) {
    for (const NodeIndex node : touched_) chance_[node] = 0;
    touched_.clear();
    find_clues(reports);
    for (const Clue& clue : clues_) {
      float& score = chance_[clue.node];
      if (score == 0) touched_.push_back(clue.node);
      score += weights_[clue.weight] + weights_[shared_weight(clue.weight)];
      if (score == 0) score = std::numeric_limits<float>::min();  // still marks it as touched
    }
    std::array<double, kGroups> untouched = members_;
    group_chance_ = {};
    for (const NodeIndex node : touched_) {
      chance_[node] = std::exp(std::clamp(chance_[node] + weights_[group_[node]], -40.F, 60.F));
      group_chance_[group_[node]] += chance_[node];
      --untouched[group_[node]];
    }
    double total = 0;
    for (std::size_t group = 0; group < kGroups; ++group)
      total += group_chance_[group] += untouched[group] * std::exp(weights_[group]);
    for (double& chance : group_chance_) chance /= total;
    for (const NodeIndex node : touched_) chance_[node] = static_cast<float>(chance_[node] / total);
  }

  Candidates likeliest() {
    const auto kept = std::span(touched_).first(std::min(touched_.size(), kLaunchersKept));
    std::ranges::partial_sort(touched_, touched_.begin() + std::ssize(kept), std::greater(),
                              [&](NodeIndex node) { return std::pair(chance_[node], node); });
    Candidates launchers;
    for (const NodeIndex node : kept) launchers.push_back({node, chance_[node]});
    return launchers;
  }

  // How each weight should move to make this the likelier launcher.
  std::vector<float> gradients(NodeIndex launcher) const {
    std::vector<float> gradients(kWeights);
    for (std::size_t group = 0; group < kGroups; ++group)
      gradients[group] = static_cast<float>((group_[launcher] == group) - group_chance_[group]);
    for (const Clue& clue : clues_) {
      const float error = static_cast<float>(clue.node == launcher) - chance_[clue.node];
      gradients[clue.weight] += error;
      gradients[shared_weight(clue.weight)] += error;
    }
    return gradients;
  }

 private:
  struct Clue {
    NodeIndex node = 0;
    std::uint32_t weight = 0;  // its place among the weights
  };

  void find_clues(std::span<const Report> reports) {
    constexpr float kTimesBeforeZero = 6;
    clues_.clear();
    for (std::size_t rank = 0; rank < reports.size(); ++rank) {
      const NodeIndex reporter = reports[rank].from;
      const auto rank_class = std::min<std::uint32_t>(kRanks - 1, std::bit_width(rank));
      const auto since_first = static_cast<float>(reports[rank].at - reports[0].at);
      const auto add = [&](NodeIndex node, std::uint32_t path, float latency) {
        if (group_[node] == kGroups) return;
        const auto time = static_cast<std::uint32_t>(
            std::clamp((since_first - latency) * per_step_ + kTimesBeforeZero, 0.F, kTimes - 1.F));
        const std::uint32_t kind = group_[node] / 2;
        clues_.push_back({node, kGroups + ((kind * kPaths + path) * kRanks + rank_class) * kTimes + time});
      };
      add(reporter, reports[rank].launch, 0);
      for (const KnownLink& near : knowledge_.nodes[reporter].links) {
        add(near.peer, kOneLink + near.outbound, near.latency);
        if (group_[near.peer] == kGroups || rank >= kReportsTracedTwice) continue;
        const std::uint32_t first_leg = kTwoLinks + 4 * near.outbound + 2 * (group_[near.peer] / 2);
        for (const KnownLink& far : knowledge_.nodes[near.peer].links) {
          if (far.peer != reporter) add(far.peer, first_leg + far.outbound, near.latency + far.latency);
        }
      }
    }
  }

  const Knowledge& knowledge_;
  const std::vector<float>& weights_;
  float per_step_;
  std::vector<std::uint8_t> group_;  // by node; kGroups for a spy
  std::array<double, kGroups> members_{}, group_chance_{};
  std::vector<Clue> clues_;
  std::vector<NodeIndex> touched_;  // the nodes that have a clue
  std::vector<float> chance_;       // by node, and 0 for the others
};

}  // namespace

bool dials_a_spy(const Knowledge& knowledge, NodeIndex node) {
  return std::ranges::any_of(knowledge.nodes[node].side(true),
                             [&](const KnownLink& link) { return knowledge.nodes[link.peer].spy; });
}

// AdaGrad. The weights that are kept are a mean over its steps, in which later steps count for more.
FluffTiming::FluffTiming(const Lessons& lessons) : time_step_(time_step_of(lessons)), weights_(kWeights) {
  std::vector<float> latest(kWeights), squared_gradients(kWeights, 0.05F);
  Scales scales(lessons.knowledge, latest, time_step_);
  float steps = 0;
  for (std::size_t turn = 0; turn < kPasses * lessons.routes.size(); ++turn) {
    const std::size_t tx = turn % lessons.routes.size();
    const NodeIndex launcher = lessons.routes[tx].launcher;
    const std::vector<Report> heard = earliest_fluff(lessons.knowledge, lessons.sightings[tx]);
    if (launcher == kNoNode || lessons.knowledge.nodes[launcher].spy || heard.empty()) continue;
    scales.weigh(heard);
    const std::vector<float> gradients = scales.gradients(launcher);
    const float share_of_mean = 2 / (++steps + 1);
    for (std::size_t index = 0; index < kWeights; ++index) {
      squared_gradients[index] += gradients[index] * gradients[index];
      latest[index] += kLearningRate * gradients[index] / std::sqrt(squared_gradients[index]);
      weights_[index] += share_of_mean * (latest[index] - weights_[index]);
    }
  }
}

std::vector<Candidates> FluffTiming::launchers(const Knowledge& knowledge, const Sightings& sightings) const {
  std::vector<Candidates> launchers(sightings.size());
  tbb::enumerable_thread_specific<Scales> scales(Scales(knowledge, weights_, time_step_));
  tbb::parallel_for(std::size_t{0}, sightings.size(), [&](std::size_t tx) {
    scales.local().weigh(earliest_fluff(knowledge, sightings[tx]));
    launchers[tx] = scales.local().likeliest();
  });
  return launchers;
}

}  // namespace larkspur::lab
