#include "node/service/log_writer.hpp"

#include <unistd.h>

#include <condition_variable>
#include <thread>
#include <utility>

namespace larkspur {

struct LogWriter::Queue {
  void run(int descriptor) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return closed || !lines.empty(); });
      if (lines.empty()) return;
      const std::string taken = std::exchange(lines, {});
      lock.unlock();
      for (std::string_view rest = taken; !rest.empty();) {
        const ssize_t written = ::write(descriptor, rest.data(), rest.size());
        if (written < 0 && errno != EINTR) break;
        if (written > 0) rest.remove_prefix(static_cast<std::size_t>(written));
      }
      lock.lock();
      unwritten -= taken.size();
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::string lines;
  std::size_t unwritten = 0;  // those bytes, and the ones that are being written
  bool closed = false;
};

LogWriter::LogWriter(int descriptor) : queue_(std::make_shared<Queue>()) {
  std::thread([queue = queue_, descriptor] { queue->run(descriptor); }).detach();
}

LogWriter::~LogWriter() {
  std::unique_lock lock(queue_->mutex);
  queue_->closed = true;
  queue_->changed.notify_all();
  queue_->changed.wait_for(lock, kPatienceAtExit, [&] { return queue_->unwritten == 0; });
}

void LogWriter::sink_it_(const spdlog::details::log_msg& line) {
  spdlog::memory_buf_t text;
  formatter_->format(line, text);
  std::unique_lock lock(queue_->mutex);
  if (queue_->unwritten > kMostStuckBytes) return;
  const bool stuck = queue_->unwritten > 0;
  queue_->lines.append(text.data(), text.size());
  queue_->unwritten += text.size();
  queue_->changed.notify_all();
  if (!stuck) queue_->changed.wait_for(lock, kPatience, [&] { return queue_->unwritten == 0; });
}

}  // namespace larkspur
