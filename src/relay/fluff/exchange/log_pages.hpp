// The stretches of the pool's log that peers' cursors are passing, read once for all of them.
//
// A *page* has 64 entries. Whichever peer comes to it first pays for reading the pool, and each later one
// only for picking its slices. So it does not matter whether peers want the same slices, or are equally far.
//
// It holds `kMostPages` at most, and none for longer than until the next `clear`. What has expired leaves at
// once. An entry that the pool has dropped may stay until then, as it would in a message on its way.
#pragma once

#include <map>

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/prefetch.hpp"

namespace larkspur {

class LogPages {
 public:
  static constexpr unsigned kPageSize = 64;  // as a word of a `PositionSet`
  static constexpr std::size_t kMostPages = 1024;

  class Page {
   public:
    // A bit for each of these places whose entry is present, is no backlog, and lies in one of the slices.
    std::uint64_t in(wire::Slices slices, unsigned from, unsigned to) const {
      slices &= wire::kAllSlices;
      std::uint64_t places = 0;
      for (unsigned place = to; place-- > from;) places = places << 1 | (slices >> slices_[place] & 1);
      return places << from;
    }
    // The first half of its fingerprint.
    std::uint64_t low_id(unsigned place) const { return low_ids_[place]; }
    // Call it for all the places whose bodies are wanted, so that their cache misses overlap.
    void fetch(const Pool& pool, std::uint64_t places) {
      for (; places != 0; places &= places - 1) {
        const int place = std::countr_zero(places);
        bodies_[place] ? bodies_[place]->prefetch_count() : pool.prefetch_body(first_ + place);
      }
    }
    const std::optional<RawTx>& body(const Pool& pool, unsigned place) {
      if (!bodies_[place]) bodies_[place] = pool.body(first_ + place);
      return bodies_[place];
    }

   private:
    friend LogPages;

    Position first_ = 0;
    unsigned filled_ = 0;
    std::array<std::uint8_t, kPageSize> slices_{};  // `kSliceCount` is in none
    std::array<std::uint64_t, kPageSize> low_ids_{};
    std::array<std::optional<RawTx>, kPageSize> bodies_;
  };

  explicit LogPages(const Pool& pool) : pool_(pool) {}

  // The page with this number, with its first `count` entries at least. It lasts until the next call.
  Page& at(Position number, unsigned count) {
    const Minute expired = pool_.expired_through();
    if (std::exchange(expired_through_, expired) != expired || pages_.size() > kMostPages) clear();
    Page& page = pages_[number];
    page.first_ = number * kPageSize;
    if (page.filled_ >= count) return page;
    std::fill(page.slices_.begin() + page.filled_, page.slices_.end(), wire::kSliceCount);
    scan(pool_, page.first_ + page.filled_, page.first_ + count,
         [&](Position position, const PoolEntry& entry) {
           page.low_ids_[position % kPageSize] = entry.id.low;
           if (!entry.backlog) page.slices_[position % kPageSize] = wire::slice_index(entry.id.short_id());
           return true;
         });
    page.filled_ = count;
    return page;
  }
  void clear() { pages_.clear(); }

 private:
  const Pool& pool_;
  Minute expired_through_ = 0;
  std::map<Position, Page> pages_;  // by number
};

}  // namespace larkspur
