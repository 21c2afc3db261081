#include "store/events/event_files.hpp"

#include <map>
#include <set>

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kEventsName{"events-"};

std::string file_name(std::uint32_t number) { return kEventsName.of(number); }

// The newest run of consecutive files. The names of what else a crash has left go into `leftovers`.
std::set<std::uint32_t> files_to_keep(Folder& folder, std::vector<std::string>& leftovers) {
  std::set<std::uint32_t> numbers;
  for (const std::string& name : folder.list()) {
    const auto number = kEventsName.number_in(name);
    if (!number || *number > UINT32_MAX) continue;
    name == kEventsName.of(*number) ? void(numbers.insert(static_cast<std::uint32_t>(*number)))
                                    : leftovers.push_back(name);
  }
  while (!numbers.empty() && *numbers.rbegin() - *numbers.begin() >= numbers.size()) {
    const std::string name = file_name(numbers.extract(numbers.begin()).value());
    if (RecordFile::is_one(folder, name)) leftovers.push_back(name);
  }
  return numbers;
}

}  // namespace

EventFiles::EventFiles(Folder& folder, Alarm& alarm, std::function<void()> wake, const Visitor& visit)
    : folder_(folder), alarm_(alarm), wake_(std::move(wake)) {
  std::vector<std::string> leftovers;
  try {
    for (const std::uint32_t number : files_to_keep(folder, leftovers)) {
      newest_ = RecordFile::recover(folder, file_name(number), [&](std::size_t offset, ByteView record) {
        visit({number, static_cast<std::uint32_t>(offset)}, record);
      });
      files_.push_back({number});
      end_ = {number, static_cast<std::uint32_t>(newest_.value().size())};
    }
  } catch (const Damage& damage) {
    throw DiskError(std::string(damage.what()) +
                    ". Removing every events-* file lets the node start, and shops are then told of a gap");
  }
  for (const std::string& name : leftovers) folder.remove(name);
  synced_ = sealed_end_ = end_;
}

void EventFiles::start_file() {
  end_ = {end_.file + 1, RecordFile::kHeaderSize};
  files_.push_back({end_.file});
}

void EventFiles::drop_oldest() {
  open_.dropped.push_back(oldest());
  files_.pop_front();
}

EventFiles::Place EventFiles::add(Bytes record) { return add_copy(std::move(record), {}, 0, 0); }

EventFiles::Place EventFiles::add_copy(Bytes head, Place from, std::size_t size, std::size_t tail) {
  const Place place = end_;
  end_.offset += static_cast<std::uint32_t>(RecordFile::kRecordOverhead + head.size() + tail);
  if (!alarm_.raised()) open_.records.push_back({place, std::move(head), from, size, tail});
  return place;
}

bool EventFiles::seal() {
  if (open_.records.empty() || synced_.load() != sealed_end_ || alarm_.raised()) return false;
  open_.end = sealed_end_ = end_;
  sealed_ = std::exchange(open_, {});
  return true;
}

void EventFiles::write() {
  if (!sealed_) return;
  thread_ = std::jthread([this, batch = *std::exchange(sealed_, std::nullopt)] {
    try {
      perform(batch);
      synced_ = batch.end;
      wake_();
    } catch (const DiskError& error) {
      alarm_.raise(error.what());
    }
  });
}

void EventFiles::flush() {
  if (!seal()) return;
  write();
  thread_.join();
}

void EventFiles::perform(const Batch& batch) {
  std::map<std::uint32_t, std::unique_ptr<File>> sources;
  for (const auto& [place, head, from, size, tail] : batch.records) {
    if (place.offset == RecordFile::kHeaderSize) {
      if (newest_) newest_->sync();
      newest_ = RecordFile::draft(folder_, file_name(place.file));
    }
    Bytes original;
    if (tail > 0) {
      std::unique_ptr<File>& source = sources[from.file];
      if (!source) source = folder_.open(file_name(from.file));
      if (!source) throw Damage(file_name(from.file), "it is missing");
      original = RecordFile::read(*source, file_name(from.file), from.offset, size);
    }
    newest_->add(head, ByteView(original).last(tail));
  }
  newest_->sync();
  for (const std::uint32_t number : batch.dropped) folder_.remove(file_name(number));
}

std::optional<Bytes> EventFiles::read(Place place, std::size_t size) const {
  try {
    const std::string name = file_name(place.file);
    auto& reader = files_.at(place.file - oldest()).reader;
    if (!reader) reader = folder_.open(name);
    if (!reader) throw Damage(name, "it is missing");
    return RecordFile::read(*reader, name, place.offset, size);
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
    return std::nullopt;
  }
}

}  // namespace larkspur::store
