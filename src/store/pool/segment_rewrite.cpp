#include "store/pool/segment_rewrite.hpp"

#include <utility>

namespace larkspur::store {
namespace {

constexpr std::size_t kGapHeadSize = sizeof(Stamp) + sizeof(SegmentGap::count);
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
  file.add(bytes_of(head),
           {reinterpret_cast<const std::uint8_t*>(notes.ids.data()), std::span(notes.ids).size_bytes()});
}

}  // namespace

void SegmentGap::add_to(RecordFile& file, std::uint64_t count, std::span<const DroppedSpends> dropped) {
  const std::array<std::uint64_t, 2> head{static_cast<std::uint64_t>(kGapStamp), count};
  file.add(bytes_of(head), {reinterpret_cast<const std::uint8_t*>(dropped.data()), dropped.size_bytes()});
}

RawTx body_of(const Chain& chain, ByteView record) {
  return {chain, Bytes(record.begin() + sizeof(Stamp), record.end())};
}

std::optional<std::vector<ExpiredRival>> ExpiredRival::read(ByteView record) {
  if (record.size() < sizeof(Stamp) || load<Stamp>(record, 0) != kRivalsStamp) return std::nullopt;
  return load_from<ExpiredRival>(record, sizeof(Stamp));
}

std::optional<DroppedIdNotes> read_dropped_ids(ByteView record) {
  if (record.size() < kIdsHeadSize || load<Stamp>(record, 0) != kIdsStamp) return std::nullopt;
  return DroppedIdNotes{load<std::uint64_t>(record, 8), load<std::uint64_t>(record, 16),
                        load_from<DroppedIdNotes::Id>(record, kIdsHeadSize)};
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

std::optional<SegmentGap> SegmentGap::read(ByteView record) {
  if (record.size() < kGapHeadSize || load<Stamp>(record, 0) != kGapStamp) return std::nullopt;
  return SegmentGap{load<std::uint64_t>(record, 8), load_from<DroppedSpends>(record, kGapHeadSize)};
}

void SegmentRewrite::perform(Folder& folder) {
  const std::string name = segment.file_name();
  segment.remove_index(folder);
  RecordFile file = RecordFile::draft(folder, name);
  Position position = segment.first;
  std::uint64_t missing = 0;  // since the last entry that was kept
  std::vector<ExpiredRival> rivals;
  std::optional<DroppedIdNotes> earlier_ids;
  DroppedIdNotes unnoted;  // stands in for those, if the segment has none
  const auto copy = [&](std::size_t /*offset*/, ByteView record) {
    if (const auto gap = SegmentGap::read(record)) {
      position += gap->count;
      missing += gap->count;
      dropped.insert(dropped.end(), gap->dropped.begin(), gap->dropped.end());
      for (const DroppedSpends& spends : gap->dropped) unnoted.add_unknown(spends.range.expiry);
    } else if (auto notes = read_dropped_ids(record)) {
      earlier_ids = std::move(notes);
    } else if (const auto earlier = ExpiredRival::read(record)) {
      rivals.insert(rivals.end(), earlier->begin(), earlier->end());
    } else if (std::ranges::binary_search(positions, position++)) {
      ++missing;
    } else if (const Header header = body_of(*chain, record).header(); header.expiry <= expired_through) {
      ++missing;
      rivals.push_back({header.sender, header.conflict_key, header.expiry});
    } else {
      use.add_entry(header.expiry, record.size());
      if (missing > 0) SegmentGap::add_to(file, std::exchange(missing, 0));
      offsets.emplace_back(position - 1, file.size());
      file.add(record, {});
    }
  };
  if (!RecordFile::recover(folder, name, copy)) throw Damage(name, "it is missing");
  std::erase_if(rivals,
                [&](const ExpiredRival& one) { return !counts_as_rival(one.expiry, expired_through); });
  for (const ExpiredRival& rival : rivals) use.add(rival);
  if (!rivals.empty()) {
    file.add(bytes_of(kRivalsStamp),
             {reinterpret_cast<const std::uint8_t*>(rivals.data()), rivals.size() * sizeof(ExpiredRival)});
  }
  if (!dropped.empty()) {
    write_ids(file, ids, earlier_ids.value_or(unnoted), expired_through);
    use.add(ids);
  }
  SegmentGap::add_to(file, missing, dropped);
  file.sync();
  done = true;
}

}  // namespace larkspur::store
