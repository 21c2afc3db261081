#include "node/api/watches.hpp"

#include <fmt/format.h>

#include "node/http/request_json.hpp"
#include "store/events/shop_events.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kLongestWatchName = 64;

bool may_be_in_watch_name(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '-' || letter == '_' ||
         letter == '.';
}

// Sorted.
tl::expected<std::vector<Recipient>, BadField> listed_keys(const boost::json::object& members,
                                                           const std::string& name) {
  std::vector<Recipient> keys;
  const boost::json::value* list = members.if_contains(name);
  if (list == nullptr) return keys;
  if (!list->is_array()) return wrong_field(name, "must be a list");
  for (const boost::json::value& item : list->get_array()) {
    const auto key = item.is_string() ? TxId::parse(item.get_string()) : std::nullopt;
    if (!key) return wrong_field(fmt::format("{}[{}]", name, keys.size()), "must be 64 hex digits");
    keys.push_back(key->bytes);
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

tl::expected<std::string, BadField> Watches::name_in(std::string_view path) {
  path.remove_prefix(kPath.size());
  const std::string_view name = split_off(path, '/');
  if (name.empty() || name.size() > kLongestWatchName || name.starts_with('.') ||
      !std::ranges::all_of(name, may_be_in_watch_name)) {
    return wrong_field(
        "name", fmt::format("must be 1 to {} ASCII letters, digits, dots, dashes or underscores, and not "
                            "begin with a dot",
                            kLongestWatchName));
  }
  return std::string(name);
}

HttpResponse Watches::no_such_watch() {
  return HttpResponse::problem(404, "not-found", "This node has no such watch. Adding keys begins one.");
}

PreparedRequest Watches::prepare_change(const HttpRequest& request) {
  const auto refuse = [](const BadField& field) { return tl::unexpected(field.response()); };
  auto name = name_in(request.path);
  if (!name) return refuse(name.error());
  const auto members = parse_object(request.body, "add");
  if (!members) return refuse(members.error());
  if (const auto unknown = unknown_member(*members, {"add", "remove", "fresh"})) return refuse(*unknown);
  const boost::json::value* fresh = members->if_contains("fresh");
  if (fresh != nullptr && !fresh->is_bool()) return refuse({"fresh", "must be true or false"});
  auto add = listed_keys(*members, "add");
  if (!add) return refuse(add.error());
  auto remove = listed_keys(*members, "remove");
  if (!remove) return refuse(remove.error());
  if (add->size() + remove->size() > kMostKeys) {
    return tl::unexpected(HttpResponse::problem(
        413, "too-large", fmt::format("`add` and `remove` may list at most {} keys together.", kMostKeys),
        {{"field", add->empty() ? "remove" : "add"}}));
  }
  if (std::ranges::any_of(*remove,
                          [&](const Recipient& key) { return std::ranges::binary_search(*add, key); }))
    return refuse({"remove", "must have no key that `add` has"});
  add->erase(std::ranges::unique(*add).begin(), add->end());
  return [this, name = std::move(*name), add = std::move(*add), remove = std::move(*remove),
          fresh = fresh != nullptr && fresh->get_bool()](const HttpRequest&, HttpReply reply) {
    store_.events().change_watch(name, add, remove, fresh);
    reply_once_synced({.status = 204}, std::move(reply));
  };
}

PreparedRequest Watches::prepare_end(const HttpRequest& request) {
  auto name = name_in(request.path);
  if (!name) return tl::unexpected(name.error().response());
  // Its sender may have meant to remove only some keys.
  if (!request.body.empty())
    return tl::unexpected(HttpResponse::bad_field("body", "has no meaning here, where the whole watch ends"));
  return [this, name = std::move(*name)](const HttpRequest&, HttpReply reply) {
    reply_once_synced(store_.events().end_watch(name) ? HttpResponse{.status = 204} : no_such_watch(),
                      std::move(reply));
  };
}

void Watches::reply_once_synced(HttpResponse response, HttpReply reply) {
  waiting_.push_back({store_.events().queued(), std::move(response), std::move(reply)});
  store_.wake();
}

void Watches::store_changed() {
  const store::ShopEvents& events = store_.events();
  for (; !waiting_.empty() && (events.has_done(waiting_.front().tasks) || events.has_failed());
       waiting_.pop_front()) {
    Waiting& first = waiting_.front();
    first.reply(events.has_done(first.tasks) ? std::move(first.response)
                                             : HttpResponse::problem(503, "disk-failed", "The disk failed."));
  }
}

}  // namespace larkspur
