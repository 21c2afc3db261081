// The newest blocks of the branch that the ledger is on, and where a posted block belongs among them.
//
// A block is known by its hash. If it or the block at its height has none, their contents are compared.
// Dropped blocks are forgotten. So when the chain returns to a branch, it posts those blocks again, and they
// count as new.
//
// A snapshot lists only the accounts that changed since its parent. So it is taken only on that very block.
// An unknown parent may be a fork, or a block that the ledger lost with its disk. Once the chain has named
// the newest block's parent, it can reorganise, and a snapshot that names none can't be placed either.
// A parent of zeros says that the snapshot builds on nothing. That replaces the whole ledger, even one that
// has this block, or that can't undo its first. But below every block that is kept, it may be the repeat of a
// forgotten one, or the last of parts that have gone.
#pragma once

#include <algorithm>
#include <deque>

#include "larkspur/ledger.hpp"

namespace larkspur::store {

// Of its ids and accounts, in any order.
std::uint64_t checksum_of(const Block& block);

struct BlockHeader {
  std::uint64_t height = 0;
  std::uint64_t previous_height = 0;  // the ledger's, before it: one less, unless it skips heights
  std::uint64_t contents = 0;         // its checksum, without earlier parts that have no number
  std::optional<BlockHash> hash;
  std::optional<BlockHash> parent;
  std::optional<std::uint64_t> since;

  static BlockHeader of(const Block& block, std::uint64_t previous_height);
  static void fields(auto& self, const auto& visit) {
    visit(self.height, self.previous_height, self.contents, self.hash, self.parent, self.since);
  }
  bool is_snapshot() const { return since || height > previous_height + 1; }
  // As in `Block`. A plain block lists what was confirmed above its parent.
  bool is_complete() const { return since.value_or(height - 1) <= previous_height; }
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
    kTooLarge,       // with the earlier parts of its snapshot
    kMissingPart,    // it is the last of a snapshot, and a lower number is not there
    kNoRoom,         // on the disk, for now
  };

  Kind kind = Kind::kNew;
  std::uint64_t after = 0;  // the height that a new block follows; any blocks above that must be dropped
  bool is_older = false;    // it starts over below the newest block of its own branch, so newer ones exist
  bool is_reset = false;    // it also drops blocks that the ledger has forgotten
};

class RecentBlocks {
 public:
  // 18 hours of a block a second, in 7 MiB.
  static constexpr std::size_t kMostBlocks = 65'536;

  struct Entry {
    BlockHeader header;
    std::uint64_t generation = 0;  // the file that can undo it
    std::size_t accounts = 0;      // that it lists
  };

  // `height` is the ledger's. A snapshot may skip heights, and each of its parts is placed like the whole.
  // `earlier_parts` is their checksum.
  Placement place(const Block& block, std::uint64_t height, std::uint64_t earlier_parts = 0) const;
  const std::deque<Entry>& all() const { return blocks_; }
  const BlockHeader* at(std::uint64_t height) const;

  void add(const Entry& entry);
  void drop_above(std::uint64_t height);
  void forget_generation(std::uint64_t generation);

 private:
  std::optional<std::uint64_t> height_of(const BlockHash& hash) const;
  bool starts_over(const Block& block) const;

  std::deque<Entry> blocks_;  // the oldest first
};

}  // namespace larkspur::store
