// Loaded into an unchanged node with LD_PRELOAD. Its wall clock reads the Unix seconds in the file
// $JUMPING_CLOCK, and its other clocks are left alone. With $SLEPT_AN_HOUR, the machine seems to have done
// so. With $SLEEPS_AT, it does once that file exists. Any file $JUMPING_CLOCK.boot has the id of the boot.
//
// libfaketime 0.9.10 won't do: it shifts absolute times on a monotonic timerfd too, which stops Asio's
// timers.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <string>

extern "C" FILE* fopen64(const char* path, const char* mode) {
  static const auto real = reinterpret_cast<decltype(&fopen64)>(dlsym(RTLD_NEXT, "fopen64"));
  const char* clock = std::getenv("JUMPING_CLOCK");
  if (clock != nullptr && std::string_view(path).ends_with("/random/boot_id")) {
    if (FILE* other = real((std::string(clock) + ".boot").c_str(), mode)) return other;
  }
  return real(path, mode);
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_REALTIME) {
    const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
    if (clock == CLOCK_BOOTTIME && std::getenv("SLEPT_AN_HOUR") != nullptr) time->tv_sec += 3600;
    const char* signal = clock == CLOCK_BOOTTIME ? std::getenv("SLEEPS_AT") : nullptr;
    if (signal != nullptr && access(signal, F_OK) == 0) time->tv_sec += 3600;
    return status;
  }
  *time = {};
  std::ifstream(std::getenv("JUMPING_CLOCK")) >> time->tv_sec;
  return 0;
}
