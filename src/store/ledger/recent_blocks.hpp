// The newest blocks of the branch that the ledger is on, and where a posted block belongs among them.
//
// A block is known by its hash. If it or the block at its height has none, their contents are compared.
// Dropped blocks are forgotten. So when the chain returns to a branch, it posts those blocks again, and they
// count as new.
//
// A snapshot's parent names the block that it builds on. An unknown one may be a fork among blocks that were
// skipped or forgotten, so it is refused. Only a ledger that has every block's hash can rule that out, and
// takes it for one of those that the snapshot skips. A parent of zeros says that the snapshot builds on
// nothing.
#pragma once

#include <algorithm>
#include <deque>

#include "larkspur/ledger.hpp"

namespace larkspur::store {

struct BlockHeader {
  std::uint64_t height = 0;
  std::uint64_t previous_height = 0;  // the ledger's, before it: one less, unless it skips heights
  std::uint64_t contents = 0;         // a checksum of its ids and accounts, in any order
  std::optional<BlockHash> hash;
  std::optional<BlockHash> parent;
  bool one_block_snapshot = false;  // it skips no height, but may leave out old ids like any snapshot

  static BlockHeader of(const Block& block, std::uint64_t previous_height, bool snapshot);
  bool is_snapshot() const { return one_block_snapshot || height > previous_height + 1; }
  // A checksum of its contents and hash, which is never 0.
  std::uint64_t mark() const;
};

struct Placement {
  enum class Kind : std::uint8_t {
    kNew,
    kRepeat,         // or it has no parent, and is too old to compare
    kGap,            // blocks before it are missing
    kUnknownParent,  // on another branch, or too deep
    kWrongHeight,    // for its parent, or above `kMaxHeight`
    kDiffers,        // from the block at its height, and it does not say where the chain branched
  };

  Kind kind = Kind::kNew;
  std::uint64_t after = 0;  // the height that a new block follows; any blocks above that must be dropped
};

class RecentBlocks {
 public:
  // 18 hours of a block a second, in 7 MiB.
  static constexpr std::size_t kMostBlocks = 65'536;
  // A snapshot lists what the chain confirmed in the last 70 minutes. Five are left for delays.
  static constexpr Minute kSnapshotMinutes = 65;

  struct Entry {
    BlockHeader header;
    std::uint64_t generation = 0;  // the file that can undo it
    Minute taken_at = 0;
  };

  // `height` is the ledger's. A snapshot may skip heights.
  Placement place(const Block& block, bool snapshot, std::uint64_t height) const;
  const std::deque<Entry>& all() const { return blocks_; }
  const BlockHeader* at(std::uint64_t height) const;
  // No block above this height is a snapshot.
  std::uint64_t last_skip() const { return last_skip_; }
  // When the last snapshot was taken, even if it has been dropped since.
  Minute last_skip_at() const { return last_skip_at_; }
  // The height of the newest snapshot that has left out confirmed ids, or that skipped more than
  // `kSnapshotMinutes` and so may have. 0 if there is none, or it has been dropped.
  std::uint64_t last_blind_skip() const { return last_blind_skip_; }

  void add(const Entry& entry);
  // The snapshot at this height has left out ids.
  void note_incomplete(std::uint64_t height) { last_blind_skip_ = std::max(last_blind_skip_, height); }
  void drop_above(std::uint64_t height);
  void forget_generation(std::uint64_t generation);

 private:
  std::optional<std::uint64_t> height_of(const BlockHash& hash) const;
  bool knows_every_hash(std::uint64_t height) const;
  bool starts_over(const Block& block, bool snapshot) const;

  std::deque<Entry> blocks_;  // the oldest first
  std::uint64_t last_skip_ = 0;
  Minute last_skip_at_ = 0;
  std::uint64_t last_blind_skip_ = 0;
};

}  // namespace larkspur::store
