// Large tables on huge pages, so that a lookup misses the TLB far less often. Most kernels give those only to
// who asks. They are no good for a buffer that is soon freed: spare_text.hpp.
#pragma once

#include <sys/mman.h>

#include <bit>
#include <cstdint>

namespace larkspur {

inline constexpr std::size_t kHugePage = std::size_t{2} << 20;

// Only the huge pages that lie wholly within it count, so a small one is left as it is.
void reserve_large(auto& vector, std::size_t count) {
  vector.reserve(count);
  const std::uintptr_t begin =
      (std::bit_cast<std::uintptr_t>(vector.data()) + kHugePage - 1) & ~(kHugePage - 1);
  const std::uintptr_t end = std::bit_cast<std::uintptr_t>(vector.data() + count) & ~(kHugePage - 1);
  if (begin < end) madvise(std::bit_cast<void*>(begin), end - begin, MADV_HUGEPAGE);
}

}  // namespace larkspur
