// Finds the entries that the pool had before their payee was followed.
//
// The pool's index knows one byte of each payee, which is enough to search for a few keys. A processor adds
// keys all the time, and reading every body for each would never end. So a search for many keys notes four
// bytes of each entry's payee, and later ones read only the bodies that match. Those searches rest between
// passes, so that they take about a tenth of the thread at most.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

class PoolSearch {
 public:
  // It reads the pool only from the first `step` on.
  PoolSearch(const Chain& chain, DurablePool& pool) : chain_(chain), pool_(pool) {}

  void want(const Recipient& key);
  // For every key, since the pool may have entries that no search has met.
  void want_all();
  // All that was wanted at some moment has been found once `done` reaches the `wanted` of then.
  std::uint64_t wanted() const { return wanted_; }
  std::uint64_t done() const { return done_; }
  bool idle() const { return done_ == wanted_; }
  // When its rest ends, or `kNever` if nothing waits for that.
  Time due() const { return idle() || pass_ ? kNever : rested_at_; }

  // Gives `found` some entries, which may pay anybody. Returns whether it can go on at once.
  bool step(Time now, const std::function<void(const RawTx&)>& found);

  // The block at `height` confirmed a payment with this expiry.
  void note_confirmed(Minute expiry, std::uint64_t height);
  // The highest such block whose payment has left the pool, so that no search can find it.
  std::uint64_t blind_through();

 private:
  struct Pass {
    std::optional<Recipient> only;
    boost::unordered_flat_set<std::uint32_t> tags;  // or else
    Position next = 0;
    Position end = 0;
    std::uint64_t serves = 0;  // as `done`
  };

  std::uint32_t tag_of(const Recipient& key) const { return static_cast<std::uint32_t>(hasher_(key)) | 1; }
  Position end_of_tags() const { return first_tagged_ + tags_.size(); }
  Pass next_pass(Time now);

  const Chain& chain_;
  DurablePool& pool_;
  FreshHasher hasher_;
  std::deque<Recipient> keys_;
  bool wants_all_ = false;
  std::uint64_t wanted_ = 0;
  std::uint64_t done_ = 0;
  std::optional<Pass> pass_;
  Time rested_at_ = kLongAgo;
  std::deque<std::uint32_t> tags_;  // by position; 0 for an entry that is gone
  Position first_tagged_ = 0;
  std::map<Minute, std::uint64_t> highest_confirming_;  // by expiry
  std::uint64_t blind_through_ = 0;
};

}  // namespace larkspur::store
