#include "node/service/cache_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>
#include <utility>

namespace larkspur {
namespace {

// Returns an errno, or 0.
int write_and_sync(const std::filesystem::path& path, int flags, ByteView bytes) {
  const int file = ::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (file < 0) return errno;
  errno = ENOSPC;  // what a short write means
  const bool written = bytes.empty() || ::write(file, bytes.data(), bytes.size()) == std::ssize(bytes);
  const int error = written && ::fsync(file) == 0 ? 0 : errno;
  ::close(file);
  return error;
}

int sync_folder_of(const std::filesystem::path& path) {
  return write_and_sync(path.parent_path(), O_RDONLY | O_DIRECTORY, {});
}

int replace_file(const std::filesystem::path& path, const Bytes& bytes) {
  const std::filesystem::path draft = path.string() + ".new";
  if (const int error = write_and_sync(draft, O_WRONLY | O_CREAT | O_TRUNC, bytes)) return error;
  if (::rename(draft.c_str(), path.c_str()) != 0) return errno;
  return sync_folder_of(path);
}

void warn_unsaved(const std::filesystem::path& path, int error) {
  spdlog::warn("cannot save {}: {}", path.string(), std::generic_category().message(error));
}

}  // namespace

std::optional<Bytes> CacheFile::read(const std::filesystem::path& path, std::size_t most) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return std::nullopt;
  std::string text(most, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  return Bytes(text.begin(), text.end());
}

bool CacheFile::replace_or_remove(const std::filesystem::path& path, const Bytes& bytes) {
  const int error = replace_file(path, bytes);
  if (error == 0) return true;
  warn_unsaved(path, error);
  return ::unlink(path.c_str()) == 0 ? sync_folder_of(path) == 0 : errno == ENOENT;
}

CacheFile::~CacheFile() {
  if (writing_.valid()) writing_.wait();
  flush({});
}

void CacheFile::replace(Bytes bytes) {
  latest_ = std::move(bytes);
  unwritten_ = true;
  retry();
}

void CacheFile::flush(std::chrono::milliseconds most) {
  const auto deadline = std::chrono::steady_clock::now() + most;
  if (unwritten_ && writing_.valid()) writing_.wait_until(deadline);
  retry();
  if (writing_.valid()) {
    writing_.wait_until(deadline);
  } else if (unwritten_) {  // there is no thread to be had
    unwritten_ = replace_file(path_, latest_) != 0;
  }
}

void CacheFile::retry() {
  if (writing_.valid()) {
    if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    const int error = writing_.get();
    if (error != std::exchange(last_error_, error) && error != 0) warn_unsaved(path_, error);
    unwritten_ |= error != 0;
  }
  try {
    if (unwritten_) writing_ = std::async(std::launch::async, replace_file, path_, latest_);
    unwritten_ = false;
  } catch (const std::system_error& no_thread) {
    const int error = no_thread.code().value();
    if (error != std::exchange(last_error_, error)) warn_unsaved(path_, error);
  }
}

}  // namespace larkspur
