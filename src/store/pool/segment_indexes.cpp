#include "store/pool/segment_indexes.hpp"

#include <sodium.h>

#include "store/pool/segment_rewrite.hpp"

namespace larkspur::store {

SegmentIndexes::SegmentIndexes(Folder& folder, Alarm& alarm, std::function<Rows(const Segment&)> from_segment)
    : folder_(folder), alarm_(alarm), from_segment_(std::move(from_segment)) {
  randombytes_buf(key_.data(), key_.size());
  for (const std::string& name : folder.list()) {
    const auto file = Segment::kIndexName.number_in(name) ? folder.open(name) : nullptr;
    const auto head = file ? RecordFile::try_read(*file, name, RecordFile::kHeaderSize) : std::nullopt;
    if (!head || head->size() != key_.size()) continue;
    std::ranges::copy(*head, key_.begin());
    break;
  }
}

void SegmentIndexes::write(const Segment& segment, const Rows& rows, const Branch& branch) const {
  RecordFile file = RecordFile::draft(folder_, segment.index_name());
  file.add(key_, {});
  for (std::size_t first = 0; first < rows.size(); first += kPageRows) {
    const auto page = std::span(rows).subspan(first, std::min(kPageRows, rows.size() - first));
    file.add(bytes_in(page), {});
  }
  file.add(bytes_of(branch), {});
  file.sync();
}

std::optional<SegmentIndexes::Rows> SegmentIndexes::load(const Segment& segment, Branch& branch) const {
  Rows rows;
  rows.reserve(segment.end - segment.first);
  bool same_key = false;
  try {
    RecordFile::recover(folder_, segment.index_name(), [&](std::size_t offset, ByteView record) {
      if (offset == RecordFile::kHeaderSize) same_key = std::ranges::equal(record, key_);
      if (record.size() == sizeof branch) branch = larkspur::load<Branch>(record, 0);
      for (std::size_t at = 0; at + sizeof(PoolIndex::Row) <= record.size(); at += sizeof(PoolIndex::Row))
        rows.push_back(larkspur::load<PoolIndex::Row>(record, at));
    });
  } catch (const Damage&) {
    return std::nullopt;
  }
  std::size_t bytes = RecordFile::kHeaderSize;
  for (const PoolIndex::Row& row : rows) {
    if (!row.present || row.offset != bytes) return std::nullopt;
    bytes += RecordFile::kRecordOverhead + sizeof(Stamp) + row.size();
  }
  const bool fits = same_key && rows.size() == segment.end - segment.first;
  const auto file = fits ? folder_.open(segment.file_name()) : nullptr;
  return file && file->size() == bytes ? std::optional(std::move(rows)) : std::nullopt;
}

void SegmentIndexes::forget_if(const std::function<bool(const Segment&)>& is_over) {
  std::erase_if(in_use_, [&](const auto& each) { return is_over(each.second); });
  std::erase_if(remade_, [&](const auto& each) { return !in_use_.contains(each.first); });
  last_read_ = {};
  readers_.clear();  // a deleted file keeps its space for as long as it is open
  pages_.clear();
}

PoolIndex::Row SegmentIndexes::row(Position position) {
  if (position < last_read_.first || position >= last_read_.end) {
    const auto found = in_use_.upper_bound(position);
    if (found == in_use_.end() || position < found->second.first) return {};
    last_read_ = found->second;
    pages_.resize(kCachedPages);
  }
  const Position first = position - (position - last_read_.first) % kPageRows;
  CachedPage& page = pages_[first / kPageRows % kCachedPages];
  if (page.first != first || page.rows.empty()) page = read_page(last_read_, first);
  if (page.rows.empty()) return remade_.at(last_read_.end)[position - last_read_.first];
  return larkspur::load<PoolIndex::Row>(page.rows, (position - first) * sizeof(PoolIndex::Row));
}

SegmentIndexes::CachedPage SegmentIndexes::read_page(const Segment& segment, Position position) {
  if (remade_.contains(segment.end)) return {};
  constexpr std::size_t kMostOpen = 4;
  constexpr std::size_t kPageBytes = RecordFile::kRecordOverhead + kPageRows * sizeof(PoolIndex::Row);
  const std::size_t offset = RecordFile::kHeaderSize + RecordFile::kRecordOverhead + key_.size() +
                             (position - segment.first) / kPageRows * kPageBytes;
  const std::size_t size = std::min(kPageRows, segment.end - position) * sizeof(PoolIndex::Row);
  const std::string name = segment.index_name();
  try {
    if (readers_.size() == kMostOpen && !readers_.contains(segment.first)) readers_.erase(readers_.begin());
    std::unique_ptr<File>& file = readers_[segment.first];
    if (!file) file = folder_.open(name);
    if (!file) throw Damage(name, "it is missing");
    return {position, RecordFile::read(*file, name, offset, size)};
  } catch (const DiskError&) {
    remake(segment);
    return {};
  }
}

void SegmentIndexes::remake(const Segment& segment) {
  Rows& rows = remade_[segment.end];
  try {
    rows = from_segment_(segment);
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    lost_rows_ = true;
  }
  rows.resize(segment.end - segment.first);
}

}  // namespace larkspur::store
