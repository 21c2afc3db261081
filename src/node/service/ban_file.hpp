// The file of `--ban-list`: an IP address or a CIDR range on each line. A comment begins with `#` or `;`.
#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

#include "peers/banned_ranges.hpp"

namespace larkspur {

// An empty path bans nobody. The error names the file, the first bad line and its fault.
tl::expected<BannedRanges, std::string> read_ban_list(const std::filesystem::path& file);

}  // namespace larkspur
