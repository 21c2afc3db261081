// The pool's open entries summed up by expiry minute, and in more detail on demand: what two nodes compare to
// catch up.
//
// Expiry is part of the transaction, so all nodes group alike, and what was missed in one stretch of time
// mostly falls in a few minutes.
#pragma once

#include <boost/container/flat_map.hpp>

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/prefetch.hpp"

namespace larkspur {

class PoolSummary {
 public:
  explicit PoolSummary(const Pool& pool);

  // Starts again from what the pool holds.
  void recount();
  void added(Position position, Fingerprint id, Minute expiry);
  void removed(const PoolEntry& entry);
  void expire(Minute minute);
  void prefetch() const {
    if (!minutes_.empty()) prefetch_one(*minutes_.rbegin());
  }

  wire::Summary summary() const;
  // Empty digests of the acceptable minutes in which `theirs` holds something.
  wire::Digests blank_digests(const wire::Summary& theirs, ExpiryRange acceptable) const;
  // XORs our entries from `from` up to `to` into the digests, whose rows must be in order. Where both agree,
  // that leaves zero. Returns where to go on from.
  Position fold_into(wire::Digests& digests, std::uint64_t salt, Position from, Position to) const;
  // No entry of these digests' minutes lies before this.
  Position first_position(const wire::Digests& digests) const;

  // The bucket that an entry falls in, or null if it is settled or its minute has no row.
  static std::uint32_t* bucket(wire::Digests& digests, const PoolEntry& entry);

 private:
  struct Totals {
    std::uint32_t count = 0;
    std::uint64_t sum = 0;
    Position first = 0;
  };

  const Pool& pool_;
  boost::container::flat_map<Minute, Totals> minutes_;
};

}  // namespace larkspur
