// --set KEY=VALUE, applied to a scenario's TOML before it is read, so that it meets the same checks.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <tl/expected.hpp>

namespace larkspur::lab {

// A value that is not TOML is taken as a string, so `protocol.design=textbook` needs no quotes.
tl::expected<void, std::string> apply_override(toml::table& scenario, std::string_view assignment);

}  // namespace larkspur::lab
