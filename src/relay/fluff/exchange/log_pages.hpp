// The stretches of the pool's log that peers' cursors are passing, read once for all of them.
//
// A *page* has 64 entries. Whichever peer comes to it first pays for reading the pool, and each later one
// only for picking its slices. So it does not matter whether peers want the same slices, or are equally far.
//
// It holds 512 pages at most, and none beyond the next `clear`. What has expired leaves at
// once. An entry that the pool has dropped may stay until then, as it would in a message on its way.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class LogPages {
 public:
  static constexpr unsigned kPageSize = 64;  // as a word of a `PositionSet`

  class Page {
   public:
    Page(const Pool& pool, Position first) : pool_(pool), first_(first) { slices_.fill(wire::kSliceCount); }

    // A bit for each of these places whose entry is present, is no backlog, and lies in one of the slices.
    std::uint64_t in(wire::Slices slices, unsigned from, unsigned to) const {
      if ((slices &= wire::kAllSlices) == 0 || from >= to) return 0;
      std::uint64_t places = 0;
      for (unsigned place = to; place-- > from;) places = places << 1 | (slices >> slices_[place] & 1);
      return places << from;
    }
    // The first half of its fingerprint.
    std::uint64_t low_id(unsigned place) const { return low_ids_[place]; }
    // Returns those of these places that now have a body. Once a place has, any thread may read it.
    std::uint64_t load(std::uint64_t places) {
      const std::uint64_t lacking = places & ~loaded_;
      for (std::uint64_t left = lacking; left != 0; left &= left - 1)
        pool_.prefetch_body(first_ + std::countr_zero(left));
      for (std::uint64_t left = lacking; left != 0; left &= left - 1) {
        const int place = std::countr_zero(left);
        if ((bodies_[place] = pool_.body(first_ + place))) loaded_ |= std::uint64_t{1} << place;
      }
      return places & loaded_;
    }
    const RawTx& body(unsigned place) const { return bodies_[place].value(); }

   private:
    friend LogPages;

    void fill(unsigned count) {
      const Position from = first_ + std::exchange(filled_, count);
      scan(pool_, from, first_ + count, [&](Position position, const PoolEntry& entry) {
        low_ids_[position % kPageSize] = entry.id.low;
        if (!entry.backlog) slices_[position % kPageSize] = wire::slice_index(entry.id.short_id());
        return true;
      });
    }

    const Pool& pool_;
    Position first_;
    unsigned filled_ = 0;
    std::uint64_t loaded_ = 0;
    std::array<std::uint8_t, kPageSize> slices_{};  // `kSliceCount` is in none
    std::array<std::uint64_t, kPageSize> low_ids_{};
    std::array<std::optional<RawTx>, kPageSize> bodies_;
  };

  explicit LogPages(const Pool& pool) : pool_(pool) {}

  // The page with this number, with its first `count` entries at least. The reference lasts until the next
  // call.
  const std::shared_ptr<Page>& at(Position number, unsigned count) {
    const Minute expired = pool_.expired_through();
    if (std::exchange(expired_through_, expired) != expired ||
        pages_.size() * kPageSize > tuning::at_peak(tuning::kPromisedSpread))
      clear();
    std::shared_ptr<Page>& page = pages_[number];
    if (!page) page = std::make_shared<Page>(pool_, number * kPageSize);
    if (page->filled_ < count) page->fill(count);
    return page;
  }
  void clear() { pages_.clear(); }

 private:
  const Pool& pool_;
  Minute expired_through_ = 0;
  boost::unordered_flat_map<Position, std::shared_ptr<Page>> pages_;  // by number
};

}  // namespace larkspur
