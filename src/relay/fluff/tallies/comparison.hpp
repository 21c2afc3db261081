// One peer's tally, held against our own pool: which of its buckets can our entries explain?
//
// Our entries that no earlier tally has accounted for fall into three kinds. Those that we had well before we
// asked are *sure* to be in it. Those that came around that time are *doubtful*. So are later ones that we
// had to request, since those may be of any age. Those of a backlog are sure to be in a whole tally. So what
// other peers supply explains more and more of the tally, and nobody is asked to list it a second time.
//
// A peer can answer as late as it likes, so only the earliest doubtful entries are kept. If the tally has one
// of the others, that bucket is unexplained, and gets listed.
#pragma once

#include "relay/containers/position_set.hpp"
#include "relay/fluff/tallies/tally.hpp"

namespace larkspur {

class Comparison {
 public:
  // Our entries before `sure_end` are sure, and from there up to `doubtful_end` doubtful.
  struct Stretch {
    Position sure_end = 0;
    Position doubtful_end = 0;
    std::size_t most_doubts = 0;
  };

  // Rows outside `wanted` are ignored. Later ones show nothing.
  Comparison(TallyLayout layout, std::vector<std::uint64_t> buckets, std::uint64_t salt, Stretch stretch,
             ExpiryRange wanted);

  const TallyLayout& layout() const { return layout_; }
  // Takes one of our entries out of the tally. Call it once for each that is not accounted for.
  void subtract(Position position, const PoolEntry& entry, bool requested = false);
  // The buckets that can't be explained, and have not been itemized. Call it after `subtract`.
  std::vector<std::uint16_t> unexplained();
  // Returns how many of our entries before `sure_end` they have.
  std::ptrdiff_t itemized(std::span<const std::uint16_t> buckets);

  // Whether the tally itself shows this entry. It says nothing of a bucket that was itemized.
  bool shows(Position position, const PoolEntry& entry) const;
  // Whether it shows every sure entry.
  bool shows_all_sure() const { return shows_all_sure_; }

 private:
  struct Doubt {
    std::size_t bucket;
    std::uint64_t hash;
    Position position;
  };

  bool is_sure(Position position, const PoolEntry& entry) const {
    return position < stretch_.sure_end || (entry.backlog && layout_.whole());
  }

  TallyLayout layout_;
  std::vector<std::uint64_t> rest_;  // each bucket, without our sure entries
  std::vector<bool> itemized_;
  std::vector<bool> explained_;
  std::vector<std::uint32_t> older_;
  std::uint64_t salt_;
  Stretch stretch_;
  std::size_t first_bucket_;
  std::size_t end_bucket_;
  std::vector<Doubt> doubts_;
  PositionSet included_;  // the doubtful entries that the buckets turn out to have
  PositionSet left_out_;  // those that came when their buckets had been explained without them
  bool shows_all_sure_ = true;
};

}  // namespace larkspur
