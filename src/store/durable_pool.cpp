#include "store/durable_pool.hpp"

#include <algorithm>

namespace larkspur::store {

static_assert(PoolLogOptions::kMostSegmentBytes <= std::size_t{1} << PoolIndex::kOffsetBits);

DurablePool::DurablePool(Folder& folder, Alarm& alarm, const PoolLogOptions& options,
                         std::function<std::int64_t()> wall_ms)
    : wall_ms_(std::move(wall_ms)),
      log_(folder, alarm, options,
           [this](Position position, const Transaction& transaction, std::size_t offset, bool expired) {
             if (expired) {
               note_expired(transaction.id());
             } else {
               index_.add(position, transaction, offset, /*backlog=*/false);
             }
           }) {}

void DurablePool::read(Position from, std::span<PoolEntry> out) const {
  for (PoolEntry& copy : out) {
    const PoolIndex::Entry& entry = index_.at(from++);
    copy = {.id = entry.id,
            .expiry = static_cast<Minute>(entry.expiry),
            .present = entry.present != 0,
            .ambiguous = entry.ambiguous != 0,
            .backlog = entry.backlog != 0};
  }
}

std::optional<Position> DurablePool::find(const TxId& id) const {
  std::optional<Position> found;
  index_.each_with(id.short_id(), [&](Position position) {
    if (index_.at(position).id != id.fingerprint()) return;
    // An unreadable record counts as a match, since the other mistake would be a second delivery.
    const auto raw = body(position);
    if (!raw || raw->id() == id) found = position;
  });
  return found;
}

std::optional<PoolMatch> DurablePool::find(ShortId id) const {
  std::optional<PoolMatch> oldest;
  index_.each_with(id, [&](Position position) {
    if (!oldest || position < oldest->position) oldest = PoolMatch{position, index_.at(position).id};
  });
  return oldest;
}

std::vector<Position> DurablePool::find_all(ShortId id) const {
  std::vector<Position> positions;
  index_.each_with(id, [&](Position position) { positions.push_back(position); });
  std::ranges::sort(positions);
  return positions;
}

std::optional<Delivery> DurablePool::delivery(Position position) const {
  const PoolIndex::Entry& entry = index_.at(position);
  if (!entry.present) return std::nullopt;
  return log_.read(position, entry.offset, entry.size());
}

std::optional<RawTx> DurablePool::body(Position position) const {
  auto found = delivery(position);
  if (!found) return std::nullopt;
  return std::move(found->raw);
}

std::vector<TxId> DurablePool::conflicts(const Transaction& transaction, std::size_t most) const {
  std::vector<TxId> ids;
  for (const Position position : index_.likely_spends(transaction)) {
    if (ids.size() == most) break;
    const auto raw = body(position);
    if (!raw || raw->id() == transaction.id()) continue;
    const auto other = Transaction::checked_earlier(*raw);
    if (other.payer() == transaction.payer() && other.nonce() == transaction.nonce())
      ids.push_back(other.id());
  }
  return ids;
}

std::vector<Position> DurablePool::conflicts(const RawTx& raw) const {
  std::vector<Position> positions;
  for (const TxId& id : conflicts(Transaction::checked_earlier(raw), PoolIndex::kMostSpends))
    positions.push_back(*find(id));
  return positions;
}

void DurablePool::settle(Position /*position*/, Fate /*fate*/) {
  throw std::logic_error("no block can reach this node");
}

void DurablePool::append(const Transaction& transaction, bool backlog) {
  const Position position = end();
  index_.add(position, transaction, log_.append(transaction.raw(), wall_ms_()), backlog);
}

void DurablePool::expire(Minute minute) {
  Minute latest = 0;
  index_.expire(minute, [&](const PoolIndex::Entry& entry) {
    latest = std::max<Minute>(latest, entry.expiry);
    expired_.add(entry.id);
  });
  if (latest == 0) return;
  log_.release(std::max(latest, expired_through()), [&](const Segment& segment) {
    return index_.next_present(segment.first, segment.end) != segment.end;
  });
}

bool DurablePool::is_stale() const {
  const auto since_ms = log_.unsynced_since_ms();
  if (!since_ms) return false;
  const std::chrono::milliseconds age(wall_ms_() - *since_ms);
  return age > PoolWriter::kSyncInterval || age.count() < 0;  // the clock may have been set back
}

Page DurablePool::page(const PageQuery& query) const {
  const bool stale = is_stale();  // asked first, so that a sync that ends just now can't hide entries
  const Position shown = synced();
  Page page{.resume_after = query.after, .stale = stale};
  if (query.after >= shown) return page;
  Position position = index_.next_present(query.after, shown, query.payee);
  for (std::size_t reads = 0; reads < query.limit && position < shown; ++reads) {
    auto found = delivery(position);
    if (!found) {
      page.resume_after = position;
      return page;
    }
    if (!query.payee || Transaction::checked_earlier(found->raw).payee() == *query.payee) {
      page.entries.push_back(std::move(*found));
    }
    position = index_.next_present(position + 1, shown, query.payee);
  }
  page.resume_after = position;
  page.more = position < shown;
  return page;
}

TxHistory DurablePool::history(const TxId& id) const {
  using State = TxHistory::State;
  const auto position = find(id);
  if (!position) return {.state = expired_.contains(id.fingerprint()) ? State::kExpired : State::kUnknown};
  TxHistory history{.state = *position < synced() ? State::kSeen : State::kSyncing};
  if (const auto raw = body(*position)) {
    history.conflicts = conflicts(Transaction::checked_earlier(*raw), PoolIndex::kMostSpends - 1);
  }
  return history;
}

}  // namespace larkspur::store
