#include "node/contact_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <unistd.h>

#include <fstream>

#include "larkspur/tx_id.hpp"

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

}  // namespace

tl::expected<void, std::string> write_line(const std::filesystem::path& file, std::string_view line) {
  namespace fs = std::filesystem;
  const fs::path draft = file.string() + ".new";
  std::error_code error;
  std::ofstream out(draft);
  if (out) fs::permissions(draft, fs::perms::owner_read | fs::perms::owner_write, error);
  if (!error && !(out << line << '\n' << std::flush)) error.assign(errno, std::generic_category());
  if (!error) fs::rename(draft, file, error);
  if (!error) return {};
  return tl::unexpected(fmt::format("cannot write {}: {}", file.string(), error.message()));
}

std::optional<std::string> read_line(const std::filesystem::path& file) {
  std::ifstream in(file);
  std::string line;
  return in >> line ? std::optional(line) : std::nullopt;
}

tl::expected<std::string, std::string> load_or_make_token(const std::filesystem::path& file) {
  if (const auto token = read_line(file)) {
    if (token->size() >= kShortestToken) return *token;
    return tl::unexpected(fmt::format("{} is too short to be safe; delete it for a new one", file.string()));
  }
  std::array<std::uint8_t, 32> secret{};
  randombytes_buf(secret.data(), secret.size());
  const std::string token = to_hex(secret);
  return write_line(file, token)
      .and_then([&] { return sync(file); })
      .and_then([&] { return sync(file.parent_path()); })
      .map([&] { return std::string(token); });
}

}  // namespace larkspur
