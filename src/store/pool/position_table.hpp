// A multimap from hashes to 32-bit values, in about seven bytes an entry. It holds no keys: a lookup gives
// candidates, which the caller checks against its own entries.
//
// Open addressing, with a byte of the hash beside each value so that few candidates are false. It is cut
// into shards that are rebuilt one at a time and grow by a third, so neither memory nor latency has a spike.
// Hashes must be keyed, or a peer could aim all its transactions at one run of slots.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <vector>

namespace larkspur::store {

class PositionTable {
 public:
  static constexpr std::size_t kShards = 64;

  // `hash_of` gives the hash of any value in the table.
  template <typename HashOf>
  void insert(std::uint64_t hash, std::uint32_t value, const HashOf& hash_of) {
    Shard& shard = shards_[hash % kShards];
    if (shard.used * 100 >= shard.tags.size() * kMostPercent) shard.rebuild(hash_of);
    shard.place(hash, value);
  }

  void erase(std::uint64_t hash, std::uint32_t value) {
    Shard& shard = shards_[hash % kShards];
    shard.probe(hash, [&](std::size_t slot) {
      if (shard.values[slot] != value) return;
      shard.tags[slot] = kErased;
      --shard.live;
    });
  }

  // Visits every value that was inserted with this hash, and a few others.
  template <typename Visit>
  void candidates(std::uint64_t hash, const Visit& visit) const {
    const Shard& shard = shards_[hash % kShards];
    shard.probe(hash, [&](std::size_t slot) { visit(shard.values[slot]); });
  }

  // Gives back the memory of this shard, if it has mostly emptied. Returns how many values that has moved.
  template <typename HashOf>
  std::size_t shrink(std::size_t number, const HashOf& hash_of) {
    Shard& shard = shards_[number];
    if (capacity_for(shard.live) * 2 >= shard.tags.size()) return 0;
    shard.rebuild(hash_of);
    return shard.live;
  }

 private:
  static constexpr std::size_t kMostPercent = 86;
  static constexpr std::size_t kRebuiltPercent = 66;
  static constexpr std::uint8_t kEmpty = 0;
  static constexpr std::uint8_t kErased = 1;

  static std::size_t capacity_for(std::size_t live) { return 16 + live * 100 / kRebuiltPercent; }
  static std::uint8_t tag_of(std::uint64_t hash) {
    return std::max<std::uint8_t>(hash / kShards % 256, kErased + 1);
  }

  struct Shard {
    std::vector<std::uint8_t> tags;
    std::vector<std::uint32_t> values;
    std::size_t live = 0;
    std::size_t used = 0;  // live or erased; some slots are always empty, which ends every probe

    std::size_t home(std::uint64_t hash) const { return (hash >> 32) * tags.size() >> 32; }
    std::size_t next(std::size_t slot) const { return slot + 1 == tags.size() ? 0 : slot + 1; }

    template <typename Visit>
    void probe(std::uint64_t hash, const Visit& visit) const {
      if (tags.empty()) return;
      const std::uint8_t tag = tag_of(hash);
      for (std::size_t from = home(hash);; from = 0) {
        const std::size_t end = seek(kEmpty, from, tags.size());
        for (auto slot = seek(tag, from, end); slot < end; slot = seek(tag, slot + 1, end)) visit(slot);
        if (end < tags.size()) return;
      }
    }

    // The first slot in [from, to) with this tag, or `to`. Runs are long, and `memchr` takes them in one
    // step.
    std::size_t seek(std::uint8_t tag, std::size_t from, std::size_t to) const {
      const void* found = std::memchr(tags.data() + from, tag, to - from);
      return found != nullptr ? static_cast<const std::uint8_t*>(found) - tags.data() : to;
    }

    void place(std::uint64_t hash, std::uint32_t value) {
      std::size_t slot = home(hash);
      while (tags[slot] > kErased) slot = next(slot);
      if (tags[slot] == kEmpty) ++used;
      tags[slot] = tag_of(hash);
      values[slot] = value;
      ++live;
    }

    template <typename HashOf>
    void rebuild(const HashOf& hash_of) {
      Shard fresh{std::vector<std::uint8_t>(capacity_for(live)),
                  std::vector<std::uint32_t>(capacity_for(live))};
      for (std::size_t slot = 0; slot < tags.size(); ++slot) {
        if (tags[slot] > kErased) fresh.place(hash_of(values[slot]), values[slot]);
      }
      *this = std::move(fresh);
    }
  };

  std::array<Shard, kShards> shards_;
};

}  // namespace larkspur::store
