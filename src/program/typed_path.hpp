// A path as a person types it where no shell reads it: in a file, after `--flag=`, in quotes or in a unit.
#pragma once

#include <filesystem>
#include <string>
#include <tl/expected.hpp>

namespace CLI {
class App;
}

namespace larkspur {

// A leading `~/` means the home folder. Whatever else only a shell would understand there is refused: `~user`
// and `$VARIABLE`. Taken as it stands, it would name another place from each working directory. The error is
// a phrase for the user.
tl::expected<std::filesystem::path, std::string> typed_path(const std::string& text);

// Applies that to each option of `app` and its subcommands whose value is called FILE or DIR.
void read_paths_as_typed(CLI::App& app);

}  // namespace larkspur
