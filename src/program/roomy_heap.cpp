#include "program/roomy_heap.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include <climits>
#include <cstdlib>
#include <memory>

namespace larkspur {
namespace {

constexpr std::size_t kLargestPage = std::size_t{64} << 10;
constexpr std::size_t kRoom = std::size_t{1} << 30;
constexpr int kSpareHeap = 512 << 10;
constexpr int kUsualMostMappings = 65'536;  // glibc's

}  // namespace

RoomyHeap::RoomyHeap() {
  mallopt(M_TRIM_THRESHOLD, INT_MAX);
  mallopt(M_MMAP_MAX, 0);
  // Nothing touches it, and once it is freed, later allocations are cut from it.
  const std::unique_ptr<void, decltype(&std::free)> room(std::aligned_alloc(kLargestPage, kRoom), std::free);
  room_ = room.get();
  if (room) madvise(room_, kRoom, MADV_HUGEPAGE);
}

RoomyHeap::~RoomyHeap() {
  if (room_ != nullptr) madvise(room_, kRoom, MADV_NOHUGEPAGE);  // or the kernel would fill its holes again
  // With less, the heap would shrink after every page and every sync, and the next would fault it in again.
  mallopt(M_TRIM_THRESHOLD, kSpareHeap);
  mallopt(M_MMAP_THRESHOLD, kSpareHeap);
  mallopt(M_MMAP_MAX, kUsualMostMappings);
  malloc_trim(0);
}

}  // namespace larkspur
