// What one payer stands to spend, over some set of its unsettled transactions: the pool's, or the outbox's.
//
// The chain takes one spend of a nonce at most, so a nonce costs its dearest spend, while all take up bytes.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "chain/account.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

// Wide enough for any sum of amounts.
__extension__ using Coins = unsigned __int128;

inline constexpr std::uint64_t kChainFeePerByte = 1;

// What a transaction asks of its payer's account.
struct Spend {
  std::uint64_t nonce = 0;
  std::uint64_t cost = 0;  // amount plus fee
  std::uint32_t size : 30 = 0;
  bool underpaid : 1 = false;  // by the chain's least fee
  bool settled : 1 = false;    // though the account has yet to move past it
  Minute expiry = 0;
  std::uint64_t fee = 0;
};

struct Terms : Spend {
  PublicKey payer{};

  static Terms of(const Header& header);
  static Terms of(const RawTx& raw) { return of(raw.header()); }
};

struct Exposure {
  Coins cost = 0;
  std::size_t bytes = 0;

  Exposure operator+(const Exposure& other) const { return {cost + other.cost, bytes + other.bytes}; }
  Exposure operator-(const Exposure& other) const { return {cost - other.cost, bytes - other.bytes}; }
  bool operator==(const Exposure&) const = default;
};

class SpendsByNonce {
 public:
  struct Entry {
    Spend spend;
    std::uint64_t handle = 0;             // the owner's name for it
    mutable Time covered_since = kNever;  // the owner's note, which nothing here reads
  };
  // By nonce. Most payers have one.
  using Entries =
      boost::container::flat_multimap<std::uint64_t, Entry, std::less<>,
                                      boost::container::small_vector<std::pair<std::uint64_t, Entry>, 1>>;

  // It moves the entries with higher nonces. The reference lasts until the next call.
  const Entry& add(const Spend& spend, std::uint64_t handle);

  const Entries& entries() const { return entries_; }
  Exposure total() const { return total_; }
  // Of one nonce.
  std::span<const Entries::value_type> of(std::uint64_t nonce) const;
  Exposure at(std::uint64_t nonce) const;
  // What this spend would add to the total.
  Exposure added_by(const Spend& spend) const;

 private:
  Entries entries_;
  Exposure total_;
};

}  // namespace larkspur
