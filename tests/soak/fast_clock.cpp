// Loaded into an unchanged node with LD_PRELOAD. Its clocks run $FAST_CLOCK_SPEED times as fast, and its
// waits are as much shorter. The wall clock is right at the Unix second $FAST_CLOCK_SINCE, so all nodes
// agree. The kernel's own timers, such as TCP's, keep their pace.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

#define ORIGINAL(call) \
  static const auto original = reinterpret_cast<decltype(&(call))>(dlsym(RTLD_NEXT, #call))

namespace {

constexpr int64_t kSecond = 1'000'000'000;

int64_t speed() {
  static const int64_t value = std::atoll(std::getenv("FAST_CLOCK_SPEED"));
  return value;
}

// The reading at which the fast clock and the true one agree.
int64_t origin(clockid_t clock) {
  static const int64_t since = std::atoll(std::getenv("FAST_CLOCK_SINCE")) * kSecond;
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ? since : 0;
}

int64_t count(timespec time) { return time.tv_sec * kSecond + time.tv_nsec; }
timespec split(int64_t time) { return {time / kSecond, time % kSecond}; }
int64_t shorten(int64_t wait) { return (wait + speed() - 1) / speed(); }

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  ORIGINAL(clock_gettime);
  const int status = original(clock, time);
  if (status == 0 && clock != CLOCK_THREAD_CPUTIME_ID && clock != CLOCK_PROCESS_CPUTIME_ID)
    *time = split(origin(clock) + (count(*time) - origin(clock)) * speed());
  return status;
}

extern "C" time_t time(time_t* copy) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (copy != nullptr) *copy = now.tv_sec;
  return now.tv_sec;
}

// Asio's timers are relative, but for the absolute 1 ns that means "at once", which stays as it is.
extern "C" int timerfd_settime(int timer, int flags, const itimerspec* wait, itimerspec* old) noexcept {
  ORIGINAL(timerfd_settime);
  const itimerspec shorter{split(shorten(count(wait->it_interval))), split(shorten(count(wait->it_value)))};
  return original(timer, flags, &shorter, old);
}

extern "C" int epoll_wait(int poll, epoll_event* events, int most, int ms) {
  ORIGINAL(epoll_wait);
  return original(poll, events, most, ms > 0 ? static_cast<int>(shorten(ms)) : ms);
}

extern "C" int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                                      const timespec* until) {
  ORIGINAL(pthread_cond_clockwait);
  const timespec sooner = split(origin(clock) + shorten(count(*until) - origin(clock)));
  return original(condition, mutex, clock, &sooner);
}
