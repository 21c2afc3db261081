// The latest transactions that were declined for their payer's limits, in case a rival follows.
//
// Every node is to learn of a double spend, even one whose pool had room for neither half. So a payer's first
// double spend gets in as a pair, whatever its limits. This holds 1,024 bodies, which may be forged; only one
// that has been checked may take the place of another.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/containers/fifo.hpp"
#include "relay/settlement/commitments.hpp"

namespace larkspur {

class LoneSpends {
 public:
  explicit LoneSpends(std::uint64_t salt) : bodies_(0, SaltedHasher{salt}) {}

  // The other spend of its nonce, if one is kept.
  std::optional<RawTx> rival(const RawTx& raw) const {
    const auto kept = bodies_.find(key_of(raw));
    if (kept == bodies_.end() || kept->second.id() == raw.id()) return std::nullopt;
    return kept->second;
  }
  // In place of any rival.
  void keep(const RawTx& raw) {
    if (!bodies_.insert_or_assign(key_of(raw), raw).second) return;
    order_.push(key_of(raw));
    if (order_.size() > kMostKept) bodies_.erase(*order_.pop());
  }

 private:
  static constexpr std::size_t kMostKept = 1024;

  struct Key {
    PublicKey payer;
    std::uint64_t nonce;
    bool operator==(const Key&) const = default;
  };
  static Key key_of(const RawTx& raw) {
    const Terms terms = Terms::of(raw);
    return {terms.payer, terms.nonce};
  }

  boost::unordered_flat_map<Key, RawTx, SaltedHasher> bodies_;
  Fifo<Key> order_;
};

}  // namespace larkspur
