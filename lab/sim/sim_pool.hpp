// A simulated node's pool, on its simulated disk: eight bytes for each transaction, and when it was
// delivered.
//
// Wallets in a scenario never reuse a nonce, so nothing in it conflicts.
#pragma once

#include "lab/judge/record.hpp"
#include "lab/sim/catalogue.hpp"
#include "relay/prefetch.hpp"

namespace larkspur::lab {

class SimPool final : public Pool {
 public:
  // An entry is on disk this long after it was delivered.
  static constexpr Duration kSyncLag = std::chrono::milliseconds(55);

  explicit SimPool(const Catalogue& catalogue) : catalogue_(catalogue) {}

  // Makes the pool usable, and empty.
  void format();
  // Dates the entries appended since the last call. Returns whether there were any.
  bool stamp(Duration at) {
    if (log_.size() == stamped_) return false;
    add_stamp(at);
    return true;
  }
  void for_each_unstamped(const auto& visit) const {
    for (const Logged& logged : std::span(log_).subspan(stamped_)) visit(logged.tx);
  }
  Position synced_by(Duration at) const;
  void lose_unsynced(Duration at);
  // Keeps the deliveries that had shown by then for the record, and starts an empty disk.
  void wipe(Duration at);
  void deliveries(std::vector<Delivery>& out) const;
  bool holds(TxIndex tx) const { return !places_.empty() && places_[tx] != 0; }
  void prefetch_end() const {
    prefetch_bytes(log_.data() + log_.size(), kCacheLine / 2);
    if (!stamps_.empty()) prefetch_bytes(&stamps_.back(), 2 * sizeof(Stamp));
  }
  void prefetch(ShortId id) const {
    if (const TxIndex tx = catalogue_.first(id); tx != kUnknownTx) prefetch_one(places_[tx]);
  }

  Position begin() const override { return 0; }
  Position end() const override { return log_.size(); }
  std::size_t count() const override { return count_; }
  std::size_t bytes() const override { return bytes_; }
  void read(Position from, std::span<PoolEntry> out) const override;
  std::optional<Position> find(const TxId& id) const override;
  std::optional<PoolMatch> find(ShortId id) const override;
  std::vector<Position> find_all(ShortId id) const override;
  std::optional<RawTx> body(Position position) const override;
  std::vector<Position> conflicts(const RawTx& /*raw*/) const override { return {}; }
  void settle(Position /*position*/, Fate /*fate*/) override {
    throw std::logic_error("no chain is simulated");
  }
  void append(const Transaction& transaction, bool backlog) override;
  void expire(Minute minute) override;
  Minute expired_through() const override { return expired_through_; }

 private:
  struct Logged {
    std::uint32_t tx : 29;
    std::uint32_t present : 1;
    std::uint32_t ambiguous : 1;
    std::uint32_t backlog : 1;
  };
  // The entries before `end` had been delivered by then.
  struct Stamp {
    std::uint32_t end;
    std::int32_t milliseconds;
  };

  void add_stamp(Duration at);
  void remove(Logged& logged);

  const Catalogue& catalogue_;
  std::vector<Logged> log_;
  std::vector<std::uint32_t> places_;  // by transaction: its position plus one, or 0
  std::size_t stamped_ = 0;
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Stamp> stamps_;
  Minute expired_through_ = 0;
  std::uint32_t disk_ = 0;
  std::vector<Delivery> on_earlier_disks_;
};

}  // namespace larkspur::lab
