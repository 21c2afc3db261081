#include "store/pool/pool_index.hpp"

#include <sodium.h>

#include <algorithm>

#include "relay/containers/salted_hash.hpp"

namespace larkspur::store {
namespace {

std::uint64_t siphash(ByteView bytes, const std::array<std::uint8_t, crypto_shorthash_KEYBYTES>& key) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return load<std::uint64_t>(hash, 0);
}

std::uint32_t low_half(Position position) { return static_cast<std::uint32_t>(position); }

}  // namespace

const PoolIndex::Row PoolIndex::kAbsent{};

// Each step can be undone, so no two short ids collide.
std::uint64_t PoolIndex::hash(ShortId id) const {
  auto mixed = static_cast<std::uint32_t>(id);
  for (std::size_t at = 0; at < key_.size(); at += sizeof mixed) {
    mixed = (mixed + load<std::uint32_t>(key_, at)) * 0x9e3779b1;
    mixed ^= mixed >> 15;
  }
  return std::uint64_t{mixed} << 32;
}

std::uint64_t PoolIndex::spend_tag(const Sender& sender, std::uint64_t conflict_key) const {
  std::array<std::uint8_t, sizeof(Sender) + sizeof(std::uint64_t)> spend{};
  std::memcpy(spend.data(), sender.data(), sizeof(Sender));
  std::memcpy(&spend[sizeof(Sender)], &conflict_key, sizeof(std::uint64_t));
  return siphash(spend, key_);
}

std::uint8_t PoolIndex::payee_tag(const Recipient& payee) const {
  const auto tag = static_cast<std::uint8_t>(SaltedHasher{hash(ShortId{})}(payee));
  return std::max<std::uint8_t>(tag, kLeastPayeeTag);
}

std::vector<Position> PoolIndex::spends(std::uint64_t tag) const {
  std::vector<Position> positions;
  by_spend_.candidates(tag, [&](std::uint32_t low) {
    const Row* row = warm_row(widen(low));
    if (row != nullptr && row->spend_tag == tag) positions.push_back(widen(low));
  });
  return positions;
}

std::vector<Position> PoolIndex::likely_spends(std::uint64_t tag) const {
  std::vector<Position> positions = spends(tag);
  std::erase_if(positions, [&](Position position) { return !at(position).present; });
  std::ranges::sort(positions);
  return positions;
}

Minute PoolIndex::last_expired(const Sender& sender, std::uint64_t conflict_key) const {
  const std::uint64_t tag = spend_tag(sender, conflict_key);
  Minute latest = expired_.latest(tag);
  if (!sweeping() && hidden_through_ == gone_through_) return latest;
  for (const Position position : spends(tag)) {
    if (const Row entry = stored_at(position); is_hidden(entry))
      latest = std::max<Minute>(latest, entry.expiry);
  }
  return latest;
}

std::optional<Position> PoolIndex::find_stored(Fingerprint id) const {
  std::optional<Position> found;
  by_id_.candidates(hash(id), [&](std::uint32_t low) {
    if (const Row& row = stored_at(widen(low)); row.present && row.id == id) found = widen(low);
  });
  return found;
}

const PoolIndex::Row& PoolIndex::cold_row(Position position) const {
  const Chunk* chunk = chunk_of(position);
  const Mark mark = chunk != nullptr ? chunk->mark_at(position) : kUnfiled;
  if (mark < kUnclaimed) return kAbsent;
  Row& row = last_cold_ = filed_(position);
  row.fate_bits = static_cast<std::uint8_t>(mark == kUnclaimed ? Fate::kOpen : Fate::kConfirmed);
  row.low_height = mark == kUnclaimed ? 0 : low_half(chunk->least_height + mark - kCold);
  return row;
}

Position PoolIndex::next_match(Position from, Position to, const PoolFilter& filter) const {
  const std::uint8_t tag = filter.payee ? payee_tag(*filter.payee) : 0;
  const Position last = empty() ? 0 : std::min(to, newest_ + 1);
  const Minute left_out = filter.hidden ? gone_through_ : hidden_through_;
  const auto matches = [&](const Row& row) {
    return (!filter.payee || row.payee_tag == tag || row.rival_tag == tag ||
            (row.contested() && row.rival_tag < kLeastPayeeTag)) &&
           row.present && row.expiry > left_out && (filter.settled || row.fate() == Fate::kOpen);
  };
  for (Position position = std::max(from, filter.hidden ? first_chunk_ * kChunkSize : begin_);
       position < last;) {
    const Chunk* chunk = chunk_of(position);
    const Position first = position - position % kChunkSize;
    if (chunk != nullptr && filter.settled && chunk->latest_cold > left_out) {
      for (; position < first + kChunkSize; ++position) {
        if (matches(stored_at(position))) return std::min(position, to);
      }
    } else if (chunk != nullptr) {
      for (std::size_t row = chunk->row_of(position); row < chunk->rows.size(); ++row) {
        if (matches(chunk->rows[row])) return std::min(first + chunk->slot_of(row), to);
      }
    }
    position = first + kChunkSize;
  }
  return to;
}

IdRun PoolIndex::plain_run(Position from) const {
  const Chunk* chunk = from <= newest_ ? chunk_of(from) : nullptr;
  const std::size_t slot = from % kChunkSize;
  const std::size_t slots = std::min<Position>(kChunkSize, newest_ + 1 - (from - slot));
  if (chunk == nullptr || chunk->rows.size() != kChunkSize || chunk->present != slots || chunk->has_backlog ||
      chunk->earliest <= hidden_through_)
    return {};
  return {reinterpret_cast<const std::byte*>(&chunk->rows[slot].id), sizeof(Row), slots - slot};
}

Position PoolIndex::next_warm(Position from) const {
  for (; from <= newest_; from += kChunkSize - from % kChunkSize) {
    const Chunk* chunk = chunk_of(from);
    if (chunk == nullptr) continue;
    for (std::size_t row = chunk->row_of(from); row < chunk->rows.size(); ++row) {
      if (chunk->rows[row].present) return from - from % kChunkSize + chunk->slot_of(row);
    }
  }
  return from;
}

PoolIndex::Chunk& PoolIndex::extend_to(Position position, std::size_t rows) {
  if (chunks_.empty()) first_chunk_ = position / kChunkSize;
  chunks_.resize(position / kChunkSize - first_chunk_ + 1);
  if (!chunks_.back()) chunks_.back() = std::make_unique<Chunk>(std::vector<Row>(rows));
  newest_ = position;
  if (empty()) begin_ = position;
  return *chunks_.back();
}

void PoolIndex::Chunk::pack() {
  std::vector<Row> kept;
  std::vector<std::uint16_t> slots;
  kept.reserve(present);
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!rows[row].present) continue;
    kept.push_back(rows[row]);
    slots.push_back(static_cast<std::uint16_t>(slot_of(row)));
  }
  rows = std::move(kept);
  packed_slots = std::move(slots);
}

// The newest chunk may yet be added to.
void PoolIndex::pack_if_half_empty(std::uint64_t number) {
  Chunk* chunk = chunks_[number - first_chunk_].get();
  if (chunk == nullptr || number == newest_ / kChunkSize) return;
  if (2 * chunk->present < chunk->rows.size()) chunk->pack();
}

std::size_t PoolIndex::rows() const {
  std::size_t count = 0;
  for (const auto& chunk : chunks_) count += chunk ? chunk->rows.size() : 0;
  return count;
}

PoolIndex::Row PoolIndex::row_for(const Header& header, const std::optional<Recipient>& payee,
                                  std::size_t offset, bool backlog) const {
  return {.id = header.id.fingerprint(),
          .offset = offset,
          .low_size = header.size % (1U << kLowSizeBits),
          .expiry = header.expiry,
          .present = true,
          .backlog = backlog,
          .spend_tag = spend_tag(header),
          .high_size = static_cast<std::uint16_t>(header.size >> kLowSizeBits),
          .payee_tag = payee_tag(payee.value_or(Recipient{}))};
}

void PoolIndex::add(Position position, const Header& header, const std::optional<Recipient>& payee,
                    std::size_t offset, bool backlog) {
  const Row row = row_for(header, payee, offset, backlog);
  extend_to(position, kChunkSize);
  count_in(position, row, +1);
  by_id_.insert(hash(row.id), low_half(position), is_in_a_chunk());
  put(position, row);
}

void PoolIndex::put(Position position, const Row& row) {
  Chunk& chunk = *chunk_of(position);
  const auto place = static_cast<std::ptrdiff_t>(chunk.row_of(position));
  if (place == std::ssize(chunk.rows) || chunk.slot_of(place) != position % kChunkSize) {
    chunk.rows.emplace(chunk.rows.begin() + place);
    chunk.packed_slots.insert(chunk.packed_slots.begin() + place, position % kChunkSize);
  }
  ++chunk.present;
  chunk.has_backlog |= row.backlog != 0;
  chunk.earliest = std::min<Minute>(chunk.earliest, row.expiry);
  add_spend(position, chunk.rows[place] = row);
}

void PoolIndex::add_spend(Position position, Row& row) {
  const std::vector<Position> others = spends(row.spend_tag);
  for (const Position other : others) {
    Row& rival = *warm_row(other);
    rival.rival_tag = others.size() == 1 ? row.payee_tag : std::uint8_t{kAnyRivals};
    row.rival_tag = others.size() == 1 ? rival.payee_tag : std::uint8_t{kAnyRivals};
  }
  if (others.size() >= kMostSpends) {
    const Position soonest =
        std::ranges::min(others, {}, [&](Position other) -> Minute { return stored_at(other).expiry; });
    if (stored_at(soonest).expiry >= at(position).expiry) return;
    by_spend_.erase(row.spend_tag, low_half(soonest));
  }
  by_spend_.insert(row.spend_tag, low_half(position), is_in_a_chunk());
}

bool PoolIndex::Chunk::mark_cold(std::size_t slot, std::uint64_t height) {
  constexpr std::uint64_t kHeights = std::numeric_limits<Mark>::max() - kCold;
  if (least_height == 0) least_height = std::max(height, kHeights / 2 + 1) - kHeights / 2;
  if (height - least_height > kHeights) return false;
  marks[slot] = static_cast<Mark>(kCold + height - least_height);
  return true;
}

void PoolIndex::cool(std::uint64_t number) {
  Chunk& chunk = *chunks_[number - first_chunk_];
  for (std::size_t each = 0; each < chunk.rows.size() && !chunk.marks.empty(); ++each) {
    Row& row = chunk.rows[each];
    by_spend_.prefetch(some_way_after(row, chunk.rows).spend_tag);
    const Position position = number * kChunkSize + chunk.slot_of(each);
    if (!row.present || row.fate() != Fate::kConfirmed || row.contested() ||
        chunk.mark_at(position) != kFiled || !chunk.mark_cold(position % kChunkSize, height_at(position)))
      continue;
    by_spend_.erase(row.spend_tag, low_half(position));
    chunk.note_cold(row.expiry);
    row.present = false;
    --chunk.present;
  }
  pack_if_half_empty(number);
}

void PoolIndex::file(Position from, Position to) {
  has_filed_ = true;
  for (Position position = from; position < to; ++position) {
    Chunk* chunk = chunk_of(position);
    if (chunk == nullptr) continue;
    chunk->marks.resize(kChunkSize);
    chunk->marks[position % kChunkSize] = kFiled;
    if (position + 1 == to || (position + 1) % kChunkSize == 0) cool(position / kChunkSize);
  }
}

void PoolIndex::unfile(Position from, Position to, bool read) {
  for (Position position = from; read && position < to; ++position) {
    const Row row = cold_row(position);
    if (row.present && row.expiry > gone_through_) thaw(position);
    if (row.present && row.expiry <= gone_through_ && counts_as_rival(row.expiry, discarded_at_))
      add_expired(row);
  }
  for (Position first = from - from % kChunkSize; first < to; first += kChunkSize) {
    Chunk* chunk = chunk_of(first);
    if (chunk == nullptr || chunk->marks.empty()) continue;
    std::ranges::fill(std::span(chunk->marks)
                          .first(std::min(to - first, kChunkSize))
                          .subspan(std::max(from, first) - first),
                      kUnfiled);
    if (std::ranges::max(chunk->marks) < kUnclaimed) chunk->latest_cold = 0;
  }
}

// The totals have a cold entry as confirmed, even if it is unclaimed.
PoolIndex::Row* PoolIndex::thaw(Position position) {
  if (Row* warm = warm_row(position)) return warm;
  Row row = cold_row(position);
  if (!row.present) return nullptr;
  chunk_of(position)->marks[position % kChunkSize] = kFiled;
  put(position, row);
  if (row.expiry <= gone_through_) add_expired(row);
  count_in(position, row, +1);
  row.fate_bits = static_cast<std::uint8_t>(Fate::kConfirmed);
  count_in(position, row, -1);
  return warm_row(position);
}

void PoolIndex::add_filed(Position position, Row row, std::uint64_t height) {
  has_filed_ = true;
  greatest_height_ = std::max(greatest_height_, height);
  Chunk& chunk = extend_to(position, 0);
  chunk.marks.resize(kChunkSize);
  chunk.marks[position % kChunkSize] = kUnclaimed;
  const std::uint32_t depth = low_half(height) - row.low_height;
  if (row.fate() == Fate::kConfirmed && !row.contested() &&
      depth < std::min<std::uint64_t>(height, INT32_MAX))
    chunk.mark_cold(position % kChunkSize, height - depth);
  chunk.note_cold(row.expiry);
  row.fate_bits = static_cast<std::uint8_t>(Fate::kConfirmed);
  count_in(position, row, +1);
  by_id_.stage(hash(row.id), low_half(position));
  if (row.contested()) thaw(position);
}

void PoolIndex::unclaim(Position from, Position to) {
  for (Position position = from; position < to; ++position) {
    Chunk* chunk = chunk_of(position);
    if (chunk != nullptr && chunk->mark_at(position) >= kCold)
      chunk->marks[position % kChunkSize] = kUnclaimed;
  }
}

void PoolIndex::added_all() {
  std::vector<Position> repeated;
  by_id_.insert_staged([&](std::uint32_t one, std::uint32_t other) {
    if (const Row row = stored_at(widen(one)); row.id == stored_at(widen(other)).id)
      repeated.push_back(std::min(widen(one), widen(other)));
  });
  for (const Position position : repeated) drop(position);
  guesses_.resize(has_filed_ ? kGuesses : 0);
}

// No row need be read. A false match, at 42 bits within one block, would only cost a stray.
bool PoolIndex::is_cold_at(Fingerprint id, std::uint64_t height) const {
  bool is_cold = false;
  by_id_.candidates(hash(id), [&](std::uint32_t low) {
    const Chunk* chunk = chunk_of(widen(low));
    const Mark mark = chunk != nullptr ? chunk->mark_at(widen(low)) : kUnfiled;
    is_cold |= mark >= kCold && chunk->least_height + mark - kCold == height;
  });
  return is_cold;
}

// Its rival may have come after its file was written.
bool PoolIndex::claim(Fingerprint id, std::uint64_t height) {
  if (guesses_.empty()) return false;
  greatest_height_ = std::max(greatest_height_, height);
  bool is_claimed = false;
  const auto attempt = [&](std::uint32_t low) {
    const Position position = widen(low);
    Chunk* chunk = chunk_of(position);
    if (chunk == nullptr || chunk->mark_at(position) != kUnclaimed) return;
    const Row row = filed_(position);
    if (row.id != id || !spends(row.spend_tag).empty() || !chunk->mark_cold(position % kChunkSize, height))
      return;
    is_claimed = true;
    by_spend_.prefetch(filed_(position + 8).spend_tag);
    if (guessed_until_ > position + kGuesses / 20) return;
    for (guessed_until_ = std::max(guessed_until_, position); guessed_until_ < position + kGuesses / 16;
         ++guessed_until_)
      guesses_[filed_(guessed_until_).id.low % kGuesses] = low_half(guessed_until_);
  };
  attempt(guesses_[id.low % kGuesses]);
  if (!is_claimed) by_id_.candidates(hash(id), attempt);
  return is_claimed;
}

void PoolIndex::thaw_unclaimed() {
  guesses_ = std::vector<std::uint32_t>();
  for (std::uint64_t number = first_chunk_; number < first_chunk_ + chunks_.size(); ++number) {
    const Chunk* chunk = chunks_[number - first_chunk_].get();
    for (std::size_t slot = 0; chunk != nullptr && slot < chunk->marks.size(); ++slot) {
      if (chunk->marks[slot] == kUnclaimed) thaw(number * kChunkSize + slot);
    }
  }
}

void PoolIndex::Totals::add(const Totals& other, int sign) {
  const auto one = static_cast<std::size_t>(sign);  // -1 wraps round, and so subtracts
  present += one * other.present;
  open += one * other.open;
  open_bytes += one * other.open_bytes;
  confirmed_bytes += one * other.confirmed_bytes;
  end = std::max(end, other.end);
}

void PoolIndex::count_in(Position position, const Row& row, int sign) {
  if (is_spare(position, row)) {
    chunk_of(position)->spare_bytes += static_cast<std::size_t>(sign) * row.size();
    spare_bytes_ += static_cast<std::size_t>(sign) * row.size();
  }
  if (row.expiry <= gone_through_) return;
  const std::size_t open = row.fate() == Fate::kOpen ? 1 : 0;
  const Totals own{1, open, open * row.size(), row.fate() == Fate::kConfirmed ? row.size() : 0, position + 1};
  if (!is_hidden(row)) totals_.add(own, sign);
  by_expiry_[static_cast<Minute>(row.expiry)].add(own, sign);
}

void PoolIndex::settle(Position position, Fate fate) {
  Row* row = thaw(position);
  if (row == nullptr) return;
  count_in(position, *row, -1);
  row->fate_bits = static_cast<std::uint8_t>(fate);
  count_in(position, *row, +1);
}

void PoolIndex::mark_own(Position position) {
  Row* row = stored_at(position).own ? nullptr : thaw(position);
  if (row == nullptr) return;
  count_in(position, *row, -1);
  row->own = true;
  count_in(position, *row, +1);
}

void PoolIndex::set_height(Position position, std::uint64_t height) {
  if (Row* row = thaw(position)) row->low_height = low_half(height);
  greatest_height_ = std::max(greatest_height_, height);
}

std::uint64_t PoolIndex::height_at(Position position) const {
  return greatest_height_ - low_half(greatest_height_ - stored_at(position).low_height);
}

bool PoolIndex::is_spare(Position position) const {
  const Row* row = warm_row(position);
  return row != nullptr && is_spare(position, *row);
}

Position PoolIndex::among_most_spare() const {
  const auto most =
      std::ranges::max_element(chunks_, {}, [](const auto& chunk) { return chunk ? chunk->spare_bytes : 0; });
  Position position = (first_chunk_ + static_cast<std::size_t>(most - chunks_.begin())) * kChunkSize;
  while (!is_spare(position)) ++position;
  return position;
}

void PoolIndex::drop(Position position) {
  if (thaw(position) != nullptr) remove(position);
  pack_if_half_empty(position / kChunkSize);
  if (position == begin_) begin_ = next_present(begin_, newest_ + 1);
}

void PoolIndex::set_offset(Position position, std::size_t offset) {
  if (Row* row = warm_row(position)) row->offset = offset;
}

void PoolIndex::remove(Position position) {
  Row& row = *warm_row(position);
  count_in(position, row, -1);
  by_id_.erase(hash(row.id), low_half(position));
  by_spend_.erase(row.spend_tag, low_half(position));
  row.present = false;
  --chunk_of(position)->present;
}

void PoolIndex::hide_through(Minute minute) {
  const Minute before = std::exchange(hidden_through_, gone_through_);
  totals_ = {};
  for (const auto& [expiry, totals] : by_expiry_) {
    if (expiry > minute) totals_.add(totals, +1);
    if (expiry <= minute && totals.present > 0) hidden_through_ = expiry;
  }
  if (hidden_through_ < before) begin_ = first_chunk_ * kChunkSize;
  begin_ = next_present(begin_, newest_ + 1);
}

Position PoolIndex::discard(Minute minute) {
  Position end = 0;
  // The sweep also cools what was confirmed after it was filed.
  if (std::exchange(discarded_at_, minute) != minute && has_filed_) next_to_sweep_ = first_chunk_;
  for (; !by_expiry_.empty() && by_expiry_.begin()->first <= minute; by_expiry_.erase(by_expiry_.begin())) {
    if (by_expiry_.begin()->second.present == 0) continue;
    gone_through_ = by_expiry_.begin()->first;
    end = std::max(end, by_expiry_.begin()->second.end);
    next_to_sweep_ = first_chunk_;
  }
  return end;
}

std::size_t PoolIndex::sweep_chunk(std::uint64_t number) {
  std::unique_ptr<Chunk>& chunk = chunks_[number - first_chunk_];
  if (!chunk) return 0;
  const std::size_t before = chunk->present;
  if (chunk->earliest <= gone_through_) {
    chunk->earliest = kNoExpiry;
    for (std::size_t each = 0; each < chunk->rows.size(); ++each) {
      const Row& row = chunk->rows[each];
      if (!row.present) continue;
      if (row.expiry > gone_through_) {
        chunk->earliest = std::min<Minute>(chunk->earliest, row.expiry);
        continue;
      }
      const Position position = number * kChunkSize + chunk->slot_of(each);
      swept_(position, row);
      add_expired(row);
      remove(position);
    }
  }
  cool(number);
  const std::size_t removed = before - chunk->present;
  if (chunk->present == 0 && chunk->latest_cold == 0) chunk.reset();
  return removed;
}

bool PoolIndex::sweep(std::size_t most) {
  std::size_t cost = 0;
  if (next_to_sweep_) {
    for (; *next_to_sweep_ < first_chunk_ + chunks_.size(); cost += 1 + sweep_chunk((*next_to_sweep_)++)) {
      if (cost >= most) return true;
    }
    next_to_sweep_.reset();
    // Cold entries outlast the sweep, and only these two hide them.
    if (!has_filed_ && hidden_through_ == std::exchange(gone_through_, 0)) hidden_through_ = 0;
    const auto first = std::ranges::find_if(chunks_, [](const auto& chunk) { return chunk != nullptr; });
    first_chunk_ += static_cast<std::size_t>(first - chunks_.begin());
    chunks_.erase(chunks_.begin(), first);
    const std::size_t held = std::min(by_id_.size(), chunks_.size() * kChunkSize);
    if (by_id_.is_too_large_for(held)) shards_to_shrink_ = decltype(by_id_)::kShards;
  }
  while (shards_to_shrink_ > 0 && cost < kSweptAtOnce) {
    const std::size_t shard = --shards_to_shrink_;
    // Moving a slot is far cheaper than removing an entry.
    cost += by_id_.rebuild(shard, is_in_a_chunk()) / 32;
    if (shard < decltype(by_spend_)::kShards) cost += by_spend_.rebuild(shard, is_in_a_chunk()) / 32;
  }
  return shards_to_shrink_ > 0;
}

std::optional<Position> PoolIndex::first_hidden(Position from, Position to) const {
  if (hidden_through_ == gone_through_) return std::nullopt;
  for (Position position = std::max(from, first_chunk_ * kChunkSize); position < std::min(to, newest_ + 1);
       ++position) {
    const Chunk* chunk = chunk_of(position);
    if (chunk == nullptr || std::min(chunk->earliest, chunk->earliest_cold) > hidden_through_) {
      position += kChunkSize - 1 - position % kChunkSize;
    } else if (const Row row = stored_at(position); is_hidden(row) && row.expiry > gone_through_) {
      return position;
    }
  }
  return std::nullopt;
}

}  // namespace larkspur::store
