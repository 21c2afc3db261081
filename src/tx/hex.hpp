// For long answers, which are mostly hex.
#pragma once

#include "larkspur/tx_id.hpp"

namespace larkspur {

// As `to_hex`, with no string in between.
std::string& append_hex(ByteView bytes, std::string& out);

}  // namespace larkspur
