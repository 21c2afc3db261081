#include "lab/scenario/format/overrides.hpp"
#include "tx/decimal.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

using Outcome = tl::expected<void, std::string>;

std::pair<std::string_view, std::string_view> split_at(std::string_view text, char separator) {
  const std::size_t at = text.find(separator);
  return {text.substr(0, at), at == std::string_view::npos ? "" : text.substr(at + 1)};
}

// A file is checked by the TOML parser, so this has it read the bytes beyond ASCII as a comment.
bool is_utf8(std::string_view text) {
  std::string comment = "#";
  for (const unsigned char byte : text) comment += static_cast<char>(byte < 0x80 ? ' ' : byte);
  try {
    return toml::parse(comment).empty();
  } catch (const toml::parse_error&) {
    return false;
  }
}

void assign(toml::table& table, std::string_view key, std::string_view value) {
  try {
    const toml::table parsed = toml::parse(fmt::format("value = {}", value));
    table.insert_or_assign(key, parsed.at("value"));
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, value);
  }
}

Outcome assign_in_list(toml::array& list, std::string_view path, std::string_view value) {
  const auto [first, key] = split_at(path, '.');
  if (key.empty()) {
    if (list.empty()) list.emplace_back<toml::table>();
    for (toml::node& entry : list) {
      if (entry.is_table()) assign(*entry.as_table(), first, value);
    }
    return {};
  }
  const auto parsed = parse_decimal<std::size_t>(first, 0, list.size());
  if (!parsed) return tl::unexpected(fmt::format("the entry must be a number from 0 to {}", list.size()));
  const std::size_t index = *parsed;
  if (index == list.size()) list.emplace_back<toml::table>();
  if (list[index].is_table()) assign(*list[index].as_table(), key, value);
  return {};
}

}  // namespace

Outcome apply_override(toml::table& scenario, std::string_view assignment) {
  const auto [path, value] = split_at(assignment, '=');
  if (path.empty() || value.empty()) return tl::unexpected<std::string>("must be KEY=VALUE");
  if (!is_utf8(assignment)) return tl::unexpected<std::string>("must be UTF-8");
  const auto [section, rest] = split_at(path, '.');
  if (rest.empty()) {
    assign(scenario, section, value);
    return {};
  }
  // A section of the wrong type is left as it is, for the reader to report with its line.
  if (section == "slow" || section == "load" || section == "adversary" || section == "fault" ||
      section == "overspender" || section == "line") {
    toml::array* list = scenario.emplace<toml::array>(section).first->second.as_array();
    if (list && list->empty() && section == "load") list->emplace_back<toml::table>();  // the default phase
    return list ? assign_in_list(*list, rest, value) : Outcome();
  }
  if (toml::table* table = scenario.emplace<toml::table>(section).first->second.as_table()) {
    assign(*table, rest, value);
  }
  return {};
}

}  // namespace larkspur::lab
