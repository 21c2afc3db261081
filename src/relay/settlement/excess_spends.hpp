// Checked spends that were declined for their payer's limits, kept outside the pool in case a rival exists.
//
// A pool takes what comes first, so a payer that races other nonces to every node can make all of them
// decline both halves of a double spend. Here nothing depends on who came first: a payer's lowest nonces are
// kept, and push out higher ones. So all nodes come to keep the same, and the halves meet, unless the payer
// has more than its share of spends *below* them. The chain would have to get past all those first.
//
// One double spend of a payer is all that is promised. Once the pool has one, it stands here in place of all
// the payer's other spends, as a proof that needs nothing else.
//
// It holds 16,384 exhibits. When it is full, the payer that has most loses its highest nonce.
#pragma once

#include <map>
#include <set>

#include "relay/settlement/commitments.hpp"

namespace larkspur {

class ExcessSpends {
 public:
  struct Exhibit {
    Transaction spend;
    std::optional<Transaction> rival;  // if it is a proof
  };
  // An exhibit's place, which another takes once it has gone.
  using Slot = std::uint32_t;

  explicit ExcessSpends(std::size_t most = 16'384) : most_(most) {}

  bool empty() const { return payers_.empty(); }
  std::size_t count() const { return slots_.size() - free_.size(); }
  bool knows(const PublicKey& payer) const { return payers_.contains(payer); }
  bool has_proof(const PublicKey& payer) const;
  // The lone spend of this nonce.
  std::optional<Slot> find(const Terms& terms) const;
  const std::optional<Exhibit>& operator[](Slot slot) const { return slots_[slot]; }
  // Whether a lone spend would be kept, so that one that wouldn't costs no signature check.
  bool has_room_for(const Terms& terms) const;

  std::optional<Slot> keep(Exhibit exhibit);
  void erase(Slot slot);
  void erase_if(const std::function<bool(const Exhibit&)>& gone);

  // Every payer's lowest nonce, then every payer's next, and so on.
  std::vector<Slot> by_urgency() const;

 private:
  using Nonces = std::map<std::uint64_t, Slot>;

  // What is to go if the store is full: nothing, if that is the newcomer itself.
  std::optional<Slot> weakest(const Terms& newcomer) const;

  std::size_t most_;
  std::vector<std::optional<Exhibit>> slots_;
  std::vector<Slot> free_;
  std::map<PublicKey, Nonces> payers_;
  std::set<std::pair<std::size_t, PublicKey>> by_count_;
};

}  // namespace larkspur
