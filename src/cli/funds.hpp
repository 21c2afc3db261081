// What `wallet status` says of a wallet's money.
#pragma once

#include "cli/api_client.hpp"

namespace larkspur {

// Each line follows a line break. `account` is as `/v1/accounts` has it.
std::string funds_lines(const boost::json::value& account);
// What the pool's open payments from others would bring this key. One that has a rival counts only if all
// its rivals pay the key too, as a bump does, and then the least of them does.
tl::expected<std::uint64_t, ApiError> incoming_money(const ApiClient& node, const PublicKey& key);

}  // namespace larkspur
