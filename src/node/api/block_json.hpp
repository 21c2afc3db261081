// The body of POST /v1/chain/blocks. A missing list is an empty one. An unknown member is refused, since a
// misspelt `catching_up` would have the node trust a stale ledger.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/node.hpp"
#include "node/http/http.hpp"

namespace larkspur {

struct PostedBlock {
  Block block;               // `partial` is the member `more`
  bool catching_up = false;  // the chain has newer blocks
};

// `accounts` must be empty unless the program names their fields.
tl::expected<PostedBlock, BadField> parse_block(const NodeProgram& program, std::string_view text);

}  // namespace larkspur
