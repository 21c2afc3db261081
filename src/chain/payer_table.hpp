// The payers that have unsettled spends, by key.
//
// Most payers come with one payment, and go with the next block. So a payer's memory is handed on to the
// next, and the table that leads to it is small enough to stay in the cache. It keeps as much memory as it
// has ever needed.
#pragma once

#include "chain/payer_spends.hpp"
#include "program/huge_pages.hpp"
#include "relay/containers/position_table.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class PayerTable {
 public:
  // From 0 up to `places`. A payer keeps its own until it is erased.
  using Place = std::uint32_t;
  struct Payer : PayerSpends {
    Payer(const PublicKey& its_key, Place its_place, PendingSpends nothing)
        : PayerSpends{std::move(nothing)}, key(its_key), place(its_place) {}

    PublicKey key;
    Place place;
  };

  explicit PayerTable(std::uint64_t salt) : hasher_{salt} {}

  bool empty() const { return by_key_.size() == 0; }
  Place places() const { return places_; }
  // These give null if there is none.
  Payer* at(Place place) const { return slot(place) ? &*slot(place) : nullptr; }
  Payer* find(const PublicKey& key) const {
    Payer* found = nullptr;
    by_key_.candidates(hash(key), [&](Place place) { found = at(place)->key == key ? at(place) : found; });
    return found;
  }

  // It has no such payer.
  Payer& insert(const PublicKey& key, PendingSpends nothing) {
    if (vacant_.empty()) {
      if (std::has_single_bit(places_ + 1)) reserve_large(slabs_.emplace_back(), places_ + 1);
      slabs_.back().emplace_back();
      vacant_.push_back(places_++);
    }
    const Place place = vacant_.back();
    vacant_.pop_back();
    by_key_.insert(hash(key), place, [](Place) { return true; });
    return slot(place).emplace(key, place, std::move(nothing));
  }
  void erase(const Payer& payer) {
    by_key_.erase(hash(payer.key), payer.place);
    vacant_.push_back(payer.place);
    slot(payer.place).reset();
  }
  void clear() { *this = PayerTable(hasher_.salt); }

  // The two steps of a lookup, as hints.
  void prefetch_place(const PublicKey& key) const { by_key_.prefetch(hash(key)); }
  void likely_places(const PublicKey& key, const auto& visit) const { by_key_.candidates(hash(key), visit); }
  void prefetch(Place place) const { prefetch_one(slot(place)); }
  // The place that a new payer will get, after a few others.
  std::optional<Place> soon_taken() const {
    constexpr std::size_t kOthers = 3;
    return vacant_.size() > kOthers ? std::optional(vacant_.rbegin()[kOthers]) : std::nullopt;
  }

 private:
  std::uint64_t hash(const PublicKey& key) const { return hasher_(key); }

  std::optional<Payer>& slot(Place place) const {
    return slabs_[std::bit_width(place + 1) - 1][place + 1 - std::bit_floor(place + 1)];
  }

  SaltedHasher hasher_;
  PositionTable<4, 65> by_key_;
  mutable std::vector<std::vector<std::optional<Payer>>> slabs_;  // each twice the last, so no payer moves
  Place places_ = 0;
  std::vector<Place> vacant_;
};

}  // namespace larkspur
