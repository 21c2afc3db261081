// The file `COMMITS`, which says how many commits the database beside it must at least have.
//
// It is overwritten in place, within one sector, and only after the commit that it counts is on disk.
//
// A backup that is unpacked over the folder brings its own count. But it removes no file, so each run also
// leaves the number of its first commit in the name of an empty one, `REACHED-N`.
#pragma once

#include <filesystem>
#include <optional>

#include "store/disk/disk.hpp"

namespace larkspur::store {

class CommitCount {
 public:
  static constexpr const char* kName = "COMMITS";

  explicit CommitCount(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Nothing if there is no such file. It throws `DamagedTables`.
  std::optional<std::uint64_t> read();
  // Makes the file, all at once, with a count of 0.
  void create();
  // After `read` or `create`.
  void write(std::uint64_t commits);
  // Likewise. If the disk refuses, the last name stays.
  void leave_in_a_name(std::uint64_t commits);
  // From now on `read` finds damage, if the disk still takes a change.
  void spoil() noexcept;

 private:
  std::filesystem::path folder_;
  std::unique_ptr<File> file_;
};

}  // namespace larkspur::store
