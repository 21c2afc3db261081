// The files of the shops' events: numbered files of records, which are written in batches off the event loop.
//
// A record is added in memory, and its place is known at once. `seal` closes a batch and `write` starts a
// thread that syncs it, so the owner can wait between the two for whatever must be on disk first.
#pragma once

#include <deque>
#include <thread>

#include "store/disk/alarm.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

class EventFiles {
 public:
  struct Place {
    std::uint32_t file = 0;
    std::uint32_t offset = 0;

    auto operator<=>(const Place&) const = default;
  };
  using Visitor = std::function<void(Place, ByteView record)>;

  // Recovers what the folder holds, and visits it in order. `wake` is called from another thread whenever a
  // batch is on disk.
  EventFiles(Folder& folder, Alarm& alarm, std::function<void()> wake, const Visitor& visit);

  std::uint32_t oldest() const { return files_.front().number; }

  void start_file();
  // It is deleted once the next batch is on disk.
  void drop_oldest();
  // To the newest file.
  Place add(Bytes record);
  // The same, for a record that is `head` and then the last `tail` bytes of an older file's. The thread reads
  // those, so that file may be dropped in the same batch.
  Place add_copy(Bytes head, Place from, std::size_t size, std::size_t tail);

  // Makes a batch of what was added. False if that is nothing, or if the last batch is not on disk yet.
  bool seal();
  // Starts to write the sealed batch, if there is one.
  void write();
  // Writes all that was added, and waits for the disk. Only for start-up.
  void flush();
  bool is_synced(Place place) const { return place < synced_.load(); }
  bool all_synced() const { return synced_.load() == end_; }

  // A synced record. Nothing, with the alarm raised, if it is not as it was written.
  std::optional<Bytes> read(Place place, std::size_t size) const;

 private:
  struct Kept {
    std::uint32_t number = 0;
    mutable std::unique_ptr<File> reader;
  };
  struct Record {
    Place place;
    Bytes head;
    Place from;  // these three as in `add_copy`
    std::size_t size = 0;
    std::size_t tail = 0;
  };
  struct Batch {
    std::vector<Record> records;
    std::vector<std::uint32_t> dropped;
    Place end;
  };

  void perform(const Batch& batch);

  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::deque<Kept> files_;
  Place end_;
  Batch open_;
  std::optional<Batch> sealed_;
  Place sealed_end_;
  std::atomic<Place> synced_;
  std::optional<RecordFile> newest_;  // the thread's alone
  std::jthread thread_;
};

}  // namespace larkspur::store
