#include "relay/containers/pool_summary.hpp"

#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

PoolSummary::PoolSummary(const Pool& pool) : pool_(pool) { recount(); }

void PoolSummary::recount() {
  minutes_.clear();
  scan(pool_, pool_.begin(), pool_.end(), [&](Position position, const PoolEntry& entry) {
    if (entry.fate == Fate::kOpen) added(position, entry.id, entry.expiry);
    return true;
  });
}

void PoolSummary::added(Position position, Fingerprint id, Minute expiry) {
  Totals& totals = minutes_[expiry];
  if (totals.count++ == 0 || position < totals.first) totals.first = position;
  totals.sum += id.high;
}

void PoolSummary::removed(const PoolEntry& entry) {
  Totals& totals = minutes_[entry.expiry];
  totals.sum -= entry.id.high;
  if (--totals.count == 0) minutes_.erase(entry.expiry);
}

void PoolSummary::expire(Minute minute) { minutes_.erase(minutes_.begin(), minutes_.upper_bound(minute)); }

wire::Summary PoolSummary::summary() const {
  wire::Summary summary;
  for (const auto& [expiry, totals] : minutes_) {
    if (summary.rows.size() < wire::kMaxMinutes) summary.rows.push_back({expiry, totals.count, totals.sum});
  }
  return summary;
}

wire::Digests PoolSummary::blank_digests(const wire::Summary& theirs, ExpiryRange acceptable) const {
  boost::container::flat_map<Minute, std::size_t> doubtful;  // entries that may differ, by minute
  std::size_t total = 0;
  for (const wire::Summary::Row& row : theirs.rows) {
    if (row.expiry < acceptable.earliest || row.expiry > acceptable.latest || row.count == 0) continue;
    const auto found = minutes_.find(row.expiry);
    const Totals ours = found == minutes_.end() ? Totals{} : found->second;
    const bool look_alike = ours.count == row.count && ours.sum == row.sum;
    total += doubtful[row.expiry] =
        std::min(ours.count, row.count) / (look_alike ? tuning::kFewerDigestsIfAlike : 1);
  }
  const std::size_t per_digest =
      std::max(tuning::kEntriesPerDigest, total / (wire::kMaxDigests - wire::kMaxMinutes) + 1);
  wire::Digests digests;
  for (const auto& [expiry, count] : doubtful) {
    digests.rows.push_back({expiry, std::vector<std::uint32_t>(count / per_digest + 1)});
  }
  return digests;
}

std::uint32_t* PoolSummary::bucket(wire::Digests& digests, const PoolEntry& entry) {
  if (entry.fate != Fate::kOpen) return nullptr;
  const auto row = std::ranges::lower_bound(digests.rows, entry.expiry, {}, &wire::Digests::Row::expiry);
  if (row == digests.rows.end() || row->expiry != entry.expiry || row->buckets.empty()) return nullptr;
  return &row->buckets[bucket_of(entry.id, row->buckets.size())];
}

Position PoolSummary::fold_into(wire::Digests& digests, std::uint64_t salt, Position from,
                                Position to) const {
  return scan(pool_, from, to, [&](Position, const PoolEntry& entry) {
    if (auto* digest = bucket(digests, entry))
      *digest ^= static_cast<std::uint32_t>(salted_hash(entry.id, salt));
    return true;
  });
}

Position PoolSummary::first_position(const wire::Digests& digests) const {
  Position first = pool_.end();
  for (const wire::Digests::Row& row : digests.rows) {
    if (const auto found = minutes_.find(row.expiry); found != minutes_.end()) {
      first = std::min(first, found->second.first);
    }
  }
  return first;
}

}  // namespace larkspur
