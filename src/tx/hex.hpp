// For long answers, which are mostly hex.
#pragma once

#include "larkspur/tx_id.hpp"

namespace larkspur {

// As `to_hex`, with no string in between.
std::string& append_hex(ByteView bytes, std::string& out);
// As `from_hex`. False unless it fills `bytes` exactly.
bool read_hex(std::string_view hex, std::span<std::uint8_t> bytes);

}  // namespace larkspur
