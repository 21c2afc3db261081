// Which transactions the pool has dropped to save disk, so that readers are not shown those twice.
//
// The disk keeps each sender's `DroppedRange`. A range also includes payments that the pool never had, and
// readers should not miss those.
//
// This keeps a salted hash of each id until it expires, in about 10 bytes of memory. The rewrite that drops
// an entry puts 8 bytes on disk. Beyond either limit it can only say "maybe", and the range alone then
// decides.
#pragma once

#include <sodium.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <vector>

#include "larkspur/transaction.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::store {

// What a segment notes of the ids that were dropped from it.
struct DroppedIdNotes {
  struct Id {
    Minute expiry = 0;
    std::uint32_t hash = 0;
  };

  std::uint64_t salt = 0;
  std::uint64_t unknown_through = 0;  // the latest expiry of those that it leaves out
  std::vector<Id> ids;

  void add_unknown(std::uint64_t expiry) { unknown_through = std::max(unknown_through, expiry); }
};

class DroppedIds {
 public:
  static constexpr std::size_t kMost = std::size_t{1} << 22;
  static constexpr std::size_t kLeastLimit = std::size_t{1} << 16;

  // The notes take a quarter of what is set aside, or else half a MiB.
  explicit DroppedIds(std::size_t most_set_aside)
      : most_noted_(std::clamp(most_set_aside / 4 / sizeof(DroppedIdNotes::Id), kLeastLimit, kMost)) {
    randombytes_buf(&salt_, sizeof salt_);
  }

  // It adds what the disk should keep to `notes`.
  void add(const Header& header, DroppedIdNotes& notes) {
    notes.salt = salt_;
    const DroppedIdNotes::Id id{header.expiry, hash(header)};
    add(id) && count_ <= most_noted_ ? notes.ids.push_back(id) : notes.add_unknown(header.expiry);
  }
  // The first notes choose the salt.
  void recover(const DroppedIdNotes& notes, Minute expired_through) {
    if (count_ == 0 && !notes.ids.empty()) salt_ = notes.salt;
    add_unknown(static_cast<Minute>(notes.unknown_through));
    for (const DroppedIdNotes::Id& id : notes.ids) {
      if (id.expiry > expired_through) notes.salt == salt_ ? void(add(id)) : add_unknown(id.expiry);
    }
  }
  // Something was dropped that expires in this minute or earlier.
  void add_unknown(Minute expiry) { unknown_through_ = std::max(unknown_through_, expiry); }

  void expire(Minute minute) {
    for (; !by_expiry_.empty() && by_expiry_.begin()->first <= minute; by_expiry_.erase(by_expiry_.begin()))
      count_ -= by_expiry_.begin()->second.size();
  }

  // Through this expiry it can only say "maybe".
  Minute unknown_through() const { return unknown_through_; }
  bool may_have(const Header& header) const {
    const auto found = by_expiry_.find(header.expiry);
    return header.expiry <= unknown_through_ ||
           (found != by_expiry_.end() && found->second.contains(hash(header)));
  }

 private:
  bool add(DroppedIdNotes::Id id) {
    if (count_ == kMost) {
      add_unknown(id.expiry);
      return false;
    }
    if (by_expiry_[id.expiry].insert(id.hash).second) ++count_;
    return true;
  }
  std::uint32_t hash(const Header& header) const {
    return static_cast<std::uint32_t>(salted_hash(header.id.fingerprint(), salt_));
  }

  std::size_t most_noted_;
  std::uint64_t salt_ = 0;
  std::map<Minute, boost::unordered_flat_set<std::uint32_t>> by_expiry_;
  std::size_t count_ = 0;
  Minute unknown_through_ = 0;
};

}  // namespace larkspur::store
