// The lab's random draws. The standard distributions differ between libraries, and a plan must not.
#pragma once

#include <cmath>
#include <cstdint>
#include <random>
#include <string_view>
#include <vector>

namespace larkspur::lab {

class Dice {
 public:
  // Each `purpose` and `index` has a stream of its own, so that one kind of draw never shifts another.
  Dice(std::uint64_t seed, std::string_view purpose, std::uint64_t index = 0) {
    std::vector<std::uint64_t> words{seed, seed >> 32, index, index >> 32};
    words.insert(words.end(), purpose.begin(), purpose.end());
    std::seed_seq sequence(words.begin(), words.end());
    engine_.seed(sequence);
  }

  std::uint64_t bits() { return engine_(); }
  // From 0 up to, but without, 1.
  double uniform() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  double uniform(double low, double high) { return low + (high - low) * uniform(); }
  bool chance(double probability) { return uniform() < probability; }
  std::uint32_t below(std::size_t bound) { return static_cast<std::uint32_t>(bits() % bound); }
  // Both ends included.
  std::uint32_t between(std::uint32_t low, std::uint32_t high) { return low + below(high - low + 1); }
  double exponential(double mean) { return -mean * std::log1p(-uniform()); }

  template <typename Item>
  Item pick(const std::vector<Item>& items) {
    return items[below(items.size())];
  }

  template <typename Item>
  void shuffle(std::vector<Item>& items) {
    for (std::size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[below(left)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace larkspur::lab
