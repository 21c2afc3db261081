#include "store/disk/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "store/disk/disk_wait.hpp"

namespace larkspur::store {
namespace {

namespace fs = std::filesystem;

std::string failure_to(std::string_view verb, const fs::path& path, int error) {
  return fmt::format("cannot {} {}: {}", verb, path.string(), std::generic_category().message(error));
}

[[noreturn]] void fail(std::string_view verb, const fs::path& path, int error = errno) {
  throw DiskError(failure_to(verb, path, error));
}

class PosixFile final : public File {
 public:
  PosixFile(fs::path path, int flags)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    if (descriptor_ < 0) fail("open", path_);
  }
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  std::size_t size() override {
    const DiskWait wait;
    struct stat status{};
    if (::fstat(descriptor_, &status) != 0) fail("measure", path_);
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
      if (step < 0 && errno != EINTR) fail("read", path_);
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
      if (step < 0 && errno != EINTR) fail("write", path_);
      if (step > 0) done += static_cast<std::size_t>(step);
    }
  }

  void truncate(std::size_t size) override {
    if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) fail("truncate", path_);
  }

  void sync() override {
    if (::fdatasync(descriptor_) != 0) fail("sync", path_);
  }

  void sync_names() {
    if (::fsync(descriptor_) != 0) fail("sync", path_);
  }

  bool try_lock() {
    if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) fail("lock", path_);
    return false;
  }

 private:
  fs::path path_;
  int descriptor_;
};

class PosixFolder final : public Folder {
 public:
  explicit PosixFolder(const fs::path& path)
      : path_(path), folder_(path, O_RDONLY | O_DIRECTORY), lock_(path / "lock", O_RDWR | O_CREAT) {
    if (!lock_.try_lock()) throw DiskError(fmt::format("{} is in use by another node", path.string()));
  }

  std::vector<std::string> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator file(path_, error), end; !error && file != end; file.increment(error)) {
      names.push_back(file->path().filename());
    }
    if (error) fail("list", path_, error.value());
    return names;
  }

  std::unique_ptr<File> open(const std::string& name) override {
    const DiskWait wait;
    const fs::path path = path_ / name;
    if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) return nullptr;
    return std::make_unique<PosixFile>(path, O_RDWR);
  }

  std::unique_ptr<File> create(const std::string& name) override {
    return std::make_unique<PosixFile>(path_ / name, O_RDWR | O_CREAT | O_TRUNC);
  }

  void rename(const std::string& from, const std::string& to) override {
    const fs::path source = path_ / from;
    const fs::path target = path_ / to;
    if (::rename(source.c_str(), target.c_str()) != 0) fail("replace", target);
  }

  void remove(const std::string& name) override {
    const fs::path path = path_ / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) fail("remove", path);
  }

  Space space() override {
    const DiskWait wait;
    std::error_code error;
    const fs::space_info found = fs::space(path_, error);
    return error || found.capacity == 0 ? Space{} : Space{found.available, found.capacity};
  }

  void sync() override { folder_.sync_names(); }

 private:
  fs::path path_;
  PosixFile folder_;
  PosixFile lock_;
};

// `path` is absolute. A new folder is only as durable as its name in its parent.
void make_folder(const fs::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return;
  make_folder(path.parent_path());
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail("create", path);
  PosixFile(path.parent_path(), O_RDONLY | O_DIRECTORY).sync_names();
}

// The operator may have made it. One that holds other things is not the node's to close.
void close_if_unused(const fs::path& path) {
  std::error_code error;
  for (fs::directory_iterator file(path, error), end; !error && file != end; file.increment(error)) {
    if (file->path().filename() != "lost+found") return;
  }
  if (!error)
    fs::permissions(path, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove, error);
}

}  // namespace

std::unique_ptr<Folder> open_data_folder(const fs::path& path) {
  std::error_code error;
  const fs::path absolute = fs::absolute(path, error);
  if (error) fail("find the data folder", path, error.value());
  make_folder(absolute);
  close_if_unused(absolute);
  return std::make_unique<PosixFolder>(absolute);
}

}  // namespace larkspur::store
