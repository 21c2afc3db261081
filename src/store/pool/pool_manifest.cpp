#include "store/pool/pool_manifest.hpp"

#include <fmt/format.h>

#include <set>

#include "store/disk/numbered_name.hpp"
#include "store/disk/record_file.hpp"
#include "tx/decimal.hpp"

namespace larkspur::store {
namespace {

const char* const kFileName = "pool-manifest";
constexpr std::string_view kExpiredMark = ".expired-";
constexpr NumberedName kSegmentName{"pool-segment-", 20};

// Its one record is `expired_through` and then the segments.
PoolManifest decode_manifest(ByteView record) {
  PoolManifest manifest;
  if (record.size() < sizeof(Minute)) return manifest;
  manifest.expired_through = load<Minute>(record, 0);
  for (std::size_t at = sizeof(Minute); at + sizeof(Segment) <= record.size(); at += sizeof(Segment)) {
    manifest.segments.push_back({load<Position>(record, at), load<Position>(record, at + sizeof(Position))});
  }
  return manifest;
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

PoolManifest PoolManifest::recover(Folder& folder) {
  PoolManifest manifest;
  if (RecordFile::recover(folder, kFileName,
                          [&](std::size_t, ByteView record) { manifest = decode_manifest(record); })) {
    if (manifest.segments.empty()) throw Damage(kFileName, "it names no segment");
    remove_expired_segments(folder, manifest);
    return manifest;
  }
  if (has_ever_delivered(folder)) throw Damage(kFileName, "it is missing");
  manifest.segments.emplace_back();
  RecordFile::draft(folder, manifest.segments.back().file_name()).sync();
  manifest.commit(folder);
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
  RecordFile file = RecordFile::draft(folder, kFileName);
  file.add(bytes_of(expired_through),
           {reinterpret_cast<const std::uint8_t*>(segments.data()), segments.size() * sizeof(Segment)});
  file.sync();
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
  for (const Segment& segment : segments) named.insert(segment.file_name());
  for (const std::string& name : folder.list()) {
    if (kSegmentName.number_in(name) && !named.contains(name)) folder.remove(name);
  }
}

}  // namespace larkspur::store
