// What makes the library's node Larkspur's: its two networks, `--ledger`, its accounts and its least fee.
// It uses only what larkspur/node.hpp offers to any chain.
#pragma once

#include "larkspur/node.hpp"

namespace larkspur {

const NodeProgram& larkspur_node();

}  // namespace larkspur
