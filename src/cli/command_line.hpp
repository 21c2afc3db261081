// The `larkspur` program's command line.
#pragma once

#include "relay/boundary/protocol_keys.hpp"

namespace larkspur {

// Returns the exit status. `protocol` reads the [protocol] table of a node's configuration.
int run_command_line(int count, char** arguments, SettingsMaker protocol = make_settings);

}  // namespace larkspur
