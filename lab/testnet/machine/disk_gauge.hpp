// Times a small sync ten times a second. All of a testnet's nodes share one disk, and if that stalls they all
// break promises that they would have kept on disks of their own.
#pragma once

#include <filesystem>
#include <thread>

#include "lab/testnet/machine/lateness.hpp"

namespace larkspur::lab {

class DiskGauge {
 public:
  explicit DiskGauge(const std::filesystem::path& file);

  const Lateness& sync_times() const { return sync_times_; }

 private:
  Lateness sync_times_;
  std::jthread thread_;
};

}  // namespace larkspur::lab
