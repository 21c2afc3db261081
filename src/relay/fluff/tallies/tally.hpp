// A tally accounts for a set of transactions in a few bits each, to someone who holds nearly the same set.
//
// The sender XORs a salted 64-bit hash of each transaction into one of several buckets. The receiver can't
// simply do the same and compare: the two took each transaction at slightly different moments, so near the
// cut it can't know which of its own the sender had yet. But that is a linear system. With the sure ones
// XORed out, a bucket must be the XOR of some of the doubtful ones, and Gaussian elimination says which.
// If there is no solution, one side holds something that the other doesn't.
//
// With n doubtful transactions in a bucket a real difference passes unseen with chance 2^(n-64), and n is
// at most 48. The salt is the receiver's, and only its peer knows it, so grinding transactions does not help.
#pragma once

#include "larkspur/pool.hpp"
#include "larkspur/protocol/messages.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/open_entries.hpp"
#include "relay/containers/salted_hash.hpp"
#include "relay/links/context.hpp"

namespace larkspur {

// Which entries a tally covers, and the bucket of each.
//
// A whole tally covers open entries, and has a row of buckets for each expiry minute. All nodes read expiry
// alike, so what was missed in one stretch of time mostly falls in a few rows. A row has no buckets if the
// two nodes' digests of that minute agree, and its entries are then not covered. Any other tally has one row,
// and covers settled entries too, since two nodes may not have heard of the same blocks. It leaves out only
// what `OpenEntries` calls old news.
//
// A pool can have more minutes than a tally has rows, as after a long pause. So the last row that there is
// room for also covers all later minutes.
class TallyLayout {
 public:
  TallyLayout() = default;
  TallyLayout(bool whole, std::span<const wire::Tally::Row> rows);

  bool whole() const { return whole_; }
  std::size_t size() const { return rows_.empty() ? 0 : rows_.back().first + rows_.back().count; }
  // An own payment that was set aside from the start has never been shown to anybody.
  bool covers(const PoolEntry& entry) const {
    return whole_ ? entry.fate == Fate::kOpen && !agreed(entry.expiry) : was_shown(entry);
  }
  // Nothing if the tally does not cover the entry, or has no row for it. Inlined, since a call costs more.
  [[gnu::always_inline]] std::optional<std::size_t> bucket_of(const PoolEntry& entry) const {
    const Row* row = row_of(entry.expiry);
    if (row == nullptr || !covers(entry)) return std::nullopt;
    return row->first + spread(entry.id, row->count);
  }
  // The first bucket of the rows that expire in this minute or later.
  std::size_t first_bucket_from(Minute minute) const;
  // The end of the buckets of the rows that begin in this minute or earlier.
  std::size_t end_of_buckets_through(Minute minute) const;
  // The minute of the first row after those that has buckets.
  std::optional<Minute> first_difference_after(Minute minute) const;
  // One step of a pass from `cursor` to `end`, which visits all that the tally covers, and maybe more, while
  // `visit` returns true. Returns how many entries it has read.
  [[gnu::flatten]] std::size_t step(const Context& context, const OpenEntries& open, Position& cursor,
                                    Position end, auto&& visit) const {
    const std::uint64_t most = context.settings.scanned_at_once;
    if (whole_) return open.scan([this](Minute expiry) { return !agreed(expiry); }, cursor, end, most, visit);
    const auto unless_old = [&](Position position, const PoolEntry& entry) {
      return open.is_old_news(position, entry) || visit(position, entry);
    };
    const Position from =
        std::exchange(cursor, scan(context.pool, cursor, std::min(end, cursor + most), unless_old));
    return cursor - from;
  }
  // Such a step, which adds each entry to its bucket.
  std::size_t add_up(const Context& context, const OpenEntries& open, Position& cursor, Position end,
                     std::uint64_t salt, std::span<std::uint64_t> buckets) const;
  // A step from the newest to the oldest. The entries before `cursor`, down to `begin`, are still to come.
  std::size_t step_back(const Context& context, const OpenEntries& open, Position begin, Position& cursor,
                        auto&& visit) const {
    const std::uint64_t most = context.settings.scanned_at_once;
    if (whole_)
      return open.scan_back([this](Minute expiry) { return !agreed(expiry); }, begin, cursor, most, visit);
    const Position from = cursor;
    while (cursor > begin && from - cursor < most) {
      const PoolEntry entry = entry_at(context.pool, --cursor);
      if (entry.present && !open.is_old_news(cursor, entry) && !visit(cursor, entry)) break;
    }
    return from - cursor;
  }

 private:
  struct Row {
    Minute expiry;
    std::size_t first;
    std::size_t count;
  };

  // By bits that short ids don't use.
  static std::size_t spread(Fingerprint id, std::size_t buckets) { return (id.high >> 32) * buckets >> 32; }
  static std::size_t add_up_one_row(const Context& context, const OpenEntries& open, Position& cursor,
                                    Position end, std::uint64_t salt, std::span<std::uint64_t> buckets);
  static bool was_shown(const PoolEntry& entry) { return !(entry.backlog && entry.fate == Fate::kDeferred); }
  Minute row_minute(Minute expiry) const {
    return rows_.size() == wire::kMaxMinutes ? std::min(expiry, rows_.back().expiry) : expiry;
  }
  const Row* row_of(Minute expiry) const {
    expiry = row_minute(expiry);
    const auto row = whole_ ? std::ranges::lower_bound(rows_, expiry, {}, &Row::expiry) : rows_.begin();
    return row == rows_.end() || (whole_ && row->expiry != expiry) ? nullptr : &*row;
  }
  bool agreed(Minute expiry) const {
    const Row* row = row_of(expiry);
    return row != nullptr && row->count == 0;
  }

  bool whole_ = false;
  std::vector<Row> rows_;
};

// Which of `unknowns` XOR to `target`, as a bit for each; nothing if none do, or if there are too many.
std::optional<std::uint64_t> solve_xor(std::span<const std::uint64_t> unknowns, std::uint64_t target);

}  // namespace larkspur
