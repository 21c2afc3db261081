// The body of POST /v1/chain/blocks. A missing list is an empty one, and unknown members are ignored.
#pragma once

#include <tl/expected.hpp>
#include "larkspur/ledger.hpp"

namespace larkspur {

struct PostedBlock {
  Block block;
  bool snapshot = false;  // it stands for all the blocks up to its height
};

// The error is a sentence for the chain's operator.
tl::expected<PostedBlock, std::string> parse_block(std::string_view text);

}  // namespace larkspur
