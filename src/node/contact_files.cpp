#include "node/contact_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>

#include "larkspur/tx_id.hpp"
#include "program/text_file.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kShortestToken = 16;

tl::expected<void, std::string> sync(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  if (error == 0) return {};
  return tl::unexpected(
      fmt::format("cannot sync {}: {}", path.string(), std::generic_category().message(error)));
}

std::filesystem::path draft_of(const std::filesystem::path& file) { return file.string() + ".new"; }

tl::expected<void, std::string> outcome_of_writing(const std::filesystem::path& file, std::error_code error) {
  if (!error) return {};
  return tl::unexpected(fmt::format("cannot write {}: {}", file.string(), error.message()));
}

tl::expected<void, std::string> write_draft(const std::filesystem::path& file, std::string_view line) {
  namespace fs = std::filesystem;
  std::error_code error;
  std::ofstream out(draft_of(file));
  if (out) fs::permissions(draft_of(file), fs::perms::owner_read | fs::perms::owner_write, error);
  if (!error && !(out << line << '\n' << std::flush)) error.assign(errno, std::generic_category());
  return outcome_of_writing(file, error);
}

tl::expected<void, std::string> name_draft(const std::filesystem::path& file) {
  std::error_code error;
  std::filesystem::rename(draft_of(file), file, error);
  return outcome_of_writing(file, error);
}

}  // namespace

class LineHold {
 public:
  LineHold(const std::filesystem::path& file, int flags)
      : descriptor_(::open(file.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}
  LineHold(const LineHold&) = delete;
  LineHold& operator=(const LineHold&) = delete;
  ~LineHold() {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  // These two give 0, or why the file is not open and locked.
  int hold() const {
    struct flock range = kFarByte;
    return descriptor_ >= 0 && ::fcntl(descriptor_, F_OFD_SETLK, &range) == 0 ? 0 : errno;
  }
  int lock_whole(int kind) const {
    return descriptor_ >= 0 && ::flock(descriptor_, kind | LOCK_NB) == 0 ? 0 : errno;
  }
  bool is_held_by_another() const {
    struct flock range = kFarByte;
    return (::fcntl(descriptor_, F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK) ||
           lock_whole(LOCK_SH) == EWOULDBLOCK;
  }

 private:
  // On SMB, nobody else can read what is locked.
  static constexpr struct flock kFarByte{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 1 << 20, .l_len = 1};

  int descriptor_;
};

tl::expected<void, std::string> write_line(const std::filesystem::path& file, std::string_view line) {
  return write_draft(file, line).and_then([&] { return name_draft(file); });
}

std::optional<std::string> read_line(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string line;
  return in >> line ? std::optional(line) : std::nullopt;
}

tl::expected<std::shared_ptr<LineHold>, std::string> write_held_line(const std::filesystem::path& file,
                                                                     std::string_view line) {
  auto hold = std::make_shared<LineHold>(draft_of(file), O_WRONLY | O_CREAT);
  if (const int error = hold->hold(); error != 0) {
    return tl::unexpected(
        fmt::format("cannot write {}: {}", file.string(), std::generic_category().message(error)));
  }
  const auto written = write_draft(file, line);
  // Older programs take and look for this lock instead.
  if (hold->lock_whole(LOCK_EX) == 0 && !read_line(draft_of(file))) hold->lock_whole(LOCK_UN);
  return written.and_then([&] { return name_draft(file); }).map([&] { return hold; });
}

std::optional<std::string> read_held_line(const std::filesystem::path& file) {
  return LineHold(file, O_RDONLY).is_held_by_another() ? read_line(file) : std::nullopt;
}

tl::expected<std::string, std::string> read_token(const std::filesystem::path& file) {
  auto token = read_text_file(file);
  if (!token) return token;
  boost::trim(*token);
  if (!token->empty() && boost::all(*token, boost::is_from_range('!', '~'))) return token;
  return tl::unexpected(fmt::format("{}: must hold only the token, as one word of ASCII", file.string()));
}

tl::expected<std::string, std::string> load_or_make_token(const std::filesystem::path& file) {
  // Under an earlier version, a power cut may have left it empty or full of zeros.
  if (read_line(file).value_or("").find_first_not_of('\0') != std::string::npos) {
    auto token = read_token(file);
    if (!token || token->size() >= kShortestToken) return token;
    return tl::unexpected(fmt::format("{} is too short to be safe; delete it for a new one", file.string()));
  }
  if (std::error_code ignored; exists(file, ignored))
    spdlog::error("{} is blank or can't be read, so it gets a new token", file.string());
  std::array<std::uint8_t, 32> secret{};
  randombytes_buf(secret.data(), secret.size());
  const std::string token = to_hex(secret);
  return write_draft(file, token)
      .and_then([&] { return sync(draft_of(file)); })
      .and_then([&] { return name_draft(file); })
      .and_then([&] { return sync(file.parent_path()); })
      .map([&] { return std::string(token); });
}

}  // namespace larkspur
