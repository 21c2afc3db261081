// Writes a machine's record as the run goes, so that it outlives the lab.
//
// An entry reaches the kernel within about 10 ms and the disk within about 250, and nobody who adds one waits
// for either. What waits meanwhile is bounded by what the pools hold.
#pragma once

#include <filesystem>
#include <mutex>

#include "lab/cluster/entries.hpp"
#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {

// Any thread may add to it.
class Recorder {
 public:
  // Creates the file if need be, and locks it. Throws if it can't, as when another lab has it.
  explicit Recorder(const std::filesystem::path& file);
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() { close(); }

  // Writes on after the first `kept` bytes, and keeps the stopwatch beating.
  void start(std::size_t kept, const Launch& launch, Stopwatch& stopwatch);
  void add(const std::string& encoded);
  // False if anything could not be written.
  bool close();

 private:
  void write_waiting(bool sync);

  int descriptor_;
  std::mutex mutex_;
  std::string waiting_;
  bool failed_ = false;
  std::jthread pulse_, writer_;  // apart, so that a slow disk doesn't look like a pause
};

}  // namespace larkspur::lab
