#include "node/api/body_lists.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>

#include "node/http/request_json.hpp"

namespace larkspur {
namespace {

// Of transactions in one piece, if all are as large as they may be.
constexpr std::size_t kMostBytesListedAtOnce = 1 << 20;

tl::expected<std::vector<TxId>, HttpResponse> parse_lookup(std::string_view body) {
  boost::json::monotonic_resource memory;
  const auto members = parse_object(body, "ids", &memory);
  if (!members) return tl::unexpected(members.error().response());
  if (const auto unknown = unknown_member(*members, {"ids"})) return tl::unexpected(unknown->response());
  const boost::json::value* list = members->if_contains("ids");
  if (list == nullptr || !list->is_array())
    return tl::unexpected(HttpResponse::bad_field("ids", "must be a list"));
  if (list->get_array().size() > BodyLists::kMostIds) {
    return tl::unexpected(HttpResponse::problem(
        413, "too-large", fmt::format("`ids` may list at most {}.", BodyLists::kMostIds),
        {{"field", "ids"}}));
  }
  std::vector<TxId> ids;
  for (const boost::json::value& item : list->get_array()) {
    const auto id = item.is_string() ? TxId::parse(item.get_string()) : std::nullopt;
    if (!id)
      return tl::unexpected(
          HttpResponse::bad_field(fmt::format("ids[{}]", ids.size()), "must be 64 hex digits"));
    ids.push_back(*id);
  }
  return ids;
}

}  // namespace

class BodyLists::List : public BodySource {
 protected:
  // An entry, and its index in the piece.
  using Wanted = std::vector<std::pair<Position, std::size_t>>;

  explicit List(BodyLists lists) : lists_(std::move(lists)) {}

  const Pool& pool() const { return lists_.pool_; }
  const Chain& chain() const { return lists_.chain_; }
  // Takes the items of the next piece off the front.
  template <typename Item>
  std::span<const Item> next_piece(std::span<const Item>& rest) const {
    const std::size_t count = std::min(rest.size(), kMostBytesListedAtOnce / chain().traits().max_size);
    return std::exchange(rest, rest.subspan(count)).first(count);
  }
  // By index, the bodies that `is_right` accepts.
  std::vector<std::optional<RawTx>> read(std::size_t count, Wanted wanted, const auto& is_right) const {
    std::vector<std::optional<RawTx>> bodies(count);
    std::ranges::sort(wanted);
    for (const auto& [position, index] : wanted) pool().prefetch(position);
    for (const auto& [position, index] : wanted) {
      auto body = entry_at(pool(), position).present ? pool().body(position) : std::nullopt;
      if (body && is_right(index, *body)) bodies[index] = std::move(body);
    }
    return bodies;
  }
  std::string_view comma() { return std::exchange(comma_, ","); }

 private:
  BodyLists lists_;  // with its ticket
  std::string_view comma_;
};

class BodyLists::Entries final : public List {
 public:
  Entries(const BodyLists& lists, std::vector<Position> positions, std::uint64_t height,
          const FeedQuery& shown)
      : List(lists), positions_(std::move(positions)), height_(height), shown_(shown) {}

  Next produce(std::string& out) override {
    if (rest_.size() == positions_.size()) out += fmt::format(R"({{"height":{},"entries":[)", height_);
    Wanted wanted;
    const std::span piece = next_piece(rest_);
    for (const Position position : piece) wanted.emplace_back(position, wanted.size());
    for (const auto& raw : read(piece.size(), std::move(wanted), [](auto, const auto&) { return true; })) {
      if (!raw) {
        rest_ = {};
        break;
      }
      out.append(comma()).append(R"({"id":")").append(raw->id().hex()) += '"';
      if (shown_.terms) append_terms(chain(), *raw, out);
      if (shown_.hex) JsonFields(out).hex("hex", raw->bytes());
      out += '}';
    }
    if (!rest_.empty()) return Next::kMore;
    out += "]}\n";
    return Next::kDone;
  }

 private:
  std::vector<Position> positions_;
  std::span<const Position> rest_ = positions_;
  std::uint64_t height_;
  FeedQuery shown_;
};

class BodyLists::Lookup final : public List {
 public:
  Lookup(const BodyLists& lists, std::vector<TxId> ids) : List(lists), ids_(std::move(ids)) {}

  Next produce(std::string& out) override {
    if (rest_.size() == ids_.size()) out += R"({"found":[)";
    const std::span piece = next_piece(rest_);
    const auto bodies = read(piece.size(), likely_entries(piece),
                             [&](std::size_t index, const RawTx& raw) { return raw.id() == piece[index]; });
    for (std::size_t index = 0; index < piece.size(); ++index) {
      if (const auto& raw = bodies[index]) {
        out.append(comma()).append("\"").append(to_hex(raw->bytes())) += '"';
      } else {
        missing_.push_back(piece[index]);
      }
    }
    if (!rest_.empty()) return Next::kMore;
    out += ']';
    append_ids("missing", missing_, out);
    out += "}\n";
    return Next::kDone;
  }

 private:
  // `Pool::find` would read each body to be sure, and in no useful order.
  Wanted likely_entries(std::span<const TxId> ids) const {
    Wanted wanted;
    for (const TxId& id : ids) pool().prefetch(id);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      for (const Position position : pool().find_all(ids[index].short_id())) {
        if (entry_at(pool(), position).id == ids[index].fingerprint()) wanted.emplace_back(position, index);
      }
    }
    return wanted;
  }

  std::vector<TxId> ids_;
  std::span<const TxId> rest_ = ids_;
  std::vector<TxId> missing_;
};

PreparedRequest BodyLists::prepare_lookup(const HttpRequest& request) {
  auto ids = parse_lookup(request.take_body());
  if (!ids) return tl::unexpected(std::move(ids.error()));
  return [this, ids = std::move(*ids)](const HttpRequest&, const HttpReply& reply) mutable {
    if (auto refused = refusal()) return reply(std::move(*refused));
    reply({.content_type = "application/json", .source = std::make_unique<Lookup>(*this, std::move(ids))});
  };
}

std::optional<HttpResponse> BodyLists::refusal() const {
  if (ticket_.use_count() <= kMostAtOnce) return std::nullopt;
  return HttpResponse::problem(503, "too-many-readers", "Too many long answers are under way at this node.");
}

HttpResponse BodyLists::entries(std::vector<Position> positions, std::uint64_t height,
                                const FeedQuery& shown) const {
  return {.content_type = "application/json",
          .source = std::make_unique<Entries>(*this, std::move(positions), height, shown)};
}

}  // namespace larkspur
