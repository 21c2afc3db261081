// The pool's open entries by expiry minute, which is how a whole tally sees them.
//
// It knows where in the log each minute's entries are, and which entries are not open. So a pass over a few
// minutes reads little else, and no pass reads what is settled. That takes about a bit for each entry.
//
// A large pool also keeps a digest of each minute, so that two nodes can tell without a pass that they agree.
//
// *Old news* is what only a block has brought, when most peers had a later one. No tally covers it, or each
// peer of a node that was away would have all that it missed listed, and look that up.
#pragma once

#include <boost/container/flat_map.hpp>
#include <limits>

#include "larkspur/protocol/messages.hpp"
#include "relay/containers/position_set.hpp"
#include "relay/containers/prefetch.hpp"
#include "tx/set_digest.hpp"

namespace larkspur {

class OpenEntries {
 public:
  struct InMinute {
    std::size_t count = 0;
    PositionSet runs;  // of 64 positions, that have had one of them
    SetDigest digest;  // of those before `digested_`
  };

  // It keeps digests while this many entries are open.
  OpenEntries(const Pool& pool, std::size_t large) : pool_(&pool), large_(large) {
    start_over();
    load(SIZE_MAX);
    digest(pool.end(), SIZE_MAX);
  }

  // Forgets everything, since the pool has old entries again. Those that `load` has yet to read are left out.
  void start_over() {
    minutes_.clear();
    closed_ = {};
    digested_ = 0;
    unread_from_ = pool_->begin();
    unread_to_ = pool_->end();
  }
  bool loading() const { return unread_from_ < unread_to_; }
  void load(std::size_t most) {
    const Position from = unread_from_;
    unread_from_ += std::min<Position>(most, unread_to_ - from);
    for (Position position = from; position < unread_from_; ++position) {
      const Position next = std::min(pool_->skip_confirmed(position), unread_from_ - 1);
      for (; position < next; ++position) closed_.insert(position);
      const PoolEntry entry = entry_at(*pool_, position);
      entry.present&& entry.fate == Fate::kOpen ? add(position, entry) : closed_.insert(position);
    }
  }

  void add(Position position, const PoolEntry& entry) {
    if (is_unread(position)) return;
    InMinute& minute = minutes_.try_emplace(minutes_.end(), entry.expiry)->second;  // mostly the last
    ++minute.count;
    minute.runs.insert(position / kRun);
    closed_.erase(position);
    old_news_.erase(position);
    if (position < digested_) minute.digest.change(entry.id, +1);
  }
  void remove(Position position, const PoolEntry& entry) {
    if (is_unread(position)) return;
    InMinute& minute = minutes_[entry.expiry];
    if (position < digested_) minute.digest.change(entry.id, -1);
    if (--minute.count == 0) minutes_.erase(entry.expiry);
    closed_.insert(position);
  }
  void expire(Minute minute) {
    minutes_.erase(minutes_.begin(), minutes_.upper_bound(minute));
    closed_.forget_before(pool_->begin());
    old_news_.forget_before(pool_->begin());
  }
  // Of a confirmed entry, until it is open again.
  void note_old_news(Position position) { old_news_.insert(position); }
  bool is_old_news(Position position, const PoolEntry& entry) const {
    return entry.backlog && old_news_.contains(position);
  }
  // Adds up to `most` entries to the digests, of those before `end`.
  void digest(Position end, std::size_t most) {
    if (pool_->count() < large_ || end <= digested_ || loading()) return;
    scan([](Minute) { return true; }, digested_, end, most,
         [&](Position, const PoolEntry& entry) {
           minutes_[entry.expiry].digest.change(entry.id, +1);
           return true;
         });
  }

  // Of the minutes whose entries have all been added, in order.
  std::vector<wire::GetTally::Digest> digests(std::uint64_t salt) const {
    std::vector<wire::GetTally::Digest> all;
    for (const auto& [expiry, minute] : minutes_) {
      if (minute.digest.count() == minute.count && all.size() < wire::kMaxMinutes)
        all.push_back({expiry, minute.digest.hash(salt)});
    }
    return all;
  }
  const boost::container::flat_map<Minute, InMinute>& minutes() const { return minutes_; }
  // Moves `cursor` towards `end`, and calls `visit(position, entry)` for each open entry of the `wanted`
  // minutes, and for some others, while that returns true. Returns how many it has read: `most` at most.
  template <typename Wanted, typename Visit>
  std::size_t scan(const Wanted& wanted, Position& cursor, Position end, std::size_t most,
                   const Visit& visit) const {
    const PositionSet runs = runs_of(wanted);
    std::size_t read = 0;
    for (cursor = std::max(cursor, pool_->begin()); cursor < end; cursor += kRun - cursor % kRun) {
      std::uint64_t open = runs.contains(cursor / kRun) ? ~closed_.word(cursor / kRun) >> cursor % kRun : 0;
      for (; open != 0; open &= open - 1) {
        const Position position = cursor + static_cast<Position>(std::countr_zero(open));
        if (position >= end) break;
        const PoolEntry entry = entry_at(*pool_, position);
        const bool goes_on = !entry.present || visit(position, entry);
        if (++read < most && goes_on) continue;
        cursor = position + 1;
        return read;
      }
    }
    cursor = end;
    return read;
  }
  // The same from the newest to the oldest. The entries before `cursor`, down to `begin`, are still to come.
  std::size_t scan_back(const auto& wanted, Position begin, Position& cursor, std::size_t most,
                        const auto& visit) const {
    const PositionSet runs = runs_of(wanted);
    std::size_t read = 0;
    while (cursor > std::max(begin, pool_->begin())) {
      const Position run = (cursor - 1) / kRun;
      if (!runs.contains(run) || ~closed_.word(run) == 0) {
        cursor = run * kRun;
      } else if (!closed_.contains(--cursor)) {
        const PoolEntry entry = entry_at(*pool_, cursor);
        const bool goes_on = !entry.present || visit(cursor, entry);
        if (++read == most || !goes_on) return read;
      }
    }
    cursor = begin;
    return read;
  }
  void prefetch() const {
    if (!minutes_.empty()) prefetch_bytes(&*minutes_.rbegin(), kCacheLine);
  }

 private:
  static constexpr Position kRun = std::numeric_limits<std::uint64_t>::digits;  // a word of a `PositionSet`

  PositionSet runs_of(const auto& wanted) const {
    PositionSet runs;
    for (const auto& [expiry, minute] : minutes_) {
      if (wanted(expiry)) runs.insert(minute.runs);
    }
    return runs;
  }
  bool is_unread(Position position) const { return position >= unread_from_ && position < unread_to_; }

  const Pool* pool_;
  std::size_t large_;
  boost::container::flat_map<Minute, InMinute> minutes_;
  PositionSet closed_;
  PositionSet old_news_;
  Position digested_ = 0;
  Position unread_from_ = 0;
  Position unread_to_ = 0;
};

}  // namespace larkspur
