#include "relay/fluff/tallies/tally.hpp"

#include <algorithm>

namespace larkspur {

TallyLayout::TallyLayout(bool whole, std::span<const wire::Tally::Row> rows) : whole_(whole) {
  for (const wire::Tally::Row& row : rows) {
    if ((whole || row.buckets > 0) && (rows_.empty() || row.expiry > rows_.back().expiry))
      rows_.push_back({row.expiry, size(), row.buckets});
  }
}

std::size_t TallyLayout::first_bucket_from(Minute minute) const {
  const auto row =
      whole_ ? std::ranges::lower_bound(rows_, row_minute(minute), {}, &Row::expiry) : rows_.begin();
  return row == rows_.end() ? size() : row->first;
}

std::size_t TallyLayout::end_of_buckets_through(Minute minute) const {
  const auto later = first_difference_after(minute);
  return later ? first_bucket_from(*later) : size();
}

std::optional<Minute> TallyLayout::first_difference_after(Minute minute) const {
  const auto row =
      std::ranges::find_if(rows_, [&](const Row& each) { return each.expiry > minute && each.count > 0; });
  return whole_ && row != rows_.end() ? std::optional(row->expiry) : std::nullopt;
}

// A public node does this for each entry and each peer, so it hashes the ids where they lie if it can.
[[gnu::flatten]] std::size_t TallyLayout::add_up_one_row(const Context& context, const OpenEntries& open,
                                                         Position& cursor, Position end, std::uint64_t salt,
                                                         std::span<std::uint64_t> buckets) {
  constexpr std::size_t kAhead = 64;  // entries that are prefetched, or read before it asks for a run again
  const auto add = [buckets, salt](Fingerprint id) {
    buckets[spread(id, buckets.size())] ^= salted_hash(id, salt);
  };
  const Position from = cursor;
  for (end = std::min(end, from + context.settings.scanned_at_once); cursor < end;) {
    const IdRun run = context.pool.plain_run(cursor);
    const std::size_t count = std::min<Position>(run.size, end - cursor);
    for (std::size_t index = 0; index < count; ++index) {
      __builtin_prefetch(&run[std::min(index + kAhead, count - 1)]);
      add(run[index]);
    }
    cursor += count;
    if (count > 0) continue;
    cursor = scan(context.pool, cursor, std::min(end, cursor + kAhead),
                  [&](Position position, const PoolEntry& entry) {
                    if (was_shown(entry) && !open.is_old_news(position, entry)) add(entry.id);
                    return true;
                  });
  }
  return cursor - from;
}

std::size_t TallyLayout::add_up(const Context& context, const OpenEntries& open, Position& cursor,
                                Position end, std::uint64_t salt, std::span<std::uint64_t> buckets) const {
  if (!whole_ && rows_.size() == 1) return add_up_one_row(context, open, cursor, end, salt, buckets);
  return step(context, open, cursor, end, [&](Position, const PoolEntry& entry) {
    if (const auto bucket = bucket_of(entry)) buckets[*bucket] ^= salted_hash(entry.id, salt);
    return true;
  });
}

// Compiled once for each width of vector. The choice is made as the program loads, too early for a sanitizer.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
std::optional<std::uint64_t> solve_xor(std::span<const std::uint64_t> unknowns, std::uint64_t target) {
  if (unknowns.size() > tuning::kMostUnknowns) return std::nullopt;
  // Each row is a value and the unknowns that it is made of. The target is the last row.
  constexpr std::size_t kLanes = 8;
  using Rows = std::uint64_t __attribute__((vector_size(kLanes * sizeof(std::uint64_t))));
  std::array<Rows, tuning::kMostUnknowns / kLanes + 1>
      values;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::array<Rows, tuning::kMostUnknowns / kLanes + 1>
      made_of;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const std::size_t count = unknowns.size();
  const std::size_t last = count / kLanes;
  values[last] = Rows{};
  if (count > 0) std::memcpy(values.data(), unknowns.data(), unknowns.size_bytes());
  values[last][count % kLanes] = target;
  for (std::size_t block = 0; block <= last; ++block)
    made_of[block] = Rows{1, 2, 4, 8, 16, 32, 64, 128} << block * kLanes;

  for (std::size_t row = 0; row < count; ++row) {
    const std::uint64_t value = values[row / kLanes][row % kLanes];
    const std::uint64_t parts = made_of[row / kLanes][row % kLanes];
    if (value == 0) continue;
    const int pivot = std::countr_zero(value);
    for (std::size_t block = row / kLanes; block <= last; ++block) {
      const Rows has_pivot = -(values[block] >> pivot & 1);
      values[block] ^= has_pivot & value;
      made_of[block] ^= has_pivot & parts;
    }
  }
  if (values[last][count % kLanes] != 0) return std::nullopt;
  return made_of[last][count % kLanes] ^ std::uint64_t{1} << count;
}

}  // namespace larkspur
