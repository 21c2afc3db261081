// The confirmed ids that the pool does not have as settled, each with the height of its block.
//
// Every transaction from anybody is looked up here, so there is one table, however many blocks are kept. An
// id takes 30 to 60 bytes. Forgetting is a pass over the table. A snapshot may have put tens of millions
// there, so old ids go in steps, and count until they have gone.
#pragma once

#include <map>

#include "larkspur/tx_id.hpp"
#include "store/disk/fresh_hasher.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur::store {

class Strays {
 public:
  // A step looks at about this many ids, or at a 256th of them if that is more.
  static constexpr std::size_t kSweptAtOnce = 65'536;

  std::size_t size() const { return heights_.size(); }
  // The greatest height, or 0.
  std::uint64_t newest() const { return counts_.empty() ? 0 : counts_.rbegin()->first; }
  // 0 if it is no stray.
  std::uint64_t height_of(Fingerprint id) const;

  // The first height stands.
  void add(Fingerprint id, std::uint64_t height);
  // Returns its height, or 0.
  std::uint64_t erase(Fingerprint id);
  // Returns what it forgot.
  std::vector<Fingerprint> forget_above(std::uint64_t height);

  // These have `sweep` forget all up to this height,
  void forget_through(std::uint64_t height);
  // or the oldest blocks' ids until this many are left.
  void forget_beyond(std::size_t most);
  bool sweeping() const { return swept_through_ != 0; }
  // Takes a step.
  void sweep();

 private:
  ShardedMap<Fingerprint, std::uint64_t, FreshHasher> heights_;
  std::map<std::uint64_t, std::size_t> counts_;  // by height
  std::uint64_t swept_through_ = 0;              // a height
  std::size_t next_shard_ = 0;
};

}  // namespace larkspur::store
