// Spends that peers have shown and that the pool did not take, kept because each may be a payment's rival.
//
// The pool turns away a spend that its payer can't afford, and one that our clock calls expired or too far
// ahead. The chain may still confirm it: the payer may get the money, and our clock may be a little off. So
// its nonce is in doubt until `kMinutesRivalsLinger` after its expiry, or until the pool takes that spend.
//
// A spend takes 80 bytes here. Beyond `kMostOfOnePayer` or `kMost`, a payer's further spends are merged into
// one range of nonces, which lasts as long as the last of them. That casts more doubt, and never less.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "chain/account.hpp"
#include "larkspur/pool.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

// The lowest nonce of the range from `next_nonce` on, or `UINT64_MAX`.
inline std::uint64_t first_nonce_in(const DroppedRange& range, std::uint64_t next_nonce) {
  return range.highest >= next_nonce ? std::max(range.lowest, next_nonce) : UINT64_MAX;
}

class HeardSpends {
 public:
  static constexpr std::size_t kMostOfOnePayer = 4096;
  static constexpr std::size_t kMost = 131'072;

  explicit HeardSpends(std::uint64_t salt) : payers_(0, SaltedHasher{salt}) {}

  // Whether adding it would change nothing.
  bool has(const Header& spend) const;
  // Whether its nonce surely has a spend that is neither of these two. A range may be either.
  bool has_rival_to(const Header& spend, const TxId& besides) const;
  void add(const Header& spend);
  // The pool has taken it. Returns whether it was here.
  bool remove(const Header& spend);
  // Forgets what no longer counts in this minute, and returns the payers that this concerns.
  std::vector<PublicKey> expire(Minute minute);

  // The payer's lowest nonce in doubt, from `next_nonce` on. `UINT64_MAX` if there is none.
  std::uint64_t first_in_doubt(const PublicKey& payer, std::uint64_t next_nonce) const;

 private:
  using Key = std::pair<std::uint64_t, Fingerprint>;  // a nonce and an id
  struct Payer {
    std::map<Key, Minute> expiries;
    std::optional<DroppedRange> merged;
  };

  static Key key_of(const Header& spend) { return {spend.conflict_key, spend.id.fingerprint()}; }

  boost::unordered_flat_map<PublicKey, Payer, SaltedHasher> payers_;
  std::size_t count_ = 0;  // of those that are not merged
};

}  // namespace larkspur
