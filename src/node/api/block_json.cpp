#include "node/api/block_json.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>

#include "node/http/request_json.hpp"

namespace larkspur {
namespace {

namespace json = boost::json;

// The end of the last `Minute`. A time in milliseconds lies beyond it.
constexpr std::uint64_t kLatestBlockTime = std::uint64_t{60} << 32;

// A fraction or an exponent makes it a double, which would round a large number.
std::optional<std::uint64_t> whole_member(const json::value* value) {
  if (value == nullptr) return std::nullopt;
  if (value->is_uint64()) return value->get_uint64();
  if (value->is_int64() && value->get_int64() >= 0) return static_cast<std::uint64_t>(value->get_int64());
  return std::nullopt;
}

std::optional<TxId> read_id(const json::value* value) {
  return value != nullptr && value->is_string() ? TxId::parse(value->get_string()) : std::nullopt;
}

// A member that is `null` counts as absent.
const json::value* optional_member(const json::object& members, std::string_view name) {
  const json::value* value = members.if_contains(name);
  return value != nullptr && !value->is_null() ? value : nullptr;
}

tl::expected<TxId, BadField> read_confirmed(const json::value& value) {
  const auto id = read_id(&value);
  if (!id) return wrong_field("", "must be 64 hex digits");
  return *id;
}

tl::expected<AccountUpdate, BadField> read_account(const std::vector<std::string_view>& names,
                                                   const json::value& value) {
  if (const json::object* members = value.if_object()) {
    if (const auto unknown = unknown_member(*members, names, ".")) return tl::unexpected(*unknown);
    const auto key = read_id(members->if_contains("key"));
    const auto first = whole_member(members->if_contains(names[1]));
    const auto second = whole_member(members->if_contains(names[2]));
    if (key && first && second) return AccountUpdate{key->bytes, {*first, *second}};
  }
  return wrong_field(
      "", fmt::format(
              "must be a `key` of 64 hex digits, with a `{}` and a `{}` that are whole numbers below 2^64",
              names[1], names[2]));
}

// What `read` finds wrong is named from the item on.
template <typename Item>
std::optional<BadField> read_list(const json::object& block, std::string_view name, const auto& read,
                                  std::vector<Item>& items) {
  const json::value* list = block.if_contains(name);
  if (list == nullptr) return std::nullopt;
  if (!list->is_array()) return BadField{std::string(name), "must be a list"};
  items.reserve(list->get_array().size());
  for (const json::value& value : list->get_array()) {
    const auto item = read(value);
    if (!item)
      return BadField{fmt::format("{}[{}]{}", name, items.size(), item.error().field),
                      item.error().complaint};
    items.push_back(*item);
  }
  return std::nullopt;
}

std::optional<BadField> read_accounts(const NodeProgram& program, const json::object& members, Block& block) {
  if (program.account_fields) {
    const auto& [first, second] = *program.account_fields;
    const std::vector<std::string_view> names{"key", first, second};
    const auto read = [&](const json::value& value) { return read_account(names, value); };
    return read_list(members, "accounts", read, block.accounts);
  }
  const json::value* list = members.if_contains("accounts");
  if (list == nullptr || *list == json::array()) return std::nullopt;
  return BadField{"accounts", "must be empty, since this node keeps none"};
}

// All but the lists.
std::optional<BadField> read_head(const json::object& members, PostedBlock& posted) {
  Block& block = posted.block;
  block.height = whole_member(members.if_contains("height")).value_or(0);
  if (block.height == 0 || block.height > kMaxHeight)
    return BadField{"height", "must be a whole number above 0 and below 2^62"};
  bool snapshot = false;
  for (const auto& [name, flag] :
       {std::pair("snapshot", &snapshot), {"more", &block.partial}, {"catching_up", &posted.catching_up}}) {
    const json::value* value = members.if_contains(name);
    if (value == nullptr) continue;
    if (!value->is_bool()) return BadField{name, "must be true or false"};
    *flag = value->get_bool();
  }
  for (const auto& [name, hash] : {std::pair("hash", &block.hash), {"parent", &block.parent}}) {
    const json::value* value = optional_member(members, name);
    if (value == nullptr) continue;
    const auto read = read_id(value);
    if (!read) return BadField{name, "must be 64 hex digits"};
    *hash = read->bytes;
  }
  if (const json::value* time = optional_member(members, "time")) {
    const auto seconds = whole_member(time);
    if (!seconds || *seconds >= kLatestBlockTime)
      return BadField{"time", "must be a whole number of seconds since the epoch"};
    block.time = std::chrono::sys_seconds(std::chrono::seconds(*seconds));
  }
  const json::value* since = optional_member(members, "since");
  if (!snapshot && (since != nullptr || block.partial))
    return BadField{since != nullptr ? "since" : "more", "is only for a snapshot"};
  block.since = whole_member(since);
  if (snapshot && (!block.since || *block.since > block.height)) {
    return BadField{"since",
                    "must be a whole number up to `height`. The snapshot lists every id that was confirmed "
                    "above it"};
  }
  const json::value* part = optional_member(members, "part");
  block.part = whole_member(part).value_or(0);
  if (part != nullptr && (!snapshot || block.part == 0))
    return BadField{"part", "is only for a snapshot, and counts from 1"};
  return std::nullopt;
}

}  // namespace

tl::expected<PostedBlock, BadField> parse_block(const NodeProgram& program, std::string_view text) {
  json::monotonic_resource memory;
  const auto document = parse_object(text, "height", &memory);
  if (!document) return tl::unexpected(document.error());
  const json::object& members = *document;

  PostedBlock posted;
  auto problem = unknown_member(members, {"height", "hash", "parent", "time", "catching_up", "snapshot",
                                          "since", "more", "part", "confirmed", "accounts"});
  if (!problem) problem = read_head(members, posted);
  if (!problem) problem = read_list(members, "confirmed", read_confirmed, posted.block.confirmed);
  if (!problem) problem = read_accounts(program, members, posted.block);
  if (problem) return tl::unexpected(std::move(*problem));
  return posted;
}

}  // namespace larkspur
