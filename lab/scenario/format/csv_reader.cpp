#include "lab/scenario/format/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <cmath>

#include "program/text_file.hpp"

namespace larkspur::lab {

CsvReader::CsvReader(std::filesystem::path file) : file_(std::move(file)) {
  auto text = read_text_file(file_);
  if (!text) throw CsvError(text.error());
  if (const std::size_t first = text->find_first_of(",;"); first != std::string::npos)
    separator_ = (*text)[first];
  in_.str(std::move(*text));
  if (!next()) throw CsvError(fmt::format("{}: is empty", file_.string()));
  columns_ = cells_;
  for (std::string& column : columns_) boost::to_lower(column);
}

bool CsvReader::next() {
  for (std::string line; std::getline(in_, line);) {
    ++line_;
    boost::split(cells_, line, boost::is_any_of(separator_));
    for (std::string& cell : cells_) boost::trim_if(cell, boost::is_any_of(" \t\""));
    if (!std::ranges::all_of(cells_, &std::string::empty)) return true;
  }
  return false;
}

bool CsvReader::has(std::string_view column) const { return std::ranges::count(columns_, column) > 0; }

const std::string& CsvReader::text(std::string_view column) const {
  if (!has(column)) reject(column, "the first line must name this column");
  const auto place = static_cast<std::size_t>(std::ranges::find(columns_, column) - columns_.begin());
  if (place >= cells_.size()) reject(column, "is missing");
  return cells_[place];
}

double CsvReader::number(std::string_view column) const {
  const std::string& cell = text(column);
  double value = 0;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
  if (error != std::errc() || end != cell.data() + cell.size() || std::isnan(value))
    reject(column, "must be a number");
  return value;
}

std::uint32_t CsvReader::whole(std::string_view column, std::size_t below) const {
  const double value = number(column);
  if (value < 0 || value >= static_cast<double>(below) || value != std::floor(value))
    reject(column, fmt::format("must be a whole number below {}", below));
  return static_cast<std::uint32_t>(value);
}

void CsvReader::reject(std::string_view column, std::string_view why) const {
  throw CsvError(fmt::format("{}:{}: {}: {}", file_.string(), line_, column, why));
}

}  // namespace larkspur::lab
