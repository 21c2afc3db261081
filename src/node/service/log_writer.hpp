// Writes the log's lines on a thread of its own, since they may go to a disk that stalls or a pipe that is
// full.
//
// The caller waits for its line, so that a crash loses none, but only for `kPatience`, and not at all while
// earlier lines are stuck. Beyond `kMostStuckBytes` of those, new ones are left out.
#pragma once

#include <spdlog/sinks/base_sink.h>

#include <chrono>
#include <memory>
#include <mutex>

namespace larkspur {

class LogWriter final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  static constexpr std::chrono::milliseconds kPatience{100};
  static constexpr std::chrono::seconds kPatienceAtExit{2};
  static constexpr std::size_t kMostStuckBytes = std::size_t{1} << 20;

  explicit LogWriter(int descriptor);
  ~LogWriter() override;

 private:
  struct Queue;

  void sink_it_(const spdlog::details::log_msg& line) override;
  void flush_() override {}

  std::shared_ptr<Queue> queue_;  // shared with the thread, which may never come back from a write
};

}  // namespace larkspur
