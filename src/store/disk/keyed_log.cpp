#include "store/disk/keyed_log.hpp"

#include <ranges>

namespace larkspur::store {
namespace {

constexpr int kDigitsOfLogFile = 10;
constexpr std::size_t kMostLogReaders = 8;

// An index is an `ItemHead`, this, the `Entry`s, and the `Pin`s.
struct IndexHead {
  KeyedLog::Summary summary;
  std::uint64_t entries = 0;
};

bool is_item(ByteView bytes) {
  return bytes.size() >= sizeof(ItemHead) && load<ItemHead>(bytes, 0).kind != ItemKind::kIndex;
}

// Nothing unless an intact record can be read there. Without an offset it is the index, which lies at the
// mark.
std::optional<Bytes> try_read(File& file, const std::string& name, std::optional<std::size_t> offset) {
  try {
    return RecordFile::try_read(file, name, offset ? *offset : RecordFile::synced_length(file, name));
  } catch (const Unreadable&) {
    return std::nullopt;
  }
}

// A read error may pass, so it proves no loss.
void demand_one_readable(Folder& folder, const std::string& name, const std::string& copy) {
  const auto read_whole = [&](const std::string& which) {
    if (const auto file = folder.open(which)) file->read(0, file->size());
  };
  try {
    read_whole(name);
  } catch (const Unreadable&) {
    read_whole(copy);
  }
}

// Writes a file anew, with the records of both, so that damage to its twin will cost nothing either.
// It leaves the file alone if the two lack a synced record, or the disk has no room.
bool mend_from_twin(Folder& folder, const std::string& damaged, const std::string& twin,
                    std::size_t largest) {
  std::map<std::size_t, Bytes> records;
  std::size_t synced = 0;
  for (const std::string& name : {twin, damaged}) {
    const auto file = folder.open(name);
    const RecordFile::Survey found = RecordFile::salvage(
        name, file ? read_what_remains(*file) : Bytes(), largest,
        [&](std::size_t offset, ByteView record) {
          records.try_emplace(offset, record.begin(), record.end());
        },
        [] {}, [](ByteView) { return false; });
    synced = std::max(synced, found.synced);
  }
  std::size_t end = RecordFile::kHeaderSize;
  for (const auto& [offset, record] : records) {
    if (offset != end && (end < synced || offset < end + RecordFile::kRecordOverhead)) return false;
    end = offset + RecordFile::kRecordOverhead + record.size();
  }
  if (records.empty() || end < synced || !folder.space().has_room_for(end)) return false;
  RecordFile mended = RecordFile::draft(folder, damaged);
  for (const auto& [offset, record] : records) {
    // Zeros, which are no item, stand for what a power cut has torn in both.
    if (offset > mended.size()) mended.add(Bytes(offset - mended.size() - RecordFile::kRecordOverhead), {});
    mended.add(record, {});
  }
  mended.sync();
  return true;
}

}  // namespace

KeyedLog::KeyedLog(Folder& folder, Alarm& alarm, Options options)
    : folder_(folder),
      alarm_(alarm),
      options_(std::move(options)),
      names_{{options_.name, kDigitsOfLogFile}, {options_.name_of_copy, kDigitsOfLogFile}},
      writer_(folder, alarm, names_, options_.wake) {
  for (const std::string& found : folder.list()) {
    for (const NumberedName& name : names_) {
      const auto number = name.number_in(found);
      if (number && *number < UINT32_MAX &&
          (found == name.of(*number) || RecordFile::adopt_draft(folder, name.of(*number))))
        files_[static_cast<std::uint32_t>(*number)].has_copy |= &name != &names_.front();
    }
  }
  try {
    for (const auto& [number, file] : files_) recover(number);
  } catch (const Damage& damage) {
    throw DiskError(fmt::format("{}. {}", damage.what(), options_.advice));
  }
}

std::uint32_t KeyedLog::hash_of(const Key& key) { return static_cast<std::uint32_t>(SaltedHasher{}(key)); }

void KeyedLog::recover(std::uint32_t number) {
  const std::string name = names_.front().of(number);
  const auto file = folder_.open(name);
  const auto copy = files_[number].has_copy ? folder_.open(names_.back().of(number)) : nullptr;
  const auto index =
      file && (!copy || copy->size() == file->size()) ? try_read(*file, name, std::nullopt) : std::nullopt;
  if (!index || !take_index(number, *index)) {
    scan(number);
    take_index(number, close(number));
  }
  end_ = recovered_end_ = {number, files_[number].bytes};
}

bool KeyedLog::take_index(std::uint32_t number, ByteView index) {
  if (index.size() < sizeof(ItemHead) + sizeof(IndexHead) || is_item(index)) return false;
  const auto head = load<IndexHead>(index, sizeof(ItemHead));
  index = index.subspan(sizeof(ItemHead) + sizeof head);
  if (head.entries > index.size() / sizeof(Entry)) return false;
  LogFile& file = files_[number];
  static_cast<Summary&>(file) = head.summary;
  file.index.resize(head.entries);
  for (Entry& entry : file.index) entry = load<Entry>(std::exchange(index, index.subspan(sizeof entry)), 0);
  for (; index.size() >= sizeof(Pin); index = index.subspan(sizeof(Pin))) {
    const auto [id, kind, offset] = load<Pin>(index, 0);
    offset != 0 ? void(pinned_[{id, kind}] = {number, offset}) : void(pinned_.erase({id, kind}));
  }
  return true;
}

void KeyedLog::scan(std::uint32_t number) {
  LogFile& summed = files_[number];
  summed.was_scanned = true;
  if (summed.has_copy) demand_one_readable(folder_, names_.front().of(number), names_.back().of(number));
  std::size_t readable_to = RecordFile::kHeaderSize;
  std::size_t longest = 0;
  const std::size_t largest = sizeof(ItemHead) + options_.largest_value;
  struct Twin {
    std::string name;
    std::vector<std::size_t> items{};  // their offsets
    bool is_damaged = false;
  };
  std::vector<Twin> twins;
  for (const NumberedName& series : std::span(names_).first(summed.has_copy ? 2 : 1)) {
    Twin& twin = twins.emplace_back(Twin{series.of(number)});
    const std::string& name = twin.name;
    const auto file = folder_.open(name);
    const Bytes contents = file ? read_what_remains(*file) : Bytes();
    longest = std::max(longest, contents.size());
    std::vector<std::pair<std::size_t, std::size_t>> intact;  // runs of records
    const RecordFile::Survey found = RecordFile::salvage(
        name, contents, largest,
        [&](std::size_t offset, ByteView item) {
          if (intact.empty() || intact.back().second != offset) intact.emplace_back(offset, offset);
          intact.back().second += RecordFile::kRecordOverhead + item.size();
          readable_to = std::max(readable_to, intact.back().second);
          if (!is_item(item)) return;
          twin.items.push_back(offset);
          note(number, offset, item);
        },
        [] {}, [](ByteView) { return false; });
    twin.is_damaged = found.damaged;
    // A crash may come between the making of the two.
    if (found.damaged && file)
      note_damage(summed, fmt::format("{} is damaged: {} bytes are unreadable", name, found.lost_bytes));
    if (found.synced >= contents.size()) continue;
    // After a crash or a failed sync, the tail may be in the page cache only. What can't be read now is left
    // alone, since it may be readable later.
    for (const auto& [from, to] : intact) {
      const std::size_t start = std::max(from, found.synced);
      if (start < to) file->write(start, ByteView(contents).subspan(start, to - start));
    }
    file->sync();
  }
  if (readable_to < longest && !summed.is_known_damaged)
    torn_tail_ =
        fmt::format("{} ends in {} unreadable bytes", names_.front().of(number), longest - readable_to);
  if (twins.size() == 1 || std::ranges::all_of(twins, &Twin::is_damaged)) return;
  // A crash may have left an item in only one. It counts as synced from now on, so it needs its second copy.
  for (const auto& [twin, other] : {std::tie(twins[0], twins[1]), std::tie(twins[1], twins[0])}) {
    if (twin.is_damaged || !std::ranges::includes(twin.items, other.items))
      mend_from_twin(folder_, twin.name, other.name, largest);
  }
}

void KeyedLog::note(std::uint32_t number, std::size_t offset, ByteView item) {
  const auto head = load<ItemHead>(item, 0);
  const Key key{head.id, static_cast<std::uint64_t>(head.kind)};
  if (offset <= open_index_.get(key).offset) return;
  open_index_.set(key, {static_cast<std::uint32_t>(offset), head.pinned, head.expiry != 0});
  LogFile& file = files_[number];
  file.height = std::max(file.height, head.height);
  file.expiry = std::max(file.expiry, head.expiry);
  file.bytes =
      std::max(file.bytes, static_cast<std::uint32_t>(offset + RecordFile::kRecordOverhead + item.size()));
}

// Returns its index, as the disk has it.
Bytes KeyedLog::close(std::uint32_t number) {
  LogFile& file = files_[number];
  std::vector<Pin> pins;
  file.index.reserve(open_index_.size());
  open_index_.for_each([&](const Key& key, const Latest& latest) {
    file.index.push_back({hash_of(key), latest.offset});
    if (latest.pinned || latest.may_unpin)
      pins.push_back({key.id, static_cast<std::uint32_t>(key.kind), latest.pinned ? latest.offset : 0});
  });
  open_index_.clear();
  std::ranges::sort(file.index);
  Bytes index;
  const ItemHead item{.kind = ItemKind::kIndex};
  const IndexHead head{static_cast<const Summary&>(file), file.index.size()};
  for (const ByteView part : {bytes_of(item), bytes_of(head), bytes_in(file.index), bytes_in(pins)})
    index.insert(index.end(), part.begin(), part.end());
  return index;
}

std::vector<Item> KeyedLog::take_pinned(ItemKind kind) {
  std::vector<Place> places;
  boost::unordered::erase_if(pinned_, [&](const auto& each) {
    const bool wanted = each.first.kind == static_cast<std::uint64_t>(kind);
    if (wanted) places.push_back(each.second);
    return wanted;
  });
  pinned_.rehash(0);
  std::ranges::sort(places);
  std::vector<Item> items;
  for (const Place place : places) {
    if (auto item = read(place)) items.push_back(std::move(*item));
  }
  alarm_.throw_if_raised();
  return items;
}

Place KeyedLog::put(ItemHead head, ByteView value, ByteView more) {
  if (next_file_ || end_.offset >= options_.file_bytes) {
    if (has_unsealed()) seal();
    if (open_) batch_.last_index = close(*open_);
    end_ = {std::max(end_.file + 1, std::exchange(next_file_, std::nullopt).value_or(0)),
            RecordFile::kHeaderSize};
    open_ = end_.file;
    files_[end_.file].has_copy = true;
  }
  const Place place = end_;
  const std::size_t item = batch_.items.size() + RecordFile::kRecordOverhead;
  RecordFile::frame({bytes_of(head), value, more}, batch_.items);
  note(place.file, place.offset, ByteView(batch_.items).subspan(item));
  batch_.end = end_ = {place.file, files_[place.file].bytes};
  return place;
}

std::optional<Item> KeyedLog::get(ItemKind kind, Fingerprint id, Minute expiry) const {
  const Key key{id, static_cast<std::uint64_t>(kind)};
  if (const Latest* found = open_index_.find(key)) return read({end_.file, found->offset});
  const std::uint32_t hash = hash_of(key);
  for (const auto& [number, file] : files_ | std::views::reverse) {
    if (file.expiry < expiry) continue;
    for (const Entry& entry : std::ranges::equal_range(file.index, hash, {}, &Entry::hash)) {
      auto item = read({number, entry.offset});
      if (item && item->id == id && item->kind == kind) return item;
    }
  }
  return std::nullopt;
}

std::optional<Bytes> KeyedLog::read_item(const std::string& name, std::size_t offset) const {
  if (readers_.size() >= kMostLogReaders && !readers_.contains(name)) readers_.clear();
  std::unique_ptr<File>& file = readers_[name];
  if (!file) file = folder_.open(name);
  auto item = file ? try_read(*file, name, offset) : std::nullopt;
  if (item && !is_item(*item)) item.reset();
  return item;
}

std::optional<Bytes> KeyedLog::read_bytes(Place place) const {
  if (!is_synced(place)) {
    const auto sealed =
        std::ranges::upper_bound(unsynced_, place, {}, [](const auto& each) { return each->end; });
    const ByteView item = (sealed != unsynced_.end() ? **sealed : batch_).item_at(place.offset);
    return Bytes(item.begin(), item.end());
  }
  const LogFile& summed = files_.at(place.file);
  const std::string name = names_.front().of(place.file);
  if (auto item = read_item(name, place.offset)) return item;
  auto item = summed.has_copy ? read_item(names_.back().of(place.file), place.offset) : std::nullopt;
  // A scan has reported any damage. A crash may have left an item in only one of the two.
  if (item && summed.was_scanned) return item;
  // Without its index, the next start reads the whole file and finds the damage.
  const auto file = place.file != open_ && !summed.was_scanned ? folder_.open(name) : nullptr;
  if (file && file->size() > summed.bytes) file->truncate(summed.bytes);
  const std::string damage =
      fmt::format("{} is damaged: the synced record at byte {} is unreadable", name, place.offset);
  note_damage(summed, damage);
  return item;
}

void KeyedLog::note_damage(const LogFile& file, const std::string& damage) const {
  if (!std::exchange(file.is_known_damaged, true)) loss_ = fmt::format("{}. {}", damage, options_.advice);
}

std::optional<Item> KeyedLog::read(Place place) const {
  try {
    auto bytes = files_.contains(place.file) ? read_bytes(place) : std::nullopt;
    if (!bytes) return std::nullopt;
    const auto head = load<ItemHead>(*bytes, 0);
    bytes->erase(bytes->begin(), bytes->begin() + sizeof head);
    return Item{head, place, std::move(*bytes)};
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    return std::nullopt;
  }
}

std::vector<Place> KeyedLog::places_in(std::uint32_t file) const {
  std::vector<Place> places;
  for (const Entry& entry : files_.at(file).index) places.push_back({file, entry.offset});
  if (file == open_)
    open_index_.for_each([&](auto&, Latest latest) { places.push_back({file, latest.offset}); });
  return places;
}

void KeyedLog::remove(std::uint32_t file) {
  remove_copy(file);
  files_.erase(file);
  afterwards([&folder = folder_, name = names_.front().of(file)] {
    folder.remove(name);
    folder.sync();  // or an older file could outlive a newer one
  });
}

void KeyedLog::remove_copy(std::uint32_t file) {
  readers_.clear();
  if (std::exchange(files_.at(file).has_copy, false))
    afterwards([&folder = folder_, name = names_.back().of(file)] { folder.remove(name); });
}

void KeyedLog::check_copy(std::uint32_t file) {
  if (!files_.contains(file)) return;
  LogFile& summed = files_.at(file);
  if (summed.is_known_damaged || (summed.has_copy && (summed.was_scanned || file == open_))) return;
  const std::size_t largest = sizeof(ItemHead) + options_.largest_value;
  const std::array both{names_.front().of(file), names_.back().of(file)};
  for (std::size_t each = 0; each < both.size() && summed.has_copy; ++each) {
    const Bytes contents = read_what_remains(*folder_.open(both[each]));
    if (!RecordFile::salvage(
             both[each], contents, largest, [](std::size_t, ByteView) {}, [] {},
             [](ByteView) { return false; })
             .damaged)
      continue;
    note_damage(summed, both[each] + " is damaged");
    mend_from_twin(folder_, both[each], both[1 - each], largest);
  }
  if (!summed.has_copy) summed.has_copy = mend_from_twin(folder_, both[1], both[0], largest);
  readers_.clear();
}

void KeyedLog::seal() {
  while (!unsynced_.empty() && is_synced_up_to(unsynced_.front()->end)) unsynced_.pop_front();
  if (batch_.items.empty() && batch_.chores.empty()) return;
  batch_.end = end_;
  sealed_.push_back(std::make_shared<const LogWriter::Batch>(std::exchange(batch_, {})));
  unsynced_.push_back(sealed_.back());
}

void KeyedLog::write(bool urgent) {
  seal();
  if (urgent && sealed_.empty() && !is_synced_up_to(end_)) {
    afterwards([] {});  // so that those before it stop waiting
    seal();
  }
  for (auto& batch : std::exchange(sealed_, {})) writer_.write(std::move(batch), urgent);
}

void KeyedLog::flush() {
  write(/*urgent=*/true);
  writer_.flush();
  alarm_.throw_if_raised();
}

}  // namespace larkspur::store
