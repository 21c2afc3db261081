// Hints that memory will be used soon. They change no result; journal/simulator.md has what they save.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

namespace larkspur {

inline constexpr std::size_t kCacheLine = 64;

// A function of nothing but prefetches has no effect that g++ can see, and it would drop the calls.
[[gnu::always_inline]] inline void prefetch_bytes(const void* first, std::size_t size) {
  const auto begin = std::bit_cast<std::uintptr_t>(first);
  for (std::uintptr_t line = begin & ~(kCacheLine - 1); line < begin + size; line += kCacheLine)
    __builtin_prefetch(std::bit_cast<const void*>(line));
  asm volatile("");
}

void prefetch_one(const auto& object) { prefetch_bytes(&object, sizeof object); }

// Runs each pass over a few elements before the next, so that the misses of a pass of hints overlap.
template <typename T>
void in_passes(const std::vector<T>& all, const auto&... passes) {
  constexpr std::size_t kAhead = 16;
  for (std::size_t first = 0; first < all.size(); first += kAhead) {
    const auto few = std::span(all).subspan(first, std::min(kAhead, all.size() - first));
    (std::ranges::for_each(few, passes), ...);
  }
}

// The element that a loop over `all` should prefetch for, while it is at `one`.
template <typename T>
const T& some_way_after(const T& one, const std::ranges::contiguous_range auto& all) {
  constexpr std::ptrdiff_t kAhead = 8;  // about as many misses as a core can have under way
  return (&one)[std::min(kAhead, &all.back() - &one)];
}

}  // namespace larkspur
