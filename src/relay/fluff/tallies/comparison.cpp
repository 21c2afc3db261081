#include "relay/fluff/tallies/comparison.hpp"

#include <numeric>

namespace larkspur {

Comparison::Comparison(TallyLayout layout, std::vector<std::uint64_t> buckets, std::uint64_t salt,
                       Stretch stretch, ExpiryRange wanted)
    : layout_(std::move(layout)),
      rest_(std::move(buckets)),
      itemized_(rest_.size()),
      explained_(rest_.size()),
      older_(rest_.size()),
      salt_(salt),
      stretch_(stretch),
      first_bucket_(layout_.first_bucket_from(wanted.earliest)),
      end_bucket_(layout_.end_of_buckets_through(wanted.latest)) {}

void Comparison::subtract(Position position, const PoolEntry& entry, bool requested) {
  const auto bucket = layout_.bucket_of(entry);
  if (!bucket || *bucket >= end_bucket_) {
    shows_all_sure_ &= !layout_.covers(entry);
  } else if (explained_[*bucket]) {
    left_out_.insert(position);
  } else if (is_sure(position, entry)) {
    rest_[*bucket] ^= salted_hash(entry.id, salt_);
    older_[*bucket] += position < stretch_.sure_end ? 1 : 0;
  } else if ((position < stretch_.doubtful_end || requested) && doubts_.size() < stretch_.most_doubts) {
    doubts_.push_back({*bucket, salted_hash(entry.id, salt_), position});
  }
}

std::vector<std::uint16_t> Comparison::unexplained() {
  // A counting sort by bucket.
  std::vector<std::uint32_t> starts(rest_.size() + 1);
  for (const Doubt& doubt : doubts_) ++starts[doubt.bucket];
  std::inclusive_scan(starts.begin(), starts.end(), starts.begin());
  std::vector<std::uint64_t> hashes(doubts_.size());
  std::vector<Position> positions(doubts_.size());
  for (const Doubt& doubt : doubts_) {
    const std::uint32_t place = --starts[doubt.bucket];
    hashes[place] = doubt.hash;
    positions[place] = doubt.position;
  }

  std::vector<std::uint16_t> buckets;
  for (std::size_t bucket = first_bucket_; bucket < end_bucket_; ++bucket) {
    if (itemized_[bucket] || explained_[bucket]) continue;
    const std::span unknowns = std::span(hashes).subspan(starts[bucket], starts[bucket + 1] - starts[bucket]);
    const auto solution = solve_xor(unknowns, rest_[bucket]);
    explained_[bucket] = solution.has_value();
    if (!solution) buckets.push_back(static_cast<std::uint16_t>(bucket));
    for (std::uint64_t bits = solution.value_or(0); bits != 0; bits &= bits - 1)
      included_.insert(positions[starts[bucket] + static_cast<std::size_t>(std::countr_zero(bits))]);
  }
  return buckets;
}

std::ptrdiff_t Comparison::itemized(std::span<const std::uint16_t> buckets) {
  std::ptrdiff_t older = 0;
  for (const std::uint16_t bucket : buckets) {
    itemized_[bucket] = true;
    older += older_[bucket];
  }
  shows_all_sure_ = false;
  return older;
}

bool Comparison::shows(Position position, const PoolEntry& entry) const {
  const auto bucket = layout_.bucket_of(entry);
  return bucket && *bucket < end_bucket_ && !itemized_[*bucket] && !left_out_.contains(position) &&
         (is_sure(position, entry) || included_.contains(position));
}

}  // namespace larkspur
