#include "program/text_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <fstream>

namespace larkspur {

tl::expected<std::string, std::string> read_text_file(const std::filesystem::path& file) {
  const auto refuse = [&](std::string_view why) {
    return tl::unexpected(fmt::format("{}: {}", file.string(), why));
  };
  if (std::error_code ignored; std::filesystem::is_directory(file, ignored)) return refuse("is a folder");
  std::ifstream in(file, std::ios::binary);
  if (!in) return refuse("cannot read it: " + std::generic_category().message(errno));
  std::string text;
  std::getline(in, text, '\0');
  if (in.bad()) return refuse("cannot read it");
  return text_in(file, in.eof() ? std::move(text) : std::string(1, '\0'));
}

tl::expected<std::string, std::string> text_in(const std::filesystem::path& file, std::string bytes) {
  // No UTF-8 text has a zero byte, and in UTF-16 every ASCII letter has one.
  if (bytes.find('\0') != std::string::npos)
    return tl::unexpected(file.string() + ": is UTF-16, or no text at all; save it as UTF-8");
  if (constexpr std::string_view kMark = "\xEF\xBB\xBF"; bytes.starts_with(kMark))
    bytes.erase(0, kMark.size());
  boost::replace_all(bytes, "\r\n", "\n");
  std::ranges::replace(bytes, '\r', '\n');
  return bytes;
}

}  // namespace larkspur
