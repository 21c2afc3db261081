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

PoolIndex::PoolIndex() { randombytes_buf(key_.data(), key_.size()); }

// On four bytes XXH3 is a permutation, so no two values collide under every key.
std::uint64_t PoolIndex::spread(std::uint32_t value) const {
  return XXH3_64bits_withSeed(&value, sizeof value, load<std::uint64_t>(key_, 0));
}

std::uint32_t PoolIndex::spend_tag(const Sender& sender, std::uint64_t conflict_key) const {
  std::array<std::uint8_t, sizeof(Sender) + sizeof(std::uint64_t)> spend{};
  std::memcpy(spend.data(), sender.data(), sizeof(Sender));
  std::memcpy(&spend[sizeof(Sender)], &conflict_key, sizeof(std::uint64_t));
  return static_cast<std::uint32_t>(siphash(spend, key_));
}

std::uint32_t PoolIndex::spend_tag_at(Position position) const {
  const Chunk* chunk = chunk_of(position);
  return chunk != nullptr ? chunk->spend_tags[position % kChunkSize] : 0;
}

std::uint8_t PoolIndex::payee_tag(const Recipient& payee) const {
  return std::max<std::uint8_t>(static_cast<std::uint8_t>(siphash(payee, key_)), kLeastPayeeTag);
}

std::vector<Position> PoolIndex::spends(std::uint32_t tag) const {
  std::vector<Position> positions;
  by_spend_.candidates(spread(tag), [&](std::uint32_t low) {
    const Position position = widen(low);
    if (spend_tag_at(position) == tag) positions.push_back(position);
  });
  return positions;
}

std::vector<Position> PoolIndex::likely_spends(const Header& header) const {
  std::vector<Position> positions = spends(spend_tag(header));
  std::ranges::sort(positions);
  return positions;
}

std::size_t PoolIndex::size_at(Position position) const {
  const Chunk& chunk = *chunk_of(position);
  const std::size_t slot = position % kChunkSize;
  const std::size_t high = chunk.high_sizes.empty() ? 0 : chunk.high_sizes[slot];
  return 1 + chunk.entries[slot].low_size + (high << kLowSizeBits);
}

bool PoolIndex::contested(Position position) const {
  return chunk_of(position)->rival_tags[position % kChunkSize] != kNoRival;
}

Position PoolIndex::next_match(Position from, Position to, const PoolFilter& filter) const {
  const std::uint8_t tag = filter.payee ? payee_tag(*filter.payee) : 0;
  const Position last = empty() ? 0 : std::min(to, newest_ + 1);
  for (Position position = std::max(from, begin_); position < last;) {
    const Chunk* chunk = chunk_of(position);
    const Position chunk_end = std::min(last, position - position % kChunkSize + kChunkSize);
    for (; chunk != nullptr && position < chunk_end; ++position) {
      const std::size_t slot = position % kChunkSize;
      const std::uint8_t rival = chunk->rival_tags[slot];
      if (filter.payee && chunk->payee_tags[slot] != tag && rival != tag && rival != kEarlierRivals) continue;
      const Entry& entry = chunk->entries[slot];
      if (entry.present && (filter.settled || entry.fate() == Fate::kOpen)) return position;
    }
    position = chunk_end;
  }
  return to;
}

PoolIndex::Chunk& PoolIndex::make_chunk(Position position) {
  if (chunks_.empty()) first_chunk_ = position / kChunkSize;
  chunks_.resize(position / kChunkSize - first_chunk_ + 1);
  if (!chunks_.back()) chunks_.back() = std::make_unique<Chunk>();
  return *chunks_.back();
}

void PoolIndex::add(Position position, const Header& header, const std::optional<Recipient>& payee,
                    std::size_t offset, bool backlog) {
  Chunk& chunk = make_chunk(position);
  const std::size_t slot = position % kChunkSize;
  chunk.entries[slot] = {.id = header.id.fingerprint(),
                         .offset = offset,
                         .low_size = (header.size - 1) % (1U << kLowSizeBits),
                         .expiry = header.expiry,
                         .backlog = backlog};
  if (const auto high = static_cast<std::uint8_t>((header.size - 1) >> kLowSizeBits)) {
    chunk.high_sizes.resize(kChunkSize);
    chunk.high_sizes[slot] = high;
  }
  chunk.spend_tags[slot] = spend_tag(header);
  chunk.payee_tags[slot] = payee_tag(payee.value_or(Recipient{}));
  newest_ = position;
  make_present(position);
}

void PoolIndex::make_present(Position position) {
  Chunk& chunk = *chunk_of(position);
  Entry& entry = chunk.entries[position % kChunkSize];
  entry.present = true;
  ++chunk.present;
  chunk.earliest = std::min<Minute>(chunk.earliest, entry.expiry);
  earliest_ = std::min(earliest_, chunk.earliest);
  if (present_++ == 0 || position < begin_) begin_ = position;
  count_in(position, +1);

  by_short_id_.insert(hash(entry.id.short_id()), low_half(position),
                      [&](std::uint32_t low) { return hash(at(widen(low)).id.short_id()); });
  add_spend(position);
}

void PoolIndex::add_spend(Position position) {
  const std::uint32_t tag = spend_tag_at(position);
  const std::vector<Position> others = spends(tag);
  if (!others.empty()) mark_rivals(position, others);
  if (others.size() >= kMostSpends) {
    const Position soonest =
        std::ranges::min(others, {}, [&](Position other) -> Minute { return at(other).expiry; });
    if (at(soonest).expiry >= at(position).expiry) return;
    by_spend_.erase(spread(tag), low_half(soonest));
  }
  by_spend_.insert(spread(tag), low_half(position),
                   [&](std::uint32_t low) { return spread(spend_tag_at(widen(low))); });
}

void PoolIndex::mark_rivals(Position position, std::span<const Position> others) {
  std::uint8_t& own_tag = chunk_of(position)->rival_tags[position % kChunkSize];
  for (const Position other : others) {
    Chunk& chunk = *chunk_of(other);
    const std::size_t slot = other % kChunkSize;
    if (chunk.rival_tags[slot] == kNoRival) chunk.rival_tags[slot] = kLaterRivals;
    if (other > position) chunk.rival_tags[slot] = kEarlierRivals;  // this one is being brought back
    own_tag = others.size() == 1 ? chunk.payee_tags[slot] : std::uint8_t{kEarlierRivals};
  }
}

void PoolIndex::count_in(Position position, int sign) {
  const auto one = static_cast<std::size_t>(sign);  // -1 wraps round, and so subtracts
  const std::size_t size = one * size_at(position);
  if (at(position).fate() == Fate::kOpen) {
    count_ += one;
    bytes_ += size;
  } else if (is_spare(position)) {
    chunk_of(position)->spare_bytes += size;
    spare_bytes_ += size;
  }
}

void PoolIndex::settle(Position position, Fate fate) {
  count_in(position, -1);
  chunk_of(position)->entries[position % kChunkSize].fate_bits = static_cast<std::uint8_t>(fate);
  count_in(position, +1);
}

void PoolIndex::set_height(Position position, std::uint64_t height) {
  std::vector<std::uint32_t>& heights = chunk_of(position)->low_heights;
  heights.resize(kChunkSize);
  heights[position % kChunkSize] = low_half(height);
  greatest_height_ = std::max(greatest_height_, height);
}

std::uint64_t PoolIndex::height_at(Position position) const {
  const std::vector<std::uint32_t>& heights = chunk_of(position)->low_heights;
  return heights.empty() ? 0 : greatest_height_ - low_half(greatest_height_ - heights[position % kChunkSize]);
}

bool PoolIndex::is_spare(Position position) const {
  const Entry& entry = at(position);
  return entry.present && entry.fate() == Fate::kDeferred && !chunk_of(position)->own[position % kChunkSize];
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
  if (position == begin_) begin_ = next_present(begin_, newest_ + 1);
}

void PoolIndex::set_offset(Position position, std::size_t offset) {
  if (Chunk* chunk = chunk_of(position)) chunk->entries[position % kChunkSize].offset = offset;
}

void PoolIndex::remove(Position position) {
  Chunk& chunk = *chunk_of(position);
  Entry& entry = chunk.entries[position % kChunkSize];
  by_short_id_.erase(hash(entry.id.short_id()), low_half(position));
  by_spend_.erase(spread(spend_tag_at(position)), low_half(position));
  count_in(position, -1);
  entry.present = false;
  --chunk.present;
  --present_;
}

void PoolIndex::set_aside(Minute minute, const std::function<void(const Entry&)>& leaving) {
  if (minute < earliest_) return;
  earliest_ = kNoExpiry;
  for (std::size_t number = 0; number < chunks_.size(); ++number) {
    Chunk* chunk = chunks_[number].get();
    if (chunk == nullptr) continue;
    if (chunk->earliest <= minute) {
      chunk->earliest = kNoExpiry;
      for (std::size_t slot = 0; slot < kChunkSize; ++slot) {
        const Entry& entry = chunk->entries[slot];
        if (!entry.present) continue;
        if (entry.expiry > minute) {
          chunk->earliest = std::min<Minute>(chunk->earliest, entry.expiry);
          continue;
        }
        leaving(entry);
        expired_.add(chunk->spend_tags[slot], entry.expiry);
        chunk->aside.set(slot);
        aside_through_ = std::max<Minute>(aside_through_, entry.expiry);
        remove((first_chunk_ + number) * kChunkSize + slot);
      }
    }
    earliest_ = std::min(earliest_, chunk->earliest);
  }
  begin_ = next_present(begin_, newest_ + 1);
}

bool PoolIndex::bring_back(Minute minute) {
  if (aside_through_ <= minute) return false;
  aside_through_ = 0;
  for (Position position = first_chunk_ * kChunkSize; position <= newest_; ++position) {
    Chunk* chunk = chunk_of(position);
    if (chunk == nullptr || !chunk->aside[position % kChunkSize]) continue;
    if (const Minute expiry = at(position).expiry; expiry <= minute) {
      aside_through_ = std::max(aside_through_, expiry);
    } else {
      chunk->aside.reset(position % kChunkSize);
      expired_.bring_back(expiry);
      make_present(position);
    }
  }
  return true;
}

void PoolIndex::reopen_aside(std::span<const Fingerprint> ids) {
  if (aside_through_ == 0) return;
  std::vector<Fingerprint> sorted(ids.begin(), ids.end());
  std::ranges::sort(sorted);
  for (const auto& chunk : chunks_) {
    for (std::size_t slot = 0; chunk && slot < kChunkSize; ++slot) {
      Entry& entry = chunk->entries[slot];
      if (chunk->aside[slot] && std::ranges::binary_search(sorted, entry.id))
        entry.fate_bits = static_cast<std::uint8_t>(Fate::kOpen);
    }
  }
}

void PoolIndex::discard() {
  aside_through_ = 0;
  for (auto& chunk : chunks_) {
    if (chunk) chunk->aside.reset();
    if (chunk && chunk->present == 0) chunk.reset();
  }
  for (; !chunks_.empty() && !chunks_.front(); ++first_chunk_) chunks_.pop_front();
  by_short_id_.shrink([&](std::uint32_t low) { return hash(at(widen(low)).id.short_id()); });
  by_spend_.shrink([&](std::uint32_t low) { return spread(spend_tag_at(widen(low))); });
}

}  // namespace larkspur::store
