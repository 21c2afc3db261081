#include "lab/report/result_csv.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/json.hpp>
#include <map>

namespace larkspur::lab {
namespace {

struct CsvTable {
  void put(const std::string& column, std::string cell) {
    if (std::ranges::count(columns, column) == 0) columns.push_back(column);
    rows.back()[column] = std::move(cell);
  }
  // As in "KEY=VALUE; KEY=VALUE".
  void put_sweep(const std::string& sweep) {
    std::vector<std::string> parts;
    for (const std::string& part : boost::iter_split(parts, sweep, boost::first_finder("; ")))
      put(part.substr(0, part.find('=')), part.substr(part.find('=') + 1));
  }
  void put_figures(const std::string& prefix, const boost::json::object& figures) {
    for (const auto& [key, value] : figures) {
      const std::string path = prefix + std::string(key);
      if (value.is_object()) put_figures(path + ".", value.get_object());
      if (value.is_string() && key != "sweep") put(path, value.get_string().c_str());
      if (value.is_null()) put(path, "inf");
      if (value.is_double()) put(path, fmt::to_string(value.get_double()));
      if (value.is_bool() || value.is_int64() || value.is_uint64()) put(path, boost::json::serialize(value));
    }
  }

  std::vector<std::string> columns;
  std::vector<std::map<std::string, std::string>> rows;
};

std::string csv_line(std::vector<std::string> cells) {
  for (std::string& cell : cells) {
    if (cell.find_first_of(",\"\r\n") != std::string::npos)
      cell = '"' + boost::replace_all_copy(cell, "\"", "\"\"") + '"';
  }
  return boost::join(cells, ",") + "\n";
}

}  // namespace

std::string to_csv(const boost::json::array& runs) {
  CsvTable table;
  for (const boost::json::value& run : runs) {
    table.rows.emplace_back();
    if (const auto* sweep = run.as_object().if_contains("sweep")) table.put_sweep(sweep->as_string().c_str());
    table.put_figures("", run.as_object());
  }
  std::string text = csv_line(table.columns);
  for (auto& row : table.rows) {
    std::vector<std::string> cells;
    std::ranges::transform(table.columns, std::back_inserter(cells),
                           [&](const auto& name) { return row[name]; });
    text += csv_line(std::move(cells));
  }
  return text;
}

}  // namespace larkspur::lab
