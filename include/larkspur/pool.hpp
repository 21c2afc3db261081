// The pool as the protocol sees it: an append-only log of fluffed transactions, with an index.
//
// Stems are never in it. Entries leave in place, so a position never changes its meaning and each peer's
// feed is just a cursor. The node keeps it on disk (store/); a simulated node keeps a few bytes an entry.
//
// An entry that the chain has settled has left the pool as wallets and shops see it, and takes no room. But
// it stays present in the log until it expires. That is what keeps it from coming back, and it lets two nodes
// agree on offers and tallies without having heard of the same blocks.
#pragma once

#include <algorithm>
#include <chrono>

#include "larkspur/transaction.hpp"

namespace larkspur {

// An entry's place in the log, from 0. The HTTP API's `seq` is one more.
using Position = std::uint64_t;

enum class Fate : std::uint8_t {
  kOpen,
  kConfirmed,
  kReplaced,
  // Not settled, but set aside by the chain's `Policy`. Like a settled entry it takes no room and stays in
  // the log. It may become open again. No disk keeps this fate.
  kDeferred,
};

inline bool is_settled(Fate fate) { return fate == Fate::kConfirmed || fate == Fate::kReplaced; }

// An expired transaction still counts as a rival for this long, since a block that took it may be late.
inline constexpr Minute kMinutesRivalsLinger = 2;
inline bool counts_as_rival(std::uint64_t expiry, Minute now) { return expiry + kMinutesRivalsLinger > now; }

struct PoolEntry {
  Fingerprint id;
  Minute expiry = 0;
  bool present = false;  // false once it has expired; the other fields then mean nothing
  bool backlog = false;  // it came in a large catch-up; need not survive a restart
  Fate fate = Fate::kOpen;
};

struct PoolMatch {
  Position position = 0;
  Fingerprint id;
  std::size_t count = 1;  // of the entries with its short id
};

// The ids of consecutive entries, where the pool keeps them. It is good until the pool changes.
struct IdRun {
  const std::byte* first = nullptr;
  std::size_t stride = 0;
  std::size_t size = 0;

  const Fingerprint& operator[](std::size_t index) const {
    return *reinterpret_cast<const Fingerprint*>(first + (index * stride));
  }
};

// All that a pool remembers of the entries of one sender that it has dropped to save disk.
struct DroppedRange {
  std::uint64_t lowest = UINT64_MAX;  // conflict key
  std::uint64_t highest = 0;
  std::uint64_t expiry = 0;  // the latest; a `Minute`, widened so that the struct has no padding

  static DroppedRange of(const Header& header) {
    return {header.conflict_key, header.conflict_key, header.expiry};
  }
  void add(const DroppedRange& other) {
    *this = {std::min(lowest, other.lowest), std::max(highest, other.highest),
             std::max(expiry, other.expiry)};
  }
  bool includes(const Header& header) const {
    return lowest <= header.conflict_key && header.conflict_key <= highest && header.expiry <= expiry;
  }
};

// What gives a node a second opinion on its wall clock after a restart. An old one is safe.
struct ClockMemory {
  Minute minute = 0;   // two clocks agreed that it had come
  bool dated = false;  // the chain's was one of them
  // The chain's time when the monotonic clock of this `Settings::boot` showed zero. Boot 0 means unknown.
  std::uint64_t boot = 0;
  std::chrono::microseconds booted_at{};
  bool by_quorum = false;  // three blocks agreed on that

  bool operator==(const ClockMemory&) const = default;
};

class Pool {
 public:
  virtual ~Pool() = default;

  // No entry before `begin` is present. `end` is the position that the next entry will get.
  virtual Position begin() const = 0;
  virtual Position end() const = 0;
  // How many entries are present and open, and their transaction bytes.
  virtual std::size_t count() const = 0;
  virtual std::size_t bytes() const = 0;

  // Fills `out` with the entries from `from` on. All lie before `end`, but maybe before `begin`.
  virtual void read(Position from, std::span<PoolEntry> out) const = 0;

  // These see present entries, settled or not and synced or not. Of several with one short id, `find` gives
  // the oldest.
  virtual std::optional<Position> find(const TxId& id) const = 0;
  virtual std::optional<PoolMatch> find(ShortId id) const = 0;
  virtual std::vector<Position> find_all(ShortId id) const = 0;
  // Nothing if the entry has expired, or if its record turns out to be damaged.
  virtual std::optional<RawTx> body(Position position) const = 0;
  // The other entries with this one's sender and conflict key. With the chain's ledger, it may leave out one
  // that was confirmed a while ago and had no rival, since the sender's account says as much.
  virtual std::vector<Position> conflicts(const Header& header) const = 0;

  // These only save time. The first is false only if this present entry has no conflicts.
  virtual bool contested(Position /*position*/) const { return true; }
  // Each present entry from `from` up to the position that it returns is confirmed.
  virtual Position skip_confirmed(Position from) const { return from; }
  // Any number of entries from `from` on, if they are all present and no backlog.
  virtual IdRun plain_run(Position /*from*/) const { return {}; }
  // Hints that `read`, `find`, `body` or `conflicts` will be asked for this soon.
  virtual void prefetch(Position /*position*/) const {}
  virtual void prefetch(const TxId& /*id*/) const {}
  virtual void prefetch_match(ShortId /*id*/) const {}
  virtual void prefetch_body(Position /*position*/) const {}
  virtual void prefetch_conflicts(const Header& /*header*/) const {}
  // For some time after `prefetch_match`.
  virtual void prefetch_match_further(ShortId /*id*/) const {}

  // Delivers a transaction that is not present and that expires after `expired_through`.
  virtual void append(const Transaction& transaction, bool backlog) = 0;
  // False while its disk lags far behind, or is all but full. The relay then acts as if the pool were full,
  // and appends only what a block has confirmed or the node has acknowledged.
  virtual bool takes_more() const { return true; }
  // False once those have taken half of the room that was left. Then what a block confirms must wait too.
  virtual bool takes_confirmed() const { return true; }
  // True some way before the pool takes no more. Wallets are then refused.
  virtual bool short_of_disk() const { return false; }
  // Gives a present entry its fate. A confirmed entry can only become open again, which a reorganisation
  // causes. A restart may leave a settled entry open, and the relay then settles it again from the ledger.
  virtual void settle(Position position, Fate fate) = 0;
  // Removes every entry whose expiry is `minute` or earlier for good.
  virtual void expire(Minute minute) = 0;
  // Only hides them: `bring_back` or a restart undoes it. A pool whose clock is never put back
  // need not keep what it hides, nor need one that has no room for it.
  virtual void set_aside(Minute minute) { expire(minute); }
  // What is hidden and expires after `minute` is present again, where it was. Returns whether any is.
  virtual bool bring_back(Minute /*minute*/) { return false; }
  // To keep across restarts. An `expire` follows.
  virtual void remember(ClockMemory /*memory*/) {}
  virtual ClockMemory clock_memory() const { return {}; }
  // The latest expiry of any entry that is hidden or was ever removed, across restarts. Nothing at or
  // before it is delivered again, wherever the clock jumps to.
  virtual Minute expired_through() const = 0;
  // The latest expiry of an entry with this sender and conflict key that has expired, whatever its fate was,
  // or 0. It is remembered, across restarts, at least while it `counts_as_rival`.
  virtual Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const = 0;

  // A pool that holds too much with the fate `kDeferred` may drop some, but none of the node's own. They are
  // then not present. It remembers their range, across restarts, until `kMinutesRivalsLinger` after they
  // expire.
  virtual const DroppedRange* dropped(const Sender& /*sender*/) const { return nullptr; }
  // If so, it may be appended again, but that is no new delivery. A pool may know more than the range.
  virtual bool may_have_dropped(const Header& header) const {
    const DroppedRange* range = dropped(header.sender);
    return range != nullptr && range->includes(header);
  }
  // Damage has taken entries that may expire as late as this minute, or 0. Nothing says which they were, so
  // nothing that expires by then may be appended. Until then the relay acts as if the pool were full.
  virtual Minute lost_through() const { return 0; }
  // A block has confirmed a transaction that may have been lost, or has expired. Shops may still need to hear
  // of it.
  virtual void confirmed_after_drop(const Transaction& /*transaction*/) {}
  // The same, while `takes_confirmed` is false. It may be appended later.
  virtual void confirmed_without_room(const Transaction& /*transaction*/) {}
};

// Hears what the relay does to its pool, in the midst of that. It must call neither.
class PoolObserver {
 public:
  virtual ~PoolObserver() = default;

  // The entry is new, or has a new fate.
  virtual void changed(Position position) = 0;
  // The pool has been told the time, as in every minute.
  virtual void expired(bool some_came_back) = 0;
};

inline PoolEntry entry_at(const Pool& pool, Position position) {
  PoolEntry entry;
  pool.read(position, {&entry, 1});
  return entry;
}

// Calls `visit(position, entry)` for each present entry from `from` up to `to`, while it returns true.
// Returns the position after the last one visited.
template <typename Visit>
Position scan(const Pool& pool, Position from, Position to, Visit&& visit) {
  constexpr std::size_t kChunk = 32;
  // Most scans are short, and clearing the entries first would take longer than reading them.
  union Uncleared {
    Uncleared() {}  // NOLINT(modernize-use-equals-default)
    std::array<PoolEntry, kChunk> entries;
  } room;
  while (from < to) {
    const std::span chunk(room.entries.data(), std::min<Position>(kChunk, to - from));
    pool.read(from, chunk);
    for (const PoolEntry& entry : chunk) {
      const Position position = from++;
      if (entry.present && !visit(position, entry)) return from;
    }
  }
  return from;
}

}  // namespace larkspur
