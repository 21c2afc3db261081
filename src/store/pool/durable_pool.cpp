#include "store/pool/durable_pool.hpp"

#include <algorithm>

namespace larkspur::store {

static_assert(PoolLogOptions::kMostSegmentBytes <= std::size_t{1} << PoolIndex::kOffsetBits);

DurablePool::DurablePool(const Chain& chain, Folder& folder, Alarm& alarm, const PoolLogOptions& options,
                         std::function<std::int64_t()> wall_ms, PoolListener* listener)
    : chain_(chain),
      wall_ms_(std::move(wall_ms)),
      wake_(options.wake),
      listener_(listener),
      most_set_aside_(options.most_set_aside),
      most_expired_(options.most_expired),
      warm_segments_(options.warm_segments),
      files_(folder, alarm, [this, &folder](const Segment& segment) { return read_rows(folder, segment); }),
      log_(
          chain, folder, alarm, options, minute(),
          [this](Position position, const Transaction& transaction, std::size_t offset, PoolLog::Age age,
                 bool own) {
            if (listener_ != nullptr) listener_->recovered(position, transaction, age);
            if (age != PoolLog::Age::kLive) {
              expired_.add(transaction.header());
              index_.add_expired(transaction.sender(), transaction.conflict_key(), transaction.expiry());
            } else {
              // It came again, and a crash then undid the drop.
              if (const auto first = find(transaction.id().fingerprint())) index_.drop(*first);
              index_.add(position, transaction.header(), chain_.recipient(transaction.raw()), offset,
                         /*backlog=*/false);
              if (own) index_.mark_own(position);
              if (!own) latest_recovered_ = std::max(latest_recovered_, transaction.expiry());
            }
          },
          std::bind_front(&DurablePool::skim, this)) {
  index_.added_all();
  if (log_.clock_memory().dated)
    expiry_minute_ = log_.clock_memory().minute;  // even if the wall clock is behind
  for (const DroppedIdNotes& notes : log_.take_dropped_ids())
    dropped_ids_.recover(notes, log_.expired_through());
  for (const ExpiredRival& rival : log_.take_expired_rivals())
    index_.add_expired(rival.sender, rival.conflict_key, static_cast<Minute>(rival.expiry));
}

// The bodies of open entries are read in any case, and damage to them is better found now.
std::optional<SegmentUse> DurablePool::skim(const Segment& segment, Minute expired_through) {
  Branch branch;
  const auto rows = warm_segments_ != SIZE_MAX ? files_.load(segment, branch) : std::nullopt;
  if (!rows || 2 * std::ranges::count(*rows, Fate::kConfirmed, &PoolIndex::Row::fate) <= std::ssize(*rows))
    return std::nullopt;
  const auto is_gone = [&](const PoolIndex::Row& row) { return row.expiry <= expired_through; };
  if (listener_ != nullptr && listener_->needs_bodies(segment.end, std::ranges::any_of(*rows, is_gone)))
    return std::nullopt;
  files_.add(segment);
  skimmed_.emplace_back(segment, branch);
  SegmentUse use;
  for (std::size_t each = 0; each < rows->size(); ++each) {
    const PoolIndex::Row& row = (*rows)[each];
    const Minute expiry = row.expiry;
    use.add_entry(expiry, sizeof(Stamp) + row.size());
    if (is_gone(row)) {
      if (counts_as_rival(expiry, expired_through)) index_.add_expired(row);
      continue;
    }
    index_.add_filed(segment.first + each, row, branch.height);
    if (!row.own) latest_recovered_ = std::max(latest_recovered_, expiry);
  }
  return use;
}

SegmentIndexes::Rows DurablePool::read_rows(Folder& folder, const Segment& segment) const {
  SegmentIndexes::Rows rows;
  const auto add = [&](std::size_t offset, ByteView record) {
    if (SegmentNotes notes{rows.size()}; notes.take(record)) return rows.resize(notes.end);
    const RawTx raw = body_of(chain_, record);
    rows.push_back(index_.row_for(raw.header(), chain_.recipient(raw), offset, /*backlog=*/false));
    rows.back().own = (load<Stamp>(record, 0) & 1) != 0;
  };
  if (!RecordFile::recover(folder, segment.file_name(), add))
    throw Damage(segment.file_name(), "it is missing");
  return rows;
}

void DurablePool::read(Position from, std::span<PoolEntry> out) const {
  index_.each_at(from, out, [](const PoolIndex::Row& entry, PoolEntry& copy) {
    // One by one, since a temporary would stall the processor.
    copy.id = entry.id;
    copy.expiry = static_cast<Minute>(entry.expiry);
    copy.present = entry.present != 0;
    copy.backlog = entry.backlog != 0;
    copy.fate = entry.fate();
  });
}

std::optional<Position> DurablePool::find(const TxId& id) const {
  const auto position = find(id.fingerprint());
  if (!position) return std::nullopt;
  if (const std::size_t age = end() - *position; age <= id_checks_.size())
    return id_checks_[id_checks_.size() - age] == static_cast<std::uint32_t>(id_hasher_(id)) ? position
                                                                                             : std::nullopt;
  // An unreadable record counts as a match, since the other mistake would be a second delivery.
  const auto raw = body(*position);
  return !raw || raw->id() == id ? position : std::nullopt;
}

std::optional<Position> DurablePool::find(Fingerprint id) const {
  const auto position = index_.find_stored(id);
  return position && index_.at(*position).present ? position : std::nullopt;
}

bool DurablePool::has_confirmed(Fingerprint id) const {
  const auto position = index_.find_stored(id);
  return position && index_.stored_at(*position).fate() == Fate::kConfirmed;
}

std::optional<PoolMatch> DurablePool::find(ShortId id) const {
  std::optional<PoolMatch> oldest;
  std::size_t count = 0;
  index_.each_with(id, [&](Position position) {
    if (!oldest || position < oldest->position) oldest = PoolMatch{position, index_.at(position).id};
    oldest->count = ++count;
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
  const PoolIndex::Row entry = index_.stored_at(position);
  if (!entry.present) return std::nullopt;
  return log_.read(position, entry.offset, entry.size());
}

std::optional<RawTx> DurablePool::body(Position position) const {
  auto found = index_.at(position).present ? delivery(position) : std::nullopt;
  if (!found) return std::nullopt;
  return std::move(found->raw);
}

DetachedBodies DurablePool::detach(std::span<const Position> positions) const {
  DetachedBodies bodies = log_.none_detached();
  for (const Position position : positions) prefetch(position);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const PoolIndex::Row entry = index_.at(positions[index]);
    if (entry.present)
      log_.detach(positions[index],
                  {.index = index, .id = entry.id, .offset = entry.offset, .size = entry.size()}, bodies);
  }
  return bodies;
}

std::vector<DurablePool::Rival> DurablePool::rivals(const Header& spend) const {
  std::vector<Rival> found;
  for (const Position position : index_.likely_spends(spend)) {
    if (found.size() == PoolIndex::kMostSpends - 1) break;
    if (index_.at(position).id == spend.id.fingerprint()) continue;
    auto other_raw = body(position);
    if (!other_raw) continue;
    auto other = Transaction::checked_earlier(std::move(*other_raw));
    if (other.sender() == spend.sender && other.conflict_key() == spend.conflict_key)
      found.push_back({position, std::move(other)});
  }
  return found;
}

std::vector<Position> DurablePool::conflicts(const Header& header) const {
  std::vector<Position> positions;
  for (const Rival& rival : rivals(header)) positions.push_back(rival.position);
  return positions;
}

std::vector<TxId> DurablePool::conflicting_ids(const RawTx& raw) const {
  std::vector<TxId> ids;
  for (const Rival& rival : rivals(raw.header())) ids.push_back(rival.transaction.id());
  return ids;
}

bool DurablePool::give_fate(Position position, Fate fate) {
  const PoolIndex::Row entry = index_.at(position);
  if (!entry.present || entry.fate() == fate) return false;
  if (entry.fate() == Fate::kConfirmed && fate != Fate::kOpen) return false;
  index_.settle(position, fate);
  if (listener_ != nullptr) listener_->changed(entry.id);
  if (entry.fate() == Fate::kConfirmed && !entry.contested())
    tell_of_rivals(position);  // it may have been cold
  return true;
}

void DurablePool::settle(Position position, Fate fate) {
  if (!give_fate(position, fate) || !settled_) return;
  const PoolIndex::Row entry = index_.at(position);
  settled_({.id = entry.id, .expiry = static_cast<Minute>(entry.expiry), .fate = fate});
}

bool DurablePool::restore(const FateRecord& record) {
  if (record.expiry != FateRecord::kUnknownExpiry && record.expiry <= expired_through()) return true;
  const auto position = find(record.id);
  if (position) give_fate(*position, record.fate);
  return position.has_value();
}

void DurablePool::reopen_hidden(std::span<const Fingerprint> ids) {
  for (const Fingerprint id : ids) {
    if (const auto position = index_.find_stored(id); position && !index_.at(*position).present)
      index_.settle(*position, Fate::kOpen);
  }
}

void DurablePool::swept(Position position, const PoolIndex::Row& row) {
  if (headers_to_read_ == 0) return;
  --headers_to_read_;
  if (const auto gone = log_.read(position, row.offset, row.size())) expired_.add(gone->raw.header());
}

bool DurablePool::sweep() {
  const bool was_sweeping = sweeping();
  const bool has_more = index_.sweep(headers_to_read_ > 0 ? kDroppedAtOnce : PoolIndex::kSweptAtOnce);
  if (was_sweeping && !sweeping()) release_expired();
  return has_more;
}

void DurablePool::follow_branch(const std::function<bool(const Branch&)>& stands,
                                std::function<Branch()> shown) {
  for (const auto& [segment, branch] : std::exchange(skimmed_, {})) {
    if (!stands(branch)) index_.unclaim(segment.first, segment.end);
  }
  shown_branch_ = std::move(shown);
}

void DurablePool::append(const Transaction& transaction, bool backlog) {
  const Position position = end();
  const bool own = owner_ != nullptr && owner_->is_own(transaction.id());
  const bool again = may_have_dropped(transaction.header());
  index_.add(position, transaction.header(), chain_.recipient(transaction.raw()),
             log_.append(transaction.raw(), wall_ms_(), own, again, backlog), backlog);
  if (own) index_.mark_own(position);
  if (id_checks_.size() >= std::max(kLeastIdChecks, 2 * count())) id_checks_.pop_front();
  id_checks_.push_back(static_cast<std::uint32_t>(id_hasher_(transaction.id())));
  if (listener_ != nullptr) listener_->appended(transaction);
  tell_of_rivals(position);
}

void DurablePool::tell_of_rivals(Position position) {
  const PoolIndex::Row row = index_.at(position);
  if (listener_ == nullptr || !row.contested()) return;
  for (const Position spend : index_.likely_spends(row.spend_tag)) listener_->changed(index_.at(spend).id);
}

void DurablePool::note_height(Fingerprint id, std::uint64_t height) {
  if (const auto position = find(id)) index_.set_height(*position, height);
}

void DurablePool::note_replaced(Fingerprint id, std::uint64_t height) {
  const auto position = find(id);
  if (position && index_.at(*position).fate() == Fate::kReplaced) index_.set_height(*position, height);
}

void DurablePool::file_old_segment() {
  const std::span closed = log_.segments().first(log_.segments().size() - 1);
  if (tidying() || closed.size() - files_.count() <= warm_segments_ || short_of_disk()) return;
  const Segment segment = *std::ranges::find_if_not(closed, std::bind_front(&SegmentIndexes::has, &files_));
  SegmentIndexes::Rows rows;
  rows.reserve(segment.end - segment.first);
  for (Position position = segment.first; position < segment.end; ++position)
    rows.push_back(index_.stored_at(position));
  filing_ = segment;
  log_.run_on_writer(
      [this, segment, rows = std::move(rows), branch = shown_branch_ ? shown_branch_() : Branch{}] {
        files_.write(segment, rows, branch);
        filed_ = true;
      });
}

std::optional<Segment> DurablePool::rewritable(Position position) {
  const auto segment = filing_ ? std::nullopt : log_.rewritable(position);
  if (segment && files_.has(*segment)) {
    index_.unfile(segment->first, segment->end);
    files_.forget_if([&](const Segment& each) { return each.first == segment->first; });
  }
  return segment;
}

void DurablePool::limit_set_aside() {
  for (const auto& [position, offset] : log_.poll_moved()) index_.set_offset(position, offset);
  if (filed_.exchange(false)) {
    const Segment filed = std::exchange(filing_, std::nullopt).value();
    if (log_.has(filed)) files_.add(filed);
    if (log_.has(filed)) index_.file(filed.first, filed.end);
  }
  if (!index_.sweeping()) rewrite_if_over_limits();
  file_old_segment();
}

void DurablePool::rewrite_if_over_limits() {
  if (log_.expired_through() >= kept_from_) return;
  if (!dropping_) {
    if (const auto position = log_.among_most_expired(index_.paid_bytes())) {
      if (const auto segment = rewritable(*position)) log_.rewrite(*segment, {}, {}, {});
      return;
    }
    if (index_.spare_bytes() <= most_set_aside_) return;
    const auto segment = rewritable(index_.among_most_spare());
    if (!segment) return;
    dropping_ = Dropping{*segment, segment->first};
  }
  auto& [segment, next, positions, ranges, ids] = *dropping_;
  const Position from = std::exchange(next, std::min(segment.end, next + kDroppedAtOnce));
  for (Position position = from; position < next; ++position) {
    const auto spare = index_.is_spare(position) ? delivery(position) : std::nullopt;
    if (!spare) continue;
    if (owner_ != nullptr) owner_->dropping(spare->raw);
    const Header& header = spare->raw.header();
    ranges[header.sender].add(DroppedRange::of(header));
    log_.note_dropped(segment, {header.sender, DroppedRange::of(header)});
    dropped_ids_.add(header, ids);
    positions.push_back(position);
    index_.drop(position);
  }
  if (next < segment.end) return wake_();
  log_.rewrite(segment, std::move(positions), ranges, std::move(ids));
  dropping_.reset();
}

void DurablePool::hide_expired(Minute minute) {
  expiry_minute_ = minute;
  if (owner_ != nullptr) owner_->expiring(this->minute());
  index_.hide_through(std::max(minute, index_.hidden_through()));
}

bool DurablePool::bring_back(Minute minute) {
  const Minute before = index_.hidden_through();
  hidden_minute_ = std::min(hidden_minute_, minute);
  index_.hide_through(std::min(minute, before));
  return index_.hidden_through() < before;
}

void DurablePool::set_aside(Minute minute) {
  if (const Minute before = std::exchange(hidden_minute_, minute); before != 0 && minute > before + 1) {
    bytes_before_doubt_ = log_.expired_bytes(~Minute{0});
    clock_believed_ = false;
  }
  const std::size_t expired = log_.expired_bytes(minute);
  clock_believed_ |= expired > bytes_before_doubt_ && expired - bytes_before_doubt_ > most_expired_;
  if (clock_believed_ || (short_of_disk() && !clock_memory().dated)) return expire(minute);
  // A node that only ever runs for some minutes must not fill its disk. So if much is hidden, the latest
  // entry from a peer vouches for what had expired before it could arrive. Own wallets may share our clock.
  const Minute longest_life = ExpiryRange::from_peer(0).latest;
  if (const Minute latest = std::exchange(latest_recovered_, 0);
      latest > longest_life && expired > most_expired_)
    expire(std::min(minute, latest - longest_life));
  hide_expired(minute);
}

// Their cold entries have outlasted the expiry by minutes, so none is remembered.
void DurablePool::unfile_expired(Minute minute) {
  const auto is_over = [&](const Segment& segment) { return !log_.has_rivals(segment, minute); };
  for (const Segment& segment : log_.segments() | std::views::filter(is_over)) {
    if (files_.has(segment)) index_.unfile(segment.first, segment.end, /*read=*/false);
  }
  files_.forget_if(is_over);
}

void DurablePool::expire(Minute minute) {
  hide_expired(minute);
  hidden_minute_ = std::max(hidden_minute_, minute);
  if (std::exchange(final_minute_, minute) != minute) headers_to_read_ = ExpiredHeaders::kCapacity;
  dropped_ids_.expire(log_.expired_through());
  index_.forget_expired(minute);
  gone_end_ = std::max(gone_end_, index_.discard(minute));
  release_expired();
  if (sweep() || log_.among_most_expired(index_.paid_bytes())) wake_();
}

void DurablePool::release_expired() {
  const Minute horizon = std::max(log_.expired_through(), index_.gone_through());
  // The sweep reads the files.
  const Minute minute = horizon < kept_from_ && !sweeping() ? final_minute_ : 0;
  unfile_expired(minute);
  log_.release(horizon, minute);
}

void DurablePool::keep_records_from(Minute expiry) {
  if (std::exchange(kept_from_, expiry) >= expiry) return;
  if (final_minute_ != 0) release_expired();
  wake_();
}

Minute DurablePool::minute() const {
  const auto wall = std::chrono::floor<std::chrono::minutes>(std::chrono::milliseconds(wall_ms_()));
  return std::max(static_cast<Minute>(wall.count()), expiry_minute_);
}

bool DurablePool::is_stale() const {
  const auto since_ms = log_.unsynced_since_ms();
  if (!since_ms) return false;
  const std::chrono::milliseconds age(wall_ms_() - *since_ms);
  return age > PoolWriter::kSyncInterval || age.count() < 0;  // the clock may have been set back
}

std::optional<PageEntry> DurablePool::shown(Delivery delivery, const PoolFilter& filter) const {
  const Position position = delivery.seq - 1;
  PageEntry entry{std::move(delivery), index_.stored_at(position).fate(), !index_.at(position).present};
  bool wanted = !filter.payee || chain_.recipient(entry.raw) == filter.payee;
  if (contested(position)) {
    for (const Rival& rival : rivals(entry.raw.header())) {
      entry.conflicts.push_back(rival.transaction.id());
      wanted |= rival.position < synced() && chain_.recipient(rival.transaction.raw()) == filter.payee;
    }
  }
  return wanted ? std::optional(std::move(entry)) : std::nullopt;
}

Page DurablePool::page(const PageQuery& query) const {
  const bool stale = is_stale();  // asked first, so that a sync that ends just now can't hide entries
  const bool waits = query.waits_for_hidden && index_.hidden_through() > index_.gone_through();
  const Position synced_end = waits ? std::min(synced(), index_.end_of_present()) : synced();
  Page page{.resume_after = query.after, .stale = stale};
  if (query.after >= synced_end) return page;
  // Until the disk has them as gone, a crash brings back the entries that this would step over.
  if (query.waits_for_hidden && query.after < gone_end_ && synced_expiry() < gone_through())
    return {.resume_after = query.after, .stale = true};
  Position position = index_.next_match(query.after, synced_end, query.filter);
  bool damaged = false;
  for (std::size_t reads = 0; reads < query.limit && position < synced_end; ++reads) {
    auto found = delivery(position);
    damaged = !found;
    if (!found) break;
    if (auto entry = shown(std::move(*found), query.filter)) page.entries.push_back(std::move(*entry));
    position = index_.next_match(position + 1, synced_end, query.filter);
  }
  if (files_.lost_rows()) return {.resume_after = query.after};  // it may have stepped over some
  page.resume_after = position;
  page.more = position < synced_end && !damaged;
  if (!query.filter.hidden) page.read_again_after = index_.first_hidden(query.after, position);
  return page;
}

TxHistory DurablePool::history(const TxId& id) const {
  using State = TxHistory::State;
  const auto position = find(id);
  if (!position) return {.state = files_.lost_rows() ? State::kUnreadable : State::kUnknown};
  TxHistory history{.state = *position < synced() ? State::kSeen : State::kSyncing,
                    .fate = index_.at(*position).fate()};
  if (history.fate == Fate::kConfirmed) history.height = height_at(*position);
  history.raw = body(*position);
  if (!history.raw) return history;
  for (const Rival& rival : rivals(history.raw->header())) {
    history.conflicts.push_back(rival.transaction.id());
    if (rival.position >= synced()) history.state = State::kSyncing;
  }
  return history;
}

std::optional<Header> DurablePool::expired_header(const TxId& id) const {
  const auto position = index_.find_stored(id.fingerprint());
  const auto hidden = position ? delivery(*position) : std::nullopt;
  if (!hidden) return expired_.find(id);
  return hidden->raw.id() == id ? std::optional(hidden->raw.header()) : std::nullopt;
}

}  // namespace larkspur::store
