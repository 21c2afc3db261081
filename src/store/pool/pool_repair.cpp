#include "store/pool/pool_repair.hpp"

#include <sodium.h>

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

enum class SegmentEnd : std::uint8_t { kKnown, kAtMost, kOpen };

struct Repair {
  // Gives the segment its right `end`, and a file with that many positions.
  void mend(Segment& segment, SegmentEnd end);
  void rescue_strays(const std::vector<Bytes>& records) const;
  void note_loss();

  const Chain& chain;
  Folder& folder;
  const std::function<void(std::span<const StrayEntry>)>& rescue;
  PoolManifest manifest;
  bool has_manifest = true;  // and not only the segments' names
  bool has_lost = false;
};

void Repair::note_loss() {
  if (std::exchange(has_lost, true)) return;
  std::uint64_t chance = 0;
  randombytes_buf(&chance, sizeof chance);
  manifest.seq_base += manifest.segments.back().first + kLeastLeapOfSeq + chance % kLeastLeapOfSeq;
  // Without one, a repair that is cut short is done again, loss and all.
  if (has_manifest) manifest.commit(folder);
}

void Repair::mend(Segment& segment, SegmentEnd end) {
  RecordFile::Remains remains = RecordFile::remains_of(folder, segment.file_name());
  const Position head = positions_in(remains.head);
  const Position tail = positions_in(remains.tail);
  const Position room = end == SegmentEnd::kOpen ? kBeyondAnySegment : segment.end - segment.first;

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
  if (!all_there) note_loss();
  segment.remove_index(folder);
  RecordFile file = RecordFile::draft(folder, segment.file_name());
  for (const Bytes& record : remains.head) file.add(record, {});
  if (lost > 0) add_gap(file, lost, {});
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

bool repair_pool(const Chain& chain, Folder& folder,
                 const std::function<void(std::span<const StrayEntry>)>& rescue) {
  Repair repair{chain, folder, rescue, {}};
  PoolManifest& manifest = repair.manifest;
  try {
    manifest = PoolManifest::recover(folder);
  } catch (const Damage& damage) {
    const auto spare = PoolManifest::from_spare(folder);
    // A read error in two files at once is more likely to pass than to be damage.
    if (!spare && dynamic_cast<const Unreadable*>(&damage) != nullptr) throw;
    manifest = spare ? *spare : PoolManifest::from_names(folder);
    if (manifest.segments.empty()) manifest.segments.emplace_back();
    repair.has_manifest = spare.has_value();
    if (!spare) repair.note_loss();
  }
  const SegmentEnd closed = repair.has_manifest ? SegmentEnd::kKnown : SegmentEnd::kAtMost;
  for (Segment& segment : manifest.segments)
    repair.mend(segment, &segment == &manifest.segments.back() ? SegmentEnd::kOpen : closed);
  // An open segment has no gap, or `kBeyondAnySegment` would not be. Without the manifest, nothing says that
  // the last one to be found was the open one.
  if (const Segment last = manifest.segments.back(); last.first != last.end) {
    const Position next = last.end + (closed == SegmentEnd::kAtMost ? kBeyondAnySegment : 0);
    manifest.segments.push_back({next, next});
    RecordFile::draft(folder, manifest.segments.back().file_name()).sync();
  }
  manifest.commit(folder);
  return repair.has_lost;
}

}  // namespace larkspur::store
