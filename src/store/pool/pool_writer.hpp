// The thread that puts the pool's log on disk, in the order in which it was told.
//
// Peers give back whatever a crash loses, so while nobody waits, news lies for one to two `kLeisure` (at
// random, or nodes that share a disk would all sync together) or until it comes to `kBatchBytes`. For those
// who wait it is synced at once, but at most once in `kSyncInterval`.
//
// What is unsynced is limited to `kMostUnsyncedBytes`. Beyond that the caller is held up, which slows a
// catch-up to the disk's pace, and a disk that then makes no progress for `kPatience` has failed.
#pragma once

#include <condition_variable>
#include <thread>
#include <variant>

#include "store/disk/alarm.hpp"
#include "store/disk/record_file.hpp"
#include "store/pool/pool_manifest.hpp"
#include "store/pool/pool_page.hpp"
#include "store/pool/segment_rewrite.hpp"

namespace larkspur::store {

class PoolWriter {
 public:
  static constexpr std::chrono::milliseconds kSyncInterval{50};
  static constexpr std::chrono::milliseconds kLeisure{1000};
  static constexpr std::size_t kBatchBytes = std::size_t{256} << 10;
  static constexpr std::size_t kMostUnsyncedBytes = std::size_t{32} << 20;
  static constexpr std::chrono::seconds kPatience{20};

  // `file` is that of the `open` segment, and is synced. `wake` is called whenever `synced` has grown, or a
  // rewrite is done.
  PoolWriter(Folder& folder, RecordFile file, Segment open, Alarm& alarm, std::function<void()> wake);
  ~PoolWriter();

  // A delivery goes to the open segment. A manifest whose open segment is a new one starts it.
  using Job = std::variant<Delivery, PoolManifest, std::shared_ptr<SegmentRewrite>>;
  void enqueue(Job job);
  // Somebody waits for what has been enqueued so far.
  void hurry();
  // Whether somebody waits for everything that is enqueued from now on.
  void set_watched(bool watched);

  // Every position before this is on disk.
  Position synced() const { return synced_; }

 private:
  void run();
  void perform(const Delivery& delivery);
  void perform(const PoolManifest& manifest);
  void perform(const std::shared_ptr<SegmentRewrite>& rewrite);
  void sync();

  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::atomic<Position> synced_;

  // The thread's alone.
  RecordFile file_;
  Segment open_;
  std::size_t added_bytes_ = 0;  // since the last sync

  std::mutex mutex_;  // for all that follows
  std::condition_variable has_work_;
  std::condition_variable has_room_;
  std::vector<Job> jobs_;
  std::size_t unsynced_bytes_ = 0;
  bool hurried_ = false;
  bool watched_ = false;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace larkspur::store
