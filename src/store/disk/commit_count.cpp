#include "store/disk/commit_count.hpp"

#include "store/disk/engine.hpp"
#include "store/disk/posix_file.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {
namespace {

// The count and its complement.
using CountOnDisk = std::array<std::uint64_t, 2>;

}  // namespace

std::optional<std::uint64_t> CommitCount::read() {
  if (!path_exists(folder_ / kName)) return std::nullopt;
  file_ = std::make_unique<PosixFile>(folder_ / kName, O_RDWR);
  const Bytes bytes = file_->read(0, sizeof(CountOnDisk) + 1);
  const auto [count, complement] =
      bytes.size() == sizeof(CountOnDisk) ? load<CountOnDisk>(bytes, 0) : CountOnDisk{};
  if (count != ~complement)
    throw DamagedTables("its file COMMITS is not sound, or an earlier run met damage");
  return count;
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
