// The body of POST /v1/chain/blocks. A missing list is an empty one, and unknown members are ignored.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/node.hpp"
#include "node/http/http.hpp"

namespace larkspur {

struct PostedBlock {
  Block block;
  bool catching_up = false;  // the chain has newer blocks
  bool snapshot = false;     // it stands for all the blocks up to its height
};

// `accounts` is read only if the program names their fields.
tl::expected<PostedBlock, BadField> parse_block(const NodeProgram& program, std::string_view text);

}  // namespace larkspur
