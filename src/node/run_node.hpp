// A node's command line. larkspur/node.hpp is its public face.
#pragma once

#include "node/service/config.hpp"

namespace larkspur {

// `run_node`, with another reader of the [protocol] table. The lab runs its baselines through this.
int run_node_with(int argc, const char* const* argv, const NodeProgram& program, SettingsMaker protocol);

}  // namespace larkspur
