#include "tests/model/script.hpp"

#include <istream>
#include <random>

#include "tests/model/play.hpp"

namespace larkspur::model {
namespace {

constexpr std::size_t kFewestSteps = 15, kMostSteps = 70;

// In the order of `Act`.
constexpr std::array<double, kActs> kUsualWeights{6, 8, 2, 2,   3, 2, 1,   7, 5, 1.5, 2, 1,
                                                  2, 4, 2, 3.5, 3, 3, 0.5, 2, 2, 1.5, 1};

// Some wrong answers take half a dozen particular steps, so half of the seeds keep to one subject.
std::array<double, kActs> choose_weights(std::mt19937_64& random) {
  using enum Act;
  static const std::array<std::vector<Act>, 4> kSubjects{
      {{kPayByPeer, kBlock, kQuietBlocks, kSnapshot, kFork, kSleep, kSleep},
       {kPayByPeer, kPayByPeer, kPayUnheard, kPushAgain, kUntoldBlock, kSnapshot, kSnapshot, kFork, kRestart,
        kLongStop},
       {kPayHere, kPayHere, kRepeat, kBlock, kQuietBlocks, kFork, kChangePeers, kSleep, kRestart, kLongStop},
       {kPayHere, kPayByPeer, kFollow, kBlock, kQuietBlocks, kSetClock, kSetClockRight, kSleep, kRestart,
        kLongStop}}};
  std::array<double, kActs> weights = kUsualWeights;
  if (const std::size_t subject = random() % (2 * kSubjects.size()); subject < kSubjects.size()) {
    weights = {};
    for (const Act act : kSubjects[subject]) ++weights[static_cast<std::size_t>(act)];
    weights[random() % kActs] += 1;
  } else {
    for (double& weight : weights) weight *= std::array{0, 1, 1, 3}[random() % 4];
    weights[static_cast<std::size_t>(kPayByPeer)] += 1;
  }
  return weights;
}

}  // namespace

Script script_of(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  const bool is_large = seed >= kFirstSeedWithALargeLedger;
  seed %= kFirstSeedWithALargeLedger;
  const auto weights = choose_weights(random);
  std::discrete_distribution<int> acts(weights.begin(), weights.end());
  const std::uint64_t deaths_in_100 = std::array{0, 5, 25}[random() % 3];
  const std::uint64_t checks_in_100 = std::array{100, 75, 30}[random() % 3];

  Script script{.final_depth = std::array<std::uint64_t, 4>{UINT64_MAX, 2, 6, UINT64_MAX}[random() % 4],
                .has_watches = seed >= kFirstSeedWithWatches,
                .tries_the_disk = seed >= kFirstSeedThatTriesTheDisk && seed < kFirstSeedWithMishaps,
                .has_mishaps = seed >= kFirstSeedWithMishaps,
                .has_damage = seed >= kFirstSeedWithDamage,
                .starts_from_zeros = seed >= kFirstSeedFromZeros,
                .ruins_all = seed >= kFirstSeedThatRuinsAll};
  if (is_large) script.accounts_held = std::array{0, 3, 100'000}[random() % 3];
  // A node keeps an own payment's verdict until that is final.
  if (script.tries_the_disk) script.final_depth = std::min<std::uint64_t>(script.final_depth, 6);
  if (random() % 8 != 0) script.steps.push_back({Act::kBlock, random()});
  if (random() % 4 != 0) script.steps.push_back({Act::kFollow, random()});
  for (std::size_t left = kFewestSteps + random() % (kMostSteps - kFewestSteps); left > 0; --left) {
    const bool changes_watch = script.has_watches && random() % (script.steps.size() < 4 ? 2 : 8) == 0;
    script.steps.push_back({changes_watch ? Act::kChangeWatch : static_cast<Act>(acts(random)), random(),
                            random() % 100 < deaths_in_100 ? 1 + random() % 16 : 0,
                            random() % 100 < checks_in_100});
    if (script.tries_the_disk && random() % 8 == 0) script.steps.back().act = Act::kSqueeze;
    if (script.has_mishaps && random() % 7 == 0)
      script.steps.back().act =
          std::array{Act::kBadPost, Act::kBackUp, Act::kRestore, Act::kSnapshot}[random() % 4];
    if (script.starts_from_zeros && random() % 4 == 0)
      script.steps.back().act = std::array{Act::kQuietBlocks, Act::kQuietBlocks, Act::kSleep, Act::kSnapshot,
                                           Act::kSqueeze}[random() % 5];
  }
  script.steps.push_back({Act::kSetClockRight, random()});
  script.steps.push_back({Act::kCatchUp, random()});
  script.steps.push_back({Act::kAudit, random()});
  if (script.tries_the_disk) script.steps.push_back({Act::kDayOfBlocks, random()});
  return script;
}

std::string text_of(std::uint64_t seed, const Script& script) {
  std::string text = fmt::format("{} {}", seed, script.final_depth);
  for (const Step& step : script.steps)
    text +=
        fmt::format("  {} {} {} {:d}", static_cast<int>(step.act), step.dice, step.dies_after, step.checked);
  return text;
}

Script read_script(std::istream& text) {
  std::uint64_t seed = 0;
  text >> seed;
  Script script = script_of(seed);
  text >> script.final_depth;
  script.steps.clear();
  int act = 0;
  for (Step step; text >> act >> step.dice >> step.dies_after >> step.checked; script.steps.push_back(step))
    step.act = static_cast<Act>(act);
  return script;
}

Script shrink(Script script, const std::string& kind) {
  const auto adopt = [&](const Script& simpler) {
    const bool fails = play(simpler, false).kinds().contains(kind);
    if (fails) script = simpler;
    return fails;
  };
  for (bool shrunk = true; std::exchange(shrunk, false);) {
    for (const std::ptrdiff_t run : {8, 2, 1}) {
      for (std::ptrdiff_t end = std::ssize(script.steps); end >= run; end -= run) {
        Script simpler = script;
        simpler.steps.erase(simpler.steps.begin() + end - run, simpler.steps.begin() + end);
        shrunk |= adopt(simpler);
      }
    }
    for (std::size_t index = 0; index < script.steps.size(); ++index) {
      Script simpler = script;
      if (std::exchange(simpler.steps[index].dies_after, 0) != 0) shrunk |= adopt(simpler);
      simpler = script;
      if (!std::exchange(simpler.steps[index].checked, true)) shrunk |= adopt(simpler);
    }
  }
  return script;
}

}  // namespace larkspur::model
