// Preloaded into a node. It appends every write and every finished sync under $RECORDED_FOLDER to
// $RECORDER/journal, from which disk.py rebuilds the folder as a power loss would leave it. Syncs take 10 ms,
// so that a kill often lands inside one. They hang while $RECORDER/stall exists, fail while
// $RECORDER/fail does, and only pretend while $RECORDER/lie does. $CLOCK_SHIFT moves the wall clock by whole
// seconds, and so does the 64-bit number in the file $CLOCK_STEP, which may change while the node runs.
//
// Data written by a call that is not wrapped here counts as never synced, so a gap fails a test.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>
#include <string_view>

namespace {

enum class Kind : std::uint64_t { write, resize, file_synced, folder_synced };

std::string setting(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::string recorder_file(const std::string& name) { return setting("RECORDER") + "/" + name; }

std::int64_t clock_step() {
  static const void* const step = [] {
    const auto file =
        static_cast<int>(syscall(SYS_openat, AT_FDCWD, setting("CLOCK_STEP").c_str(), O_RDONLY));
    return mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, file, 0);
  }();
  return step == MAP_FAILED ? 0 : *static_cast<const volatile std::int64_t*>(step);
}

int journal() {
  static const int file = open(recorder_file("journal").c_str(), O_WRONLY | O_APPEND | O_CREAT, 0600);
  return file;
}

void record(Kind kind, std::uint64_t inode, std::uint64_t number, std::string_view bytes = {}) {
  const std::uint64_t head[] = {static_cast<std::uint64_t>(kind), inode, number, bytes.size()};
  std::string entry(reinterpret_cast<const char*>(head), sizeof head);
  entry += bytes;
  if (syscall(SYS_write, journal(), entry.data(), entry.size()) == std::ssize(entry)) return;
  std::perror("the disk recorder cannot write its journal");
  std::abort();
}

// A second name keeps the file system from giving this inode's number to another file.
void pin(const std::string& path, std::uint64_t inode) {
  const std::string name = recorder_file("inode-" + std::to_string(inode));
  linkat(AT_FDCWD, path.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW);
}

bool is_recorded(int file, struct stat& status, std::string* found = nullptr) {
  const std::string link = "/proc/self/fd/" + std::to_string(file);
  char path[4096] = {};
  if (readlink(link.c_str(), path, sizeof path - 1) < 0 || fstat(file, &status) != 0) return false;
  if (!std::string_view(path).starts_with(setting("RECORDED_FOLDER"))) return false;
  if (status.st_nlink == 1) pin(link, status.st_ino);
  if (found != nullptr) *found = path;
  return true;
}

// Its own path within the recorded folder, and then a line for each file. A sub-folder has the inode 0.
std::string list_folder(const std::string& path) {
  std::string listing = "." + path.substr(setting("RECORDED_FOLDER").size()) + "\n";
  DIR* folder = opendir(path.c_str());
  while (const dirent* entry = readdir(folder)) {
    if (entry->d_type == DT_DIR && entry->d_name[0] != '.')
      listing += std::string("0 ") + entry->d_name + "\n";
    if (entry->d_type != DT_REG) continue;
    pin(path + "/" + entry->d_name, entry->d_ino);
    listing += std::to_string(entry->d_ino) + " " + entry->d_name + "\n";
  }
  closedir(folder);
  return listing;
}

// A sync covers what was written before it began, and counts only once it has finished.
int sync_slowly(int file) {
  struct stat status{};
  std::string path;
  if (!is_recorded(file, status, &path)) return 0;
  const bool is_folder = S_ISDIR(status.st_mode);
  const std::string listing = is_folder ? list_folder(path) : "";
  if (!is_folder) record(Kind::resize, status.st_ino, status.st_size);
  const off_t covered = lseek(journal(), 0, SEEK_END);
  do {
    usleep(10'000);
  } while (access(recorder_file("stall").c_str(), F_OK) == 0);
  if (access(recorder_file("fail").c_str(), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  if (access(recorder_file("lie").c_str(), F_OK) == 0) return 0;
  record(is_folder ? Kind::folder_synced : Kind::file_synced, status.st_ino, covered, listing);
  return 0;
}

[[gnu::constructor]] void die_with_the_test() { prctl(PR_SET_PDEATHSIG, SIGKILL); }

}  // namespace

extern "C" {

int fsync(int file) { return sync_slowly(file); }

int fdatasync(int file) { return sync_slowly(file); }

ssize_t write(int file, const void* bytes, size_t size) {
  struct stat status{};
  if (fstat(file, &status) == 0 && S_ISREG(status.st_mode) && is_recorded(file, status)) {
    const off_t offset = (fcntl(file, F_GETFL) & O_APPEND) != 0 ? status.st_size : lseek(file, 0, SEEK_CUR);
    record(Kind::write, status.st_ino, offset, {static_cast<const char*>(bytes), size});
  }
  return syscall(SYS_write, file, bytes, size);
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  struct stat status{};
  if (is_recorded(file, status))
    record(Kind::write, status.st_ino, offset, {static_cast<const char*>(bytes), size});
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}

ssize_t pwrite64(int file, const void* bytes, size_t size, off_t offset) {
  return pwrite(file, bytes, size, offset);
}

int ftruncate(int file, off_t size) noexcept {
  struct stat status{};
  if (is_recorded(file, status)) record(Kind::resize, status.st_ino, size);
  return static_cast<int>(syscall(SYS_ftruncate, file, size));
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const char* const shift = std::getenv("CLOCK_SHIFT");
  static const char* const slept = std::getenv("SLEPT");
  const int result = real(clock, time);
  if (clock == CLOCK_BOOTTIME && slept != nullptr) time->tv_sec += std::atol(slept);
  if (clock == CLOCK_REALTIME && shift != nullptr) time->tv_sec += std::atol(shift) + clock_step();
  return result;
}
}
