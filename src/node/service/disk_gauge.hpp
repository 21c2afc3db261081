// The room that is left on a disk, for monitoring. A thread of its own measures it every second, so that a
// disk that is slow or hangs holds up neither a scrape nor the node's exit.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <thread>

namespace larkspur {

class DiskGauge {
 public:
  // It waits for the first figure.
  void watch(const std::filesystem::path& folder) {
    *available_ = measure(folder);
    std::thread([folder, gauge = std::weak_ptr(available_)] {
      while (const auto available = gauge.lock()) {
        *available = measure(folder);
        std::this_thread::sleep_for(std::chrono::seconds(1));
      }
    }).detach();
  }

  std::uint64_t available() const { return *available_; }

 private:
  static std::uint64_t measure(const std::filesystem::path& folder) {
    std::error_code error;
    const std::uint64_t bytes = std::filesystem::space(folder, error).available;
    return error ? 0 : bytes;
  }

  std::shared_ptr<std::atomic<std::uint64_t>> available_ = std::make_shared<std::atomic<std::uint64_t>>();
};

}  // namespace larkspur
