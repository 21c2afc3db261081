// Loaded into an unchanged node with LD_PRELOAD, to give it a disk that can lose power and a clock that is
// off.
//
//   LARKSPUR_SHIM_FOLDER    keep a `SyncedDisk` of this folder, whose syncs take a few milliseconds
//   LARKSPUR_SHIM_SKEW_MS   add this to the wall clock
//
// Both are off unless set, since they slow a node or mislead it. The lab sets them for power losses and
// skewed clocks. With the first, a node that acknowledged before its sync lost 3 of 10,442 payments. The
// second's gain was not measured. journal/testnet.md
//
// It sees the C library's calls. An overwrite made some other way (mmap, io_uring, O_SYNC) is taken as never
// synced, so the shim errs towards losing data, never towards keeping it.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <limits>
#include <thread>

#include "lab/testnet/shim/synced_disk.hpp"

// In a static program it is the linker's --wrap that puts these calls in the library's place.
#ifdef LARKSPUR_STATIC
#define IN_PLACE_OF(call) __wrap_##call
#define ORIGINAL(call) __real_##call
extern "C" {
decltype(write) __real_write;
decltype(writev) __real_writev;
decltype(pwrite) __real_pwrite;
decltype(pwritev) __real_pwritev;
decltype(ftruncate) __real_ftruncate;
decltype(fsync) __real_fsync, __real_fdatasync;
decltype(clock_gettime) __real_clock_gettime;
}
#else
#define IN_PLACE_OF(call) call
#define ORIGINAL(call) reinterpret_cast<decltype(&(call))>(::dlsym(RTLD_NEXT, #call))
#endif

namespace {

using larkspur::lab::SyncedDisk;

// An ordinary SSD's. It is the window in which an early acknowledgement can be caught.
constexpr std::chrono::milliseconds kSyncTakes{4};
constexpr off_t kAtCursor = -1;

// Never destroyed, since threads may still write while the process exits.
SyncedDisk* const disk = [] {
  const char* folder = std::getenv("LARKSPUR_SHIM_FOLDER");
  return folder != nullptr ? new SyncedDisk(folder) : nullptr;
}();

const std::chrono::milliseconds skew = [] {
  const char* text = std::getenv("LARKSPUR_SHIM_SKEW_MS");
  return std::chrono::milliseconds(text != nullptr ? std::strtoll(text, nullptr, 10) : 0);
}();

void note_change(int descriptor, off_t from, off_t to) {
  struct stat status{};
  if (disk != nullptr && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    disk->changed(status.st_ino, from, to);
  }
}

ssize_t note_write(int descriptor, off_t offset, ssize_t written) {
  if (disk == nullptr || written <= 0) return written;
  if (offset == kAtCursor) offset = ::lseek(descriptor, 0, SEEK_CUR) - written;
  if (offset >= 0) note_change(descriptor, offset, offset + written);
  return written;
}

int journal_sync(int descriptor, int (*real_sync)(int)) {
  const auto done_at = std::chrono::steady_clock::now() + kSyncTakes;
  int result = 0, error = 0;
  const auto wait = [&] {
    result = real_sync(descriptor);
    error = errno;
    std::this_thread::sleep_until(done_at);
  };
  if (disk == nullptr || !disk->sync(descriptor, wait)) return real_sync(descriptor);
  errno = error;
  return result;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

ssize_t IN_PLACE_OF(write)(int descriptor, const void* bytes, size_t size) {
  static const auto real = ORIGINAL(write);
  return note_write(descriptor, kAtCursor, real(descriptor, bytes, size));
}

ssize_t IN_PLACE_OF(writev)(int descriptor, const iovec* pieces, int count) {
  static const auto real = ORIGINAL(writev);
  return note_write(descriptor, kAtCursor, real(descriptor, pieces, count));
}

ssize_t IN_PLACE_OF(pwrite)(int descriptor, const void* bytes, size_t size, off_t offset) {
  static const auto real = ORIGINAL(pwrite);
  return note_write(descriptor, offset, real(descriptor, bytes, size, offset));
}

ssize_t IN_PLACE_OF(pwritev)(int descriptor, const iovec* pieces, int count, off_t offset) {
  static const auto real = ORIGINAL(pwritev);
  return note_write(descriptor, offset, real(descriptor, pieces, count, offset));
}

int IN_PLACE_OF(ftruncate)(int descriptor, off_t size) noexcept {
  static const auto real = ORIGINAL(ftruncate);
  const int result = real(descriptor, size);
  if (result == 0) note_change(descriptor, size, std::numeric_limits<off_t>::max());
  return result;
}

ssize_t IN_PLACE_OF(pwrite64)(int descriptor, const void* bytes, size_t size, off64_t offset) {
  return pwrite(descriptor, bytes, size, offset);
}

ssize_t IN_PLACE_OF(pwritev64)(int descriptor, const iovec* pieces, int count, off64_t offset) {
  return pwritev(descriptor, pieces, count, offset);
}

int IN_PLACE_OF(ftruncate64)(int descriptor, off64_t size) noexcept { return ftruncate(descriptor, size); }

int IN_PLACE_OF(fsync)(int descriptor) {
  static const auto real = ORIGINAL(fsync);
  return journal_sync(descriptor, real);
}

int IN_PLACE_OF(fdatasync)(int descriptor) {
  static const auto real = ORIGINAL(fdatasync);
  return journal_sync(descriptor, real);
}

int IN_PLACE_OF(clock_gettime)(clockid_t clock, timespec* reading) noexcept {
  using namespace std::chrono;
  static const auto real = ORIGINAL(clock_gettime);
  const int result = real(clock, reading);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    const nanoseconds skewed = seconds(reading->tv_sec) + nanoseconds(reading->tv_nsec) + skew;
    *reading = {skewed / seconds(1), (skewed % seconds(1)).count()};
  }
  return result;
}

int IN_PLACE_OF(gettimeofday)(timeval* reading, void*) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *reading = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t IN_PLACE_OF(time)(time_t* reading) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (reading != nullptr) *reading = now.tv_sec;
  return now.tv_sec;
}
}
#pragma GCC visibility pop
