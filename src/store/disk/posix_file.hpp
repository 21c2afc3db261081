// A `File` on a real disk, and the few calls on paths that go with it. Each failure is a `DiskError`.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <system_error>

#include "store/disk/disk.hpp"
#include "store/disk/disk_wait.hpp"

namespace larkspur::store {

inline std::string failure_to(std::string_view verb, const std::filesystem::path& path, int error) {
  return fmt::format("cannot {} {}: {}", verb, path.string(), std::generic_category().message(error));
}

[[noreturn]] inline void fail_to(std::string_view verb, const std::filesystem::path& path,
                                 int error = errno) {
  throw DiskError(failure_to(verb, path, error));
}

class PosixFile final : public File {
 public:
  PosixFile(std::filesystem::path path, int flags)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    if (descriptor_ < 0) fail_to("open", path_);
  }
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  std::size_t size() override {
    const DiskWait wait;
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) fail_to("measure", path_);
    return static_cast<std::size_t>(status.st_size);
  }

  Bytes read(std::size_t offset, std::size_t count) override {
    const DiskWait wait;
    Bytes bytes(count);
    std::size_t done = 0;
    while (done < count) {
      const ssize_t step =
          ::pread(descriptor_, &bytes[done], count - done, static_cast<off_t>(offset + done));
      if (step == 0) break;
      if (step < 0 && errno == EIO) throw Unreadable(failure_to("read", path_, EIO));
      if (step < 0 && errno != EINTR) fail_to("read", path_);
      if (step > 0) done += static_cast<std::size_t>(step);
    }
    bytes.resize(done);
    return bytes;
  }

  void write(std::size_t offset, ByteView bytes) override {
    for (std::size_t done = 0; done < bytes.size();) {
      const ssize_t step =
          ::pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
      if (step < 0 && (errno == ENOSPC || errno == EDQUOT)) throw NoRoom(failure_to("write", path_, errno));
      if (step < 0 && errno != EINTR) fail_to("write", path_);
      if (step > 0) done += static_cast<std::size_t>(step);
    }
  }

  void truncate(std::size_t size) override {
    if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) fail_to("truncate", path_);
  }

  void sync() override {
    if (::fdatasync(descriptor_) != 0) fail_to("sync", path_);
  }

  void sync_names() {
    if (::fsync(descriptor_) != 0) fail_to("sync", path_);
  }

  bool try_lock() {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) fail_to("lock", path_);
    return false;
  }

 private:
  std::filesystem::path path_;
  int descriptor_;
};

// One that can't be looked at may exist.
inline bool path_exists(const std::filesystem::path& path) {
  return ::access(path.c_str(), F_OK) == 0 || errno != ENOENT;
}

inline void sync_names_in(const std::filesystem::path& folder) {
  PosixFile(folder, O_RDONLY | O_DIRECTORY).sync_names();
}

// `path` is absolute. A new folder is only as durable as its name in its parent.
inline void make_folder(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return;
  make_folder(path.parent_path());
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail_to("create", path);
  sync_names_in(path.parent_path());
}

}  // namespace larkspur::store
