// An open file of a wallet's, or its folder. After a failure, `errno` says why.
//
// On SMB a lock bars every other descriptor, even of the same process. So a locked file is read through this.
#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace larkspur {

class WalletDescriptor {
 public:
  WalletDescriptor(const std::filesystem::path& path, int flags)
      : number_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {}
  WalletDescriptor(const WalletDescriptor&) = delete;
  WalletDescriptor& operator=(const WalletDescriptor&) = delete;
  ~WalletDescriptor() {
    if (is_open()) ::close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  bool lock(int kind = LOCK_EX) const { return ::flock(number_, kind) == 0; }
  std::optional<std::string> read_all() const {
    std::string bytes;
    std::array<char, 1 << 16> piece{};
    for (ssize_t size = 0;; bytes.append(piece.data(), size)) {
      size = ::pread(number_, piece.data(), piece.size(), std::ssize(bytes));
      if (size <= 0) return size == 0 ? std::optional(std::move(bytes)) : std::nullopt;
    }
  }
  bool sync() const { return ::fsync(number_) == 0; }
  bool is_at(const std::filesystem::path& path) const {
    struct stat ours{}, named{};
    return ::fstat(number_, &ours) == 0 && ::stat(path.c_str(), &named) == 0 && ours.st_dev == named.st_dev &&
           ours.st_ino == named.st_ino;
  }
  bool overwrite(std::size_t offset, std::string_view text) const {
    return ::fcntl(number_, F_SETFL, 0) == 0 &&
           ::pwrite(number_, text.data(), text.size(), static_cast<off_t>(offset)) == std::ssize(text) &&
           sync();
  }
  // Text whose sync has failed is taken back. It could be read for now, but no later sync would save it.
  bool append(std::string_view text) const {
    if (::fcntl(number_, F_SETFL, O_APPEND) != 0 ||
        ::write(number_, text.data(), text.size()) != std::ssize(text))
      return false;
    if (sync()) return true;
    const int why = errno;
    if (::ftruncate(number_, ::lseek(number_, 0, SEEK_CUR) - std::ssize(text)) != 0) errno = why;
    return false;
  }

 private:
  int number_;
};

}  // namespace larkspur
