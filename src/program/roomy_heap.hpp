// While this lives, the heap gives nothing back, and grows by huge pages. It is for the opening of a store.
//
// That reads gigabytes through buffers that it frees at once, and fresh pages for each would take five times
// as long as the reading. It also fills a table of ids at random, and with small pages spends half its time
// on misses of the TLB. journal/cold-entries.md has the figures.
#pragma once

namespace larkspur {

class RoomyHeap {
 public:
  RoomyHeap();
  RoomyHeap(const RoomyHeap&) = delete;
  RoomyHeap& operator=(const RoomyHeap&) = delete;
  ~RoomyHeap();

 private:
  void* room_ = nullptr;  // where the huge pages begin
};

}  // namespace larkspur
