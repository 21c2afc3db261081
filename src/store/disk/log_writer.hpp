// The thread that writes a `KeyedLog`.
//
// It commits in groups. An urgent batch is written and synced at once, and those that arrive during that
// sync, or within 2 ms of its start, share the next. Other batches wait up to a second for company. So does a
// file's mark, which is then synced by itself: damage to the last batch can't pass for a torn write.
//
// Wallets wait for it. So all that one commit touches is synced at the same time: both copies,
// and at a change of files the old ones, the new ones and their names.
#pragma once

#include "store/disk/disk_thread.hpp"
#include "store/disk/numbered_name.hpp"

namespace larkspur::store {

// Where an item begins in a log.
struct Place {
  std::uint32_t file = 0;
  std::uint32_t offset = 0;

  auto operator<=>(const Place&) const = default;
};

class LogWriter {
 public:
  // A fast disk would otherwise sync for every payment of a busy wallet, at twice the CPU of checking it.
  static constexpr std::chrono::milliseconds kCommitInterval{2};
  static constexpr std::chrono::seconds kLongestDelay{1};

  struct Batch {
    Place end;                                  // all its items are in this file
    Bytes items;                                // as the file will have them, but for the checksums
    Bytes last_index;                           // if it begins a file: the index that ends the one before
    std::vector<std::function<void()>> chores;  // to be done once it is on disk

    std::size_t begin() const { return end.offset - items.size(); }
    ByteView item_at(std::size_t offset) const {
      const std::size_t at = offset - begin() + RecordFile::kRecordOverhead;
      return ByteView(items).subspan(at, load<std::uint32_t>(items, at - sizeof(std::uint32_t)));
    }
  };

  // Each file is written under each of the `names`. `wake` is called after a sync that was urgent.
  LogWriter(Folder& folder, Alarm& alarm, std::vector<NumberedName> names, std::function<void()> wake);

  void write(std::shared_ptr<const Batch> batch, bool urgent) {
    thread_.add({std::move(batch), urgent}, urgent);
  }
  // Waits until all is on disk and the chores are done, or the disk has failed.
  void flush() { thread_.flush(); }
  // The end of the last batch that is on disk.
  Place synced() const { return synced_; }

 private:
  using Job = std::pair<std::shared_ptr<const Batch>, bool>;  // and whether it is urgent

  void commit(const std::vector<Job>& jobs);
  bool sync_marks();

  Folder& folder_;
  Alarm& alarm_;
  std::vector<NumberedName> names_;
  std::function<void()> wake_;
  std::vector<RecordFile> files_;  // the thread's alone: the newest, under each name
  std::atomic<Place> synced_;
  DiskThread<Job> thread_;
};

}  // namespace larkspur::store
