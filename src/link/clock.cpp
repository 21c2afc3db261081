#include "link/clock.hpp"

#include <algorithm>
#include <ctime>
#include <fstream>

namespace larkspur {

using std::chrono::duration_cast;

namespace {

constexpr Duration kLongestStep = std::chrono::seconds(1);

Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + duration_cast<Duration>(std::chrono::nanoseconds(now.tv_nsec));
}

}  // namespace

// `steady_clock` stands still while the machine is suspended, so a laptop would wake and not know that it
// slept.
Time monotonic_time() { return Time{read_clock(CLOCK_BOOTTIME)}; }

std::uint64_t this_boot() {
  std::string boot, offsets;
  if (!std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot)) return 0;
  std::getline(std::ifstream("/proc/self/timens_offsets"), offsets, '\0');  // a container may have its own
  return std::hash<std::string>{}(boot + offsets);
}

Duration thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

Now read_clocks() {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return Now::at(monotonic_time(), duration_cast<Duration>(wall));
}

Alarm::Alarm(boost::asio::io_context& io, std::function<void()> ring, Time (*clock)())
    : clock_(clock), timer_(io), ring_(std::make_shared<std::function<void()>>(std::move(ring))) {}

void Alarm::ring_by(Time time) {
  if (time >= set_for_) return;
  set_for_ = time;
  wait();
}

// The timer stands still while the machine is suspended, so a long wait is taken in steps.
void Alarm::wait() {
  const Duration left = set_for_ - clock_();
  timer_.expires_after(std::min(left, kLongestStep));
  timer_.async_wait([this, left, weak = std::weak_ptr(ring_)](boost::system::error_code cancelled) {
    const auto ring = weak.lock();
    if (cancelled || !ring) return;
    if (left > kLongestStep) return set_for_ == kNever ? void() : wait();
    set_for_ = kNever;
    (*ring)();
  });
}

}  // namespace larkspur
