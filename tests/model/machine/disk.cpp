#include "tests/model/machine/disk.hpp"

#include "store/disk/data_folder.hpp"
#include "store/disk/own_files.hpp"
#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {
namespace {

using store::File;

Disk* disk = nullptr;

class MortalFile final : public File {
 public:
  explicit MortalFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  std::size_t size() override { return file_->size(); }
  Bytes read(std::size_t offset, std::size_t count) override { return file_->read(offset, count); }
  void write(std::size_t offset, ByteView bytes) override { disk->change(), file_->write(offset, bytes); }
  void truncate(std::size_t size) override { disk->change(), file_->truncate(size); }
  void sync() override { disk->sync(), file_->sync(); }

 private:
  std::unique_ptr<File> file_;
};

class MortalFolder final : public store::FolderWithMap {
 public:
  std::vector<std::string> list() override { return disk->read().list(); }
  std::unique_ptr<File> open(const std::string& name) override {
    auto file = disk->read().open(name);
    return file ? std::make_unique<MortalFile>(std::move(file)) : nullptr;
  }
  std::unique_ptr<File> create(const std::string& name) override {
    return std::make_unique<MortalFile>(disk->change().create(name));
  }
  void rename(const std::string& from, const std::string& to) override { disk->change().rename(from, to); }
  void remove(const std::string& name) override { disk->change().remove(name); }
  store::Space space() override { return {.available = disk->read().space().available}; }
  void sync() override { disk->sync().sync(); }
};

}  // namespace

Disk::Disk() { disk = this; }
Disk::~Disk() { disk = nullptr; }

void Disk::revive(bool power_failed) {
  std::mt19937_64 random(choice(UINT64_MAX));
  if (power_failed) folder_.lose_power(random);
  operations_left_ = SIZE_MAX;
}

void Disk::touch(const std::string& name) {
  folder_.create(name);
  folder_.sync();
}

void Disk::remove_files(std::string_view prefix) {
  for (const std::string& name : folder_.list()) {
    if (name.starts_with(prefix)) folder_.remove(name);
  }
  folder_.sync();
}

std::string Disk::ruin_the_outbox() {
  if (ruined_series_.empty()) ruined_series_ = choice(2) == 0 ? "outbox-0" : "outbox-copy-";
  return ruin_a_file(ruined_series_);
}

void Disk::ruin_the_tables() {
  constexpr std::size_t kRun = 8;  // more than can be corrected
  const std::string name = store::MapEngine::kFile;
  const auto file = folder_.open(name);
  const std::size_t header = store::RecordFile::kHeaderSize;
  if (!file || file->size() <= header + kRun) return remove_files(name);
  const std::size_t at = header + choice(file->size() - header - kRun);
  folder_.tamper(name, [&](Bytes& bytes) {
    for (std::uint8_t& byte : std::span(bytes).subspan(at, kRun)) byte ^= 0xee;
  });
}

std::string Disk::ruin_a_file(std::string_view prefix) {
  const std::vector<std::string> names = store::data_files(folder_, prefix);
  if (names.empty()) return "no file";
  std::mt19937_64 random(choice(UINT64_MAX));
  const std::string& name = names[random() % names.size()];
  folder_.ruin(name, random);
  return name;
}

Disk::Files Disk::copy() {
  Files files;
  for (const std::string& name : folder_.list()) {
    const auto file = folder_.open(name);
    files[name] = file->read(0, file->size());
  }
  return files;
}

void Disk::restore(const Files& files) {
  remove_files("");
  for (const auto& [name, bytes] : files) {
    const auto file = folder_.create(name);
    file->write(0, bytes);
    file->sync();
  }
  folder_.sync();
}

store::FragileFolder& Disk::change() {
  if (dead() || --operations_left_ == 0) throw store::DiskError("the node is dead");
  return folder_;
}

// One sync in eight is slow, so that the store's files get ahead of each other in every order.
store::FragileFolder& Disk::sync() {
  pause(Duration(chance(chance(8) == 0 ? 30'000 : 1000)));
  return change();
}

}  // namespace larkspur::model

std::unique_ptr<larkspur::store::Folder> larkspur::store::open_data_folder(
    const std::filesystem::path& /*path*/) {
  auto folder = std::make_unique<model::MortalFolder>();
  folder->sync();
  return folder;
}
