// What each payer stands to spend, over some set of unsettled transactions: the pool's, or the outbox's.
//
// The chain takes one spend of a nonce at most, so a nonce costs its dearest spend, while all take up bytes.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "relay/containers/salted_hash.hpp"
#include "tx/transaction.hpp"

namespace larkspur {

// Wide enough for any sum of amounts.
__extension__ using Coins = unsigned __int128;

// What a transaction asks of its payer's account.
struct Terms {
  PublicKey payer{};
  std::uint64_t nonce = 0;
  std::uint64_t cost = 0;  // amount plus fee
  std::uint32_t size = 0;

  // Of bytes that are at least `layout::kMinSize` long.
  static Terms of(const RawTx& raw);
};

struct Exposure {
  Coins cost = 0;
  std::size_t bytes = 0;
  std::size_t double_spends = 0;

  Exposure& operator+=(const Exposure& other) {
    *this = {cost + other.cost, bytes + other.bytes, double_spends + other.double_spends};
    return *this;
  }
};

class Commitments {
 public:
  struct Spend {
    std::uint64_t cost;
    std::uint64_t handle;  // the owner's name for it
    std::uint32_t size;
  };
  using Spends = std::multimap<std::uint64_t, Spend>;  // by nonce

  explicit Commitments(std::uint64_t salt) : payers_(0, SaltedHasher{salt}) {}

  void add(const Terms& terms, std::uint64_t handle);
  // Does nothing if there is no such spend.
  void remove(const PublicKey& payer, std::uint64_t nonce, std::uint64_t handle);
  // Calls `gone(handle)` for every spend, and removes those for which it is true.
  void remove_if(const std::function<bool(std::uint64_t)>& gone);

  Exposure exposure(const PublicKey& payer) const;
  const Spends& spends(const PublicKey& payer) const;

 private:
  struct Payer {
    Exposure exposure;
    Spends spends;

    std::uint64_t dearest(std::uint64_t nonce) const;
    Spends::iterator erase(Spends::iterator spend);
  };

  boost::unordered_flat_map<PublicKey, Payer, SaltedHasher> payers_;
};

}  // namespace larkspur
