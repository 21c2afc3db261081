// The ids that expired most recently, with their fates, so that the API can say what became of them.
//
// A ring of eight bytes each, 1 MiB when full, searched from end to end: only a wallet's question reads it.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "larkspur/pool.hpp"

namespace larkspur::store {

class ExpiredIds {
 public:
  static constexpr std::size_t kCapacity = 131'072;

  void add(Fingerprint id, Fate fate) {
    if (ids_.size() == kCapacity) ids_.pop_front();
    ids_.push_back(id.low << kFateBits | static_cast<std::uint64_t>(fate));
  }

  // An id may have been added more than once. A confirmation outranks all else, and any fate outranks none.
  std::optional<Fate> find(Fingerprint id) const {
    std::optional<Fate> found;
    for (const std::uint64_t entry : ids_) {
      const std::uint64_t rest = entry ^ id.low << kFateBits;
      if (rest >> kFateBits != 0) continue;
      const auto fate = static_cast<Fate>(rest);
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
      if (forgotten.contains(open)) entry = open;
    }
  }

 private:
  static constexpr unsigned kFateBits = 2;

  std::deque<std::uint64_t> ids_;
};

}  // namespace larkspur::store
