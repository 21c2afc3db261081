// The latest transactions that were declined for their payer's limits, in case a rival follows.
//
// Every node is to learn of a double spend, even one whose pool had room for neither half. So a payer's first
// double spend gets in as a pair, whatever its limits. This holds 1,024 bodies, none of them checked yet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/commitments.hpp"
#include "relay/fifo.hpp"

namespace larkspur {

class LoneSpends {
 public:
  explicit LoneSpends(std::uint64_t salt) : bodies_(0, SaltedHasher{salt}) {}

  // Keeps it, and gives the other spend of its nonce that was kept until now.
  std::optional<RawTx> exchange(const RawTx& raw) {
    const Terms terms = Terms::of(raw);
    const Key key{terms.payer, terms.nonce};
    const auto [kept, added] = bodies_.emplace(key, raw);
    if (!added)
      return kept->second.id() == raw.id() ? std::nullopt : std::optional(std::exchange(kept->second, raw));
    order_.push(key);
    if (order_.size() > kMostKept) bodies_.erase(*order_.pop());
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kMostKept = 1024;

  struct Key {
    PublicKey payer;
    std::uint64_t nonce;
    bool operator==(const Key&) const = default;
  };

  boost::unordered_flat_map<Key, RawTx, SaltedHasher> bodies_;
  Fifo<Key> order_;
};

}  // namespace larkspur
