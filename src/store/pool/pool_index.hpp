// What the pool keeps in memory: 34 bytes for each position, and two tables that lead to it by short id and
// by sender and conflict key. Positions are held in chunks, each freed when its last entry leaves. One
// lasting entry must not keep the memory of a thousand that are gone, so a chunk that is half empty is
// packed.
//
// Every hash is keyed afresh at each start. A sender can still make any number of spends of one key, so
// only the `kMostSpends` that expire last are found by it: enough to know of a conflict while there is one.
// The tables hold the low half of a position, so they lose sight of an entry 2^32 deliveries after it.
//
// A million entries may expire in one minute. To every reader they are gone at once, since presence is judged
// by the expiry, and totals are kept for each minute. Such a *hidden* entry stays in the tables, so bringing
// it back takes no work either. `sweep` takes out those that are gone for good, in steps.
#pragma once

#include <bitset>
#include <deque>
#include <functional>
#include <map>

#include "larkspur/chain.hpp"
#include "larkspur/pool.hpp"
#include "store/pool/expired_spends.hpp"
#include "store/pool/pool_page.hpp"
#include "store/pool/position_table.hpp"

namespace larkspur::store {

class PoolIndex {
 public:
  static constexpr std::size_t kMostSpends = 17;
  static constexpr unsigned kOffsetBits = 22;
  static constexpr unsigned kLowSizeBits = 10;
  static constexpr std::size_t kSweptAtOnce = 8192;  // entries, which takes a few milliseconds

  struct Entry {
    Fingerprint id;
    std::uint64_t offset : kOffsetBits = 0;     // of its record, in its segment
    std::uint64_t low_size : kLowSizeBits = 0;  // see `size_at`
    std::uint64_t expiry : 27 = 0;              // enough until the year 2225
    std::uint64_t fate_bits : 2 = 0;
    std::uint64_t present : 1 = 0;  // or hidden, which `at` never shows
    std::uint64_t backlog : 1 = 0;

    Fate fate() const { return static_cast<Fate>(fate_bits); }
  };
  static_assert(sizeof(Entry) == 24);

  // `sweep` shows `swept` each entry that is gone.
  explicit PoolIndex(std::function<void(const Entry&)> swept);

  bool empty() const { return totals_.present == 0; }
  Position begin() const { return begin_; }
  // Of the open entries.
  std::size_t count() const { return totals_.open; }
  std::size_t bytes() const { return totals_.open_bytes; }

  // How many entries it has memory for.
  std::size_t rows() const;

  // For any position at all; one that holds nothing gives an entry that is not present.
  const Entry& at(Position position) const {
    const Entry& entry = stored_at(position);
    return is_hidden(entry) ? kAbsent : entry;
  }
  // The same, but a hidden entry is present.
  const Entry& stored_at(Position position) const {
    Chunk* chunk = chunk_of(position);
    const Entry* entry = chunk != nullptr ? chunk->find(position) : nullptr;
    return entry != nullptr ? *entry : kAbsent;
  }

  // The bytes of a present entry's transaction.
  std::size_t size_at(Position position) const;

  // Visits the position of every present entry with this short id, in no order.
  template <typename Visit>
  void each_with(ShortId id, const Visit& visit) const {
    by_short_id_.candidates(hash(id), [&](std::uint32_t low) {
      const Position position = widen(low);
      const Entry& entry = at(position);
      if (entry.present && entry.id.short_id() == id) visit(position);
    });
  }

  // It is present or hidden.
  std::optional<Position> find_stored(Fingerprint id) const;
  std::optional<Fate> fate_if_leaving(Fingerprint id) const {
    const auto position = find_stored(id);
    return position && !at(*position).present ? std::optional(stored_at(*position).fate()) : std::nullopt;
  }

  // Entries that very probably have this transaction's sender and conflict key, itself included.
  std::vector<Position> likely_spends(const Header& header) const;
  // False for a present entry only if no other has ever shared its sender and conflict key.
  bool contested(Position position) const;
  // The first present entry in [from, to), or `to`.
  Position next_present(Position from, Position to) const { return next_match(from, to, {.settled = true}); }
  // The same, of those that may pass the filter. With a payee, about one in 256 others is a false match.
  Position next_match(Position from, Position to, const PoolFilter& filter) const;

  // `position` is later than any before.
  void add(Position position, const Header& header, const std::optional<Recipient>& payee, std::size_t offset,
           bool backlog);
  // This present entry is one that the node acknowledged.
  void mark_own(Position position);
  bool is_own(Position position) const { return chunk_of(position)->own[position % kChunkSize]; }
  // Call it while no entry has the fate `kDeferred`.
  void drop_nothing_before(Position position) { droppable_from_ = position; }
  // Of the block that settled the entry. It costs four more bytes a position.
  void set_height(Position position, std::uint64_t height);
  std::uint64_t height_at(Position position) const;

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
  // The latest expiry of those that are hidden, and of those of them that only await the sweep. Or 0.
  Minute hidden_through() const { return hidden_through_; }
  Minute gone_through() const { return gone_through_; }
  Minute earliest() const { return by_expiry_.empty() ? kNoExpiry : by_expiry_.begin()->first; }
  // Those up to this minute are gone for good. They are hidden already.
  void discard(Minute minute);
  // Takes a step of the work that `discard` leaves. Returns whether there is more.
  bool sweep();
  // The first entry in this range that is hidden and not gone.
  std::optional<Position> first_hidden(Position from, Position to) const;
  // No entry from this position on is present.
  Position end_of_present() const { return totals_.end; }

  // As `Pool::last_expired`, of what is hidden or gone, and what had expired before a restart.
  Minute last_expired(const Sender& sender, std::uint64_t conflict_key) const;
  void add_expired(const Sender& sender, std::uint64_t conflict_key, Minute expiry) {
    expired_.add(spend_tag(sender, conflict_key), expiry);
  }
  void forget_expired(Minute minute) { expired_.expire(minute); }

 private:
  static constexpr std::size_t kChunkSize = 1024;
  static constexpr Minute kNoExpiry = ~Minute{0};
  static const Entry kAbsent;
  // An entry's rival tag is one of these, or else the payee tag of the one earlier spend of its key.
  enum : std::uint8_t { kNoRival, kLaterRivals, kEarlierRivals, kLeastPayeeTag };

  struct Chunk {
    // The vectors have a row for each slot, or once it is packed, for each of these. The bitsets go by slot.
    std::vector<std::uint16_t> packed_slots;
    std::vector<Entry> entries = std::vector<Entry>(kChunkSize);
    std::vector<std::uint64_t> spend_tags = std::vector<std::uint64_t>(kChunkSize);
    std::vector<std::uint8_t> payee_tags = std::vector<std::uint8_t>(kChunkSize);
    std::vector<std::uint8_t> rival_tags = std::vector<std::uint8_t>(kChunkSize);
    // A size less one is split between `Entry::low_size` and this, which stays empty while all fit there.
    std::vector<std::uint8_t> high_sizes;
    std::vector<std::uint32_t> low_heights;  // empty until one is set
    std::size_t present = 0;                 // these two count those that are hidden, too
    std::size_t spare_bytes = 0;
    std::bitset<kChunkSize> own;
    Minute earliest = kNoExpiry;  // none of its entries expires sooner

    std::size_t rows() const { return entries.size(); }
    std::size_t slot_of(std::size_t row) const { return rows() == kChunkSize ? row : packed_slots[row]; }
    // The position's row. If it has none, the next one's, or `rows`.
    std::size_t row_of(Position position) const {
      const std::size_t slot = position % kChunkSize;
      return rows() == kChunkSize ? slot
                                  : std::ranges::lower_bound(packed_slots, slot) - packed_slots.begin();
    }
    // Null if it has no row.
    Entry* find(Position position) {
      const std::size_t row = row_of(position);
      return row < rows() && slot_of(row) == position % kChunkSize ? &entries[row] : nullptr;
    }
    // Keeps only the rows of entries that are present or hidden.
    void pack();
  };

  // Of present entries.
  struct Totals {
    std::size_t present = 0;
    std::size_t open = 0;
    std::size_t open_bytes = 0;
    Position end = 0;  // after the last that it has counted

    void add(const Totals& other, int sign);
  };

  bool is_hidden(const Entry& entry) const { return entry.expiry <= hidden_through_ && entry.present; }
  Chunk* chunk_of(Position position) const {
    const std::uint64_t number = position / kChunkSize - first_chunk_;
    return number < chunks_.size() ? chunks_[number].get() : nullptr;
  }
  Position widen(std::uint32_t low) const { return newest_ - static_cast<std::uint32_t>(newest_ - low); }

  std::uint64_t hash(ShortId id) const { return spread(static_cast<std::uint32_t>(id)); }
  std::uint64_t spread(std::uint32_t value) const;
  std::uint64_t spend_tag(const Sender& sender, std::uint64_t conflict_key) const;
  std::uint64_t spend_tag(const Header& header) const {
    return spend_tag(header.sender, header.conflict_key);
  }
  std::uint64_t spend_tag_at(Position position) const;
  std::uint8_t payee_tag(const Recipient& payee) const;
  // Present or hidden.
  std::vector<Position> spends(std::uint64_t tag) const;
  // For rebuilding the tables.
  std::uint64_t id_hash_of(std::uint32_t low) const { return hash(stored_at(widen(low)).id.short_id()); }
  std::uint64_t spend_hash_of(std::uint32_t low) const { return spend_tag_at(widen(low)); }

  bool may_drop(Position position) const { return position >= droppable_from_ && !is_own(position); }
  Chunk& make_chunk(Position position);
  void pack_if_half_empty(std::uint64_t number);
  void add_spend(Position position);
  void mark_rivals(Position position, std::span<const Position> others);
  void remove(Position position);
  // Returns the entries that it has removed.
  std::size_t sweep_chunk(std::uint64_t number);
  // Adds an entry to the totals for its fate, or takes it out of them.
  void count_in(Position position, int sign);

  std::function<void(const Entry&)> swept_;
  std::array<std::uint8_t, 16> key_{};
  std::deque<std::unique_ptr<Chunk>> chunks_;
  std::uint64_t first_chunk_ = 0;
  PositionTable by_short_id_;
  PositionTable by_spend_;
  ExpiredSpends expired_;
  Position begin_ = 0;  // of no meaning while it is empty
  Position newest_ = 0;
  Position droppable_from_ = 0;
  Totals totals_;
  std::map<Minute, Totals> by_expiry_;  // of those that are hidden too, but not of those that are gone
  std::size_t spare_bytes_ = 0;
  Minute hidden_through_ = 0;
  Minute gone_through_ = 0;
  std::optional<std::uint64_t> next_to_sweep_;  // a chunk's number
  std::size_t shards_to_shrink_ = 0;
  std::uint64_t greatest_height_ = 0;
};

}  // namespace larkspur::store
