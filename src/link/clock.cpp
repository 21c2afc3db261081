#include "link/clock.hpp"

#include <ctime>

namespace larkspur {

using std::chrono::duration_cast;

namespace {

Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + duration_cast<Duration>(std::chrono::nanoseconds(now.tv_nsec));
}

}  // namespace

// `steady_clock` stands still while the machine is suspended, so a laptop would wake and not know that it
// slept.
Time monotonic_time() { return Time{read_clock(CLOCK_BOOTTIME)}; }

Duration thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

Now read_clocks() {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return Now::at(monotonic_time(), duration_cast<Duration>(wall));
}

Alarm::Alarm(boost::asio::io_context& io, std::function<void()> ring)
    : timer_(io), ring_(std::make_shared<std::function<void()>>(std::move(ring))) {}

void Alarm::ring_by(Time time) {
  if (time >= set_for_) return;
  set_for_ = time;
  timer_.expires_after(time - monotonic_time());
  timer_.async_wait([this, weak = std::weak_ptr(ring_)](boost::system::error_code cancelled) {
    const auto ring = weak.lock();
    if (cancelled || !ring) return;
    set_for_ = kNever;
    (*ring)();
  });
}

}  // namespace larkspur
