#include "store/pool/segment_rewrite.hpp"

#include <utility>

namespace larkspur::store {
namespace {

constexpr std::size_t kGapHeadSize = sizeof(Stamp) + sizeof(SegmentGap::count);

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
  std::vector<ExpiredRival> rivals;
  for (std::size_t at = sizeof(Stamp); at + sizeof(ExpiredRival) <= record.size(); at += sizeof(ExpiredRival))
    rivals.push_back(load<ExpiredRival>(record, at));
  return rivals;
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
  std::vector<ExpiredRival> rivals;
  const auto copy = [&](std::size_t /*offset*/, ByteView record) {
    if (const auto gap = SegmentGap::read(record)) {
      position += gap->count;
      missing += gap->count;
      dropped.insert(dropped.end(), gap->dropped.begin(), gap->dropped.end());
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
  SegmentGap::add_to(file, missing, dropped);
  file.sync();
  done = true;
}

}  // namespace larkspur::store
