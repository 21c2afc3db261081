// A multimap from hashes to 32-bit values, in about ten bytes an entry. It keeps the top `32 + kShardBits`
// bits of a hash, and no key. So a lookup gives candidates, which the caller checks, and hardly any is false.
//
// Open addressing, with the slots in order of hash. A lookup therefore reads one or two cache lines even when
// the table is nine tenths full, and growing is one pass that reads nothing else. It is cut into shards that
// grow one at a time, so neither memory nor latency has a spike.
// Hashes must be keyed, or a peer could aim all its transactions at one run of slots.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "relay/containers/prefetch.hpp"

namespace larkspur {

// One whose values come and go all the time should be less full, since each change moves the rest of a run.
template <unsigned kShardBits, std::size_t kMostPercent = 90>
class PositionTable {
 public:
  static constexpr std::size_t kShards = std::size_t{1} << kShardBits;

  std::size_t size() const { return size_; }
  bool is_too_large_for(std::size_t values) const { return homes_ > 3 * values + kLeastHomes * kShards; }

  // A value that is no longer `wanted` need not be erased. It goes when its shard is next rebuilt.
  void insert(std::uint64_t hash, std::uint32_t value, const auto& wanted) {
    Shard& shard = shards_[shard_of(hash)];
    if (std::size_t{shard.used} * 100 >= shard.homes * kMostPercent) rebuild(shard_of(hash), wanted);
    Slot carried = slot_of(hash, value);
    std::size_t at = shard.seek(carried);
    while (carried != kEmpty) std::swap(carried, shard.slots[at++]);
    if (at == shard.slots.size()) shard.lengthen();
    ++shard.used;
    ++size_;
  }

  // Millions of values go in faster a shard at a time, since that fits in the cache. Nothing finds them until
  // `insert_staged`, which shows `meet` each one with each candidate for its hash.
  void stage(std::uint64_t hash, std::uint32_t value) {
    staged_.resize(kShards);
    staged_[shard_of(hash)].push_back(slot_of(hash, value));
  }
  void insert_staged(const auto& meet) {
    const auto all = [](std::uint32_t) { return true; };
    for (; !staged_.empty(); staged_.pop_back()) {
      const std::uint64_t number = staged_.size() - 1;
      rebuild(number, all, staged_.back().size());
      for (const Slot slot : staged_.back()) {
        const std::uint64_t hash = (number << 32 | slot >> 32) << (32 - kShardBits);
        candidates(hash, [&](std::uint32_t other) { meet(static_cast<std::uint32_t>(slot), other); });
        insert(hash, static_cast<std::uint32_t>(slot), all);
      }
    }
  }

  void erase(std::uint64_t hash, std::uint32_t value) {
    Shard& shard = shards_[shard_of(hash)];
    if (shard.used == 0) return;
    std::size_t at = shard.seek(slot_of(hash, value));
    if (shard.slots[at] != slot_of(hash, value)) return;
    for (; shard.slots[at + 1] != kEmpty && shard.home(shard.slots[at + 1]) <= at; ++at)
      shard.slots[at] = shard.slots[at + 1];
    shard.slots[at] = kEmpty;
    --shard.used;
    --size_;
  }

  // Visits every value whose hash begins with the same `bits` as this one: 32 at least.
  void candidates(std::uint64_t hash, const auto& visit, unsigned bits = 32 + kShardBits) const {
    const Shard& shard = shards_[shard_of(hash)];
    if (shard.used == 0) return;
    const Slot rest = kEmpty >> (bits - kShardBits);
    const Slot last = std::min(slot_of(hash, 0) | rest, kEmpty - 1);
    for (std::size_t at = shard.seek(last & ~rest); shard.slots[at] <= last; ++at)
      visit(static_cast<std::uint32_t>(shard.slots[at]));
  }

  void prefetch(std::uint64_t hash) const {
    const Shard& shard = shards_[shard_of(hash)];
    prefetch_bytes(shard.slots.data() + shard.home(slot_of(hash, 0)), 2 * kCacheLine);
  }

  // Sizes a shard for the values that are still wanted, and this many `more`. Returns how many it has looked
  // at.
  std::size_t rebuild(std::size_t number, const auto& wanted, std::size_t more = 0) {
    Shard& shard = shards_[number];
    Shard old = std::exchange(shard, {});
    for (const Slot slot : old.slots) {
      old.slots[shard.used] = slot;
      shard.used +=
          static_cast<unsigned>(slot != kEmpty) & unsigned{wanted(static_cast<std::uint32_t>(slot))};
    }
    size_ -= old.used - shard.used;
    shard.homes = static_cast<std::uint32_t>(kLeastHomes + (shard.used + more) * 100 / kRebuiltPercent);
    homes_ = homes_ + shard.homes - old.homes;
    shard.slots.assign(shard.homes + 1 + shard.homes / 256, kEmpty);
    std::size_t at = 0;
    for (std::size_t each = 0; each < shard.used; ++each) {
      at = std::max(at, shard.home(old.slots[each]));
      shard.slots[at++] = old.slots[each];
      if (at == shard.slots.size()) shard.lengthen();
    }
    return old.used;
  }

 private:
  using Slot = std::uint64_t;  // 32 bits of the hash, and then the value
  static constexpr Slot kEmpty = ~Slot{0};
  static constexpr std::size_t kLeastHomes = 4;
  static constexpr std::size_t kRebuiltPercent = kMostPercent - 20;

  struct Shard {
    std::vector<Slot> slots;  // the last is empty, which ends every run
    std::uint32_t homes = 0;  // slots at which a run may begin
    std::uint32_t used = 0;

    // Only the hash's first 32 bits decide it.
    std::size_t home(Slot slot) const { return (slot >> (32 + kShardBits)) * homes >> (32 - kShardBits); }
    // Where it is, or belongs.
    std::size_t seek(Slot slot) const {
      std::size_t at = home(slot);
      while (slots[at] < slot) ++at;
      return at;
    }
    void lengthen() {
      slots.reserve(slots.size() + 4);
      slots.resize(slots.size() + 4, kEmpty);
    }
  };

  static std::size_t shard_of(std::uint64_t hash) { return hash >> (64 - kShardBits); }
  static Slot slot_of(std::uint64_t hash, std::uint32_t value) {
    return std::min<Slot>(hash << kShardBits >> 32, UINT32_MAX - 1) << 32 | value;
  }

  std::vector<Shard> shards_ = std::vector<Shard>(kShards);
  std::vector<std::vector<Slot>> staged_;
  std::size_t size_ = 0;
  std::size_t homes_ = 0;
};

}  // namespace larkspur
