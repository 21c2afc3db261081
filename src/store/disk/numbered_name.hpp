// The names of a numbered series of files. The data folder may hold its owner's files too, so a name counts
// as one of the series only if it is spelt exactly as the node would spell it.
#pragma once

#include <fmt/format.h>

#include <string>

#include "store/disk/record_file.hpp"
#include "tx/decimal.hpp"

namespace larkspur::store {

struct NumberedName {
  std::string_view prefix;
  int digits = 1;  // at least, with leading zeros

  std::string of(std::uint64_t number) const { return fmt::format("{}{:0{}}", prefix, number, digits); }

  // Of a file of the series, or of its draft.
  std::optional<std::uint64_t> number_in(std::string_view name) const {
    if (name.ends_with(RecordFile::kDraftSuffix)) name.remove_suffix(RecordFile::kDraftSuffix.size());
    if (!name.starts_with(prefix)) return std::nullopt;
    const auto number = parse_decimal<std::uint64_t>(name.substr(prefix.size()));
    return number && of(*number) == name ? number : std::nullopt;
  }
};

}  // namespace larkspur::store
