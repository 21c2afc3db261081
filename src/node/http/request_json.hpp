// The JSON of a request. Nothing in it may be passed over in silence: a misspelt or repeated member would
// otherwise leave its sender believing that it had been heard.
#pragma once

#include "node/http/http.hpp"

namespace larkspur {

// Reads long lists while they are parsed, so that the document need not hold them.
class LongLists {
 public:
  using ItemReader = std::function<void(const boost::json::value&)>;

  virtual ~LongLists() = default;
  // A member's value is a list. Given a reader, the document has a list of one number in its place: how many
  // lists had a reader before it.
  virtual ItemReader begin(std::string_view member) = 0;
};

// Refuses what is not a JSON object, and a member that any object in it has twice. The first refusal names
// `foremost`, a member that the request needs.
tl::expected<boost::json::object, BadField> parse_object(std::string_view text, std::string_view foremost,
                                                         boost::json::storage_ptr memory = {},
                                                         LongLists* lists = nullptr);

// The first member that is none of these. `where` goes before its name, as in "accounts[2].".
std::optional<BadField> unknown_member(const boost::json::object& object,
                                       const std::vector<std::string_view>& known,
                                       std::string_view where = {});

// An object whose one member is a list of at most so many items.
tl::expected<boost::json::array, HttpResponse> parse_list(std::string_view text, std::string_view name,
                                                          std::size_t most, boost::json::storage_ptr memory);

}  // namespace larkspur
