// A simulated node's pool, on its simulated disk: eight bytes for each transaction, and when it was
// delivered. Spam, of which a pool takes little, is indexed apart.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "lab/judge/record/record.hpp"
#include "lab/sim/stage/catalogue.hpp"
#include "relay/containers/prefetch.hpp"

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
  const std::vector<Unshown>& unshown() const { return unshown_; }
  bool holds(TxIndex tx) const { return !places_.empty() && place(tx) != 0; }
  // The entries from `from` up to `to`, present or not.
  std::vector<TxIndex> logged(Position from, Position to) const;
  TxIndex tx_at(Position position) const { return log_[position].tx; }
  // From the first call on, the second gives the entries whose fate was set since it was last called.
  void note_fate_changes() { notes_fate_changes_ = true; }
  std::vector<Position> take_fate_changes() { return std::exchange(fate_changes_, {}); }
  // What is open now.
  std::vector<TxIndex> open_entries();
  // As a power loss may.
  void forget_fates();
  void prefetch_end() const {
    prefetch_bytes(log_.data() + log_.size(), kCacheLine / 2);
    if (!stamps_.empty()) prefetch_bytes(&stamps_.back(), 2 * sizeof(Stamp));
  }
  void prefetch(ShortId id) const {
    if (const TxIndex tx = catalogue_.first(id); tx < places_.size()) prefetch_one(places_[tx]);
  }

  Position begin() const override { return begin_; }
  Position end() const override { return log_.size(); }
  std::size_t count() const override { return count_; }
  std::size_t bytes() const override { return bytes_; }
  void read(Position from, std::span<PoolEntry> out) const override;
  std::optional<Position> find(const TxId& id) const override;
  std::optional<PoolMatch> find(ShortId id) const override;
  std::vector<Position> find_all(ShortId id) const override;
  std::optional<RawTx> body(Position position) const override;
  std::vector<Position> conflicts(const Header& header) const override;
  void settle(Position position, Fate fate) override;
  void append(const Transaction& transaction, bool backlog) override;
  void expire(Minute minute) override;
  void remember(ClockMemory memory) override { clock_ = memory; }
  ClockMemory clock_memory() const override { return clock_; }
  Minute expired_through() const override { return expired_through_; }
  Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const override;

 private:
  struct Logged {
    std::uint32_t tx : 27;
    std::uint32_t present : 1;
    std::uint32_t backlog : 1;
    std::uint32_t fate : 2 = 0;

    bool open() const { return present && static_cast<Fate>(fate) == Fate::kOpen; }
  };
  // The entries before `end` had been delivered by then.
  struct Stamp {
    std::uint32_t end;
    std::int32_t milliseconds;
  };

  std::uint32_t place(TxIndex tx) const { return tx < places_.size() ? places_[tx] : place_of_spam(tx); }
  std::uint32_t place_of_spam(TxIndex tx) const;
  void set_place(TxIndex tx, std::uint32_t place);
  void add_stamp(Duration at);
  void close(Logged logged);
  void remove(Logged& logged);

  const Catalogue& catalogue_;
  std::vector<Logged> log_;
  std::vector<std::uint32_t> places_;  // by transaction: its position plus one, or 0
  std::size_t stamped_ = 0;
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Stamp> stamps_;
  Minute expired_through_ = 0;
  ClockMemory clock_;
  std::uint32_t disk_ = 0;
  std::vector<Delivery> on_earlier_disks_;
  std::vector<Unshown> unshown_;
  boost::unordered_flat_map<TxIndex, std::uint32_t> spam_places_;
  boost::unordered_flat_map<TxIndex, std::vector<TxIndex>> contests_;  // the spends that are present
  std::map<std::pair<Sender, std::uint64_t>, Minute> last_expired_;    // only of spends that have a rival
  Position begin_ = 0;
  std::vector<std::uint32_t> were_open_;  // of the positions before `audited_`
  std::uint32_t audited_ = 0;
  bool notes_fate_changes_ = false;
  std::vector<Position> fate_changes_;
};

}  // namespace larkspur::lab
