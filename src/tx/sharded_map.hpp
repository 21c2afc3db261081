// A hash map that never pauses for long, however large it grows.
//
// An ordinary one moves all its entries when it is full, which takes a good part of a second for a million.
// This one is cut into shards that each grow by themselves. A small map has only one, and costs no more than
// an ordinary one. The hash must be keyed, or strangers could aim all their keys at one shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <utility>
#include <vector>

namespace larkspur {

template <typename Key, typename Value, typename Hasher, typename Equal = std::equal_to<Key>>
class ShardedMap {
 public:
  using Shard = boost::unordered_flat_map<Key, Value, Hasher, Equal>;
  static constexpr std::size_t kShards = 256;
  static constexpr std::size_t kMostInOneShard = 8192;  // before it is cut up

  explicit ShardedMap(Hasher hasher = {}) : hasher_(hasher), shards_(1) {
    shards_.front() = Shard(0, hasher);
  }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  // For a pass over all entries, which may be made a shard at a time. If the map is cut up meanwhile, a pass
  // that goes on from the same index may see an entry twice, but misses none.
  std::span<const Shard> shards() const { return shards_; }

  // Null if there is none. Pointers and references last until the next insertion.
  const Value* find(const Key& key) const { return find_like(key); }
  // By anything that `Hasher` and `Equal` take in place of a key.
  const Value* find_like(const auto& key) const {
    const Shard& shard = shards_[index_of(key)];
    const auto found = empty() ? shard.end() : shard.find(key);
    return found == shard.end() ? nullptr : &found->second;
  }
  Value* find(const Key& key) { return const_cast<Value*>(std::as_const(*this).find(key)); }

  // Returns the key's value, which is this one unless it had one already.
  Value& insert(const Key& key, Value value) {
    if (shards_.size() == 1 && size_ >= kMostInOneShard) cut_up();
    const auto [place, is_new] = shards_[index_of(key)].try_emplace(key, std::move(value));
    size_ += is_new ? 1 : 0;
    return place->second;
  }
  void erase(const Key& key) { size_ -= shards_[index_of(key)].erase(key); }
  // Frees the memory too.
  void clear() { *this = ShardedMap(hasher_); }
  void shrink_shard(std::size_t index) { shards_[index].rehash(0); }

 private:
  // A shard itself goes by the hash's lowest byte and its highest bits.
  std::size_t index_of(const auto& key) const {
    return shards_.size() == 1 ? 0 : (hasher_(key) >> 8) % kShards;
  }

  void cut_up() {
    Shard whole = std::move(shards_.front());
    for (shards_.clear(); shards_.size() < kShards;) shards_.emplace_back(0, hasher_);
    for (auto& [key, value] : whole) shards_[index_of(key)].emplace(key, std::move(value));
  }

  Hasher hasher_;
  std::vector<Shard> shards_;
  std::size_t size_ = 0;
};

}  // namespace larkspur
