#include "node/service/ban_file.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "link/address.hpp"
#include "program/text_file.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

tl::expected<BannedRanges::Range, std::string> parse_range(const std::string& text) {
  const std::size_t slash = text.find('/');
  std::string host = text.substr(0, slash);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  // The library would skip whatever follows a zone.
  const auto endpoint = host.find('%') == std::string::npos ? Address{host}.literal() : std::nullopt;
  if (!endpoint)
    return tl::make_unexpected("is not one IP address or range, such as 192.0.2.0/24, with no port");
  const unsigned width = endpoint->address().is_v4() ? 32 : 128;
  const auto bits =
      slash == std::string::npos ? width : parse_decimal<unsigned>(text.substr(slash + 1), 0, width);
  if (!bits) return tl::unexpected(fmt::format("must end in a whole number from 0 to {}", width));
  if (width == 128 && *bits < 96 && net_address(*endpoint).is_v4())
    return tl::make_unexpected("could mean an IPv4 range or a vast IPv6 one; write it without ::ffff:");
  return BannedRanges::Range{net_address(*endpoint), *bits + 128 - width};
}

}  // namespace

tl::expected<BannedRanges, std::string> read_ban_list(const std::filesystem::path& file) {
  if (file.empty()) return {};
  auto text = read_text_file(file);
  if (!text) return tl::unexpected(text.error());
  // Lists get joined with their byte-order marks, and copied from web pages with their no-break spaces.
  for (const char* blank : {"\xEF\xBB\xBF", "\xC2\xA0"}) boost::replace_all(*text, blank, " ");
  std::vector<BannedRanges::Range> ranges;
  std::istringstream lines(*text);
  std::size_t number = 0;
  for (std::string line; ++number, std::getline(lines, line);) {
    line = boost::trim_copy(line.substr(0, line.find_first_of("#;")));
    if (line.empty()) continue;
    const auto range = parse_range(line);
    if (!range) {
      std::ranges::replace_if(line, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
      return tl::unexpected(fmt::format("{}:{}: '{:.60}' {}", file.string(), number, line, range.error()));
    }
    ranges.push_back(*range);
  }
  return BannedRanges(ranges);
}

}  // namespace larkspur
