// What a disk would still hold of one folder if the power went: only what a finished sync had covered.
//
// A file's sync covers its bytes and its size. Only its folder's sync covers its name, so a create, rename or
// unlink is undone without one. That is all that POSIX promises, and less than most file systems keep.
//
// The copy lives beside the folder, in FOLDER.synced: INODE.bytes for a file, INODE.names for a folder, and
// INODE.pin, a hard link that stops the number from being used again. The shim feeds it from inside the
// node's process; the lab calls `lose_power` once that process is dead.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

namespace larkspur::lab {

// Any thread may call it. It throws if it can't keep its copy.
class SyncedDisk {
 public:
  explicit SyncedDisk(const std::filesystem::path& folder);

  // Takes all that the folder holds now as synced.
  void sync_everything();
  // Puts the folder back to what was synced.
  void lose_power();
  // Fills another folder, which is empty, with what that would leave.
  void copy_synced_to(const std::filesystem::path& other) const;

  // Bytes of a file have changed. Appends need not be reported, and files outside the folder may be.
  void changed(ino_t file, off_t from, off_t to);
  // Notes what a sync of this descriptor covers, runs `wait`, and only then makes that last.
  // False, without running `wait`, if the descriptor lies outside the folder.
  bool sync(int descriptor, const std::function<void()>& wait);

 private:
  struct Range {
    off_t from = 0, to = 0;
  };
  struct File {
    std::mutex syncing;
    Range changed;
    off_t synced_size = 0;  // 0 in a new process, which must allow for what the last one left unsynced
  };

  std::filesystem::path copy_of(ino_t inode, const char* suffix) const;
  void pin(const std::filesystem::path& path, ino_t inode) const;
  void sync_file(const std::filesystem::path& path, ino_t inode, const std::function<void()>& wait);
  void sync_names(const std::filesystem::path& path, ino_t inode, const std::function<void()>& wait);
  void restore(const std::filesystem::path& path, ino_t inode) const;

  std::filesystem::path folder_, copy_;
  std::mutex files_mutex_, names_mutex_;
  std::map<ino_t, File> files_;
};

}  // namespace larkspur::lab
