// Moves the deciding thread's heap onto huge pages while a node is busy.
//
// That thread looks into many small tables at random, and with small pages most such looks also miss the TLB.
// A heap that always had huge pages would cost an idle node memory. This only gathers pages that are there.
// Kernels before 6.1 refuse, which costs nothing. journal/batches.md
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <functional>
#include <utility>

#include "program/huge_pages.hpp"

namespace larkspur {

class HugeHeap {
 public:
  // The work for what the heap has gained since this was made, if there is any. It may take milliseconds, and
  // another thread may do it.
  std::function<void()> poll_gathering() {
    constexpr int kCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 lacks
    const std::uintptr_t end = heap_end() & ~(kHugePage - 1);
    const std::uintptr_t begin = std::exchange(gathered_to_, std::max(end, begin_));
    if (begin >= end) return nullptr;
    return [begin, end] { madvise(std::bit_cast<void*>(begin), end - begin, kCollapse); };
  }

 private:
  static std::uintptr_t heap_end() { return std::bit_cast<std::uintptr_t>(sbrk(0)); }

  std::uintptr_t begin_ = (heap_end() + kHugePage - 1) & ~(kHugePage - 1);
  std::uintptr_t gathered_to_ = begin_;
};

}  // namespace larkspur
