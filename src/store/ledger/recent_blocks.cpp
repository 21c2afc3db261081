#include "store/ledger/recent_blocks.hpp"

#include <xxhash.h>

#include <algorithm>

namespace larkspur::store {
namespace {

using Kind = Placement::Kind;

bool builds_on_nothing(const Block& block) { return block.since && block.parent == BlockHash{}; }

// Of a block above the ledger's newest, whose parent is missing or unknown. `tip` is null if there is none.
bool may_follow(const Block& block, std::uint64_t height, const BlockHeader* tip) {
  if (height == 0) return !block.parent || block.parent == BlockHash{} || block.height == 1;
  if (tip == nullptr || !tip->hash) return true;
  return !block.parent && !(block.since && tip->parent);
}

bool is_same(const Block& block, const BlockHeader& known, std::uint64_t earlier_parts) {
  if (block.hash && known.hash) return block.hash == known.hash;
  // A snapshot stands for the block at its height, though it lists more.
  const bool skips = known.height > known.previous_height + 1;
  if (!block.since && !known.hash && (skips || (known.is_snapshot() && !block.hash))) return true;
  if (block.parent && known.parent && block.parent != known.parent) return false;
  if (block.partial) return known.is_snapshot();
  const std::uint64_t contents = checksum_of(block);
  return contents + earlier_parts == known.contents || contents == known.contents;
}

}  // namespace

// The chain is trusted, so this need not resist forgery.
std::uint64_t checksum_of(const Block& block) {
  std::uint64_t sum = 0;
  for (const TxId& id : block.confirmed) sum += XXH3_64bits(&id, sizeof id);
  for (const AccountUpdate& update : block.accounts) sum += XXH3_64bits(&update, sizeof update);
  return sum;
}

BlockHeader BlockHeader::of(const Block& block, std::uint64_t previous_height) {
  return {block.height, previous_height, checksum_of(block), block.hash, block.parent, block.since};
}

std::uint64_t BlockHeader::mark() const {
  const BlockHash bytes = hash.value_or(BlockHash{});
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), contents) | 1;
}

const BlockHeader* RecentBlocks::at(std::uint64_t height) const {
  const auto found =
      std::ranges::lower_bound(blocks_, height, {}, [](const Entry& entry) { return entry.header.height; });
  return found != blocks_.end() && found->header.height == height ? &found->header : nullptr;
}

// A block also vouches for its parent, which may be the chain's genesis or have come without a hash.
std::optional<std::uint64_t> RecentBlocks::height_of(const BlockHash& hash) const {
  for (auto entry = blocks_.rbegin(); entry != blocks_.rend(); ++entry) {
    const BlockHeader& header = entry->header;
    if (header.hash == hash) return header.height;
    if (header.parent == hash && header.previous_height + 1 == header.height) return header.previous_height;
  }
  return std::nullopt;
}

// Whether a plain block drops all that the ledger has had. That may begin with a snapshot.
bool RecentBlocks::starts_over(const Block& block) const {
  if (blocks_.empty() || blocks_.front().header.previous_height != 0) return false;
  // Block 1 needs no known parent, since there is only one that it can have.
  const BlockHeader& first = blocks_.front().header;
  return block.height == 1 && block.hash && first.hash &&
         !(first.height == 1 && block.parent && first.parent);
}

Placement RecentBlocks::place(const Block& block, std::uint64_t height, std::uint64_t earlier_parts) const {
  if (block.height > kMaxHeight) return {Kind::kWrongHeight};
  const bool snapshot = block.since.has_value();
  const BlockHeader* rival = at(block.height);
  const bool is_known = rival != nullptr && is_same(block, *rival, earlier_parts);
  if (is_known) {
    const bool mends =
        builds_on_nothing(block) && !block.partial &&
        (rival->parent != block.parent || rival->contents != checksum_of(block) + earlier_parts ||
         rival->since.value_or(block.since.value_or(0)) != block.since.value_or(0));
    if (!mends) return {Kind::kRepeat};
  }
  if (builds_on_nothing(block) && height != 0) {
    const std::uint64_t forgotten = blocks_.empty() ? height : blocks_.front().header.previous_height;
    if (block.height <= forgotten) return {Kind::kUnknownParent};
    // A chain without hashes has one branch.
    return {Kind::kNew, 0, block.height < height && (is_known || !block.hash), forgotten != 0};
  }

  if (const auto parent = block.parent ? height_of(*block.parent) : std::nullopt) {
    if (block.height <= *parent) return {Kind::kWrongHeight};
    if (block.height > *parent + 1 && !snapshot) return {*parent == height ? Kind::kGap : Kind::kWrongHeight};
    if (*parent < height && !block.hash) return {Kind::kDiffers};
    return {Kind::kNew, *parent};
  }

  if (starts_over(block)) return {Kind::kNew, 0};

  if (block.height > height && (block.height == height + 1 || snapshot))
    return {may_follow(block, height, at(height)) ? Kind::kNew : Kind::kUnknownParent, height};
  if (block.parent || (block.height == 1 && block.hash && rival == nullptr)) return {Kind::kUnknownParent};
  if (block.height > height) return {Kind::kGap};
  return {rival != nullptr ? Kind::kDiffers : Kind::kRepeat};
}

void RecentBlocks::add(const Entry& entry) {
  if (blocks_.size() == kMostBlocks) blocks_.pop_front();
  blocks_.push_back(entry);
}

void RecentBlocks::drop_above(std::uint64_t height) {
  while (!blocks_.empty() && blocks_.back().header.height > height) blocks_.pop_back();
}

void RecentBlocks::forget_generation(std::uint64_t generation) {
  while (!blocks_.empty() && blocks_.front().generation <= generation) blocks_.pop_front();
}

}  // namespace larkspur::store
