// The ids that expired most recently, with their fates, so that the API can say what became of those that
// have no record. The lack of a fate proves nothing after a restart or a rollback, since the ledger may have
// lost or undone its note of it. Nor does it after an incomplete snapshot. Such an id is *doubtful*, and
// nothing is said of it.
//
// A ring of eight bytes each, 1 MiB when full, searched from end to end: only a wallet's question
// reads it. They are a salted hash. A sender could grind two ids to agree in that many bits of their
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
  // So long after its expiry, the ledger still has any block that settled a payment.
  static constexpr Minute kMinutesUntilOld = 10;
  static constexpr std::uint64_t kFate = 3;  // bits of an entry

  ExpiredIds() { randombytes_buf(&salt_, sizeof salt_); }

  void add(Fingerprint id, Fate fate) {
    if (ids_.size() == kCapacity) ids_.pop_front();
    ids_.push_back(key_of(id) | static_cast<std::uint64_t>(fate));
  }

  // A block may have settled it that the pool knows nothing of, so it must not be called merely expired.
  void add_doubtful(Fingerprint id) {
    add(id, Fate::kOpen);
    ids_.back() |= kDoubtful;
  }

  // `hidden` is its fate in the pool's index, if that still has it. An id may have been added more than
  // once. A confirmation outranks all else, then a replacement, and then a doubt.
  std::optional<Fate> find(Fingerprint id, std::optional<Fate> hidden = std::nullopt,
                           bool doubtful = false) const {
    const std::uint64_t key = key_of(id);
    std::optional<Fate> found = hidden;
    for (const std::uint64_t entry : ids_) {
      const std::uint64_t rest = entry ^ key;
      if (rest >> kFateBits != 0) continue;
      const auto fate = static_cast<Fate>(rest & kFate);
      doubtful |= (rest & kDoubtful) != 0;
      if (!found || !is_settled(*found) || fate == Fate::kConfirmed) found = fate;
    }
    return doubtful && !is_settled(*found) ? std::nullopt : found;
  }

  // Those of these that it has become doubtful, and lose those bits.
  void doubt(std::span<const Fingerprint> ids, std::uint64_t lost = 0) {
    boost::unordered_flat_set<std::uint64_t> keys;
    for (const Fingerprint id : ids) keys.insert(key_of(id));
    for (std::uint64_t& entry : ids_) {
      if (keys.contains(entry >> kFateBits << kFateBits)) entry = (entry & ~lost) | kDoubtful;
    }
  }

  void forget_fates() {
    for (std::uint64_t& entry : ids_) {
      if (is_settled(static_cast<Fate>(entry & kFate))) entry = (entry & ~kFate) | kDoubtful;
    }
  }

  void doubt_all() {
    for (std::uint64_t& entry : ids_) entry |= kDoubtful;
  }

  // What an earlier run deleted is added with its header, which is kept until `take_unsettled`.
  void add_recovered(const Header& header) {
    add(header.id.fingerprint(), Fate::kOpen);
    if (recovered_.size() == kCapacity) recovered_.pop_front();
    recovered_.push_back(header);
  }
  std::vector<Header> take_unsettled() {
    boost::unordered_flat_set<std::uint64_t> settled;
    for (const std::uint64_t entry : ids_) {
      if (is_settled(static_cast<Fate>(entry & kFate))) settled.insert(entry >> kFateBits << kFateBits);
    }
    std::vector<Header> headers;
    for (const Header& header : std::exchange(recovered_, {})) {
      if (!settled.contains(key_of(header.id.fingerprint()))) headers.push_back(header);
    }
    return headers;
  }

  // Of these, it confirms those that it has. It adds none.
  void confirm(std::span<const Fingerprint> ids) {
    if (ids.empty()) return;
    boost::unordered_flat_map<std::uint64_t, std::uint64_t*> by_key(ids_.size());
    for (std::uint64_t& entry : ids_) by_key[entry >> kFateBits << kFateBits] = &entry;
    for (const Fingerprint id : ids) {
      if (const auto found = by_key.find(key_of(id)); found != by_key.end())
        *found->second = found->first | static_cast<std::uint64_t>(Fate::kConfirmed);
    }
  }

 private:
  static constexpr unsigned kFateBits = 3;  // a fate, and `kDoubtful`
  static constexpr std::uint64_t kDoubtful = 4;

  std::uint64_t key_of(Fingerprint id) const { return salted_hash(id, salt_) << kFateBits; }

  std::uint64_t salt_ = 0;
  std::deque<std::uint64_t> ids_;
  std::deque<Header> recovered_;
};

}  // namespace larkspur::store
