#include "store/pool/pool_repair.hpp"

#include <ranges>

#include "store/pool/pool_log.hpp"

namespace larkspur::store {
namespace {

// More than the open segment can hold, however small its transactions.
constexpr Position kBeyondAnySegment =
    PoolLogOptions::kMostSegmentBytes / (RecordFile::kRecordOverhead + sizeof(Stamp));

bool is_entry(ByteView record) { return record.size() > sizeof(Stamp) && !SegmentNotes().take(record); }

Position positions_in(const std::vector<Bytes>& records) {
  SegmentNotes notes;
  for (const Bytes& record : records) notes.take(record);
  return notes.end;
}

// The latest minute in which any of these entries came.
std::optional<Minute> last_arrival(const std::vector<Bytes>& records) {
  std::optional<Minute> last;
  for (const Bytes& record : records) {
    if (!is_entry(record)) continue;
    last = std::max(last.value_or(0), static_cast<Minute>(at_ms_of(load<Stamp>(record, 0)) / 60'000));
  }
  return last;
}

enum class SegmentEnd : std::uint8_t { kKnown, kAtMost, kOpen, kLastFound };

// Takes the segments from the last to the first, since what is lost came before any entry that follows it.
struct Repair {
  // Gives the segment its right `end`, and a file with that many positions.
  void mend(Segment& segment, SegmentEnd end);
  void rescue_strays(const std::vector<Bytes>& records) const;

  const Chain& chain;
  Folder& folder;
  const std::function<void(std::span<const StrayEntry>)>& rescue;
  const std::optional<std::map<Position, Minute>>& expires_by;
  Minute came_by;  // no entry of the segments that are yet to be mended came later
};

void Repair::mend(Segment& segment, SegmentEnd end) {
  RecordFile::Remains remains = RecordFile::remains_of(folder, segment.file_name());
  const Position head = positions_in(remains.head);
  const Position tail = positions_in(remains.tail);
  // Later segments may be lost, and nothing says so.
  const bool is_last_found = end == SegmentEnd::kLastFound;
  if (is_last_found) {
    remains.whole = remains.one_record_lost = false;
    end = SegmentEnd::kOpen;
  }
  const Position room = end == SegmentEnd::kOpen ? kBeyondAnySegment : segment.end - segment.first;
  came_by = last_arrival(remains.tail).value_or(came_by);
  const Minute lost_came_by = std::max(came_by, last_arrival(remains.head).value_or(0));
  came_by = last_arrival(remains.head).value_or(came_by);

  Position lost = 0;
  if (end == SegmentEnd::kKnown && head + tail <= room) {
    lost = room - head - tail;  // one lost record may have been a gap, so the tail is counted from the end
  } else if (end == SegmentEnd::kOpen && remains.one_record_lost) {
    lost = 1;
  } else if (!remains.whole) {
    std::ranges::move(std::exchange(remains.tail, {}), std::back_inserter(remains.strays));
    lost = end == SegmentEnd::kOpen ? room : room - std::min(room, head);
  }
  segment.end = segment.first + head + lost + positions_in(remains.tail);
  const bool all_there = remains.whole && lost == 0;
  if (all_there && !remains.corrected) {
    // The manifest will vouch for its length, so its last records must be synced.
    RecordFile::recover(folder, segment.file_name(), [](std::size_t, ByteView) {});
    return;
  }

  rescue_strays(remains.strays);
  segment.remove_index(folder);
  RecordFile file = RecordFile::draft(folder, segment.file_name());
  for (const Bytes& record : remains.head) file.add(record, {});
  const Minute unnoted = is_last_found ? kClosedForGood : ExpiryRange::from_peer(lost_came_by).latest;
  const DroppedSpends note = DroppedSpends::lost(expires_by ? expires_by->at(segment.first) : unnoted);
  if (!all_there) add_gap(file, lost, {&note, 1});
  for (const Bytes& record : remains.tail) file.add(record, {});
  file.sync();
}

void Repair::rescue_strays(const std::vector<Bytes>& records) const {
  std::vector<StrayEntry> strays;
  for (const Bytes& record : records) {
    if (is_entry(record)) strays.push_back({body_of(chain, record), (load<Stamp>(record, 0) & 1) != 0});
  }
  if (!strays.empty()) rescue(strays);
}

}  // namespace

void repair_pool(const Chain& chain, Folder& folder, Minute now,
                 const std::function<void(std::span<const StrayEntry>)>& rescue) {
  PoolManifest manifest;
  SegmentEnd closed = SegmentEnd::kKnown;
  try {
    manifest = PoolManifest::recover(folder);
  } catch (const Damage& damage) {
    const auto spare = PoolManifest::from_spare(folder);
    // A read error may pass, and a pool that has lost both manifests is closed for good.
    if (!spare && dynamic_cast<const Unreadable*>(&damage) != nullptr) throw;
    manifest = spare ? *spare : PoolManifest::from_names(folder);
    if (!spare) closed = SegmentEnd::kAtMost;
    if (manifest.segments.empty()) return;  // nothing says which positions were used
  }
  Repair repair{chain, folder, rescue, manifest.expires_by, now};
  const SegmentEnd open = closed == SegmentEnd::kKnown ? SegmentEnd::kOpen : SegmentEnd::kLastFound;
  for (Segment& segment : manifest.segments | std::views::reverse)
    repair.mend(segment, &segment == &manifest.segments.back() ? open : closed);
  // An open segment has no gap, or `kBeyondAnySegment` would not be. Without the manifest, nothing says that
  // the last one to be found was the open one.
  if (const Segment last = manifest.segments.back(); last.first != last.end) {
    const Position next = last.end + (closed == SegmentEnd::kAtMost ? kBeyondAnySegment : 0);
    manifest.segments.push_back({next, next});
    RecordFile::draft(folder, manifest.segments.back().file_name()).sync();
  }
  manifest.commit(folder);
}

}  // namespace larkspur::store
