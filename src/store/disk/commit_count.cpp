#include "store/disk/commit_count.hpp"

#include "store/disk/engine.hpp"
#include "store/disk/numbered_name.hpp"
#include "store/disk/posix_file.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {
namespace {

// The count and its complement.
using CountOnDisk = std::array<std::uint64_t, 2>;
constexpr NumberedName kReachedName{"REACHED-"};

std::vector<std::uint64_t> counts_in_names(const std::filesystem::path& folder) {
  std::vector<std::uint64_t> counts;
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder, error), end; !error && file != end;
       file.increment(error)) {
    if (const auto count = kReachedName.number_in(file->path().filename().string())) counts.push_back(*count);
  }
  return counts;
}

}  // namespace

std::optional<std::uint64_t> CommitCount::read() {
  if (!path_exists(folder_ / kName)) return std::nullopt;
  file_ = std::make_unique<PosixFile>(folder_ / kName, O_RDWR);
  const Bytes bytes = file_->read(0, sizeof(CountOnDisk) + 1);
  const auto [count, complement] =
      bytes.size() == sizeof(CountOnDisk) ? load<CountOnDisk>(bytes, 0) : CountOnDisk{};
  if (count != ~complement)
    throw DamagedTables("its file COMMITS is not sound, or an earlier run met damage");
  std::uint64_t most = count;
  for (const std::uint64_t reached : counts_in_names(folder_)) most = std::max(most, reached);
  return most;
}

void CommitCount::create() {
  const std::filesystem::path draft = folder_ / (std::string(kName) + ".new");
  file_ = std::make_unique<PosixFile>(draft, O_RDWR | O_CREAT | O_TRUNC);
  write(0);
  if (::rename(draft.c_str(), (folder_ / kName).c_str()) != 0) fail_to("create", folder_ / kName);
  sync_names_in(folder_);
}

void CommitCount::write(std::uint64_t commits) {
  file_->write(0, bytes_of(CountOnDisk{commits, ~commits}));
  file_->sync();
}

void CommitCount::leave_in_a_name(std::uint64_t commits) {
  const std::vector<std::uint64_t> older = counts_in_names(folder_);
  const std::filesystem::path name = folder_ / kReachedName.of(commits);
  const int file = ::open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0) return;
  ::close(file);
  for (const std::uint64_t count : older) ::unlink((folder_ / kReachedName.of(count)).c_str());
}

void CommitCount::spoil() noexcept {
  try {
    // A later `write` leaves this byte.
    if (file_) file_->write(sizeof(CountOnDisk), Bytes(1));
    if (file_) file_->sync();
  } catch (const DiskError&) {
    return;  // the caller is reporting the disk already
  }
}

}  // namespace larkspur::store
