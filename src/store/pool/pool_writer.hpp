// The thread that puts the pool's log on disk, in the order in which it was told.
//
// Peers give back whatever a crash loses, so while nobody waits, news lies for one to two `kLeisure` (at
// random, or nodes that share a disk would all sync together) or until it comes to `kBatchBytes`. For those
// who wait it is synced at once, but at most once in `kSyncInterval`.
//
// The caller is never held up. Instead `takes_more` is false from when `kMostUnsyncedBytes` wait until half
// of them are synced, which slows a catch-up to the disk's pace. A disk that meanwhile makes no progress for
// `kPatience` has failed. It is false too while more would eat into the disk's `Space::reserve`.
#pragma once

#include <variant>

#include "store/disk/disk_thread.hpp"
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
  // function has been run.
  PoolWriter(Folder& folder, RecordFile file, Segment open, Alarm& alarm, std::function<void()> wake);

  // A delivery goes to the open segment. A manifest whose open segment is a new one starts it. A file is
  // closed: if it has been replaced, that frees its blocks, and may wait for the disk. Bodies are let go.
  using Job =
      std::variant<Delivery, PoolManifest, std::function<void()>, std::unique_ptr<File>, std::vector<RawTx>>;
  void enqueue(Job job);
  // Somebody waits for what has been enqueued so far.
  void hurry() { thread_.hurry(); }
  // Has `space` follow another file's growth, within two `kLeisure`. Any job does that.
  void measure_soon() { thread_.add(std::unique_ptr<File>(), /*urgent=*/false); }
  // Whether somebody waits for everything that is enqueued from now on.
  void set_watched(bool watched);

  // Every position before this is on disk.
  Position synced() const { return synced_; }
  // Ask every second or oftener while it is false.
  bool takes_more() const;
  // As it will be once all that is enqueued is written. While it is short, it is measured each `kLeisure`.
  Space space() const;
  // That of the last manifest that it has put on disk, or 0.
  Minute synced_expiry() const { return synced_expiry_; }

 private:
  void perform_all(std::vector<Job> jobs);
  bool idle();
  void perform(const Delivery& delivery);
  void perform(const PoolManifest& manifest);
  void perform(const std::function<void()>& chore);
  void perform(std::unique_ptr<File>& file) { file.reset(); }
  void perform(std::vector<RawTx>& bodies) { bodies.clear(); }
  void sync();
  void measure_space() { available_ = folder_.space().available; }

  Folder& folder_;
  Alarm& alarm_;
  std::function<void()> wake_;
  std::atomic<Position> synced_;
  std::atomic<Minute> synced_expiry_ = 0;
  std::atomic<std::size_t> unsynced_bytes_ = 0;
  std::size_t total_space_ = folder_.space().total;
  std::atomic<std::size_t> available_ = folder_.space().available;

  // The caller's alone.
  struct Backlog {
    Position synced = 0;
    std::chrono::steady_clock::time_point asked_at;
    std::chrono::steady_clock::duration stuck_for{};
  };
  mutable std::optional<Backlog> backlog_;
  bool watched_ = false;

  // The thread's alone.
  RecordFile file_;
  Segment open_;
  std::size_t added_bytes_ = 0;  // since the last sync

  DiskThread<Job> thread_;
};

}  // namespace larkspur::store
