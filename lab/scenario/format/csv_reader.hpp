// Reads a table of numbers and plain words, a row at a time. Its first line names the columns, in any order
// and any case. Commas, semicolons or else tabs divide the cells, and no cell may hold one.
#pragma once

#include <filesystem>
#include <sstream>
#include <stdexcept>
#include <vector>

namespace larkspur::lab {

// Reads "FILE:LINE: COLUMN: what is wrong". Any of the reader's methods may throw it.
struct CsvError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class CsvReader {
 public:
  explicit CsvReader(std::filesystem::path file);

  // Moves to the next row that is not blank, or returns false.
  bool next();

  bool has(std::string_view column) const;
  const std::string& text(std::string_view column) const;
  std::uint32_t whole(std::string_view column, std::size_t below = UINT32_MAX) const;
  double number(std::string_view column) const;

  [[noreturn]] void reject(std::string_view column, std::string_view why) const;

 private:
  std::filesystem::path file_;
  std::istringstream in_;
  std::string separator_ = "\t";
  std::size_t line_ = 0;
  std::vector<std::string> columns_, cells_;
};

}  // namespace larkspur::lab
