#include "store/pool/pool_index.hpp"

#include <sodium.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace larkspur::store {
namespace {

std::uint64_t siphash(ByteView bytes, const std::array<std::uint8_t, crypto_shorthash_KEYBYTES>& key) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return load<std::uint64_t>(hash, 0);
}

std::uint32_t low_half(Position position) { return static_cast<std::uint32_t>(position); }

}  // namespace

const PoolIndex::Entry PoolIndex::kAbsent{};

PoolIndex::PoolIndex(std::function<void(const Entry&)> swept) : swept_(std::move(swept)) {
  randombytes_buf(key_.data(), key_.size());
}

// On four bytes XXH3 is a permutation, so no two values collide under every key.
std::uint64_t PoolIndex::spread(std::uint32_t value) const {
  return XXH3_64bits_withSeed(&value, sizeof value, load<std::uint64_t>(key_, 0));
}

std::uint64_t PoolIndex::spend_tag(const Sender& sender, std::uint64_t conflict_key) const {
  std::array<std::uint8_t, sizeof(Sender) + sizeof(std::uint64_t)> spend{};
  std::memcpy(spend.data(), sender.data(), sizeof(Sender));
  std::memcpy(&spend[sizeof(Sender)], &conflict_key, sizeof(std::uint64_t));
  return siphash(spend, key_);
}

std::uint64_t PoolIndex::spend_tag_at(Position position) const {
  Chunk* chunk = chunk_of(position);
  return chunk != nullptr && chunk->find(position) != nullptr ? chunk->spend_tags[chunk->row_of(position)]
                                                              : 0;
}

std::uint8_t PoolIndex::payee_tag(const Recipient& payee) const {
  return std::max<std::uint8_t>(static_cast<std::uint8_t>(siphash(payee, key_)), kLeastPayeeTag);
}

std::vector<Position> PoolIndex::spends(std::uint64_t tag) const {
  std::vector<Position> positions;
  by_spend_.candidates(tag, [&](std::uint32_t low) {
    const Position position = widen(low);
    if (spend_tag_at(position) == tag) positions.push_back(position);
  });
  return positions;
}

std::vector<Position> PoolIndex::likely_spends(const Header& header) const {
  std::vector<Position> positions = spends(spend_tag(header));
  std::erase_if(positions, [&](Position position) { return !at(position).present; });
  std::ranges::sort(positions);
  return positions;
}

Minute PoolIndex::last_expired(const Sender& sender, std::uint64_t conflict_key) const {
  const std::uint64_t tag = spend_tag(sender, conflict_key);
  Minute latest = expired_.latest(tag);
  if (!sweeping() && hidden_through_ == gone_through_) return latest;
  for (const Position position : spends(tag)) {
    if (const Entry& entry = stored_at(position); is_hidden(entry))
      latest = std::max<Minute>(latest, entry.expiry);
  }
  return latest;
}

std::optional<Position> PoolIndex::find_stored(Fingerprint id) const {
  std::optional<Position> found;
  by_short_id_.candidates(hash(id.short_id()), [&](std::uint32_t low) {
    const Entry& entry = stored_at(widen(low));
    if (entry.present && entry.id == id) found = widen(low);
  });
  return found;
}

std::size_t PoolIndex::size_at(Position position) const {
  const Chunk& chunk = *chunk_of(position);
  const std::size_t row = chunk.row_of(position);
  const std::size_t high = chunk.high_sizes.empty() ? 0 : chunk.high_sizes[row];
  return 1 + chunk.entries[row].low_size + (high << kLowSizeBits);
}

bool PoolIndex::contested(Position position) const {
  const Chunk& chunk = *chunk_of(position);
  return chunk.rival_tags[chunk.row_of(position)] != kNoRival;
}

Position PoolIndex::next_match(Position from, Position to, const PoolFilter& filter) const {
  const std::uint8_t tag = filter.payee ? payee_tag(*filter.payee) : 0;
  const Position last = empty() ? 0 : std::min(to, newest_ + 1);
  const Minute left_out = filter.hidden ? gone_through_ : hidden_through_;
  for (Position position = std::max(from, filter.hidden ? first_chunk_ * kChunkSize : begin_);
       position < last;) {
    const Chunk* chunk = chunk_of(position);
    const Position first = position - position % kChunkSize;
    const std::size_t rows = chunk != nullptr ? chunk->rows() : 0;
    for (std::size_t row = rows > 0 ? chunk->row_of(position) : 0; row < rows; ++row) {
      const std::uint8_t rival = chunk->rival_tags[row];
      if (filter.payee && chunk->payee_tags[row] != tag && rival != tag && rival != kEarlierRivals) continue;
      const Entry& entry = chunk->entries[row];
      if (entry.present && entry.expiry > left_out && (filter.settled || entry.fate() == Fate::kOpen))
        return std::min(first + chunk->slot_of(row), to);
    }
    position = first + kChunkSize;
  }
  return to;
}

PoolIndex::Chunk& PoolIndex::make_chunk(Position position) {
  if (chunks_.empty()) first_chunk_ = position / kChunkSize;
  chunks_.resize(position / kChunkSize - first_chunk_ + 1);
  if (!chunks_.back()) chunks_.back() = std::make_unique<Chunk>();
  return *chunks_.back();
}

void PoolIndex::Chunk::pack() {
  std::vector<std::size_t> kept;
  std::vector<std::uint16_t> slots;
  for (std::size_t row = 0; row < rows(); ++row) {
    if (!entries[row].present) continue;
    kept.push_back(row);
    slots.push_back(static_cast<std::uint16_t>(slot_of(row)));
  }
  const auto keep = [&]<typename T>(std::vector<T>& column) {
    std::vector<T> packed(column.empty() ? 0 : kept.size());
    for (std::size_t row = 0; row < packed.size(); ++row) packed[row] = column[kept[row]];
    column = std::move(packed);
  };
  keep(entries);
  keep(spend_tags);
  keep(payee_tags);
  keep(rival_tags);
  keep(high_sizes);
  keep(low_heights);
  packed_slots = std::move(slots);
}

// The newest chunk may yet be added to.
void PoolIndex::pack_if_half_empty(std::uint64_t number) {
  Chunk* chunk = chunks_[number - first_chunk_].get();
  if (chunk == nullptr || number == newest_ / kChunkSize) return;
  if (2 * chunk->present < chunk->rows()) chunk->pack();
}

std::size_t PoolIndex::rows() const {
  std::size_t count = 0;
  for (const auto& chunk : chunks_) count += chunk ? chunk->rows() : 0;
  return count;
}

void PoolIndex::add(Position position, const Header& header, const std::optional<Recipient>& payee,
                    std::size_t offset, bool backlog) {
  Chunk& chunk = make_chunk(position);
  const std::size_t slot = position % kChunkSize;
  chunk.entries[slot] = {.id = header.id.fingerprint(),
                         .offset = offset,
                         .low_size = (header.size - 1) % (1U << kLowSizeBits),
                         .expiry = header.expiry,
                         .present = true,
                         .backlog = backlog};
  if (const auto high = static_cast<std::uint8_t>((header.size - 1) >> kLowSizeBits)) {
    chunk.high_sizes.resize(kChunkSize);
    chunk.high_sizes[slot] = high;
  }
  chunk.spend_tags[slot] = spend_tag(header);
  chunk.payee_tags[slot] = payee_tag(payee.value_or(Recipient{}));
  newest_ = position;
  ++chunk.present;
  chunk.earliest = std::min(chunk.earliest, header.expiry);
  if (empty()) begin_ = position;
  count_in(position, +1);

  by_short_id_.insert(hash(header.id.short_id()), low_half(position),
                      std::bind_front(&PoolIndex::id_hash_of, this));
  add_spend(position);
}

void PoolIndex::add_spend(Position position) {
  const std::uint64_t tag = spend_tag_at(position);
  const std::vector<Position> others = spends(tag);
  if (!others.empty()) mark_rivals(position, others);
  if (others.size() >= kMostSpends) {
    const Position soonest =
        std::ranges::min(others, {}, [&](Position other) -> Minute { return stored_at(other).expiry; });
    if (stored_at(soonest).expiry >= at(position).expiry) return;
    by_spend_.erase(tag, low_half(soonest));
  }
  by_spend_.insert(tag, low_half(position), std::bind_front(&PoolIndex::spend_hash_of, this));
}

void PoolIndex::mark_rivals(Position position, std::span<const Position> others) {
  std::uint8_t& own_tag = chunk_of(position)->rival_tags[chunk_of(position)->row_of(position)];
  for (const Position other : others) {
    Chunk& chunk = *chunk_of(other);
    const std::size_t row = chunk.row_of(other);
    if (chunk.rival_tags[row] == kNoRival) chunk.rival_tags[row] = kLaterRivals;
    own_tag = others.size() == 1 ? chunk.payee_tags[row] : std::uint8_t{kEarlierRivals};
  }
}

void PoolIndex::Totals::add(const Totals& other, int sign) {
  const auto one = static_cast<std::size_t>(sign);  // -1 wraps round, and so subtracts
  present += one * other.present;
  open += one * other.open;
  open_bytes += one * other.open_bytes;
  end = std::max(end, other.end);
}

void PoolIndex::count_in(Position position, int sign) {
  const Entry& entry = stored_at(position);
  const std::size_t spare = is_spare(position) ? static_cast<std::size_t>(sign) * size_at(position) : 0;
  chunk_of(position)->spare_bytes += spare;
  spare_bytes_ += spare;
  if (entry.expiry <= gone_through_) return;
  const std::size_t open = entry.fate() == Fate::kOpen ? 1 : 0;
  const Totals own{1, open, open * size_at(position), position + 1};
  if (!is_hidden(entry)) totals_.add(own, sign);
  by_expiry_[entry.expiry].add(own, sign);
}

void PoolIndex::settle(Position position, Fate fate) {
  count_in(position, -1);
  chunk_of(position)->find(position)->fate_bits = static_cast<std::uint8_t>(fate);
  count_in(position, +1);
}

void PoolIndex::mark_own(Position position) {
  count_in(position, -1);
  chunk_of(position)->own.set(position % kChunkSize);
  count_in(position, +1);
}

void PoolIndex::set_height(Position position, std::uint64_t height) {
  Chunk& chunk = *chunk_of(position);
  chunk.low_heights.resize(chunk.rows());
  chunk.low_heights[chunk.row_of(position)] = low_half(height);
  greatest_height_ = std::max(greatest_height_, height);
}

std::uint64_t PoolIndex::height_at(Position position) const {
  const Chunk& chunk = *chunk_of(position);
  if (chunk.low_heights.empty()) return 0;
  return greatest_height_ - low_half(greatest_height_ - chunk.low_heights[chunk.row_of(position)]);
}

bool PoolIndex::is_spare(Position position) const {
  const Entry& entry = stored_at(position);
  return entry.present && entry.fate() == Fate::kDeferred && may_drop(position);
}

Position PoolIndex::among_most_spare() const {
  const auto most =
      std::ranges::max_element(chunks_, {}, [](const auto& chunk) { return chunk ? chunk->spare_bytes : 0; });
  Position position = (first_chunk_ + static_cast<std::size_t>(most - chunks_.begin())) * kChunkSize;
  while (!is_spare(position)) ++position;
  return position;
}

void PoolIndex::drop(Position position) {
  remove(position);
  pack_if_half_empty(position / kChunkSize);
  if (position == begin_) begin_ = next_present(begin_, newest_ + 1);
}

void PoolIndex::set_offset(Position position, std::size_t offset) {
  Chunk* chunk = chunk_of(position);
  if (Entry* entry = chunk != nullptr ? chunk->find(position) : nullptr) entry->offset = offset;
}

void PoolIndex::remove(Position position) {
  count_in(position, -1);
  Chunk& chunk = *chunk_of(position);
  Entry& entry = *chunk.find(position);
  by_short_id_.erase(hash(entry.id.short_id()), low_half(position));
  by_spend_.erase(spend_tag_at(position), low_half(position));
  entry.present = false;
  --chunk.present;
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

void PoolIndex::discard(Minute minute) {
  for (; !by_expiry_.empty() && by_expiry_.begin()->first <= minute; by_expiry_.erase(by_expiry_.begin())) {
    if (by_expiry_.begin()->second.present == 0) continue;
    gone_through_ = by_expiry_.begin()->first;
    next_to_sweep_ = first_chunk_;
  }
}

std::size_t PoolIndex::sweep_chunk(std::uint64_t number) {
  std::unique_ptr<Chunk>& chunk = chunks_[number - first_chunk_];
  if (!chunk) return 0;
  const std::size_t before = chunk->present;
  if (chunk->earliest <= gone_through_) {
    chunk->earliest = kNoExpiry;
    for (std::size_t row = 0; row < chunk->rows(); ++row) {
      const Entry& entry = chunk->entries[row];
      if (!entry.present) continue;
      if (entry.expiry > gone_through_) {
        chunk->earliest = std::min<Minute>(chunk->earliest, entry.expiry);
        continue;
      }
      swept_(entry);
      expired_.add(chunk->spend_tags[row], entry.expiry);
      remove(number * kChunkSize + chunk->slot_of(row));
    }
  }
  const std::size_t removed = before - chunk->present;
  if (chunk->present == 0) chunk.reset();
  pack_if_half_empty(number);
  return removed;
}

bool PoolIndex::sweep() {
  std::size_t cost = 0;
  if (next_to_sweep_) {
    for (; *next_to_sweep_ < first_chunk_ + chunks_.size(); cost += sweep_chunk((*next_to_sweep_)++)) {
      if (cost >= kSweptAtOnce) return true;
    }
    next_to_sweep_.reset();
    if (hidden_through_ == std::exchange(gone_through_, 0)) hidden_through_ = 0;
    shards_to_shrink_ = PositionTable::kShards;
    for (; !chunks_.empty() && !chunks_.front(); ++first_chunk_) chunks_.pop_front();
  }
  while (shards_to_shrink_ > 0 && cost < kSweptAtOnce) {
    const std::size_t shard = --shards_to_shrink_;
    cost += by_short_id_.shrink(shard, std::bind_front(&PoolIndex::id_hash_of, this));
    cost += by_spend_.shrink(shard, std::bind_front(&PoolIndex::spend_hash_of, this));
  }
  return shards_to_shrink_ > 0;
}

std::optional<Position> PoolIndex::first_hidden(Position from, Position to) const {
  if (hidden_through_ == gone_through_) return std::nullopt;
  for (Position position = std::max(from, first_chunk_ * kChunkSize); position < std::min(to, newest_ + 1);
       ++position) {
    const Chunk* chunk = chunk_of(position);
    if (chunk == nullptr || chunk->earliest > hidden_through_) {
      position += kChunkSize - 1 - position % kChunkSize;
    } else if (const Entry& entry = stored_at(position); is_hidden(entry) && entry.expiry > gone_through_) {
      return position;
    }
  }
  return std::nullopt;
}

}  // namespace larkspur::store
