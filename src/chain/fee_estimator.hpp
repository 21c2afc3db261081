// The fee for each byte that should get a payment into one of the next three blocks. journal/fees.md
//
// It sees only the *bids*: the payments that a block could take now. So nobody can raise it with payments
// that will never be paid for. No chain says how large its blocks may be, so that is learnt from those that
// came.
//
// A payment has two things ahead of it: the bids that pay as much, and the better ones that will come while
// it waits. The suggestion is the least fee at which both fit well into two blocks. The third is the margin.
// While blocks take all that waits, any fee will do. If bids keep rising, so does the suggestion, by two
// blocks' worth. Only those below it count for that, or it would follow itself.
//
// A chain may be slow without being full. Bids then wait whatever they pay, and wallets that followed the
// suggestion would outbid each other for ever. So a block counts as full only if it has left cheaper bids
// behind, and has not passed over better ones. Until one is full, nothing shows that blocks have a limit. So
// bids that merely follow the suggestion don't raise it.
#pragma once

#include <array>

#include "chain/fee_bands.hpp"

namespace larkspur {

class FeeEstimator {
 public:
  // Bids have come or gone. It is `news` if a new payment is the cause.
  void add(FeeBand band, std::int64_t bytes, bool news);
  // The bids that a block has settled are gone. It had about this many bytes. One that took none shows
  // only whether the backlog is gone.
  void block_ended(std::int64_t bytes);
  // It may be below the least that the node takes.
  std::uint64_t suggested() const;

 private:
  void forget_backlog();
  void follow_crowd(std::int64_t block);
  double rise_in_two_blocks() const;
  void remember_arrivals();
  // The lowest band that has no more than this ahead of it in each block.
  FeeBand lowest_within(std::int64_t bytes) const;

  BytesByBand waiting_;
  BytesByBand left_;       // by the last block
  BytesByBand arrived_;    // since then
  BytesByBand following_;  // those of them that paid the suggestion while no block was full
  FeeBand suggested_lately_ = 0;
  std::int64_t arrived_before_ = 0;        // between the last two blocks
  std::vector<std::int64_t> most_better_;  // than each band, that came between any two recent blocks
  std::vector<std::int64_t> sizes_;        // of the newest blocks that took any bid, the newest last
  std::size_t full_ = 0;                   // how many of the last of those had no room for more
  FeeBand suggested_then_ = 0;             // just after the last block
  std::array<double, 5> crowd_{};  // the median bid below the suggestion, before each; the newest first
};

}  // namespace larkspur
