#include "node/api/block_json.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

namespace larkspur {
namespace {

namespace json = boost::json;

// A fraction or an exponent makes it a double, which would round a large number.
std::optional<std::uint64_t> whole_number(const json::value* value) {
  if (value == nullptr) return std::nullopt;
  if (value->is_uint64()) return value->get_uint64();
  if (value->is_int64() && value->get_int64() >= 0) return static_cast<std::uint64_t>(value->get_int64());
  return std::nullopt;
}

std::optional<TxId> read_id(const json::value& value) {
  return value.is_string() ? TxId::parse(value.get_string()) : std::nullopt;
}

std::optional<AccountUpdate> read_account(const std::array<std::string, 2>& fields,
                                          const json::value& value) {
  const json::object* members = value.if_object();
  if (members == nullptr || !members->contains("key")) return std::nullopt;
  const auto key = read_id(members->at("key"));
  const auto first = whole_number(members->if_contains(fields[0]));
  const auto second = whole_number(members->if_contains(fields[1]));
  if (!key || !first || !second) return std::nullopt;
  return AccountUpdate{key->bytes, {*first, *second}};
}

template <typename Item>
std::optional<BadField> read_list(const json::object& block, std::string_view name, const auto& read,
                                  std::string_view form, std::vector<Item>& items) {
  const json::value* list = block.if_contains(name);
  if (list == nullptr) return std::nullopt;
  if (!list->is_array()) return BadField{std::string(name), "must be a list"};
  for (const json::value& value : list->get_array()) {
    const auto item = read(value);
    if (!item) return BadField{fmt::format("{}[{}]", name, items.size()), fmt::format("must be {}", form)};
    items.push_back(*item);
  }
  return std::nullopt;
}

}  // namespace

tl::expected<PostedBlock, BadField> parse_block(const NodeProgram& program, std::string_view text) {
  json::monotonic_resource memory;
  boost::system::error_code error;
  const json::value document = json::parse(text, error, &memory);
  if (error || !document.is_object()) return wrong_field("height", "must be a member of a JSON object");
  const json::object& members = document.get_object();

  PostedBlock posted;
  posted.block.height = whole_number(members.if_contains("height")).value_or(0);
  if (posted.block.height == 0 || posted.block.height > kMaxHeight)
    return wrong_field("height", "must be a whole number above 0 and below 2^62");
  for (const auto& [name, flag] :
       {std::pair("snapshot", &posted.snapshot), {"catching_up", &posted.catching_up}}) {
    const json::value* value = members.if_contains(name);
    if (value == nullptr) continue;
    if (!value->is_bool()) return wrong_field(name, "must be true or false");
    *flag = value->get_bool();
  }
  for (const auto& [name, hash] : {std::pair("hash", &posted.block.hash), {"parent", &posted.block.parent}}) {
    const json::value* value = members.if_contains(name);
    if (value == nullptr || value->is_null()) continue;
    const auto read = read_id(*value);
    if (!read) return wrong_field(name, "must be 64 hex digits");
    *hash = read->bytes;
  }
  if (auto problem = read_list(members, "confirmed", read_id, "64 hex digits", posted.block.confirmed))
    return tl::unexpected(std::move(*problem));
  if (!program.account_fields) return posted;
  const auto& fields = *program.account_fields;
  const std::string form =
      fmt::format("a `key` of 64 hex digits, with a `{}` and a `{}` that are whole numbers below 2^64",
                  fields[0], fields[1]);
  const auto read = [&](const json::value& value) { return read_account(fields, value); };
  if (auto problem = read_list(members, "accounts", read, form, posted.block.accounts))
    return tl::unexpected(std::move(*problem));
  return posted;
}

}  // namespace larkspur
