// The ids that expired most recently, with their fates, so that the API can say what became of them.
//
// A ring of eight bytes each, 1 MiB when full, searched from end to end: only a wallet's question or a gap
// reads it.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "larkspur/ledger.hpp"
#include "larkspur/pool.hpp"

namespace larkspur::store {

class ExpiredIds {
 public:
  static constexpr std::size_t kCapacity = 131'072;

  void add(Fingerprint id, Fate fate, bool delivered = true) {
    if (ids_.size() == kCapacity) ids_.pop_front();
    ids_.push_back(id.low << kFateBits | (delivered ? kDelivered : 0) | static_cast<std::uint64_t>(fate));
  }

  // An id may have been added more than once. A confirmation outranks all else, and any fate outranks none.
  std::optional<Fate> find(Fingerprint id) const {
    std::optional<Fate> found;
    for (const std::uint64_t entry : ids_) {
      const std::uint64_t rest = entry ^ id.low << kFateBits;
      if (rest >> kFateBits != 0) continue;
      const auto fate = static_cast<Fate>(rest & ~kDelivered);
      if (fate == Fate::kConfirmed) return fate;
      if (found != Fate::kReplaced) found = fate;
    }
    return found;
  }

  void forget_fates(std::span<const Fingerprint> ids) {
    boost::unordered_flat_set<std::uint64_t> forgotten;
    for (const Fingerprint id : ids) forgotten.insert(id.low << kFateBits);
    for (std::uint64_t& entry : ids_) {
      const std::uint64_t open = entry >> kFateBits << kFateBits;
      if (forgotten.contains(open)) entry = open | (entry & kDelivered);
    }
  }

  void remove_delivered(std::vector<MissedPayment>& missed) const {
    const auto key_of = [](const MissedPayment& each) { return each.id.fingerprint().low << kFateBits; };
    boost::unordered_flat_set<std::uint64_t> unknown;
    for (const MissedPayment& each : missed) unknown.insert(key_of(each));
    for (const std::uint64_t entry : ids_) {
      if ((entry & kDelivered) != 0) unknown.erase(entry >> kFateBits << kFateBits);
    }
    std::erase_if(missed, [&](const MissedPayment& each) { return !unknown.contains(key_of(each)); });
  }

 private:
  static constexpr unsigned kFateBits = 3;  // a fate, and `kDelivered`
  static constexpr std::uint64_t kDelivered = 4;

  std::deque<std::uint64_t> ids_;
};

}  // namespace larkspur::store
