// Fills one block for a maker: its unsettled pledges, the oldest first, and then what pays best.
//
// A marked payment takes the place of any rival, and whatever else goes in is marked. Each comes after its
// sender's earlier ones, is funded, and has not expired by the block's time. No clock of the node keeps a
// pledge out.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "relay/containers/salted_hash.hpp"
#include "relay/pledges/spendable.hpp"

namespace larkspur {

class Drafter {
 public:
  Drafter(const Spendable& spendable, Marks& marks, std::chrono::sys_seconds time, std::size_t max_bytes,
          std::uint64_t salt);

  BlockDraft fill(Time now) &&;

 private:
  struct Run {
    PolicyData account{};  // after what the block has so far
    bool stuck = false;
  };

  // Takes the sender's payments up to this one, as far as it can. Returns false if there was no room for one.
  bool take_through(const Transaction& last);
  std::optional<Transaction> unmarked_for(const Slot& slot, const Transaction& last) const;

  const Spendable& spendable_;
  Marks& marks_;
  std::chrono::sys_seconds time_;
  std::size_t max_bytes_;
  std::size_t room_;
  boost::unordered_flat_map<Sender, Run, SaltedHasher> runs_;
  boost::unordered_flat_set<Fingerprint, SaltedHasher> taken_;
  BlockDraft draft_;
};

}  // namespace larkspur
