// A maker's key and marks, which nothing can replace. So each save goes to two files, and counts as synced
// only when both are.
//
//   marks-N, marks-copy-N   records, one for each save, with a number that rises by one
//   shelf-N, shelf-copy-N   one record, with the marks that save N has shelved. Only a recall reads it
//
// A start takes each save from whichever file has it intact, and writes all as one new pair. If both lack a
// save that is still needed, the key is given up, and the marks that remain are kept. Then the node signs and
// drafts nothing until the chain has let it in as a newcomer.
#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "larkspur/chain.hpp"
#include "larkspur/pledges.hpp"
#include "store/disk/disk_thread.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

class MarkLog {
 public:
  static constexpr std::size_t kFileBytes = std::size_t{16} << 20;
  struct Options {
    std::function<void()> wake;  // a save is synced or a shelf is read; called on its own thread
    // As `StoreOptions::repaired`.
    std::function<void(std::string_view, std::string_view)> repaired;
    std::size_t file_bytes = kFileBytes;
    // It is shown the marks that have been read, before the maker is. It may wait for the disk.
    std::function<void(const std::vector<Mark>&)> prepare = [](const std::vector<Mark>&) {};
  };

  // It throws `DiskError`.
  MarkLog(const Chain& chain, Folder& folder, Alarm& alarm, Options options);

  // Only the first call has the marks.
  MakerMemory take_memory() { return std::move(recovered_); }
  void save(MarksToSave save) { thread_.add(std::move(save), /*urgent=*/true); }
  // Waits for the saves so far, unless the disk fails.
  void flush() { thread_.flush(); }
  std::uint64_t synced() const { return synced_; }
  std::optional<RecalledShelf> poll_recalled();

 private:
  struct Pair {
    std::uint64_t number = 0;
    std::uint64_t first_save = 0;
  };

  MakerMemory recover();
  void write(const std::vector<MarksToSave>& saves);
  void add(const MakerMemory& save);
  void sync_and_trim();
  void write_shelf(const MarksToSave& save);
  void recall(std::uint64_t number);
  void remove_shelves_but(const std::vector<Shelf>& kept);

  const Chain& chain_;
  Folder& folder_;
  Options options_;
  std::deque<Pair> pairs_;         // the oldest first
  std::vector<RecordFile> files_;  // of the newest, unless that is full
  std::uint64_t keep_from_ = 0;
  std::atomic<std::uint64_t> synced_ = 0;
  std::set<std::uint64_t> shelves_;  // that have files
  std::mutex mutex_;                 // for the next
  std::optional<RecalledShelf> recalled_;
  MakerMemory recovered_;
  DiskThread<MarksToSave> thread_;
};

}  // namespace larkspur::store
