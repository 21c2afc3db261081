// Which transactions the pool has dropped to save disk, so that it refuses those and no others.
//
// The disk keeps only each sender's `DroppedRange`. A range also includes payments that the pool never had.
// Refusing those would keep a sale from the chain, while a shop's node that was away calls it covered.
//
// This keeps a salted hash of each id until it expires, in about 10 bytes of memory. Beyond `kMost`, and for
// what was dropped before a restart, it can only say "maybe". The range alone then decides.
#pragma once

#include <sodium.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "larkspur/transaction.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::store {

class DroppedIds {
 public:
  static constexpr std::size_t kMost = std::size_t{1} << 22;

  DroppedIds() { randombytes_buf(&salt_, sizeof salt_); }

  void add(const Header& header) {
    if (count_ == kMost) return add_unknown(header.expiry);
    if (by_expiry_[header.expiry].insert(hash(header)).second) ++count_;
  }
  // Something was dropped that expires in this minute or earlier.
  void add_unknown(Minute expiry) { unknown_through_ = std::max(unknown_through_, expiry); }

  void expire(Minute minute) {
    for (; !by_expiry_.empty() && by_expiry_.begin()->first <= minute; by_expiry_.erase(by_expiry_.begin()))
      count_ -= by_expiry_.begin()->second.size();
  }

  bool may_have(const Header& header) const {
    const auto found = by_expiry_.find(header.expiry);
    return header.expiry <= unknown_through_ ||
           (found != by_expiry_.end() && found->second.contains(hash(header)));
  }

 private:
  std::uint32_t hash(const Header& header) const {
    return static_cast<std::uint32_t>(salted_hash(header.id.fingerprint(), salt_));
  }

  std::uint64_t salt_ = 0;
  std::map<Minute, boost::unordered_flat_set<std::uint32_t>> by_expiry_;
  std::size_t count_ = 0;
  Minute unknown_through_ = 0;
};

}  // namespace larkspur::store
