// The `larkspur` program's command line.
#pragma once

#include "larkspur/node.hpp"

namespace larkspur {

using NodeRunner = int (*)(int argc, const char* const* argv, const NodeProgram& program);

// Returns the exit status. `run` carries out `larkspur node`.
int run_command_line(int count, char** arguments, NodeRunner run = run_node);

}  // namespace larkspur
