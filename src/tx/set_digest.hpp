// A hash of a set of transactions, which can be kept up to date as they come and go.
//
// It has no salt, so it must resist whoever makes transactions to order. An XOR or a sum of ids would not:
// among any 129 fingerprints, some XOR to zero. So each id is stretched to 4,096 bits by ChaCha20, and those
// are added up in 128 lanes. That is Bellare and Micciancio's LtHash. To find two sets with one sum is to
// find a very short vector in a lattice. journal/digests.md has the estimate.
#pragma once

#include <sodium.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>
#include <span>
#include <vector>

#include "larkspur/tx_id.hpp"

namespace larkspur {

class SetDigest {
 public:
  std::size_t count() const { return count_; }
  // What a peer is told. Nobody who lacks the salt can make two sums agree in this.
  std::uint64_t hash(std::uint64_t salt) const {
    return XXH3_64bits_withSeed(sums_.data(), std::span(sums_).size_bytes(), salt);
  }

  // `sign` is 1 to add a transaction, and -1 to take it out again.
  void change(Fingerprint id, int sign) {
    std::array<std::uint8_t, crypto_stream_chacha20_KEYBYTES> key{};
    std::memcpy(key.data(), &id, sizeof id);
    const std::array<std::uint8_t, 8> zeros{};
    std::array<std::uint32_t, kLanes> lanes{};
    crypto_stream_chacha20(reinterpret_cast<std::uint8_t*>(lanes.data()), sizeof lanes, zeros.data(),
                           key.data());
    sums_.resize(kLanes);
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      sums_[lane] += static_cast<std::uint32_t>(sign) * lanes[lane];
    count_ += static_cast<std::size_t>(sign);
  }

 private:
  static constexpr std::size_t kLanes = 128;

  std::size_t count_ = 0;
  std::vector<std::uint32_t> sums_;  // empty until it is first used
};

}  // namespace larkspur
