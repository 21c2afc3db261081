// A number as a flag, a setting or a URL spells it.
#pragma once

#include <charconv>
#include <limits>
#include <optional>
#include <string_view>

namespace larkspur {

// Nothing, unless all of `text` is one number from `least` to `most`.
template <typename Number>
std::optional<Number> parse_decimal(std::string_view text,
                                    Number least = std::numeric_limits<Number>::lowest(),
                                    Number most = std::numeric_limits<Number>::max()) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end() || !(number >= least && number <= most)) return std::nullopt;
  return number;
}

}  // namespace larkspur
