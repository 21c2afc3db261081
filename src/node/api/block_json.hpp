// The body of POST /v1/chain/blocks. A missing list is an empty one, and unknown members are ignored.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/node.hpp"

namespace larkspur {

struct PostedBlock {
  Block block;
  bool catching_up = false;  // the chain has newer blocks
  bool snapshot = false;     // it stands for all the blocks up to its height
};

// The error is a sentence for the chain's operator. `accounts` is read only if the program names their
// fields.
tl::expected<PostedBlock, std::string> parse_block(const NodeProgram& program, std::string_view text);

}  // namespace larkspur
