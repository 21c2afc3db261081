// The confirmed ids that the pool does not have as settled, each with the height of its block.
//
// Every transaction from anybody is looked up here, so there is one table, however many blocks are kept. An
// id takes 30 to 60 bytes. Forgetting is a pass over the table.
#pragma once

#include "store/ledger/ledger_files.hpp"

namespace larkspur::store {

class Strays {
 public:
  std::size_t size() const { return heights_.size(); }
  // 0 if it is no stray.
  std::uint64_t height_of(Fingerprint id) const;

  // The first height stands.
  void add(Fingerprint id, std::uint64_t height) { heights_.insert(id, height); }
  // Returns its height, or 0.
  std::uint64_t erase(Fingerprint id);
  // These return what they forgot: all up to this height,
  std::vector<Fingerprint> forget_through(std::uint64_t height) { return forget_between(0, height); }
  // all above it,
  std::vector<Fingerprint> forget_above(std::uint64_t height) {
    return forget_between(height + 1, kMaxHeight);
  }
  // or the oldest blocks' ids until this many are left.
  std::vector<Fingerprint> forget_beyond(std::size_t most);

 private:
  std::vector<Fingerprint> forget_between(std::uint64_t lowest, std::uint64_t highest);

  ShardedMap<Fingerprint, std::uint64_t, FreshHasher> heights_;
};

}  // namespace larkspur::store
