#include "store/migrations/staged_folder.hpp"

#include <set>

namespace larkspur::store {
namespace {

const char* const kStaged = ".staged.";
const char* const kObsolete = ".obsolete.";
constexpr std::size_t kBytesCopiedAtOnce = std::size_t{1} << 20;

}  // namespace

class StagedFolder::OldFile final : public File {
 public:
  OldFile(StagedFolder& folder, std::string name, std::unique_ptr<File> file)
      : folder_(folder), name_(std::move(name)), file_(std::move(file)) {}

  std::size_t size() override { return file_->size(); }
  Bytes read(std::size_t offset, std::size_t count) override { return file_->read(offset, count); }
  void write(std::size_t offset, ByteView bytes) override { copy().write(offset, bytes); }
  void truncate(std::size_t size) override { copy().truncate(size); }
  void sync() override { file_->sync(); }

 private:
  File& copy() {
    if (!is_copy_) file_ = folder_.staged_copy(name_);
    is_copy_ = true;
    return *file_;
  }

  StagedFolder& folder_;
  std::string name_;
  std::unique_ptr<File> file_;
  bool is_copy_ = false;
};

std::vector<std::string> StagedFolder::marked(std::string_view prefix) {
  std::vector<std::string> names;
  for (const std::string& name : real_.list()) {
    if (name.starts_with(prefix)) names.push_back(name.substr(prefix.size()));
  }
  return names;
}

bool StagedFolder::has_changes() { return !marked(kStaged).empty() || !marked(kObsolete).empty(); }

void StagedFolder::prepare() {
  for (const std::string& name : marked(kStaged)) staged_copy(name)->sync();
  real_.sync();
}

// No name is both staged and obsolete, so a second pass undoes nothing of the first.
void StagedFolder::apply() {
  for (const std::string& name : marked(kStaged)) real_.rename(kStaged + name, name);
  for (const std::string& name : marked(kObsolete)) real_.remove(name);
  real_.sync();
  discard();
}

void StagedFolder::discard() {
  for (const char* prefix : {kStaged, kObsolete}) {
    for (const std::string& name : marked(prefix)) real_.remove(prefix + name);
  }
  real_.sync();
}

std::vector<std::string> StagedFolder::list() {
  const std::lock_guard lock(mutex_);
  std::set<std::string> names;
  for (const std::string& name : real_.list()) {
    if (!name.starts_with(kStaged) && !name.starts_with(kObsolete)) names.insert(name);
  }
  for (const std::string& name : marked(kStaged)) names.insert(name);
  for (const std::string& name : marked(kObsolete)) names.erase(name);
  return {names.begin(), names.end()};
}

std::unique_ptr<File> StagedFolder::open(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (auto staged = real_.open(kStaged + name)) return staged;
  auto old = real_.open(name);
  if (!old || real_.open(kObsolete + name)) return nullptr;
  return std::make_unique<OldFile>(*this, name, std::move(old));
}

std::unique_ptr<File> StagedFolder::create(const std::string& name) {
  const std::lock_guard lock(mutex_);
  real_.remove(kObsolete + name);
  return real_.create(kStaged + name);
}

std::unique_ptr<File> StagedFolder::staged_copy(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (auto staged = real_.open(kStaged + name)) return staged;
  const auto old = open(name);
  if (!old) throw Damage(name, "it has vanished");
  auto copy = create(name);
  for (std::size_t at = 0; at < old->size(); at += kBytesCopiedAtOnce)
    copy->write(at, old->read(at, kBytesCopiedAtOnce));
  return copy;
}

void StagedFolder::rename(const std::string& from, const std::string& to) {
  const std::lock_guard lock(mutex_);
  staged_copy(from);
  real_.remove(kObsolete + to);
  real_.rename(kStaged + from, kStaged + to);
  remove(from);
}

void StagedFolder::remove(const std::string& name) {
  const std::lock_guard lock(mutex_);
  real_.remove(kStaged + name);
  if (real_.open(name)) real_.create(kObsolete + name);
}

}  // namespace larkspur::store
