// A small file in the data folder that no promise rests on, and that only its owner may read.
//
// A thread of its own writes and syncs a new file and renames it, so no crash leaves half of one. A failure
// costs a warning, and is tried again.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "larkspur/tx_id.hpp"

namespace larkspur {

class CacheFile {
 public:
  // Nothing if there is no such file. It reads no more than `most` bytes.
  static std::optional<Bytes> read(const std::filesystem::path& path, std::size_t most);
  // For a file that would mislead if it were stale. It waits for the disk, and returns false if the old one
  // can't be removed either.
  static bool replace_or_remove(const std::filesystem::path& path, const Bytes& bytes);

  explicit CacheFile(std::filesystem::path path) : path_(std::move(path)) {}
  // Waits until the latest bytes are written.
  ~CacheFile();

  void replace(Bytes bytes);
  // Starts the write that had to wait for another, or repeats one that failed. Call it every second or so.
  void retry();
  // Waits until the latest bytes are written or have failed to be, but no longer than this, unless the
  // system allows no thread for it.
  void flush(std::chrono::milliseconds most);

 private:
  std::filesystem::path path_;
  Bytes latest_;
  bool unwritten_ = false;
  std::future<int> writing_;  // gives an errno, or 0
  int last_error_ = 0;
};

}  // namespace larkspur
