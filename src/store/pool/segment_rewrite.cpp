#include "store/pool/segment_rewrite.hpp"

#include <utility>

namespace larkspur::store {
namespace {

constexpr std::size_t kGapHeadSize = sizeof(Stamp) + sizeof(SegmentGap::count);

void add_gap(RecordFile& file, std::uint64_t count, std::span<const DroppedSpends> dropped = {}) {
  const std::array<std::uint64_t, 2> head{static_cast<std::uint64_t>(kGapStamp), count};
  file.add(bytes_of(head), {reinterpret_cast<const std::uint8_t*>(dropped.data()), dropped.size_bytes()});
}

}  // namespace

std::optional<SegmentGap> SegmentGap::read(ByteView record) {
  if (record.size() < kGapHeadSize || load<Stamp>(record, 0) != kGapStamp) return std::nullopt;
  SegmentGap gap{.count = load<std::uint64_t>(record, sizeof(Stamp))};
  for (std::size_t at = kGapHeadSize; at + sizeof(DroppedSpends) <= record.size();
       at += sizeof(DroppedSpends))
    gap.dropped.push_back(load<DroppedSpends>(record, at));
  return gap;
}

void SegmentRewrite::perform(Folder& folder) {
  const std::string name = segment.file_name();
  RecordFile file = RecordFile::draft(folder, name);
  Position position = segment.first;
  std::uint64_t missing = 0;  // since the last entry that was kept
  const auto copy = [&](std::size_t /*offset*/, ByteView record) {
    if (const auto gap = SegmentGap::read(record)) {
      position += gap->count;
      missing += gap->count;
      dropped.insert(dropped.end(), gap->dropped.begin(), gap->dropped.end());
    } else if (std::ranges::binary_search(positions, position++)) {
      ++missing;
    } else {
      if (missing > 0) add_gap(file, std::exchange(missing, 0));
      offsets.emplace_back(position - 1, file.size());
      file.add(record, {});
    }
  };
  if (!RecordFile::recover(folder, name, copy)) throw Damage(name, "it is missing");
  add_gap(file, missing, dropped);
  file.sync();
  done = true;
}

}  // namespace larkspur::store
