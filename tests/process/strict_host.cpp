// Loaded into an unchanged program with LD_PRELOAD.
//
// While the file $NO_THREADS exists, no thread can be made, as at a limit on processes. With $SMB_LOCKS, a
// file that has an exclusive `flock` can be read and written only through the descriptor that holds it. With
// $NFS_LOCKS, only a descriptor that is open for writing can take such a lock.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <string>

namespace {

bool is_barred(int descriptor) {
  struct stat file{};
  if (secure_getenv("SMB_LOCKS") == nullptr || fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode))
    return false;
  const auto open_in = [&](const char* folder) {
    return open((folder + std::to_string(descriptor)).c_str(), O_RDONLY);
  };
  std::array<char, 2048> facts{};
  const int info = open_in("/proc/self/fdinfo/");
  syscall(SYS_read, info, facts.data(), facts.size() - 1);
  close(info);
  if (std::strstr(facts.data(), "FLOCK") != nullptr) return false;
  const int probe = open_in("/proc/self/fd/");
  const bool barred = probe >= 0 && flock(probe, LOCK_SH | LOCK_NB) != 0;
  close(probe);
  errno = EACCES;
  return barred;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" ssize_t read(int descriptor, void* bytes, size_t count) {
  return is_barred(descriptor) ? -1 : syscall(SYS_read, descriptor, bytes, count);
}

extern "C" ssize_t write(int descriptor, const void* bytes, size_t count) {
  return is_barred(descriptor) ? -1 : syscall(SYS_write, descriptor, bytes, count);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  return is_barred(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, count, offset);
}

extern "C" int flock(int descriptor, int kind) {
  if (secure_getenv("NFS_LOCKS") == nullptr || (kind & LOCK_EX) == 0 ||
      (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY)
    return static_cast<int>(syscall(SYS_flock, descriptor, kind));
  errno = EBADF;
  return -1;
}

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*),
                              void* argument) {
  static const auto kReal = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const char* cue = secure_getenv("NO_THREADS");
  return cue != nullptr && access(cue, F_OK) == 0 ? EAGAIN : kReal(thread, attributes, run, argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
