#include "store/disk/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <system_error>

#include "store/disk/disk_wait.hpp"
#include "store/disk/posix_file.hpp"
#include "store/disk/rocks_engine.hpp"

namespace larkspur::store {
namespace {

namespace fs = std::filesystem;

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
    if (error) fail_to("list", path_, error.value());
    return names;
  }

  std::unique_ptr<File> open(const std::string& name) override {
    const DiskWait wait;
    const fs::path path = path_ / name;
    if (!path_exists(path)) return nullptr;
    return std::make_unique<PosixFile>(path, O_RDWR);
  }

  std::unique_ptr<File> create(const std::string& name) override {
    return std::make_unique<PosixFile>(path_ / name, O_RDWR | O_CREAT | O_TRUNC);
  }

  void rename(const std::string& from, const std::string& to) override {
    const fs::path source = path_ / from;
    const fs::path target = path_ / to;
    if (::rename(source.c_str(), target.c_str()) != 0) fail_to("replace", target);
  }

  void remove(const std::string& name) override {
    const fs::path path = path_ / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) fail_to("remove", path);
  }

  Space space() override {
    const DiskWait wait;
    std::error_code error;
    const fs::space_info found = fs::space(path_, error);
    return error || found.capacity == 0
               ? Space{}
               : Space{found.available - std::min<std::size_t>(found.available, *engines_room_),
                       found.capacity};
  }

  void sync() override { folder_.sync_names(); }

  std::unique_ptr<Engine> open_tables(bool creates) override {
    remove_folder(kOldTables);
    return creates || path_exists(path_ / kTables) ? open_rocks_engine(path_ / kTables, engines_room_)
                                                   : nullptr;
  }

  void remove_tables() override {
    remove_folder(kOldTables);
    if (!path_exists(path_ / kTables)) return;
    rename(kTables, kOldTables);
    sync();
    remove_folder(kOldTables);
    *engines_room_ = 0;
  }

 private:
  static constexpr const char* kTables = "ledger-tables";
  static constexpr const char* kOldTables = "ledger-tables.old";

  void remove_folder(const char* name) {
    std::error_code error;
    fs::remove_all(path_ / name, error);
    if (error) fail_to("remove", path_ / name, error.value());
  }

  // It counts as taken, so that the pool leaves it.
  RoomWanted engines_room_ = std::make_shared<RoomWanted::element_type>();
  fs::path path_;
  PosixFile folder_;
  PosixFile lock_;
};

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
  if (error) fail_to("find the data folder", path, error.value());
  make_folder(absolute);
  close_if_unused(absolute);
  return std::make_unique<PosixFolder>(absolute);
}

}  // namespace larkspur::store
