#include "store/migrations/staged_folder.hpp"

#include <fmt/format.h>

#include <set>

namespace larkspur::store {
namespace {

constexpr std::size_t kBytesCopiedAtOnce = std::size_t{1} << 20;

std::string staging_prefix(std::string_view word, int format) {
  return format == StagedFolder::kFirstFormat ? fmt::format(".{}.", word)
                                              : fmt::format(".{}-{}.", word, format);
}

}  // namespace

StagedFolder::StagedFolder(Folder& real, int format)
    : real_(real), staged_(staging_prefix("staged", format)), obsolete_(staging_prefix("obsolete", format)) {}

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

bool StagedFolder::has_changes() { return !marked(staged_).empty() || !marked(obsolete_).empty(); }

void StagedFolder::prepare() {
  for (const std::string& name : marked(staged_)) staged_copy(name)->sync();
  real_.sync();
}

// No name is both staged and obsolete, so a second pass undoes nothing of the first.
void StagedFolder::apply() {
  for (const std::string& name : marked(staged_)) real_.rename(staged_ + name, name);
  for (const std::string& name : marked(obsolete_)) real_.remove(name);
  real_.sync();
  discard();
}

void StagedFolder::discard() {
  for (const std::string& prefix : {staged_, obsolete_}) {
    for (const std::string& name : marked(prefix)) real_.remove(prefix + name);
  }
  real_.sync();
}

std::vector<std::string> StagedFolder::list() {
  const std::lock_guard lock(mutex_);
  std::set<std::string> names;
  for (const std::string& name : real_.list()) {
    if (!name.starts_with(staged_) && !name.starts_with(obsolete_)) names.insert(name);
  }
  for (const std::string& name : marked(staged_)) names.insert(name);
  for (const std::string& name : marked(obsolete_)) names.erase(name);
  return {names.begin(), names.end()};
}

std::unique_ptr<File> StagedFolder::open(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (auto staged = real_.open(staged_ + name)) return staged;
  auto old = real_.open(name);
  if (!old || real_.open(obsolete_ + name)) return nullptr;
  return std::make_unique<OldFile>(*this, name, std::move(old));
}

std::unique_ptr<File> StagedFolder::create(const std::string& name) {
  const std::lock_guard lock(mutex_);
  real_.remove(obsolete_ + name);
  return real_.create(staged_ + name);
}

std::unique_ptr<File> StagedFolder::staged_copy(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (auto staged = real_.open(staged_ + name)) return staged;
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
  real_.remove(obsolete_ + to);
  real_.rename(staged_ + from, staged_ + to);
  remove(from);
}

void StagedFolder::remove(const std::string& name) {
  const std::lock_guard lock(mutex_);
  real_.remove(staged_ + name);
  if (real_.open(name)) real_.create(obsolete_ + name);
}

}  // namespace larkspur::store
