#include "store/disk/record_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <future>
#include <utility>

namespace larkspur::store {
namespace {

constexpr std::size_t kChecksumSize = 8;
constexpr std::size_t kMarkSize = RecordFile::kHeaderSize / 2;

std::uint64_t stamp_of(const std::string& name) { return XXH3_64bits(name.data(), name.size()); }
std::string draft_name(const std::string& name) { return name + std::string(RecordFile::kDraftSuffix); }

// A mark and a record both start with the checksum of their remaining bytes.
std::uint64_t checksum(ByteView sealed, std::uint64_t seed) {
  return XXH3_64bits_withSeed(sealed.data() + kChecksumSize, sealed.size() - kChecksumSize, seed);
}

void seal(std::span<std::uint8_t> sealed, std::uint64_t seed) {
  const std::uint64_t sum = checksum(sealed, seed);
  std::memcpy(sealed.data(), &sum, sizeof sum);
}

bool intact(ByteView sealed, std::uint64_t seed) {
  return load<std::uint64_t>(sealed, 0) == checksum(sealed, seed);
}

// The payload of the record that `bytes` start with.
std::optional<ByteView> open_record(ByteView bytes, std::uint64_t seed) {
  if (bytes.size() < RecordFile::kRecordOverhead) return std::nullopt;
  const std::size_t size = RecordFile::kRecordOverhead + load<std::uint32_t>(bytes, kChecksumSize);
  if (size > bytes.size() || !intact(bytes.first(size), seed)) return std::nullopt;
  return bytes.first(size).subspan(RecordFile::kRecordOverhead);
}

// Zero if the mark is not intact.
std::size_t marked_length(ByteView file, std::size_t which, std::uint64_t stamp) {
  if (file.size() < RecordFile::kHeaderSize) return 0;
  const ByteView mark = file.subspan(which * kMarkSize, kMarkSize);
  return intact(mark, stamp) ? load<std::uint64_t>(mark, kChecksumSize) : 0;
}

std::size_t newest_mark(ByteView file, std::uint64_t stamp) {
  return std::max(marked_length(file, 0, stamp), marked_length(file, 1, stamp));
}

// Up to where a bad record is damage, and no torn tail. A mark is written only after its records are synced,
// so a crash that tears it leaves an intact record past the other one. If a bad one lies there, damage has
// taken a mark, which may have vouched for the whole file.
std::size_t vouched_length(ByteView file, std::uint64_t stamp) {
  const std::size_t newest = newest_mark(file, stamp);
  if (newest < RecordFile::kHeaderSize || newest >= file.size()) return newest;
  const bool has_both = marked_length(file, 0, stamp) != 0 && marked_length(file, 1, stamp) != 0;
  return has_both || open_record(file.subspan(newest), stamp + newest) ? newest : file.size();
}

// Whether the record at `at` surely lies outside the bad one at `hole`, and any that follow that.
bool is_past_hole(ByteView file, std::uint64_t stamp, std::size_t hole, std::size_t at, std::size_t synced,
                  std::size_t largest) {
  std::size_t end = at;
  while (end - at <= largest) {
    const auto payload = open_record(file.subspan(end), stamp + end);
    if (!payload) break;
    end += RecordFile::kRecordOverhead + payload->size();
  }
  const std::size_t size = load<std::uint32_t>(file, hole + kChecksumSize);
  const std::size_t hole_end = hole + RecordFile::kRecordOverhead + size;
  const bool torn = size <= largest && hole_end > file.size();
  return end - at > largest || (at < synced && end >= synced) || at == hole_end ||
         (end == file.size() && !torn);
}

// Tries every change of one byte in the record that `bytes` start with. That is a million at most, so a wrong
// one has no real chance against a checksum of 64 bits.
bool correct_one_byte(std::span<std::uint8_t> bytes, std::uint64_t seed) {
  constexpr std::size_t kLargest = 4096;
  if (bytes.size() < RecordFile::kRecordOverhead) return false;
  bytes = bytes.first(std::min(bytes.size(), kLargest));
  const std::size_t size = RecordFile::kRecordOverhead + load<std::uint32_t>(bytes, kChecksumSize);
  for (std::uint8_t& byte : bytes.first(size <= bytes.size() ? size : RecordFile::kRecordOverhead)) {
    for (const std::uint8_t was = byte; ++byte != was;) {
      if (open_record(bytes, seed)) return true;
    }
  }
  return false;
}

Damage bad_record(const std::string& name, std::size_t offset) {
  return {name, fmt::format("the synced record at byte {} is cut short or altered", offset)};
}

struct Contents {
  Bytes bytes;
  std::size_t end = RecordFile::kHeaderSize;  // of the last intact record
};

Contents read_undamaged(Folder& folder, const std::string& name) {
  const auto file = folder.open(name);
  if (!file) throw Damage(name, "it has vanished");
  Contents contents{file->read(0, file->size())};
  const ByteView bytes = contents.bytes;
  const std::uint64_t stamp = stamp_of(name);
  const std::size_t synced = vouched_length(bytes, stamp);
  if (synced < RecordFile::kHeaderSize) throw Damage(name, "its header is cut short or altered");
  while (const auto payload = open_record(bytes.subspan(contents.end), stamp + contents.end))
    contents.end += RecordFile::kRecordOverhead + payload->size();
  if (contents.end < synced) throw bad_record(name, contents.end);
  return contents;
}

}  // namespace

Bytes read_what_remains(File& file) try { return file.read(0, file.size()); } catch (const Unreadable&) {
  const auto page_at = [&](std::size_t offset) {
    try {
      return file.read(offset, kDiskPage);
    } catch (const Unreadable&) {
      return Bytes(kDiskPage);
    }
  };
  const std::size_t size = file.size();
  Bytes contents;
  for (std::size_t at = 0; at < size; at += kDiskPage)
    std::ranges::copy(page_at(at), std::back_inserter(contents));
  contents.resize(size);
  return contents;
}

RecordFile::RecordFile(Folder& folder, const std::string& name, std::unique_ptr<File> file)
    : folder_(&folder), name_(name), stamp_(stamp_of(name)), file_(std::move(file)) {}

RecordFile RecordFile::draft(Folder& folder, const std::string& name) {
  RecordFile file(folder, name, folder.create(draft_name(name)));
  file.is_draft_ = true;
  file.unwritten_.resize(kHeaderSize);
  return file;
}

bool RecordFile::adopt_draft(Folder& folder, const std::string& name) {
  const auto file = folder.open(draft_name(name));
  const Bytes contents = file ? file->read(0, file->size()) : Bytes();
  if (folder.open(name) || newest_mark(contents, stamp_of(name)) == 0) {
    folder.remove(draft_name(name));
    return false;
  }
  file->write(0, contents);  // since it may be in the page cache only
  file->sync();
  folder.rename(draft_name(name), name);
  folder.sync();
  return true;
}

std::optional<RecordFile> RecordFile::recover(Folder& folder, const std::string& name, const Visitor& visit) {
  if (!folder.open(name)) return std::nullopt;
  const Contents contents = read_undamaged(folder, name);
  RecordFile file(folder, name, folder.open(name));
  if (!file.file_) return std::nullopt;
  const ByteView bytes = contents.bytes;
  const std::size_t end = contents.end;
  const std::array marks{marked_length(bytes, 0, file.stamp_), marked_length(bytes, 1, file.stamp_)};
  file.older_mark_ = marks[0] < marks[1] ? 0 : 1;
  file.synced_ = std::max(marks[0], marks[1]);
  for (std::size_t at = kHeaderSize; at < end;) {
    const std::size_t size = load<std::uint32_t>(bytes, at + kChecksumSize);
    visit(at, bytes.subspan(at + kRecordOverhead, size));
    at += kRecordOverhead + size;
  }

  // The tail is written again, since after a failed sync it may be in the page cache only, marked as clean.
  // So is the newer mark, before the other is touched.
  file.newer_mark_in_doubt_ = true;
  file.written_ = file.synced_;
  file.unwritten_.assign(bytes.data() + file.synced_, bytes.data() + end);
  if (end < bytes.size()) {
    file.file_->truncate(end);
    file.file_->sync();
  }
  file.sync();
  return file;
}

RecordFile::Survey RecordFile::salvage(const std::string& name, ByteView contents, std::size_t largest,
                                       const Visitor& visit, const std::function<void()>& lost,
                                       const std::function<bool(ByteView)>& proves_itself) {
  const std::uint64_t stamp = stamp_of(name);
  const std::size_t synced = newest_mark(contents, stamp);
  Survey survey{.damaged = synced < kHeaderSize || synced > contents.size(),
                .lost_bytes = synced - std::min(synced, contents.size()),
                .synced = synced};
  bool searching = false;
  std::size_t hole = 0;
  for (std::size_t at = kHeaderSize; at < contents.size();) {
    const std::size_t reach =
        std::min(contents.size() - at, searching ? kRecordOverhead + largest : SIZE_MAX);
    const auto payload = open_record(contents.subspan(at, reach), stamp + at);
    const bool sure = payload && (!searching || is_past_hole(contents, stamp, hole, at, synced, largest));
    if (sure || (payload && proves_itself(*payload))) {
      searching = !sure;
      visit(at, *payload);
      at += kRecordOverhead + payload->size();
    } else {
      if (!std::exchange(searching, true)) {
        hole = at;
        lost();
      }
      survey.damaged |= at++ < synced;
      ++survey.lost_bytes;
    }
  }
  return survey;
}

std::size_t RecordFile::synced_length(File& file, const std::string& name) {
  return newest_mark(file.read(0, kHeaderSize), stamp_of(name));
}

// Bytes inside a payload can pass for a record, but can't lead on to the end of the file.
RecordFile::Remains RecordFile::remains_of(Folder& folder, const std::string& name) {
  const auto file = folder.open(name);
  Bytes contents = file ? read_what_remains(*file) : Bytes();
  if (contents.size() < kHeaderSize) return {};
  const ByteView bytes = contents;
  const std::uint64_t stamp = stamp_of(name);
  const std::size_t marked = vouched_length(bytes, stamp);
  const std::size_t synced = marked >= kHeaderSize ? marked : bytes.size();
  const auto read_run = [&](std::size_t at, std::vector<Bytes>& run) {
    while (const auto payload = open_record(bytes.subspan(at), stamp + at)) {
      run.emplace_back(payload->begin(), payload->end());
      at += kRecordOverhead + payload->size();
    }
    return at;
  };

  Remains remains;
  std::size_t damage = read_run(kHeaderSize, remains.head);
  while (damage < synced && correct_one_byte(std::span(contents).subspan(damage), stamp + damage)) {
    remains.corrected = true;
    damage = read_run(damage, remains.head);
  }
  remains.whole = marked >= kHeaderSize && damage >= marked;
  for (std::size_t at = damage + kRecordOverhead; !remains.whole && at < std::min(synced, bytes.size());
       ++at) {
    const std::size_t end = read_run(at, remains.tail);
    if (end >= synced) {
      remains.one_record_lost =
          at == damage + kRecordOverhead + load<std::uint32_t>(bytes, damage + kChecksumSize);
      return remains;
    }
    std::ranges::move(std::exchange(remains.tail, {}), std::back_inserter(remains.strays));
    at = end;
  }
  return remains;
}

bool RecordFile::correct(Folder& folder, const std::string& name) {
  const auto file = folder.open(name);
  Bytes contents = file ? read_what_remains(*file) : Bytes();
  const std::uint64_t stamp = stamp_of(name);
  const std::size_t synced = std::min(newest_mark(contents, stamp), contents.size());
  bool corrected = false;
  for (std::size_t at = kHeaderSize; at < synced;) {
    const std::span rest = std::span(contents).subspan(at);
    const bool is_wrong = !open_record(rest, stamp + at);
    if (is_wrong && !correct_one_byte(rest, stamp + at)) break;
    const std::size_t size = kRecordOverhead + load<std::uint32_t>(rest, kChecksumSize);
    if (is_wrong) file->write(at, rest.first(size));
    corrected |= is_wrong;
    at += size;
  }
  if (corrected) file->sync();
  return corrected;
}

std::optional<Bytes> RecordFile::merge(const std::string& name, ByteView file, ByteView spare) {
  const std::uint64_t stamp = stamp_of(name);
  const bool has_header = newest_mark(file, stamp) >= kHeaderSize;
  const ByteView headed = has_header ? file : spare;
  const std::size_t synced = newest_mark(headed, stamp);
  if (synced < kHeaderSize) return std::nullopt;
  const auto record_in = [&](ByteView bytes, std::size_t at) {
    const auto payload = open_record(bytes.subspan(std::min(at, bytes.size())), stamp + at);
    return payload ? bytes.subspan(at, kRecordOverhead + payload->size()) : ByteView();
  };

  Bytes merged(headed.begin(), headed.begin() + kHeaderSize);
  bool spare_adds = !has_header;
  while (true) {
    const std::size_t at = merged.size();
    const ByteView own = record_in(file, at);
    const ByteView other = record_in(spare, at);
    const ByteView record = own.empty() ? other : own;
    if (record.empty()) break;
    if (!other.empty() && !std::ranges::equal(record, other)) return std::nullopt;
    spare_adds |= own.empty();
    merged.insert(merged.end(), record.begin(), record.end());
  }
  if (merged.size() < synced) return std::nullopt;
  return spare_adds ? std::move(merged) : Bytes{};
}

Bytes RecordFile::read(File& file, const std::string& name, std::size_t offset, std::size_t payload_size) {
  Bytes record = file.read(offset, kRecordOverhead + payload_size);
  const auto payload = open_record(record, stamp_of(name) + offset);
  if (!payload || payload->size() != payload_size) throw bad_record(name, offset);
  record.erase(record.begin(), record.begin() + kRecordOverhead);
  return record;
}

std::optional<Bytes> RecordFile::try_read(File& file, const std::string& name, std::size_t offset) {
  constexpr std::size_t kUsualSize = 512;
  Bytes record = file.read(offset, kUsualSize);
  if (record.size() < kRecordOverhead) return std::nullopt;
  const std::size_t size = kRecordOverhead + load<std::uint32_t>(record, kChecksumSize);
  if (size > record.size() && offset + size <= file.size()) record = file.read(offset, size);
  const auto payload = open_record(record, stamp_of(name) + offset);
  return payload ? std::optional(Bytes(payload->begin(), payload->end())) : std::nullopt;
}

void RecordFile::frame(std::initializer_list<ByteView> parts, Bytes& out) {
  const std::size_t payload = out.size() + kRecordOverhead;
  out.resize(payload);
  for (const ByteView part : parts) out.insert(out.end(), part.begin(), part.end());
  const auto size = static_cast<std::uint32_t>(out.size() - payload);
  std::memcpy(&out[payload - sizeof size], &size, sizeof size);
}

void RecordFile::add(ByteView head, ByteView body) {
  const std::size_t start = unwritten_.size();
  frame({head, body}, unwritten_);
  seal(std::span(unwritten_).subspan(start), stamp_ + written_ + start);
}

void RecordFile::write() {
  if (unwritten_.empty()) return;
  file_->write(written_, unwritten_);
  written_ += unwritten_.size();
  unwritten_ = Bytes();  // so that one burst's memory isn't held for good
}

void RecordFile::sync() {
  if (synced_ == size()) return;
  write();
  if (is_draft_) {
    // Nobody reads a draft, so its marks may run ahead of its sync.
    for (const std::size_t which : {0, 1}) write_mark(which, written_);
    file_->sync();
    take_name();
    folder_->sync();
  } else {
    if (std::exchange(newer_mark_in_doubt_, false)) write_mark(older_mark_ ^ 1, synced_);
    sync_file();
    write_mark(older_mark_, written_);
    older_mark_ ^= 1;
    mark_is_synced_ = false;
  }
  synced_ = written_;
}

void RecordFile::sync_at_once() {
  if (!is_draft_) return sync();
  write();
  for (const std::size_t which : {0, 1}) write_mark(which, kHeaderSize);
  is_draft_ = name_is_synced_ = false;
  sync();
  take_name();
}

void RecordFile::sync_file() {
  if (name_is_synced_) return file_->sync();
  std::future<void> listed = std::async([this] { folder_->sync(); });
  file_->sync();
  listed.get();
  name_is_synced_ = true;
}

void RecordFile::take_name() {
  folder_->rename(draft_name(name_), name_);
  file_ = folder_->open(name_);  // so that errors name it rightly
  if (!file_) throw Damage(name_, "it has vanished");
  is_draft_ = false;
}

void RecordFile::sync_mark() {
  if (!std::exchange(mark_is_synced_, true)) sync_file();
}

void RecordFile::write_mark(std::size_t which, std::uint64_t length) {
  std::array<std::uint8_t, kMarkSize> mark{};
  std::memcpy(&mark[kChecksumSize], &length, sizeof length);
  seal(mark, stamp_);
  file_->write(which * kMarkSize, mark);
}

}  // namespace larkspur::store
