#include "store/disk/spared_folder.hpp"

#include <future>
#include <ranges>
#include <utility>

#include "store/disk/own_files.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kBytesSparedAtOnce = std::size_t{1} << 20;
constexpr std::size_t kBytesRenewedAtOnce = std::size_t{16} << 20;

bool has_room_to_spare(const Space& space, std::size_t bytes) {
  return space.available >= 3 * space.reserve() + 2 * bytes;
}

std::vector<std::string> files_to_spare(Folder& folder) {
  std::vector<std::string> names = data_files(folder, "");
  std::erase_if(names, [](const std::string& name) { return spare_of(name).empty(); });
  return names;
}

// A crash can leave them different only in their marks and their ends.
bool seem_alike(File& file, File& spare) try {
  const std::size_t size = file.size();
  const auto agree_at = [&](std::size_t at) { return file.read(at, kDiskPage) == spare.read(at, kDiskPage); };
  return spare.size() == size && agree_at(0) && agree_at(size - std::min(size, kDiskPage));
} catch (const Unreadable&) {
  return false;
}

// By whole pages, since the kernel would read a bad sector to change a part of it.
void write_differences(File& file, ByteView present, ByteView wanted) {
  for (std::size_t at = 0; at < wanted.size(); at += kDiskPage) {
    const ByteView page = wanted.subspan(at, std::min(kDiskPage, wanted.size() - at));
    if (at + page.size() > present.size() || !std::ranges::equal(page, present.subspan(at, page.size())))
      file.write(at, page);
  }
  file.sync();
}

// That needs no room, but a write does not cure every bad sector.
bool mend_in_place(File& file, ByteView present, ByteView wanted) try {
  write_differences(file, present, wanted);
  const Bytes found = file.read(0, wanted.size());
  return std::ranges::equal(found | std::views::drop(RecordFile::kHeaderSize),
                            wanted.subspan(RecordFile::kHeaderSize));
} catch (const DiskError&) {
  return false;
}

}  // namespace

// A file, and its spare if it has one. Most are only read, so that is opened for the first change.
class SparedFolder::Pair final : public File {
 public:
  Pair(SparedFolder& folder, std::unique_ptr<File> file, const std::string& name)
      : folder_(folder), file_(std::move(file)), name_(name), spare_name_(spare_of(name)) {}

  std::size_t size() override { return file_->size(); }
  Bytes read(std::size_t offset, std::size_t count) override { return file_->read(offset, count); }

  void write(std::size_t offset, ByteView bytes) override {
    change_spare(bytes.size(), [&] {
      spare_->write(offset, bytes);
      resized(std::max(spare_size_, offset + bytes.size()));
    });
    try {
      file_->write(offset, bytes);
    } catch (const NoRoom&) {
      folder_.give_up_after_failure();  // `space` shows no quota
      file_->write(offset, bytes);
    }
  }

  void truncate(std::size_t size) override {
    change_spare(0, [&] {
      spare_->truncate(size);
      resized(size);
    });
    file_->truncate(size);
  }

  void sync() override {
    std::future<void> other;
    change_spare(0, [&] { other = std::async([this] { spare_->sync(); }); });
    file_->sync();
    if (other.valid()) other.get();
  }

 private:
  void change_spare(std::size_t bytes, const std::function<void()>& change) {
    if (spare_name_.empty()) return;
    if (const std::size_t now = folder_.files_remade_; std::exchange(files_remade_, now) != now) {
      if (auto file = folder_.real_->open(name_)) file_ = std::move(file);
    }
    folder_.change_spares(bytes, [&] {
      if (const std::size_t now = folder_.renewals_; std::exchange(renewals_, now) != now) {
        spare_ = folder_.real_->open(spare_name_);
        spare_size_ = spare_ ? spare_->size() : 0;
      }
      if (spare_) change();
    });
    if (folder_.given_up_) spare_.reset();
  }

  void resized(std::size_t size) {
    folder_.spare_bytes_ += static_cast<std::ptrdiff_t>(size - std::exchange(spare_size_, size));
  }

  SparedFolder& folder_;
  std::unique_ptr<File> file_;
  std::string name_;
  std::size_t files_remade_ = folder_.files_remade_;
  std::string spare_name_;
  std::optional<std::size_t> renewals_;  // when that was opened
  std::unique_ptr<File> spare_;
  std::size_t spare_size_ = 0;
};

SparedFolder::SparedFolder(std::unique_ptr<Folder> real, Mended mended, Kept kept)
    : real_(std::move(real)), mended_(std::move(mended)), kept_(std::move(kept)) {
  recover_spares();
  std::vector<std::string> names = files_to_spare(*real_);
  // Those that have one come first, since making one may have them all given up.
  std::ranges::stable_partition(names,
                                [&](const auto& name) { return real_->open(spare_of(name)) != nullptr; });
  for (const std::string& name : names) make_alike(name);
}

// Removes the useless ones, and gives each other one a file, if only an empty one.
void SparedFolder::recover_spares() {
  const bool has_ledger = real_->open("ledger-accounts") || !data_files(*real_, "ledger-blocks-").empty();
  for (const std::string& found : real_->list()) {
    const std::string name = file_of_spare(found);
    const auto spare = name.empty() ? nullptr : real_->open(found);
    if (!spare) continue;
    spare_bytes_ += static_cast<std::ptrdiff_t>(spare->size());
    const bool is_alone = !real_->open(name);
    const bool is_of_draft = name.ends_with(RecordFile::kDraftSuffix) ||
                             (is_alone && real_->open(name + std::string(RecordFile::kDraftSuffix)));
    if (is_of_draft || (name.starts_with("ledger-") && is_alone && !has_ledger)) {
      remove_spare(name);
    } else if (is_alone) {
      real_->create(name);
      real_->sync();
    }
  }
}

void SparedFolder::make_alike(const std::string& name) {
  const auto file = real_->open(name);
  const auto spare = real_->open(spare_of(name));
  if (!file || (spare && seem_alike(*file, *spare))) return;
  if (!spare) return make_spare(name);
  mend(name);
  const Bytes contents = read_what_remains(*file);
  if (!RecordFile::merge(name, contents, {})) return;  // the spare may yet help, if a read error passes
  remove_spare(name);
  if (has_room_to_spare(real_->space(), contents.size())) make_spare(name);
}

void SparedFolder::make_spare(const std::string& name) try {
  const auto file = real_->open(name);
  if (!file || RecordFile::synced_length(*file, name) == 0) return;
  const std::size_t size = file->size();
  std::unique_ptr<File> spare;
  change_spares(size, [&] {
    const std::lock_guard lock(naming_);
    if (!giving_up_) spare = real_->create(spare_of(name));
  });
  if (!spare) return;
  for (std::size_t at = 0; at < size && !giving_up_; at += kBytesSparedAtOnce) {
    const Bytes piece = file->read(at, std::min(kBytesSparedAtOnce, size - at));
    change_spares(piece.size(), [&] { spare->write(at, piece); });
    spare_bytes_ += std::ssize(piece);
  }
  change_spares(0, [&] { spare->sync(), real_->sync(); });
} catch (const Unreadable&) {
  remove_spare(name);
}

bool SparedFolder::mend(const std::string& name) {
  const auto spare = giving_up_ || spare_of(name).empty() ? nullptr : real_->open(spare_of(name));
  if (!spare) return false;
  const auto file = real_->open(name);
  const Bytes present = file ? read_what_remains(*file) : Bytes();
  const auto merged = RecordFile::merge(name, present, read_what_remains(*spare));
  if (!merged || merged->contents.empty()) return false;
  if (!file || !mend_in_place(*file, present, merged->contents)) {
    const std::string draft = name + ".mended";
    write_differences(*real_->create(draft), {}, merged->contents);
    real_->rename(draft, name);
    real_->sync();
    ++files_remade_;
  }
  if (merged->was_damaged) mended_(name);
  return true;
}

std::unique_ptr<File> SparedFolder::open(const std::string& name) {
  auto file = real_->open(name);
  if (!file) return nullptr;
  return std::make_unique<Pair>(*this, std::move(file), name);
}

std::unique_ptr<File> SparedFolder::create(const std::string& name) {
  if (spare_of(name).empty()) return std::make_unique<Pair>(*this, real_->create(name), name);
  remove_spare(name);
  auto file = real_->create(name);
  change_spares(0, [&] {
    const std::lock_guard lock(naming_);
    if (!giving_up_) real_->create(spare_of(name));
  });
  return std::make_unique<Pair>(*this, std::move(file), name);
}

void SparedFolder::rename(const std::string& from, const std::string& to) {
  const std::string spare = spare_of(to);
  const bool replaces = remove_spare(spare.empty() ? from : to);
  real_->rename(from, to);
  if (spare.empty()) return;
  if (replaces) real_->sync();  // or a power cut could leave the new spare beside the old file
  if (!real_->open(spare_of(from))) return make_spare(to);
  change_spares(0, [&] {
    const std::lock_guard lock(naming_);
    if (!giving_up_) real_->rename(spare_of(from), spare);
  });
}

void SparedFolder::remove(const std::string& name) {
  remove_spare(name);
  real_->remove(name);
}

bool SparedFolder::remove_spare(const std::string& name) {
  if (spare_of(name).empty() || given_up_) return false;
  const auto spare = real_->open(spare_of(name));
  if (giving_up_) give_up_spares();
  if (!spare) return false;
  spare_bytes_ -= static_cast<std::ptrdiff_t>(spare->size());
  real_->remove(spare_of(name));
  real_->sync();
  return true;
}

Space SparedFolder::space() try {
  Space space = real_->space();
  const std::ptrdiff_t spared = given_up_ ? 0 : spare_bytes_.load();
  if (spared <= 0) return space;
  if (!has_room_to_spare(space, 0)) {
    give_up_spares();
    return real_->space();
  }
  space.available += std::min(static_cast<std::size_t>(spared), SIZE_MAX - space.available);
  return space;
} catch (const DiskError&) {
  return real_->space();  // the next write meets that error too, and reports it
}

void SparedFolder::change_spares(std::size_t bytes, const std::function<void()>& change) {
  if (given_up_) return;
  if (giving_up_ || !has_room_to_spare(real_->space(), bytes)) return give_up_spares();
  try {
    change();
  } catch (const DiskError&) {
    give_up_after_failure();
  }
}

void SparedFolder::give_up_after_failure() {
  if (!giving_up_ && has_room_to_spare(real_->space(), 0)) has_failed_ = true;
  give_up_spares();
}

// Each thread that would leave a spare behind its file comes here first.
void SparedFolder::give_up_spares() {
  std::unique_lock lock(naming_);
  ++givers_;
  if (!giving_up_.exchange(true)) kept_(false);
  unspared_.clear();
  remove_spares(*real_);
  lock.unlock();
  real_->sync();
  given_up_ = true;
  --givers_;
}

// The margin keeps a disk near the limit from making and dropping them in turn.
void SparedFolder::take_up_spares_if_they_fit() {
  const Space space = real_->space();
  const std::size_t margin = space.reserve() / 4;
  const std::size_t before = too_little_;
  if (has_failed_ || !has_room_to_spare(space, margin) ||
      std::max(before, space.available) - std::min(before, space.available) < margin / 16)
    return;
  std::size_t total = 0;
  std::size_t largest = 0;
  for (const std::string& name : files_to_spare(*real_)) {
    const auto file = real_->open(name);
    const std::size_t size = file ? file->size() : 0;
    total += size;
    largest = std::max(largest, size);
  }
  const bool fit = has_room_to_spare(space, margin + (total + largest) / 2);
  too_little_ = fit ? 0 : space.available;
  const std::lock_guard lock(naming_);
  if (!fit || givers_ != 0 || !given_up_) return;
  spare_bytes_ = 0;
  ++renewals_;
  giving_up_ = false;
  given_up_ = false;
  // Any file that gets its name from now on gets a spare with it.
  for (std::string& name : files_to_spare(*real_)) unspared_.insert(std::move(name));
  kept_(true);
}

void SparedFolder::renew_spares(std::string_view prefix) {
  if (given_up_) take_up_spares_if_they_fit();
  for (const std::ptrdiff_t before = spare_bytes_;
       spare_bytes_ - before < std::ptrdiff_t{kBytesRenewedAtOnce};) {
    std::unique_lock lock(naming_);
    const auto next = unspared_.lower_bound(prefix);
    if (next == unspared_.end() || !next->starts_with(prefix)) return;
    const std::string name = std::move(unspared_.extract(next).value());
    lock.unlock();
    if (!real_->open(spare_of(name))) make_spare(name);
    ++renewals_;
  }
}

}  // namespace larkspur::store
