// Loaded into an unchanged node with LD_PRELOAD. Its syncs hang while the file $TROUBLED_DISK.hangs exists,
// and fail while $TROUBLED_DISK.fails does. While $TROUBLED_DISK.full does, writes get half-way and find no
// space. While $TROUBLED_DISK.unreadable does, reads of a file's first sector fail, if it is older
// than that cue. If $TROUBLED_FILES is set, or the cue holds a word, only files whose names start with it are
// troubled, and those in a folder whose name does.
//
// Reads hang while $TROUBLED_DISK.stalls exists, and asking for the free space while .vanishes does. With
// $TROUBLED_FREE_MB, the disk shows that many MiB as free. $TROUBLED_MEMORY_MB is the machine's memory.
//
// A call that hangs makes $TROUBLED_DISK.waits. Whoever renames that to $TROUBLED_DISK.passes lets it pass.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

bool asked_to(const char* suffix, int descriptor) {
  const char* stem = std::getenv("TROUBLED_DISK");
  if (stem == nullptr || access((std::string(stem) + suffix).c_str(), F_OK) != 0) return false;
  std::string word;
  const char* files =
      std::ifstream(std::string(stem) + suffix) >> word ? word.c_str() : std::getenv("TROUBLED_FILES");
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return files == nullptr || path.filename().string().starts_with(files) ||
         path.parent_path().filename().string().starts_with(files);
}

bool is_a_table(int descriptor) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor))
             .parent_path()
             .filename() == "ledger-tables";
}

bool is_older_than(const char* suffix, int descriptor) {
  return std::filesystem::last_write_time("/proc/self/fd/" + std::to_string(descriptor)) <
         std::filesystem::last_write_time(std::string(std::getenv("TROUBLED_DISK")) + suffix);
}

void hang(const char* cue, int descriptor) {
  const std::string stem = std::getenv("TROUBLED_DISK");
  static std::atomic<int> hanging = 0;
  const auto announce = [&] { close(creat((stem + ".waits").c_str(), 0600)); };
  ++hanging;
  announce();
  while (asked_to(cue, descriptor) && unlink((stem + ".passes").c_str()) != 0) usleep(10'000);
  if (--hanging > 0 && asked_to(cue, descriptor)) announce();
}

int sync_with_trouble(long call, int descriptor) {
  if (asked_to(".hangs", descriptor)) hang(".hangs", descriptor);
  if (!asked_to(".fails", descriptor)) return static_cast<int>(syscall(call, descriptor));
  errno = EIO;
  return -1;
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_with_trouble(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_with_trouble(SYS_fdatasync, descriptor); }

extern "C" ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  if (asked_to(".stalls", descriptor)) hang(".stalls", descriptor);
  if (offset >= 512 || !asked_to(".unreadable", descriptor) || !is_older_than(".unreadable", descriptor))
    return syscall(SYS_pread64, descriptor, bytes, count, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  if (!asked_to(".full", descriptor)) return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
  syscall(SYS_pwrite64, descriptor, bytes, count / 2, offset);
  errno = ENOSPC;
  return -1;
}

// Only the ledger's tables are written so. The node's log is too, and must go on.
extern "C" ssize_t write(int descriptor, const void* bytes, size_t count) {
  if (descriptor <= STDERR_FILENO || lseek(descriptor, 0, SEEK_CUR) < 0 || !is_a_table(descriptor) ||
      !asked_to(".full", descriptor))
    return syscall(SYS_write, descriptor, bytes, count);
  errno = ENOSPC;
  return -1;
}

extern "C" int statvfs(const char* path, struct statvfs* disk) {
  static const auto real = reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"));
  if (asked_to(".vanishes", STDERR_FILENO)) hang(".vanishes", STDERR_FILENO);
  const int result = real(path, disk);
  if (const char* free_mb = std::getenv("TROUBLED_FREE_MB"); result == 0 && free_mb != nullptr)
    disk->f_bavail = (std::stoull(free_mb) << 20) / disk->f_frsize;
  return result;
}

extern "C" long sysconf(int name) noexcept {
  static const auto real = reinterpret_cast<decltype(&sysconf)>(dlsym(RTLD_NEXT, "sysconf"));
  const char* memory_mb = name == _SC_PHYS_PAGES ? std::getenv("TROUBLED_MEMORY_MB") : nullptr;
  return memory_mb != nullptr ? (std::stol(memory_mb) << 20) / real(_SC_PAGESIZE) : real(name);
}
