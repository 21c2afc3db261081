#include "store/pool/segment_rewrite.hpp"

#include <utility>

namespace larkspur::store {
namespace {

constexpr std::size_t kGapHeadSize = sizeof(Stamp) + sizeof(std::uint64_t);
constexpr std::size_t kIdsHeadSize = 3 * sizeof(std::uint64_t);

// The values that fill a record from this byte on.
template <typename T>
std::vector<T> load_from(ByteView record, std::size_t at) {
  std::vector<T> values;
  for (; at + sizeof(T) <= record.size(); at += sizeof(T)) values.push_back(load<T>(record, at));
  return values;
}

// Writes these notes, joined with the segment's earlier ones, less what has expired.
void write_ids(RecordFile& file, DroppedIdNotes& notes, const DroppedIdNotes& earlier,
               Minute expired_through) {
  if (notes.ids.empty()) notes.salt = earlier.salt;
  notes.add_unknown(earlier.unknown_through);
  for (const DroppedIdNotes::Id& id : earlier.ids)
    earlier.salt == notes.salt ? notes.ids.push_back(id) : notes.add_unknown(id.expiry);
  std::erase_if(notes.ids, [&](const DroppedIdNotes::Id& id) { return id.expiry <= expired_through; });
  const std::array head{static_cast<std::uint64_t>(kIdsStamp), notes.salt, notes.unknown_through};
  file.add(bytes_of(head), bytes_in(notes.ids));
}

}  // namespace

void add_gap(RecordFile& file, std::uint64_t count, std::span<const DroppedSpends> dropped) {
  const std::array<std::uint64_t, 2> head{static_cast<std::uint64_t>(kGapStamp), count};
  file.add(bytes_of(head), bytes_in(dropped));
}

RawTx body_of(const Chain& chain, ByteView record) {
  return {chain, Bytes(record.begin() + sizeof(Stamp), record.end())};
}

bool SegmentNotes::take(ByteView record) {
  const auto is = [&](Stamp stamp, std::size_t size) {
    return record.size() >= size && load<Stamp>(record, 0) == stamp;
  };
  if (is(kGapStamp, kGapHeadSize)) {
    has_gap = true;
    end += load<std::uint64_t>(record, 8);
    for (const DroppedSpends& spends : load_from<DroppedSpends>(record, kGapHeadSize)) {
      dropped.push_back(spends);
      if (!has_ids) ids.add_unknown(spends.range.expiry);
    }
  } else if (is(kRivalsStamp, sizeof(Stamp))) {
    std::ranges::copy(load_from<ExpiredRival>(record, sizeof(Stamp)), std::back_inserter(rivals));
  } else if (is(kIdsStamp, kIdsHeadSize)) {
    has_ids = true;
    ids = {load<std::uint64_t>(record, 8), load<std::uint64_t>(record, 16),
           load_from<DroppedIdNotes::Id>(record, kIdsHeadSize)};
  } else {
    ++end;
    return false;
  }
  return true;
}

std::size_t SegmentUse::dead_by(Minute expired_through) const {
  std::size_t bytes = dead;
  for (auto each = live.begin(); each != live.end() && each->first <= expired_through; ++each)
    bytes += each->second;
  return bytes;
}

void SegmentUse::expire(Minute expired_through) {
  dead = dead_by(expired_through);
  live.erase(live.begin(), live.upper_bound(expired_through));
}

void SegmentRewrite::perform(Folder& folder) {
  const std::string name = segment.file_name();
  segment.remove_index(folder);
  RecordFile file = RecordFile::draft(folder, name);
  SegmentNotes earlier{segment.first};
  std::vector<ExpiredRival>& rivals = earlier.rivals;
  Position written = segment.first;
  const auto copy = [&](std::size_t /*offset*/, ByteView record) {
    const Position position = earlier.end;
    if (earlier.take(record) || std::ranges::binary_search(positions, position)) return;
    const Header header = body_of(*chain, record).header();
    if (header.expiry <= expired_through)
      return rivals.push_back({header.sender, header.conflict_key, header.expiry});
    use.add_entry(header.expiry, record.size());
    if (written < position) add_gap(file, position - written);
    written = position + 1;
    offsets.emplace_back(position, file.size());
    file.add(record, {});
  };
  if (!RecordFile::recover(folder, name, copy)) throw Damage(name, "it is missing");
  std::erase_if(rivals,
                [&](const ExpiredRival& one) { return !counts_as_rival(one.expiry, expired_through); });
  for (const ExpiredRival& rival : rivals) use.add(rival);
  if (!rivals.empty()) file.add(bytes_of(kRivalsStamp), bytes_in(rivals));
  std::ranges::copy(earlier.dropped, std::back_inserter(dropped));
  if (!dropped.empty()) {
    write_ids(file, ids, earlier.ids, expired_through);
    use.add(ids);
  }
  add_gap(file, earlier.end - written, dropped);
  file.sync();
  done = true;
}

}  // namespace larkspur::store
