#include "store/pool/pool_manifest.hpp"

#include <fmt/format.h>

#include <set>

#include "store/disk/record_file.hpp"
#include "tx/decimal.hpp"

namespace larkspur::store {
namespace {

const char* const kFileName = "pool-manifest";
const char* const kSpareName = "pool-spare-manifest";
constexpr std::string_view kExpiredMark = ".expired-";
constexpr NumberedName kSegmentName{"pool-segment-", 20};

// Its first record is `expired_through`, the segments, and then the clock's memory if there is one: twice its
// minute, plus one if it is dated. The second is empty, or `seq_base` and a zero byte. Older versions wrote
// another there, whose size is even. A third has the clock's boot and when that was, if it knows.
using Records = std::vector<Bytes>;

Records encode_manifest(const PoolManifest& manifest) {
  Records records(2);
  const auto put = [](Bytes& record, const auto& value) {
    std::ranges::copy(bytes_of(value), std::back_inserter(record));
  };
  put(records[0], manifest.expired_through);
  for (const Segment& segment : manifest.segments) put(records[0], segment);
  if (manifest.seq_base != 0) {
    put(records[1], manifest.seq_base);
    records[1].push_back(0);
  }
  if (manifest.clock.minute != 0)
    put(records[0], Minute{2 * manifest.clock.minute + (manifest.clock.dated ? 1 : 0)});
  if (manifest.clock.boot != 0) {
    put(records.emplace_back(), manifest.clock.boot);
    put(records.back(), manifest.clock.booted_at.count());
    records.back().push_back(manifest.clock.by_quorum ? 1 : 0);
  }
  return records;
}

PoolManifest decode_manifest(const Records& records) {
  if (records.empty() || records[0].size() < sizeof(Minute) + sizeof(Segment))
    throw Damage(kFileName, "it names no segment");
  const ByteView record = records[0];
  PoolManifest manifest{.expired_through = load<Minute>(record, 0)};
  for (std::size_t at = sizeof(Minute); at + sizeof(Segment) <= record.size(); at += sizeof(Segment)) {
    manifest.segments.push_back({load<Position>(record, at), load<Position>(record, at + sizeof(Position))});
  }
  if (record.size() % sizeof(Segment) == 2 * sizeof(Minute)) {
    const auto clock = load<Minute>(record, record.size() - sizeof(Minute));
    manifest.clock = {clock / 2, clock % 2 == 1};
  }
  if (records.size() > 2 && records[2].size() == 2 * sizeof(std::uint64_t) + 1) {
    manifest.clock.by_quorum = records[2].back() != 0;
    manifest.clock.boot = load<std::uint64_t>(records[2], 0);
    manifest.clock.booted_at =
        std::chrono::microseconds(load<std::int64_t>(records[2], sizeof(std::uint64_t)));
  }
  if (records.size() > 1 && records[1].size() == sizeof manifest.seq_base + 1)
    manifest.seq_base = load<std::uint64_t>(records[1], 0);
  return manifest;
}

std::optional<Records> read_records(Folder& folder, const char* name) {
  Records records;
  const auto keep = [&](std::size_t, ByteView record) { records.emplace_back(record.begin(), record.end()); };
  if (!RecordFile::recover(folder, name, keep)) return std::nullopt;
  return records;
}

std::optional<Records> read_spare(Folder& folder) {
  try {
    return read_records(folder, kSpareName);
  } catch (const Damage&) {
    return std::nullopt;
  }
}

void write_records(Folder& folder, const char* name, const Records& records) {
  RecordFile file = RecordFile::draft(folder, name);
  for (const Bytes& record : records) file.add(record, {});
  file.sync();
}

// A crash may have left the spare one step ahead, and the log goes on from the manifest.
void renew_spare(Folder& folder, const Records& records) {
  if (read_spare(folder) == records) return;
  if (!folder.space().is_all_but_full()) return write_records(folder, kSpareName, records);
  folder.remove(kSpareName);
  folder.sync();
}

// A crash during the very first start leaves at most the first segment, empty.
bool has_ever_delivered(Folder& folder) {
  for (const std::string& name : folder.list()) {
    if (!kSegmentName.number_in(name)) continue;
    if (!name.starts_with(Segment{}.file_name())) return true;
    if (const auto file = folder.open(name); file && file->size() > RecordFile::kHeaderSize) return true;
  }
  return false;
}

// Empties the segments that are renamed as expired, commits the manifest without them, and removes them.
// False if there is none.
bool remove_expired_segments(Folder& folder, PoolManifest& manifest) {
  std::vector<std::string> emptied;
  for (const std::string& name : folder.list()) {
    const std::size_t mark = name.find(kExpiredMark);
    if (mark == std::string::npos || !kSegmentName.number_in(name.substr(0, mark))) continue;
    const auto through = parse_decimal<Minute>(std::string_view(name).substr(mark + kExpiredMark.size()));
    const auto file = folder.open(name);
    if (!through || !file || name.starts_with(manifest.segments.back().file_name())) continue;
    if (emptied.empty()) folder.sync();  // or an empty file might come back under its old name
    file->truncate(0);
    file->sync();
    emptied.push_back(name);
    manifest.expired_through = std::max(manifest.expired_through, *through);
    std::erase_if(manifest.segments, [&](const Segment& each) { return name.starts_with(each.file_name()); });
  }
  if (emptied.empty()) return false;
  manifest.commit(folder);
  for (const std::string& name : emptied) folder.remove(name);
  return true;
}

}  // namespace

std::string Segment::file_name() const { return kSegmentName.of(first); }

void Segment::remove_index(Folder& folder) const {
  if (!folder.open(index_name())) return;
  folder.remove(index_name());
  folder.sync();
}

PoolManifest PoolManifest::recover(Folder& folder) {
  if (const auto records = read_records(folder, kFileName)) {
    PoolManifest manifest = decode_manifest(*records);
    renew_spare(folder, *records);
    remove_expired_segments(folder, manifest);
    return manifest;
  }
  if (folder.open(kSpareName) || has_ever_delivered(folder)) throw Damage(kFileName, "it is missing");
  PoolManifest{}.remove_other_segments(folder);  // an operator may have left the indexes of a removed pool
  PoolManifest manifest{.segments = {Segment{}}};
  RecordFile::draft(folder, manifest.segments.back().file_name()).sync();
  // In this order, a spare with no manifest is always damage.
  for (const char* name : {kFileName, kSpareName}) write_records(folder, name, encode_manifest(manifest));
  return manifest;
}

std::optional<PoolManifest> PoolManifest::peek(Folder& folder) try {
  const auto records = read_records(folder, kFileName);
  return records ? std::optional(decode_manifest(*records)) : std::nullopt;
} catch (const Damage&) {
  return std::nullopt;
}

std::optional<PoolManifest> PoolManifest::from_spare(Folder& folder) {
  const auto records = read_spare(folder);
  if (!records) return std::nullopt;
  PoolManifest manifest = decode_manifest(*records);
  remove_expired_segments(folder, manifest);
  return manifest;
}

PoolManifest PoolManifest::from_names(Folder& folder) {
  std::set<Position> firsts;
  for (const std::string& name : folder.list()) {
    const auto first = parse_decimal<Position>(std::string_view(name).substr(name.rfind('-') + 1));
    if (first && name == Segment{*first}.file_name()) firsts.insert(*first);
  }
  PoolManifest manifest;
  for (const Position first : firsts) {
    if (!manifest.segments.empty()) manifest.segments.back().end = first;
    manifest.segments.push_back({first, first});
  }
  return manifest;
}

void PoolManifest::commit(Folder& folder) const {
  const Records records = encode_manifest(*this);
  for (const char* name : {kSpareName, kFileName}) write_records(folder, name, records);
  remove_other_segments(folder);
}

void PoolManifest::commit_without(Folder& folder, std::span<const Segment> expired) {
  for (const Segment& segment : expired)
    folder.rename(segment.file_name(),
                  fmt::format("{}{}{}", segment.file_name(), kExpiredMark, expired_through));
  if (!remove_expired_segments(folder, *this)) commit(folder);
}

void PoolManifest::remove_other_segments(Folder& folder) const {
  std::set<std::string> named;
  for (const Segment& segment : segments) named.insert({segment.file_name(), segment.index_name()});
  for (const std::string& name : folder.list()) {
    if ((kSegmentName.number_in(name) || Segment::kIndexName.number_in(name)) && !named.contains(name))
      folder.remove(name);
  }
}

}  // namespace larkspur::store
