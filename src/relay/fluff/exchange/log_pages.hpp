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
    Page(const Pool& pool, Position first) : pool_(pool), first_(first) {}
    Page(const Page&) = delete;
    Page& operator=(const Page&) = delete;
    ~Page() {
      for (std::uint64_t left = loaded_; left != 0; left &= left - 1)
        bodies_[std::countr_zero(left)]->prefetch();
    }

    // A bit for each of these places whose entry is present, is no backlog, and lies in one of the slices.
    std::uint64_t in(wire::Slices slices, unsigned from, unsigned to) const {
      if (from >= to) return 0;
      std::uint64_t places = 0;
      for (slices &= slices_; slices != 0; slices &= slices - 1)
        places |= by_slice_[std::countr_zero(slices)];
      return places & UINT64_MAX >> (kPageSize - (to - from)) << from;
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
        if (!(bodies_[place] = pool_.body(first_ + place))) continue;
        loaded_ |= std::uint64_t{1} << place;
        sizes_[place] = static_cast<std::uint32_t>(body(place).size());
      }
      return places & loaded_;
    }
    const RawTx& body(unsigned place) const { return bodies_[place].value(); }
    std::size_t size(unsigned place) const { return sizes_[place]; }

   private:
    friend LogPages;

    void fill(unsigned count) {
      const Position from = first_ + std::exchange(filled_, count);
      scan(pool_, from, first_ + count, [&](Position position, const PoolEntry& entry) {
        low_ids_[position % kPageSize] = entry.id.low;
        if (entry.backlog) return true;
        slices_ |= wire::slice_of(entry.id.short_id());
        by_slice_[wire::slice_index(entry.id.short_id())] |= std::uint64_t{1} << position % kPageSize;
        return true;
      });
    }

    const Pool& pool_;
    Position first_;
    unsigned filled_ = 0;
    std::uint64_t loaded_ = 0;
    wire::Slices slices_ = 0;  // that have any place
    std::array<std::uint64_t, wire::kSliceCount> by_slice_{};
    std::array<std::uint32_t, kPageSize> sizes_{};  // of the bodies, in a few cache lines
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
