#include "lab/cluster/recorder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBeatEvery = 20ms;
constexpr Duration kWriteEvery = 10ms;
constexpr std::size_t kWritesToASync = 25;

}  // namespace

Recorder::Recorder(const std::filesystem::path& file)
    : descriptor_(::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  if (descriptor_ < 0)
    throw std::system_error(errno, std::generic_category(), "can't write " + file.string());
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    ::close(descriptor_);
    throw std::runtime_error("another lab is writing " + file.string());
  }
}

void Recorder::start(std::size_t kept, const Launch& launch, Stopwatch& stopwatch) {
  failed_ = ::ftruncate(descriptor_, static_cast<off_t>(kept)) != 0;
  add(encode(launch));
  add(encode(Beat{stopwatch.beat()}));
  pulse_ = std::jthread([this, &stopwatch](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kBeatEvery);
      add(encode(Beat{stopwatch.beat()}));
    }
  });
  writer_ = std::jthread([this](const std::stop_token& stop) {
    for (std::size_t writes = 0; !stop.stop_requested(); ++writes) {
      write_waiting(writes % kWritesToASync == 0);
      std::this_thread::sleep_for(kWriteEvery);
    }
  });
}

void Recorder::add(const std::string& encoded) {
  const std::lock_guard lock(mutex_);
  waiting_ += encoded;
}

void Recorder::write_waiting(bool sync) {
  std::unique_lock lock(mutex_);
  const std::string bytes = std::exchange(waiting_, {});
  lock.unlock();
  for (std::string_view left = bytes; !left.empty() && !failed_;) {
    const ssize_t written = ::write(descriptor_, left.data(), left.size());
    failed_ = written < 0 && errno != EINTR;
    left.remove_prefix(std::max<ssize_t>(written, 0));
  }
  if (sync && ::fdatasync(descriptor_) != 0) failed_ = true;
}

bool Recorder::close() {
  pulse_ = {};
  writer_ = {};
  if (descriptor_ >= 0) {
    write_waiting(true);
    ::close(std::exchange(descriptor_, -1));
  }
  return !failed_;
}

}  // namespace larkspur::lab
