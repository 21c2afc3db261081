#include "program/typed_path.hpp"

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <cstdlib>

namespace larkspur {

tl::expected<std::filesystem::path, std::string> typed_path(const std::string& text) {
  if (!text.starts_with('~') && !text.starts_with('$')) return text;
  const char* home = std::getenv("HOME");  // NOLINT(concurrency-mt-unsafe): nothing sets it
  const auto refuse = [&](std::string_view why) {
    return tl::unexpected(fmt::format("'{}' {}; write the whole path", text, why));
  };
  if (text != "~" && !text.starts_with("~/"))
    return refuse("needs a shell, since only ~/ is understood here");
  if (home == nullptr || *home != '/') return refuse("needs HOME to be set");
  // It may hold payments, so passing it over is no safe guess.
  if (std::error_code ignored; std::filesystem::exists(text, ignored))
    return refuse(fmt::format("could also mean ./{}, which exists", text));
  return home + text.substr(1);
}

void read_paths_as_typed(CLI::App& app) {
  const auto expand = [](std::string& text) {
    const auto path = typed_path(text);
    if (path) text = path->string();
    return path ? std::string() : path.error();
  };
  for (CLI::Option* option : app.get_options()) {
    if (const std::string type = option->get_type_name(); type == "FILE" || type == "DIR")
      option->transform(CLI::Validator(expand, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) read_paths_as_typed(*command);
}

}  // namespace larkspur
