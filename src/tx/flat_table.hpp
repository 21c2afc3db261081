// A large hash table whose lookups can be announced.
//
// A lookup in a million entries misses the cache, and costs some 300 ns. After `prefetch` for a few dozen
// keys, those misses overlap. Boost's tables offer no such call, and need a second miss for a hit.
//
// It probes linearly, so a key is usually in the cache lines that its hash names. A *vacant* value is the
// same as none: one that equals `Value{}`, or a container that is empty. As in `ShardedMap`, each shard grows
// by itself, so there is no long pause. The hash must be keyed, or strangers could make long runs.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

#include "program/huge_pages.hpp"

namespace larkspur {

template <typename Key, typename Value, typename Hasher>
class FlatTable {
  static_assert(std::has_unique_object_representations_v<Key>, "keys are compared as bytes");

 public:
  FlatTable() = default;
  explicit FlatTable(Hasher hasher) : hasher_(hasher) {}
  // For one that will be filled with this many, and then grow little. If they are many, its shards are just
  // large enough for huge pages.
  explicit FlatTable(std::size_t expected) {
    constexpr std::size_t kFewShards = 8;
    const std::size_t pages = expected * sizeof(Slot) / kHugePage;
    if (pages < kFewShards) return;
    shards_.resize(std::clamp(std::bit_floor(pages / 4), kFewShards, kShards));
    for (Shard& shard : shards_) resize(shard, expected / shards_.size());
  }

  std::size_t size() const { return size_; }

  void prefetch(const Key& key) const {
    if (size_ == 0) return;
    const std::uint64_t hash = hasher_(key);
    const Shard& shard = shards_[hash & (shards_.size() - 1)];
    if (shard.used == 0) return;
    // Most runs end within three slots.
    const auto home = std::bit_cast<std::uintptr_t>(&shard.slots[shard.home_of(hash)]);
    for (std::uintptr_t line = home; line < home + 2 * sizeof(Slot) + kLine; line += kLine)
      __builtin_prefetch(std::bit_cast<const void*>(line));
    asm volatile("");  // or g++ sees no effect, and drops the call
  }

  // Null if there is none. It is good until the next change.
  const Value* find(const Key& key) const {
    if (size_ == 0) return nullptr;
    const std::uint64_t hash = hasher_(key);
    const Shard& shard = shards_[hash & (shards_.size() - 1)];
    if (shard.used == 0) return nullptr;
    const Slot& slot = shard.slots[shard.place_of(key, hash)];
    return slot.is_vacant() ? nullptr : &slot.value;
  }
  Value get(const Key& key) const {
    const Value* found = find(key);
    return found != nullptr ? *found : Value{};
  }

  // `change` is given the key's value, which may be vacant before or after. It must not use the table.
  void update(const Key& key, const auto& change) {
    const std::uint64_t hash = hasher_(key);
    if (shards_.empty()) shards_.resize(kShards);
    Shard& shard = shards_[hash & (shards_.size() - 1)];
    if (5 * (shard.used + 1) > 4 * shard.slots.size()) resize(shard);
    const std::size_t index = shard.place_of(key, hash);
    Slot& slot = shard.slots[index];
    const bool was_vacant = slot.is_vacant();
    slot.key = key;
    change(slot.value);
    if (slot.is_vacant() == was_vacant) return;
    was_vacant ? ++size_ : --size_;
    was_vacant ? ++shard.used : --shard.used;
    if (was_vacant) return;
    close_gap(shard, index);
    if (shard.slots.size() > kSlotsKept && 8 * shard.used < shard.slots.size()) resize(shard);
  }
  void set(const Key& key, Value value) {
    update(key, [&](Value& kept) { kept = std::move(value); });
  }
  void erase(const Key& key) {
    if (find(key) != nullptr) set(key, {});
  }

  // It keeps its memory.
  void clear() {
    for (Shard& shard : shards_) {
      for (Slot& slot : shard.slots) slot.value = {};
      shard.used = size_ = 0;
    }
  }

  // With each key and its value.
  void for_each(const auto& visit) const {
    for (const Shard& shard : shards_) {
      for (const Slot& slot : shard.slots) {
        if (!slot.is_vacant()) visit(slot.key, slot.value);
      }
    }
  }

 private:
  struct Slot {
    Key key{};
    Value value{};

    bool is_vacant() const {
      if constexpr (requires(Value container) { container.clear(); }) {
        return value.empty();
      } else {
        return value == Value{};
      }
    }
  };
  struct Shard {
    std::vector<Slot> slots;  // at least one is vacant, unless there are none
    std::size_t used = 0;

    std::size_t home_of(std::uint64_t hash) const { return (hash >> 32) * slots.size() >> 32; }
    std::size_t after(std::size_t index) const { return index + 1 == slots.size() ? 0 : index + 1; }
    // Its slot, or the vacant one that it would take.
    std::size_t place_of(const Key& key, std::uint64_t hash) const {
      std::size_t index = home_of(hash);
      while (!slots[index].is_vacant() && std::memcmp(&slots[index].key, &key, sizeof key) != 0)
        index = after(index);
      return index;
    }
  };

  static constexpr std::size_t kShards = 256;
  static constexpr std::size_t kSlotsKept = 64;  // by a shard, however empty
  static constexpr std::size_t kLine = 64;

  // To five eighths full.
  void resize(Shard& shard, std::size_t more = 0) {
    std::vector<Slot> slots;
    reserve_large(slots, 8 * (shard.used + more) / 5 + 2);
    slots.resize(slots.capacity());
    for (Slot& slot : std::exchange(shard.slots, std::move(slots))) {
      if (!slot.is_vacant()) shard.slots[shard.place_of(slot.key, hasher_(slot.key))] = std::move(slot);
    }
  }

  // Moves up the entries that a lookup could no longer reach.
  void close_gap(Shard& shard, std::size_t gap) {
    for (std::size_t index = shard.after(gap); !shard.slots[index].is_vacant(); index = shard.after(index)) {
      const std::size_t home = shard.home_of(hasher_(shard.slots[index].key));
      const bool is_reached = gap < index ? gap < home && home <= index : gap < home || home <= index;
      if (!is_reached) std::swap(shard.slots[std::exchange(gap, index)], shard.slots[index]);
    }
  }

  Hasher hasher_;
  std::vector<Shard> shards_;
  std::size_t size_ = 0;
};

}  // namespace larkspur
