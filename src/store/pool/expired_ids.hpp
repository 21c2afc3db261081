// The ids that expired most recently, with their fates, so that the API can say what became of those that
// have no record.
//
// A ring of eight bytes each, 1 MiB when full, searched from end to end: only a wallet's question or a gap
// reads it. The bytes are a salted hash. A sender could grind two ids to agree in that many bits of their
// own, and the one that expired would then pass for the one that was confirmed.
#pragma once

#include <sodium.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <utility>

#include "larkspur/ledger.hpp"
#include "larkspur/pool.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur::store {

class ExpiredIds {
 public:
  static constexpr std::size_t kCapacity = 131'072;
  // So long after its expiry, a delivered payment is still known to the shops' events, if it paid one.
  static constexpr Minute kMinutesFollowed = 120;
  // So long after its expiry, the ledger still has any block that settled a payment.
  static constexpr Minute kMinutesUntilOld = 10;

  ExpiredIds() { randombytes_buf(&salt_, sizeof salt_); }

  void add(Fingerprint id, Fate fate, bool delivered = true) {
    if (ids_.size() == kCapacity) ids_.pop_front();
    ids_.push_back(key_of(id) | (delivered ? kDelivered : 0) | static_cast<std::uint64_t>(fate));
  }

  // A block may have settled it that the pool knows nothing of, so it must not be called merely expired.
  void add_doubtful(Fingerprint id, bool delivered) {
    add(id, Fate::kOpen, delivered);
    ids_.back() |= kDoubtful;
  }

  // `hidden` is its fate in the pool's index, if that still has it. An id may have been added more than
  // once. A confirmation outranks all else, then a replacement, and then a doubt.
  std::optional<Fate> find(Fingerprint id, std::optional<Fate> hidden = std::nullopt) const {
    const std::uint64_t key = key_of(id);
    std::optional<Fate> found = hidden;
    bool doubtful = false;
    for (const std::uint64_t entry : ids_) {
      const std::uint64_t rest = entry ^ key;
      if (rest >> kFateBits != 0) continue;
      const auto fate = static_cast<Fate>(rest & ~(kDelivered | kDoubtful));
      doubtful |= (rest & kDoubtful) != 0;
      if (!found || !is_settled(*found) || fate == Fate::kConfirmed) found = fate;
    }
    return doubtful && !is_settled(*found) ? std::nullopt : found;
  }

  void erase(std::span<const Fingerprint> ids) {
    const auto keys = keys_of(ids);
    std::erase_if(ids_, [&](std::uint64_t entry) { return keys.contains(entry >> kFateBits << kFateBits); });
  }

  // An older block than the dropped one may have settled them too, so they are doubtful.
  void forget_fates(std::span<const Fingerprint> ids) {
    const auto forgotten = keys_of(ids);
    for (std::uint64_t& entry : ids_) {
      const std::uint64_t open = entry >> kFateBits << kFateBits;
      if (forgotten.contains(open)) entry = open | (entry & kDelivered) | kDoubtful;
    }
  }

  // Of these, it confirms those that it has. It adds none.
  void confirm(std::span<const Fingerprint> ids) {
    boost::unordered_flat_map<std::uint64_t, std::uint64_t*> by_key(ids_.size());
    for (std::uint64_t& entry : ids_) by_key[entry >> kFateBits << kFateBits] = &entry;
    for (const Fingerprint id : ids) {
      if (const auto found = by_key.find(key_of(id)); found != by_key.end())
        *found->second =
            found->first | (*found->second & kDelivered) | static_cast<std::uint64_t>(Fate::kConfirmed);
    }
  }

  void remove_delivered(std::vector<MissedPayment>& missed) const {
    boost::unordered_flat_set<std::uint64_t> unknown;
    for (const MissedPayment& each : missed) unknown.insert(key_of(each.id.fingerprint()));
    for (const std::uint64_t entry : ids_) {
      if ((entry & kDelivered) != 0) unknown.erase(entry >> kFateBits << kFateBits);
    }
    std::erase_if(
        missed, [&](const MissedPayment& each) { return !unknown.contains(key_of(each.id.fingerprint())); });
  }

 private:
  static constexpr unsigned kFateBits = 4;  // a fate, `kDelivered` and `kDoubtful`
  static constexpr std::uint64_t kDelivered = 4;
  static constexpr std::uint64_t kDoubtful = 8;

  std::uint64_t key_of(Fingerprint id) const { return salted_hash(id, salt_) << kFateBits; }
  boost::unordered_flat_set<std::uint64_t> keys_of(std::span<const Fingerprint> ids) const {
    boost::unordered_flat_set<std::uint64_t> keys;
    for (const Fingerprint id : ids) keys.insert(key_of(id));
    return keys;
  }

  std::uint64_t salt_ = 0;
  std::deque<std::uint64_t> ids_;
};

}  // namespace larkspur::store
