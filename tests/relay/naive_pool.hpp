// The plainest `Pool` there can be, and transactions to put in it.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "chain/larkspur_chain.hpp"
#include "larkspur/pool.hpp"

namespace larkspur::testing {

inline constexpr Minute kToday = 30'000'000;

// Stands in for Ed25519, so that tests can make transactions by the thousand: a signature is good if it
// ends in zero.
struct MarkChecker final : LarkspurChain {
  bool verify(const RawTx& raw) const override {
    ++checks;
    return raw.bytes().back() == 0;
  }
  mutable std::size_t checks = 0;
};

struct Draft {
  std::uint64_t nonce = 0;
  Minute expiry = kToday + 30;
  std::uint64_t memo = 0;
  std::size_t size = 300;
  bool signed_well = true;
  Network network = Network::kLark;
  std::uint64_t payer = 0;
  std::uint64_t amount = 1;
  std::uint64_t fee = 0;
};

inline RawTx make(const Draft& draft) {
  Bytes bytes(draft.size);
  const auto put = [&](std::size_t offset, auto value) { std::memcpy(&bytes[offset], &value, sizeof value); };
  bytes[0] = layout::kCurrentVersion;
  std::memcpy(&bytes[layout::kNetwork], name(draft.network).data(), 4);
  put(layout::kPayer, draft.payer);
  put(layout::kAmount, draft.amount);
  put(layout::kFee, draft.fee);
  put(layout::kNonce, draft.nonce);
  put(layout::kExpiry, draft.expiry);
  put(layout::kMemoLength, static_cast<std::uint16_t>(draft.size - layout::kMinSize));
  put(layout::kMemo, draft.memo);
  bytes.back() = draft.signed_well ? 0 : 1;
  return larkspur_tx(std::move(bytes));
}

inline RawTx payment(std::uint64_t nonce) { return make({.nonce = nonce}); }

inline std::vector<RawTx> payments(std::uint64_t first, std::size_t count) {
  std::vector<RawTx> made;
  made.reserve(count);
  while (made.size() < count) made.push_back(payment(first + made.size()));
  return made;
}

class NaivePool final : public Pool {
 public:
  Position begin() const override { return 0; }
  Position end() const override { return log_.size(); }
  std::size_t count() const override { return present_.size() - settled_; }
  std::size_t bytes() const override { return bytes_; }

  void read(Position from, std::span<PoolEntry> out) const override {
    entries_read += out.size();
    for (PoolEntry& entry : out) entry = log_.at(from++).entry;
  }
  // Some are cut short, and some left out, so that a tally takes both ways.
  IdRun plain_run(Position from) const override {
    std::size_t size = 0;
    while (gives_runs && from % 3 != 0 && size < 100 && from + size < end() &&
           log_[from + size].entry.present && !log_[from + size].entry.backlog)
      ++size;
    return size > 0 ? IdRun{reinterpret_cast<const std::byte*>(&log_[from].entry.id), sizeof(Record), size}
                    : IdRun{};
  }
  std::optional<Position> find(const TxId& id) const override {
    for (const Position position : find_all(id.short_id())) {
      if (log_[position].transaction.id() == id) return position;
    }
    return std::nullopt;
  }
  std::optional<PoolMatch> find(ShortId id) const override {
    const auto matches = find_all(id);
    if (matches.empty()) return std::nullopt;
    return PoolMatch{matches.front(), log_[matches.front()].entry.id, matches.size()};
  }
  std::vector<Position> find_all(ShortId id) const override {
    ground_matches_read += ground_matches.size();
    if (!ground_matches.empty()) return ground_matches;
    ++lookups;
    std::vector<Position> matches;
    for (auto [at, last] = present_.equal_range(id); at != last; ++at) matches.push_back(at->second);
    return matches;
  }
  std::optional<RawTx> body(Position position) const override {
    const Record& record = log_.at(position);
    return record.entry.present ? std::optional(record.transaction.raw()) : std::nullopt;
  }
  std::vector<Position> conflicts(const Header& header) const override {
    std::vector<Position> others;
    for (auto [at, last] = spends_.equal_range({header.sender, header.conflict_key}); at != last; ++at) {
      const Record& record = log_[at->second];
      if (record.entry.present && record.transaction.id() != header.id) others.push_back(at->second);
    }
    return others;
  }

  Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const override {
    Minute last = 0;
    for (auto [at, end] = spends_.equal_range({sender, conflict_key}); at != end; ++at) {
      const PoolEntry& entry = log_[at->second].entry;
      if (!entry.present && entry.expiry <= expired_through()) last = std::max(last, entry.expiry);
    }
    return last;
  }

  Minute lost_through() const override { return damaged_through; }
  bool takes_more() const override { return !disk_lags && !disk_is_full; }
  bool takes_confirmed() const override { return !disk_is_full; }
  void confirmed_after_drop(const Transaction& transaction) override {
    shown_after_drop.insert(transaction.id());
  }
  void confirmed_without_room(const Transaction& transaction) override {
    shown_without_room.insert(transaction.id());
  }
  bool short_of_disk() const override { return disk_is_short; }
  void append(const Transaction& transaction, bool backlog) override {
    EXPECT_FALSE(find(transaction.id())) << "delivered twice";
    EXPECT_GT(transaction.expiry(), expired_through());
    EXPECT_TRUE(MarkChecker().verify(transaction.raw())) << "delivered an invalid transaction";
    const TxId& id = transaction.id();
    present_.emplace(id.short_id(), end());
    spends_.emplace(std::pair(transaction.sender(), transaction.conflict_key()), end());
    log_.push_back({transaction, {id.fingerprint(), transaction.expiry(), true, backlog}});
    bytes_ += transaction.size();
  }
  void settle(Position position, Fate fate) override {
    Record& record = log_.at(position);
    const Fate before = std::exchange(record.entry.fate, fate);
    EXPECT_TRUE(record.entry.present && fate != before &&
                (before != Fate::kConfirmed || fate == Fate::kOpen));
    if (before == Fate::kOpen) {
      ++settled_;
      bytes_ -= record.transaction.size();
    } else if (fate == Fate::kOpen) {
      --settled_;
      bytes_ += record.transaction.size();
    }
  }
  void expire(Minute minute) override {
    set_aside(minute);
    std::erase_if(aside_, [&](Position position) {
      const Minute expiry = log_[position].entry.expiry;
      if (expiry <= minute) expired_through_ = std::max(expired_through_, expiry);
      return expiry <= minute;
    });
  }
  bool bring_back(Minute minute) override {
    return 0 < std::erase_if(aside_, [&](Position position) {
             Record& record = log_[position];
             if (record.entry.expiry <= minute) return false;
             record.entry.present = true;
             present_.emplace(record.entry.id.short_id(), position);
             record.entry.fate == Fate::kOpen ? bytes_ += record.transaction.size() : ++settled_;
             return true;
           });
  }
  void set_aside(Minute minute) override {
    std::erase_if(present_, [&](const auto& match) {
      Record& record = log_[match.second];
      if (record.entry.expiry > minute) return false;
      record.entry.present = false;
      if (record.entry.fate == Fate::kOpen) {
        bytes_ -= record.transaction.size();
      } else {
        --settled_;
      }
      aside_.push_back(match.second);
      return true;
    });
  }
  void remember(ClockMemory memory) override { clock_ = memory; }
  ClockMemory clock_memory() const override { return clock_; }
  Minute expired_through() const override {
    Minute latest = expired_through_;
    for (const Position position : aside_) latest = std::max(latest, log_[position].entry.expiry);
    return latest;
  }

  // Of an entry that is set aside.
  void drop(Position position) {
    Record& record = log_.at(position);
    dropped_[record.transaction.sender()].add(DroppedRange::of(record.transaction.header()));
    record.entry.present = false;
    std::erase_if(present_, [&](const auto& match) { return match.second == position; });
    --settled_;
  }
  const DroppedRange* dropped(const Sender& sender) const override {
    return dropped_.contains(sender) ? &dropped_.at(sender) : nullptr;
  }

  bool gives_runs = false;  // which `entries_read` would miss

  // Measures of work that no clock disturbs.
  mutable std::size_t lookups = 0;
  Minute damaged_through = 0;
  bool disk_lags = false;
  bool disk_is_full = false;
  bool disk_is_short = false;
  std::set<TxId> shown_without_room;
  std::set<TxId> shown_after_drop;
  std::vector<Position> ground_matches;  // stands in for a short id that took hours of grinding
  mutable std::size_t ground_matches_read = 0;
  mutable std::size_t entries_read = 0;

 private:
  struct Record {
    Transaction transaction;
    PoolEntry entry;
  };

  std::vector<Record> log_;
  std::multimap<ShortId, Position> present_;
  std::multimap<std::pair<PublicKey, std::uint64_t>, Position> spends_;
  std::vector<Position> aside_;
  std::map<Sender, DroppedRange> dropped_;
  std::size_t settled_ = 0;
  std::size_t bytes_ = 0;
  Minute expired_through_ = 0;
  ClockMemory clock_;
};

}  // namespace larkspur::testing
