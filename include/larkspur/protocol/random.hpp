// The protocol's only source of chance. A seed replays it exactly; without the seed, a peer that has
// watched any number of timers and salts can predict none.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur {

using RandomSeed = std::array<std::uint8_t, 32>;

// A random wait: `least`, plus a uniform share of `spread`, plus an exponential, and never above `most`.
struct Delay {
  Duration least{};
  Duration spread{};
  Duration exponential_mean{};
  Duration most = Duration::max();

  static constexpr Delay between(Duration low, Duration high) { return {low, high - low}; }
  static constexpr Delay exponential(Duration mean, Duration cap = Duration::max()) {
    return {{}, {}, mean, cap};
  }
  bool operator==(const Delay&) const = default;
};

class Random {
 public:
  explicit Random(const RandomSeed& seed);

  // A stream of its own: how much is drawn from either does not show in the other.
  Random fork();

  // Draws a secret that is meant to last, unless there is one already.
  const RandomSeed& fill_if_blank(RandomSeed& secret);

  // A stream of its own for each subject and setting, which takes nothing from this one.
  Random about(Fingerprint subject, std::uint64_t setting) const;

  // A secret for a hash table, which takes nothing from this stream either.
  std::uint64_t table_salt() const { return about({}, 0).bits(); }

  std::uint64_t bits();
  // Uniform in [0, 1).
  double share();
  // Uniform in [0, bound).
  std::size_t below(std::size_t bound);
  Duration draw(const Delay& delay);

 private:
  std::array<std::uint8_t, 16> key_{};
  std::uint64_t counter_ = 0;
};

}  // namespace larkspur
