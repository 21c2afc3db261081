// The JSON of a request. Nothing in it may be passed over in silence: a misspelt or repeated member would
// otherwise leave its sender believing that it had been heard.
#pragma once

#include "node/http/http.hpp"

namespace larkspur {

// Refuses what is not a JSON object, and a member that any object in it has twice. The first refusal names
// `foremost`, a member that the request needs.
tl::expected<boost::json::object, BadField> parse_object(std::string_view text, std::string_view foremost,
                                                         boost::json::storage_ptr memory = {});

// The first member that is none of these. `where` goes before its name, as in "accounts[2].".
std::optional<BadField> unknown_member(const boost::json::object& object,
                                       const std::vector<std::string_view>& known,
                                       std::string_view where = {});

// An object whose one member is a list of at most so many items.
tl::expected<boost::json::array, HttpResponse> parse_list(std::string_view text, std::string_view name,
                                                          std::size_t most, boost::json::storage_ptr memory);

}  // namespace larkspur
