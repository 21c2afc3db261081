#include "lab/testnet/shim/synced_disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <tuple>
#include <utility>
#include <vector>

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;

void require(bool done, const char* what) {
  if (!done) throw std::system_error(errno, std::generic_category(), what);
}

struct stat status_of(const fs::path& path) {
  struct stat status{};
  require(::stat(path.c_str(), &status) == 0, "stat");
  return status;
}

std::vector<char> read_range(const fs::path& path, off_t from, off_t to) {
  std::vector<char> bytes(std::max<off_t>(to - from, 0));
  std::ifstream file(path, std::ios::binary);
  file.seekg(from).read(bytes.data(), std::ssize(bytes));
  bytes.resize(file.gcount());
  return bytes;
}

}  // namespace

SyncedDisk::SyncedDisk(const fs::path& folder)
    : folder_(fs::canonical(folder)), copy_(folder_.string() + ".synced") {}

fs::path SyncedDisk::copy_of(ino_t inode, const char* suffix) const {
  return copy_ / (std::to_string(inode) + suffix);
}

void SyncedDisk::pin(const fs::path& path, ino_t inode) const {
  // It fails if the file is pinned already, or has just been unlinked: no harm either way.
  std::ignore = ::linkat(AT_FDCWD, path.c_str(), AT_FDCWD, copy_of(inode, ".pin").c_str(), AT_SYMLINK_FOLLOW);
}

void SyncedDisk::changed(ino_t file, off_t from, off_t to) {
  const std::lock_guard lock(files_mutex_);
  const auto found = files_.find(file);
  if (found == files_.end()) return;  // its first sync copies all of it
  Range& range = found->second.changed;
  range =
      range.from == range.to ? Range{from, to} : Range{std::min(range.from, from), std::max(range.to, to)};
}

bool SyncedDisk::sync(int descriptor, const std::function<void()>& wait) {
  const fs::path path = "/proc/self/fd/" + std::to_string(descriptor);
  std::error_code unknown;
  if (!(fs::read_symlink(path, unknown).string() + "/").starts_with(folder_.string() + "/")) return false;
  const struct stat status = status_of(path);
  if (S_ISDIR(status.st_mode)) {
    sync_names(path, status.st_ino, wait);
  } else {
    sync_file(path, status.st_ino, wait);
  }
  return true;
}

void SyncedDisk::sync_file(const fs::path& path, ino_t inode, const std::function<void()>& wait) {
  std::unique_lock files_lock(files_mutex_);
  File& file = files_[inode];
  files_lock.unlock();
  const std::lock_guard syncing(file.syncing);
  files_lock.lock();
  Range range = std::exchange(file.changed, {});
  files_lock.unlock();

  const off_t size = status_of(path).st_size;
  if (range.from == range.to) range = {size, 0};
  if (size > file.synced_size) range = {std::min(range.from, file.synced_size), size};
  const std::vector<char> bytes = read_range(path, range.from, std::min(range.to, size));
  pin(path, inode);
  wait();

  const int copy = ::open(copy_of(inode, ".bytes").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  const bool written = copy >= 0 &&
                       ::pwrite(copy, bytes.data(), bytes.size(), range.from) == std::ssize(bytes) &&
                       ::ftruncate(copy, size) == 0;
  ::close(copy);
  require(written, "copying synced bytes");
  file.synced_size = size;
}

void SyncedDisk::sync_names(const fs::path& path, ino_t inode, const std::function<void()>& wait) {
  const std::lock_guard lock(names_mutex_);
  std::ofstream names(copy_ / "names.new");
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    struct stat status{};
    if (::lstat(entry.path().c_str(), &status) != 0) continue;
    if (S_ISREG(status.st_mode)) pin(entry.path(), status.st_ino);
    names << status.st_ino << ' ' << status.st_mode << ' ' << entry.path().filename() << '\n';
  }
  names.close();
  require(names.good(), "listing synced names");
  wait();
  fs::rename(copy_ / "names.new", copy_of(inode, ".names"));
}

void SyncedDisk::sync_everything() {
  fs::remove_all(copy_);
  fs::create_directory(copy_);
  files_.clear();
  sync_names(folder_, status_of(folder_).st_ino, [] {});
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder_)) {
    const ino_t inode = status_of(entry.path()).st_ino;
    if (entry.is_directory()) sync_names(entry.path(), inode, [] {});
    if (entry.is_regular_file()) sync_file(entry.path(), inode, [] {});
  }
}

void SyncedDisk::restore(const fs::path& path, ino_t inode) const {
  std::ifstream names(copy_of(inode, ".names"));
  ino_t child = 0;
  mode_t mode = 0;
  for (fs::path name; names >> child >> mode >> name;) {
    if (S_ISDIR(mode)) {
      fs::create_directory(path / name);
      restore(path / name, child);
    } else if (fs::exists(copy_of(child, ".bytes"))) {
      fs::copy_file(copy_of(child, ".bytes"), path / name);
    } else {
      std::ofstream(path / name).flush();
    }
    fs::permissions(path / name, static_cast<fs::perms>(mode) & fs::perms::mask);
  }
}

void SyncedDisk::copy_synced_to(const fs::path& other) const { restore(other, status_of(folder_).st_ino); }

void SyncedDisk::lose_power() {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) fs::remove_all(entry.path());
  copy_synced_to(folder_);
  sync_everything();
}

}  // namespace larkspur::lab
