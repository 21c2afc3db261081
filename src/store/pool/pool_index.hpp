// What the pool keeps in memory: a row of 40 bytes for each position, and two tables that lead to it by id
// and by sender and conflict key. Positions are held in chunks, each freed when its last entry leaves. One
// lasting entry must not keep the memory of a thousand that are gone, so a chunk that is half empty is
// packed.
//
// A confirmed entry that never had a rival goes *cold* once its row is in a file. Memory then keeps its
// height and its slot in the table of ids, 12 bytes in all. Asking for it reads the file, but asking for an
// id that the pool lacks does not. It is not found by its conflict key, so the sender's account must keep
// rivals out. Any change *thaws* it.
//
// Every hash is keyed with a secret. A sender can still make any number of spends of one key, so
// only the `kMostSpends` that expire last are found by it: enough to know of a conflict while there is one.
// The tables hold the low half of a position, so they lose sight of an entry 2^32 deliveries after it.
//
// A million entries may expire in one minute. To every reader they are gone at once, since presence is judged
// by the expiry, and totals are kept for each minute. Such a *hidden* entry stays in the tables, so bringing
// it back takes no work either. `sweep` takes out those that are gone for good, in steps.
#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>

#include "larkspur/chain.hpp"
#include "larkspur/pool.hpp"
#include "relay/containers/position_table.hpp"
#include "store/pool/expired_spends.hpp"
#include "store/pool/pool_page.hpp"

namespace larkspur::store {

class PoolIndex {
 public:
  static constexpr std::size_t kMostSpends = 17;
  static constexpr unsigned kOffsetBits = 22;
  static constexpr unsigned kLowSizeBits = 10;
  static constexpr std::size_t kSweptAtOnce = 8192;  // entries, which takes a few milliseconds

  using Key = std::array<std::uint8_t, 16>;

  // It goes to disk as it is.
  struct Row {
    Fingerprint id;
    std::uint64_t offset : kOffsetBits = 0;     // of its record, in its segment
    std::uint64_t low_size : kLowSizeBits = 0;  // see `size`
    std::uint64_t expiry : 27 = 0;              // enough until the year 2225
    std::uint64_t fate_bits : 2 = 0;
    std::uint64_t present : 1 = 0;  // or hidden, which `at` never shows
    std::uint64_t backlog : 1 = 0;
    std::uint64_t own : 1 = 0;
    std::uint64_t spend_tag = 0;
    std::uint32_t low_height = 0;
    std::uint16_t high_size = 0;
    std::uint8_t payee_tag = 0;
    std::uint8_t rival_tag = 0;

    Fate fate() const { return static_cast<Fate>(fate_bits); }
    // The bytes of its transaction.
    std::size_t size() const { return low_size + (std::size_t{high_size} << kLowSizeBits); }
    // False only if no other entry has ever shared its sender and conflict key.
    bool contested() const { return rival_tag != kNoRival; }
  };
  static_assert(sizeof(Row) == 40 && std::has_unique_object_representations_v<Row>);

  // `sweep` shows `swept` each entry that is gone and not cold. `filed` reads a cold entry's row.
  explicit PoolIndex(std::function<void(Position, const Row&)> swept, const Key& key = {},
                     std::function<Row(Position)> filed = {})
      : swept_(std::move(swept)), filed_(std::move(filed)), key_(key) {}

  bool empty() const { return totals_.present == 0; }
  Position begin() const { return begin_; }
  // Of the open entries.
  std::size_t count() const { return totals_.open; }
  std::size_t bytes() const { return totals_.open_bytes; }
  // Of the confirmed ones, once there have been enough to go cold.
  std::size_t paid_bytes() const { return has_filed_ ? totals_.confirmed_bytes : 0; }

  // How many entries it has memory for.
  std::size_t rows() const;

  // For any position at all; one that holds nothing gives a row that is not present. The reference is good
  // only until the next call.
  const Row& at(Position position) const {
    const Row& row = stored_at(position);
    return is_hidden(row) ? kAbsent : row;
  }
  // The same, but a hidden entry is present.
  const Row& stored_at(Position position) const {
    const Row* row = warm_row(position);
    return row != nullptr ? *row : cold_row(position);
  }

  // Calls `fill(at(from + n), out[n])` for each n. Tallies read every row for each peer, so the usual run of
  // rows in memory is found only once.
  void each_at(Position from, std::span<PoolEntry> out, const auto& fill) const {
    const Chunk* chunk = chunk_of(from);
    const std::size_t slot = from % kChunkSize;
    std::size_t done = 0;
    if (chunk != nullptr && chunk->rows.size() == kChunkSize) {
      const std::span run = std::span(chunk->rows).subspan(slot, std::min(out.size(), kChunkSize - slot));
      for (const Minute hidden = hidden_through_;
           done < run.size() && run[done].present && run[done].expiry > hidden; ++done)
        fill(run[done], out[done]);
    }
    for (; done < out.size(); ++done) fill(at(from + done), out[done]);
  }

  // As `Pool::plain_run`. It reads no row.
  IdRun plain_run(Position from) const;

  // Visits the position of every present entry with this short id, in no order.
  void each_with(ShortId id, const auto& visit) const {
    const auto check = [&](std::uint32_t low) {
      const Row& row = at(widen(low));
      if (row.present && row.id.short_id() == id) visit(widen(low));
    };
    by_id_.candidates(hash(id), check, 32);
  }
  void prefetch(Fingerprint id) const {
    by_id_.prefetch(hash(id));
    if (!guesses_.empty()) prefetch_one(guesses_[id.low % kGuesses]);
  }
  void prefetch(ShortId id) const { by_id_.prefetch(hash(id)); }
  void prefetch_row(ShortId id) const {
    by_id_.candidates(hash(id), [this](std::uint32_t low) { prefetch(widen(low)); }, 32);
  }
  void prefetch(Position position) const {
    const Chunk* chunk = chunk_of(position);
    if (chunk != nullptr && chunk->rows.size() == kChunkSize)
      prefetch_one(chunk->rows[position % kChunkSize]);
  }
  void prefetch_row(Fingerprint id) const {
    by_id_.candidates(hash(id), [this](std::uint32_t low) { prefetch(widen(low)); });
  }
  void prefetch_spends(const Header& header) const { by_spend_.prefetch(spend_tag(header)); }

  // It is present or hidden.
  std::optional<Position> find_stored(Fingerprint id) const;

  // Entries that very probably have this transaction's sender and conflict key, itself included.
  std::vector<Position> likely_spends(const Header& header) const { return likely_spends(spend_tag(header)); }
  std::vector<Position> likely_spends(std::uint64_t tag) const;
  // The first present entry in [from, to), or `to`.
  Position next_present(Position from, Position to) const { return next_match(from, to, {.settled = true}); }
  // The same, of those that may pass the filter. With a payee, about one in 256 others is a false match.
  Position next_match(Position from, Position to, const PoolFilter& filter) const;

  Row row_for(const Header& header, const std::optional<Recipient>& payee, std::size_t offset,
              bool backlog) const;
  // `position` is later than any before.
  void add(Position position, const Header& header, const std::optional<Recipient>& payee, std::size_t offset,
           bool backlog);
  // This present entry is one that the node acknowledged.
  void mark_own(Position position);
  // Call these while no entry has the fate `kDeferred`.
  void drop_nothing_before(Position position) { droppable_from_ = position; }
  void drop_own_too() { spares_own_ = false; }
  // Of the block that settled the entry.
  void set_height(Position position, std::uint64_t height);
  std::uint64_t height_at(Position position) const;

  // A file now has the rows of these positions, so they may go cold.
  void file(Position from, Position to);
  // That file is about to go. Its cold entries are thawed if they are `read` and not gone.
  void unfile(Position from, Position to, bool read = true);
  // All the present entries from `from` up to this position are cold.
  Position next_warm(Position from) const;
  // A start adds a file's rows as *unclaimed*: open, and yet cold, since the ledger will confirm nearly all.
  // Those that a block up to `height` had confirmed stay so, unless it is told to `unclaim` them.
  void add_filed(Position position, Row row, std::uint64_t height);
  void unclaim(Position from, Position to);
  // All rows have been added. If an entry came again, and a crash then undid its drop, this drops it again.
  void added_all();
  // Whether it has stayed so, by this block. Several threads may ask at once.
  bool is_cold_at(Fingerprint id, std::uint64_t height) const;
  // Confirms such an entry, unless that takes `settle`.
  bool claim(Fingerprint id, std::uint64_t height);
  void thaw_unclaimed();

  // An entry is *spare* if it is present or hidden, has the fate `kDeferred`, and neither of those protects
  // it.
  bool is_spare(Position position) const;
  std::size_t spare_bytes() const { return spare_bytes_; }
  // A spare entry in the chunk that has most of their bytes. There must be one.
  Position among_most_spare() const;
  bool sweeping() const { return next_to_sweep_.has_value(); }
  // The entry is present or hidden, and from now on is neither. Not while it is `sweeping`.
  void drop(Position position);
  // Its record has moved. It need not be present.
  void set_offset(Position position, std::size_t offset);

  // The entry is present or hidden.
  void settle(Position position, Fate fate);
  // Hides the entries whose expiry is `minute` or earlier, and no others but those that are gone.
  void hide_through(Minute minute);
  // The latest expiry of those that are hidden or gone, and of those that are gone. Or 0.
  Minute hidden_through() const { return hidden_through_; }
  Minute gone_through() const { return gone_through_; }
  // Those up to this minute are gone for good. They are hidden already. Returns a position after them all.
  Position discard(Minute minute);
  // Takes a step of the work that `discard` leaves: about this many entries. Returns whether there is more.
  bool sweep(std::size_t most);
  // The first entry in this range that is hidden and not gone.
  std::optional<Position> first_hidden(Position from, Position to) const;
  // No entry from this position on is present.
  Position end_of_present() const { return totals_.end; }

  // As `Pool::last_expired`, of what is hidden or gone, and what had expired before a restart.
  Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const;
  void add_expired(const Sender& sender, std::uint64_t conflict_key, Minute expiry) {
    expired_.add(spend_tag(sender, conflict_key), expiry);
  }
  void add_expired(const Row& row) { expired_.add(row.spend_tag, row.expiry); }
  void forget_expired(Minute minute) { expired_.expire(minute); }

 private:
  static constexpr std::size_t kChunkSize = 1024;
  static constexpr Minute kNoExpiry = ~Minute{0};
  static const Row kAbsent;
  // An entry's rival tag is one of these, or else the payee tag of the one other spend of its key. In the
  // segments' indexes, 1 is `kAnyRivals` too.
  enum : std::uint8_t { kNoRival = 0, kAnyRivals = 2, kLeastPayeeTag = 3 };

  // Where a position's row is. `kCold` and above also give its height, from the chunk's `least_height` on.
  using Mark = std::uint16_t;
  static constexpr Mark kUnfiled = 0;
  static constexpr Mark kFiled = 1;  // and in memory too, if it is present
  static constexpr Mark kUnclaimed = 2;
  static constexpr Mark kCold = 3;

  struct Chunk {
    std::vector<Row> rows;  // for each slot, or once it is packed, for each of `packed_slots`
    std::vector<std::uint16_t> packed_slots;
    std::vector<Mark> marks;  // for each slot; empty until one is filed
    std::size_t present = 0;  // of `rows`; these two count those that are hidden, too
    std::size_t spare_bytes = 0;
    std::uint64_t least_height = 0;
    Minute earliest = kNoExpiry;  // none of `rows` expires sooner
    Minute earliest_cold = kNoExpiry;
    Minute latest_cold = 0;
    bool has_backlog = false;

    void note_cold(Minute expiry) {
      earliest_cold = std::min(earliest_cold, expiry);
      latest_cold = std::max(latest_cold, expiry);
    }
    std::size_t slot_of(std::size_t row) const { return rows.size() == kChunkSize ? row : packed_slots[row]; }
    // The position's row. If it has none, the next one's, or the number of rows.
    std::size_t row_of(Position position) const {
      const std::size_t slot = position % kChunkSize;
      return rows.size() == kChunkSize ? slot
                                       : std::ranges::lower_bound(packed_slots, slot) - packed_slots.begin();
    }
    // Null unless it has a row that is present or hidden.
    Row* find(Position position) {
      const std::size_t row = row_of(position);
      const bool has = row < rows.size() && slot_of(row) == position % kChunkSize && rows[row].present;
      return has ? &rows[row] : nullptr;
    }
    Mark mark_at(Position position) const { return marks.empty() ? kUnfiled : marks[position % kChunkSize]; }
    // False if the height is too far from the others.
    bool mark_cold(std::size_t slot, std::uint64_t height);
    // Keeps only the rows of entries that are present or hidden.
    void pack();
  };

  // Of present entries.
  struct Totals {
    std::size_t present = 0;
    std::size_t open = 0;
    std::size_t open_bytes = 0;
    std::size_t confirmed_bytes = 0;
    Position end = 0;  // after the last that it has counted

    void add(const Totals& other, int sign);
  };

  bool is_hidden(const Row& row) const { return row.expiry <= hidden_through_ && row.present; }
  Chunk* chunk_of(Position position) const {
    const std::uint64_t number = position / kChunkSize - first_chunk_;
    return number < chunks_.size() ? chunks_[number].get() : nullptr;
  }
  Position widen(std::uint32_t low) const { return newest_ - static_cast<std::uint32_t>(newest_ - low); }

  Row* warm_row(Position position) const {
    Chunk* chunk = chunk_of(position);
    return chunk != nullptr ? chunk->find(position) : nullptr;
  }
  const Row& cold_row(Position position) const;
  // Cold entries leave without being read, so the tables drop theirs by position.
  auto is_in_a_chunk() const {
    return [this](std::uint32_t low) { return chunk_of(widen(low)) != nullptr; };
  }

  // A short id decides the first 32 bits.
  std::uint64_t hash(ShortId id) const;
  std::uint64_t hash(Fingerprint id) const { return hash(id.short_id()) | id.low >> 32; }
  std::uint64_t spend_tag(const Sender& sender, std::uint64_t conflict_key) const;
  std::uint64_t spend_tag(const Header& header) const {
    return spend_tag(header.sender, header.conflict_key);
  }
  std::uint8_t payee_tag(const Recipient& payee) const;
  // Present or hidden.
  std::vector<Position> spends(std::uint64_t tag) const;

  bool is_spare(Position position, const Row& row) const {
    return row.fate() == Fate::kDeferred && position >= droppable_from_ && !(row.own && spares_own_);
  }
  // For a position that is later than any before. A new chunk gets this many rows.
  Chunk& extend_to(Position position, std::size_t rows);
  void put(Position position, const Row& row);
  // Null if it is neither present nor hidden.
  Row* thaw(Position position);
  // Makes cold what may be, in this chunk.
  void cool(std::uint64_t number);
  void pack_if_half_empty(std::uint64_t number);
  void add_spend(Position position, Row& row);
  void remove(Position position);
  // Returns the entries that it has removed.
  std::size_t sweep_chunk(std::uint64_t number);
  // Adds an entry to the totals for its fate, or takes it out of them.
  void count_in(Position position, const Row& row, int sign);

  std::function<void(Position, const Row&)> swept_;
  std::function<Row(Position)> filed_;
  mutable Row last_cold_;
  Key key_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::uint64_t first_chunk_ = 0;
  PositionTable<10> by_id_;
  PositionTable<6> by_spend_;
  // Blocks list entries roughly as they came. So a start guesses each one's position from a table that fits
  // in the cache, and has the rows just ahead of the last claim.
  static constexpr std::size_t kGuesses = std::size_t{1} << 19;
  std::vector<std::uint32_t> guesses_;
  Position guessed_until_ = 0;
  ExpiredSpends expired_;
  Position begin_ = 0;  // of no meaning while it is empty
  Position newest_ = 0;
  Position droppable_from_ = 0;
  bool spares_own_ = true;
  Totals totals_;
  boost::container::flat_map<Minute, Totals> by_expiry_;  // of the hidden too, but not of those that are gone
  std::size_t spare_bytes_ = 0;
  Minute hidden_through_ = 0;
  Minute gone_through_ = 0;
  Minute discarded_at_ = 0;
  bool has_filed_ = false;
  std::optional<std::uint64_t> next_to_sweep_;  // a chunk's number
  std::size_t shards_to_shrink_ = 0;
  std::uint64_t greatest_height_ = 0;
};

}  // namespace larkspur::store
