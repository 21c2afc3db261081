#include "store/pool/pool_repair.hpp"

#include "store/pool/pool_log.hpp"

namespace larkspur::store {
namespace {

// More than the open segment can hold, however small its transactions.
constexpr Position kBeyondAnySegment =
    PoolLogOptions::kMostSegmentBytes / (RecordFile::kRecordOverhead + sizeof(Stamp));

Position positions_in(const std::vector<Bytes>& records) {
  Position count = 0;
  for (const Bytes& record : records) {
    const auto gap = SegmentGap::read(record);
    count += gap ? gap->count : ExpiredRival::read(record) ? 0 : 1;
  }
  return count;
}

enum class SegmentEnd : std::uint8_t { kKnown, kAtMost, kOpen };

// Gives the segment its right `end`, and a file with that many positions.
void repair_segment(Folder& folder, Segment& segment, SegmentEnd end) {
  RecordFile::Remains remains = RecordFile::remains_of(folder, segment.file_name());
  const Position head = positions_in(remains.head);
  const Position tail = positions_in(remains.tail);
  const Position room = end == SegmentEnd::kOpen ? UINT64_MAX : segment.end - segment.first;
  Position lost = remains.whole ? 0 : remains.one_record_lost ? 1 : kBeyondAnySegment;
  // In a closed segment the one record may have been a gap, so the tail is counted back from the end.
  if (end == SegmentEnd::kKnown && head + tail <= room) {
    lost = room - head - tail;
  } else if (end != SegmentEnd::kOpen) {
    remains.tail.clear();
    lost = remains.whole ? 0 : room - std::min(room, head);
  }
  segment.end = segment.first + head + lost + positions_in(remains.tail);
  if (remains.whole && lost == 0) return;

  RecordFile file = RecordFile::draft(folder, segment.file_name());
  for (const Bytes& record : remains.head) file.add(record, {});
  SegmentGap::add_to(file, lost);
  for (const Bytes& record : remains.tail) file.add(record, {});
  file.sync();
}

}  // namespace

void repair_pool(Folder& folder) {
  PoolManifest manifest;
  SegmentEnd closed = SegmentEnd::kKnown;
  try {
    manifest = PoolManifest::recover(folder);
  } catch (const Damage&) {
    manifest = PoolManifest::from_names(folder);
    closed = SegmentEnd::kAtMost;
    if (manifest.segments.empty()) return;  // nothing says which positions were used
  }
  for (Segment& segment : manifest.segments)
    repair_segment(folder, segment, &segment == &manifest.segments.back() ? SegmentEnd::kOpen : closed);
  // An open segment has no gap, or `kBeyondAnySegment` would not be.
  if (const Segment last = manifest.segments.back(); last.first != last.end) {
    manifest.segments.push_back({last.end, last.end});
    RecordFile::draft(folder, manifest.segments.back().file_name()).sync();
  }
  manifest.commit(folder);
}

}  // namespace larkspur::store
