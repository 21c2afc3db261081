// A file that a person may have saved with an editor or a spreadsheet.
#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace larkspur {

// All of it, without a byte-order mark, and with each line ending in a bare line feed if it had a carriage
// return. It may be a pipe. The error names the file and the cause, which may be that it is UTF-16.
tl::expected<std::string, std::string> read_text_file(const std::filesystem::path& file);
// The same, of its bytes.
tl::expected<std::string, std::string> text_in(const std::filesystem::path& file, std::string bytes);

}  // namespace larkspur
