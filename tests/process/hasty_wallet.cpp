// Loaded into an unchanged wallet with LD_PRELOAD. Its pauses take a fiftieth of their time, while its
// timeouts stay as they are. It is killed at its Nth sync if $DIE_AT_SYNC is N.
// $FAIL_AT_SYNC only makes that one fail. With $DIE_AT_EXIT, it is killed as it exits.
// With $SLOW_LOOKUPS, a name takes longer to look up than a gateway may take to answer.
#include <dlfcn.h>
#include <netdb.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <ctime>

extern "C" int nanosleep(const timespec* time, timespec* left) {
  constexpr long kSecond = 1'000'000'000;
  const long pause = ((time->tv_sec * kSecond) + time->tv_nsec) / 50;
  const timespec shorter{pause / kSecond, pause % kSecond};
  return static_cast<int>(syscall(SYS_nanosleep, &shorter, left));
}

extern "C" int fsync(int file) {
  static int count = 0;
  const char* last = std::getenv("DIE_AT_SYNC");
  const char* failing = std::getenv("FAIL_AT_SYNC");
  ++count;
  if (last != nullptr && count == std::atoi(last)) std::raise(SIGKILL);
  if (failing != nullptr && count == std::atoi(failing)) file = -1;
  return static_cast<int>(syscall(SYS_fsync, file));
}

[[gnu::destructor]] static void die_at_exit() {
  if (std::getenv("DIE_AT_EXIT") != nullptr) std::raise(SIGKILL);
}

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  if (std::getenv("SLOW_LOOKUPS") != nullptr) {
    const timespec pause{3, 100'000'000};
    syscall(SYS_nanosleep, &pause, nullptr);
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                   found);
}
