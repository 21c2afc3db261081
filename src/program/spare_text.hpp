// Large buffers that have just been used, for whoever needs one next. Any thread may call these.
//
// The heap gives a large buffer back to the kernel at once. Filling fresh pages takes four times as long as
// filling those that are there, and fifteen times in a virtual machine that has given them back to its host.
// A busy node needs the same buffers for each step and each piece of a stream. journal/quick-steps.md
#pragma once

#include <algorithm>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

namespace larkspur {

class SpareText {
 public:
  static constexpr std::size_t kSmallest = std::size_t{512} << 10;  // the heap keeps smaller ones itself
  static constexpr std::size_t kLargest = std::size_t{128} << 20;
  static constexpr std::size_t kMostKept = 4;
  static constexpr std::chrono::seconds kKeptFor{5};

  // An empty one, with room for this much at least.
  static std::string take(std::size_t bytes) {
    std::string text;
    if (bytes >= kSmallest) {
      const std::lock_guard lock(mutex_);
      const auto fit = std::ranges::lower_bound(kept_, bytes, {}, &Kept::room);
      if (fit != kept_.end() && fit->room() <= 4 * bytes) {
        text.swap(fit->text);
        kept_.erase(fit);
        return text;
      }
      bytes += bytes / 4;  // the next may be larger, and pages that nobody touches cost nothing
    }
    text.reserve(bytes);
    return text;
  }

  static void give(std::string text) {
    if (text.capacity() < kSmallest || text.capacity() > kLargest) return;
    text.clear();
    const std::lock_guard lock(mutex_);
    const auto place = std::ranges::lower_bound(kept_, text.capacity(), {}, &Kept::room);
    kept_.insert(place, {std::move(text), Clock::now()});
    if (kept_.size() > kMostKept) kept_.erase(std::ranges::min_element(kept_, {}, &Kept::given_at));
  }

  // Call it about once a second, for as long as it returns that some are left.
  static bool forget_old() {
    const std::lock_guard lock(mutex_);
    std::erase_if(kept_, [](const Kept& each) { return Clock::now() > each.given_at + kKeptFor; });
    return !kept_.empty();
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Kept {
    std::string text;
    Clock::time_point given_at;

    std::size_t room() const { return text.capacity(); }
  };

  inline static std::mutex mutex_;
  inline static std::vector<Kept> kept_;  // by rising room
};

}  // namespace larkspur
