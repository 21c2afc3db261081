#include "store/pool/pool_log.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "larkspur/protocol/tuning.hpp"
#include "store/pool/pool_repair.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kTimeSize = sizeof(Stamp);
constexpr std::size_t kMostReaders = 8;
// An old body is no longer in the cache, so freeing it costs more than adding a new one. The writer does it.
constexpr std::size_t kFreedAtOnce = std::size_t{64} << 10;

// The memory that a body takes, with its id, its count of references and the allocator's share.
std::size_t footprint(const RawTx& raw) { return raw.size() + 128; }

}  // namespace

PoolLog::PoolLog(const Chain& chain, Folder& folder, Alarm& alarm, const PoolLogOptions& options, Minute now,
                 const Visitor& visit, const Skimmer& skim)
    : chain_(chain), folder_(folder), alarm_(alarm), options_(options) {
  try {
    // Asked first, since the manifest's recovery finishes a part of what an interrupted start began.
    const bool is_full = folder.space().is_all_but_full();
    manifest_ = PoolManifest::recover(folder);
    recovered_expiry_ = manifest_.expired_through;
    if (manifest_.clock.dated) now = std::min(now, manifest_.clock.minute);  // only a block expires them
    std::optional<RecordFile> last;
    for (Segment& segment : manifest_.segments) {
      auto use =
          is_full || &segment == &manifest_.segments.back() ? std::nullopt : skim(segment, recovered_expiry_);
      if (use) note_expiry(segment, (use_[segment.first] = std::move(*use)).live.rbegin()->first);
      if (!use) last = recover(segment, is_full ? now : 0, visit);
    }
    manifest_.remove_other_segments(folder);
    if (is_full) make_room(now);
    recovered_expiry_ = manifest_.expired_through;
    count_expired();
    open_segment_bytes_ = last.value().size();
    writer_.emplace(folder, std::move(last.value()), manifest_.segments.back(), alarm, options.wake);
  } catch (const Damage& damage) {
    throw DamagedPool(damage.what());
  }
}

RecordFile PoolLog::recover(Segment& segment, Minute expire_through, const Visitor& visit) {
  const std::string name = segment.file_name();
  SegmentNotes notes{segment.first};
  auto file = RecordFile::recover(folder_, name, [&](std::size_t offset, ByteView record) {
    if (record.size() < kTimeSize) throw Damage(name, "it has a record that is too short");
    if (notes.take(record)) return;
    const auto transaction = Transaction::checked_earlier(body_of(chain_, record));
    if (!transaction.raw().readable()) throw Damage(name, "it has a record that is no transaction");
    note_expiry(segment, transaction.expiry());
    use_[segment.first].add_entry(transaction.expiry(), record.size());
    if (transaction.expiry() <= expire_through)
      manifest_.expired_through = std::max(manifest_.expired_through, transaction.expiry());
    const Age age = transaction.expiry() <= recovered_expiry_ ? Age::kExpired
                    : transaction.expiry() <= expire_through  ? Age::kExpiredByThisStart
                                                              : Age::kLive;
    visit(notes.end - 1, transaction, offset, age, (load<Stamp>(record, 0) & 1) != 0);
  });
  if (!file) throw Damage(name, "it is missing");
  if (&segment == &manifest_.segments.back()) {
    if (notes.has_gap) throw Damage(name, "its repair was cut short");
    segment.end = notes.end;
  }
  if (notes.end != segment.end)
    throw Damage(
        name, fmt::format("it has {} records of {}", notes.end - segment.first, segment.end - segment.first));
  for (const DroppedSpends& spends : notes.dropped) note_dropped(segment, spends);
  for (const ExpiredRival& rival : notes.rivals) {
    note_expiry(segment, static_cast<Minute>(rival.expiry));
    use_[segment.first].add(expired_rivals_.emplace_back(rival));
  }
  if (notes.has_ids) use_[segment.first].add(notes.ids);
  if (!notes.dropped.empty()) dropped_ids_.push_back(std::move(notes.ids));
  return std::move(*file);
}

void PoolLog::make_room(Minute now) {
  std::vector<Segment> expired;
  for (const Segment& segment : std::span(manifest_.segments).first(manifest_.segments.size() - 1)) {
    const auto latest_in = [&](const auto& by_segment) {
      const auto found = by_segment.find(segment.first);
      return found == by_segment.end() ? 0 : static_cast<Minute>(found->second);
    };
    const Minute latest = std::max(latest_in(latest_expiry_), latest_in(dropped_through_));
    if (counts_as_rival(latest, now)) continue;
    manifest_.expired_through = std::max(manifest_.expired_through, latest);
    expired.push_back(segment);
  }
  manifest_.commit_without(folder_, expired);
}

std::size_t PoolLog::append(const RawTx& raw, std::int64_t at_ms, bool own, bool again, bool backlog) {
  if (open_segment_bytes_ >= options_.segment_bytes) {
    start_segment();
    writer_->enqueue(manifest_);
  }
  note_expiry(manifest_.segments.back(), raw.header().expiry);
  use_[manifest_.segments.back().first].add_entry(raw.header().expiry, kTimeSize + raw.size());
  const std::size_t offset = open_segment_bytes_;
  open_segment_bytes_ += RecordFile::kRecordOverhead + kTimeSize + raw.size();
  recent_.push_back({.seq = ++manifest_.segments.back().end,
                     .at_ms = at_ms,
                     .raw = raw,
                     .own = own,
                     .again = again,
                     .backlog = backlog});
  recent_bytes_ += footprint(raw);
  backlog_bytes_ += backlog ? footprint(raw) : 0;
  writer_->enqueue(recent_.back());
  forget_old_bodies();
  return offset;
}

std::optional<std::int64_t> PoolLog::unsynced_since_ms() const {
  const std::size_t unsynced = end() - synced();
  if (unsynced == 0 || alarm_.raised()) return std::nullopt;
  return recent_[recent_.size() - unsynced].at_ms;
}

void PoolLog::start_segment() {
  manifest_.segments.push_back({end(), end()});
  open_segment_bytes_ = RecordFile::kHeaderSize;
}

// Peers that lag are pushed to for `kKeepingUp`. If each body then cost a read for each peer, a node that is
// a little short of time would become several times as slow.
void PoolLog::forget_old_bodies() {
  while (recent_bytes_ > options_.recent_bytes && (recent_.front().seq <= synced() || alarm_.raised())) {
    Delivery& oldest = recent_.front();
    const std::chrono::milliseconds age(std::abs(recent_.back().at_ms - oldest.at_ms));
    if (age < tuning::kKeepingUp && backlog_bytes_ <= options_.recent_bytes &&
        recent_bytes_ - options_.recent_bytes <= options_.fresh_bytes)
      return;
    recent_bytes_ -= footprint(oldest.raw);
    backlog_bytes_ -= oldest.backlog ? footprint(oldest.raw) : 0;
    forgotten_bytes_ += footprint(oldest.raw);
    forgotten_.push_back(std::move(oldest.raw));
    recent_.pop_front();
    if (forgotten_bytes_ < kFreedAtOnce) continue;
    const std::size_t usual = forgotten_.size();
    writer_->enqueue(std::exchange(forgotten_, {}));
    forgotten_.reserve(usual);
    forgotten_bytes_ = 0;
  }
}

void PoolLog::prefetch(Position position) const {
  if (const std::size_t age = end() - position; age <= recent_.size())
    recent_[recent_.size() - age].raw.prefetch();
}

std::optional<Delivery> PoolLog::read(Position position, std::size_t offset, std::size_t size) const {
  if (end() - position <= recent_.size()) return recent_[recent_.size() - (end() - position)];
  if (position >= synced()) return std::nullopt;  // the disk failed before it was written
  const Segment& segment = segment_of(position);
  try {
    const std::string name = segment.file_name();
    const Bytes record = RecordFile::read(reader(segment), name, offset, kTimeSize + size);
    const auto stamp = load<Stamp>(record, 0);
    return Delivery{position + 1, at_ms_of(stamp), body_of(chain_, record), /*own=*/false, is_again(stamp)};
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
  try {
    segment.remove_index(folder_);  // so that the next start finds the damage, and mends it
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
  return std::nullopt;
}

void PoolLog::detach(Position position, DetachedBodies::Place place, DetachedBodies& bodies) const {
  if (end() - position <= recent_.size())
    return bodies.add(place.index, recent_[recent_.size() - (end() - position)].raw);
  place.segment = segment_of(position).first;
  place.size += kTimeSize;
  bodies.add(place);
}

const Segment& PoolLog::segment_of(Position position) const {
  return *std::ranges::upper_bound(manifest_.segments, position, {}, &Segment::end);
}

File& PoolLog::reader(const Segment& segment) const {
  if (rewrite_ && rewrite_->segment.first == segment.first) return *before_rewrite_;
  if (const auto found = readers_.find(segment.first); found != readers_.end()) return *found->second;
  if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
  auto file = folder_.open(segment.file_name());
  if (!file) throw Damage(segment.file_name(), "it is missing");
  return *(readers_[segment.first] = std::move(file));
}

void PoolLog::note_expiry(const Segment& segment, Minute expiry) {
  Minute& latest = latest_expiry_[segment.first];
  latest = std::max(latest, expiry);
}

void PoolLog::remember(ClockMemory memory) {
  const ClockMemory before = std::exchange(manifest_.clock, memory);
  clock_changed_ = before != memory && (before.dated || memory.dated || !latest_expiry_.empty());
  clock_is_urgent_ |= before.boot != memory.boot || before.by_quorum != memory.by_quorum;
}

void PoolLog::release(Minute expired_through, Minute minute) {
  const std::size_t unused =
      std::erase_if(latest_expiry_, [&](const auto& each) { return !counts_as_rival(each.second, minute); });
  if (latest_expiry_.empty() && !manifest_.clock.dated) manifest_.clock = {};  // a start has no use for it
  const bool moved = std::exchange(manifest_.expired_through, expired_through) != expired_through;
  if (!std::exchange(clock_changed_, false) && !moved && unused == 0) return;
  const auto in_use = [&](const Segment& segment) { return latest_expiry_.contains(segment.first); };
  const auto is_over = [&](std::uint64_t expiry) { return !counts_as_rival(expiry, expired_through); };
  std::erase_if(dropped_, [&](const auto& each) { return is_over(each.second.expiry); });
  std::erase_if(dropped_through_, [&](const auto& each) { return is_over(each.second); });
  if (const Segment open = manifest_.segments.back(); open.first != open.end && !in_use(open))
    start_segment();
  const Position open_first = manifest_.segments.back().first;
  std::erase_if(manifest_.segments, [&](const Segment& segment) {
    return segment.first != open_first && !in_use(segment) && !dropped_through_.contains(segment.first);
  });
  count_expired();
  readers_.clear();  // a deleted file keeps its space for as long as it is open
  writer_->enqueue(manifest_);
  if (!std::exchange(clock_is_urgent_, false)) return;
  ++unsaved_clocks_;
  writer_->enqueue([this] { --unsaved_clocks_; });
  writer_->hurry();
}

void PoolLog::count_expired() {
  std::erase_if(use_, [&](const auto& each) { return !has({each.first}); });
  dead_bytes_ = 0;
  for (auto& [first, use] : use_) {
    use.expire(manifest_.expired_through);
    dead_bytes_ += use.dead;
  }
}

std::size_t PoolLog::expired_bytes(Minute minute) const {
  std::size_t bytes = 0;
  for (const auto& [first, use] : use_) bytes += use.dead_by(minute);
  return bytes;
}

std::optional<Position> PoolLog::among_most_expired(std::size_t allowed) const {
  const bool too_many = dead_bytes_ - std::min(dead_bytes_, allowed) > options_.most_expired;
  if (!too_many && (dead_bytes_ == 0 || !short_of_disk())) return std::nullopt;
  const auto& [first, use] =
      *std::ranges::max_element(use_, {}, [](const auto& each) { return each.second.dead; });
  return too_many || 2 * use.dead >= use.dead_by(~Minute{0}) ? std::optional(first) : std::nullopt;
}

std::optional<Segment> PoolLog::rewritable(Position position) {
  if (rewrite_ || alarm_.raised()) return std::nullopt;
  const Segment segment = segment_of(position);
  const SegmentUse& use = use_[segment.first];
  if (!writer_->space().has_room_for_copy(use.dead_by(~Minute{0}) - use.dead)) return std::nullopt;
  if (segment.first == manifest_.segments.back().first) {
    start_segment();
    writer_->enqueue(manifest_);
  }
  if (synced() >= segment.end) return segment;
  hurry();
  return std::nullopt;
}

void PoolLog::note_dropped(const Segment& segment, const DroppedSpends& spends) {
  if (spends.are_lost()) {
    manifest_.seq_base = std::max(manifest_.seq_base, kLeastLeapOfSeq);
    return;
  }
  dropped_[spends.sender].add(spends.range);
  std::uint64_t& through = dropped_through_[segment.first];
  through = std::max(through, spends.range.expiry);
}

void PoolLog::rewrite(const Segment& segment, std::vector<Position> positions,
                      const std::map<Sender, DroppedRange>& ranges, DroppedIdNotes ids) {
  if (std::ranges::count(manifest_.segments, segment.first, &Segment::first) == 0) return;  // it has expired
  auto rewrite = std::make_shared<SegmentRewrite>(segment, std::move(positions));
  rewrite->ids = std::move(ids);
  rewrite->chain = &chain_;
  rewrite->expired_through = manifest_.expired_through;
  for (const auto& [sender, range] : ranges) rewrite->dropped.emplace_back(sender, range);
  try {
    reader(segment);
  } catch (const DiskError& error) {
    return alarm_.raise(error.what());
  }
  before_rewrite_ = std::move(readers_.extract(segment.first).mapped());
  rewrite_ = rewrite;
  run_on_writer([this, rewrite] { rewrite->perform(folder_); });
}

std::vector<std::pair<Position, std::size_t>> PoolLog::poll_moved() {
  if (!rewrite_ || !rewrite_->done) return {};
  writer_->enqueue(std::move(before_rewrite_));
  hurry();
  use_[rewrite_->segment.first] = std::move(rewrite_->use);
  count_expired();
  return std::move(std::exchange(rewrite_, nullptr)->offsets);
}

const DroppedRange* PoolLog::dropped(const Sender& sender) const {
  const auto found = dropped_.find(sender);
  return found == dropped_.end() ? nullptr : &found->second;
}

}  // namespace larkspur::store
