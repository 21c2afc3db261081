#include "node/api/body_lists.hpp"

#include <fmt/format.h>

#include <boost/json/monotonic_resource.hpp>

#include "node/http/request_json.hpp"
#include "relay/containers/prefetch.hpp"
#include "tx/hex.hpp"

namespace larkspur {
namespace {

// If all are as large as they may be. Each reading opens most of the log's files again.
constexpr std::size_t kMostBytesReadAtOnce = 2 << 20;
// The node's allocator would map fresh pages for each larger one.
constexpr std::size_t kFullListPiece = 320 << 10;

tl::expected<std::vector<TxId>, HttpResponse> parse_lookup(std::string_view body) {
  boost::json::monotonic_resource memory;
  auto list = parse_list(body, "ids", BodyLists::kMostIds, &memory);
  if (!list) return tl::unexpected(std::move(list.error()));
  std::vector<TxId> ids;
  for (const boost::json::value& item : *list) {
    const auto id = item.is_string() ? TxId::parse(item.get_string()) : std::nullopt;
    if (!id)
      return tl::unexpected(
          HttpResponse::bad_field(fmt::format("ids[{}]", ids.size()), "must be 64 hex digits"));
    ids.push_back(*id);
  }
  return ids;
}

}  // namespace

// A JSON list with an item for each of some bodies, between a start and an end.
class BodyLists::List : public BodySource {
 public:
  Next produce(std::string& out) final {
    out.reserve(std::min(kFullListPiece, 4 * largest() * count_) + 4 * largest());
    out += std::exchange(start_, {});
    if (next_ == first_read_ + items_.size()) read_more();
    for (; next_ < std::min(count_, first_read_ + items_.size()) && out.size() < kFullListPiece; ++next_) {
      const auto [start, size] = items_[next_ - first_read_];
      if (size > 0) out.append(std::exchange(comma_, ",")).append(texts_, start, size);
      if (size == 0 && !goes_on_without(next_)) count_ = 0;
    }
    if (next_ < count_) return Next::kMore;
    end(out += ']');
    out += "}\n";
    return Next::kDone;
  }

 protected:
  // Entries, each with the index of its item.
  using Wanted = std::vector<std::pair<Position, std::size_t>>;

  List(BodyLists lists, std::string start, std::size_t count)
      : lists_(std::move(lists)), start_(std::move(start)), count_(count) {}

  virtual Wanted locate(std::size_t from, std::size_t to) const = 0;
  // Nothing, if it is not the right body.
  virtual void write(std::size_t index, const RawTx& body, std::string& out) const = 0;
  virtual bool goes_on_without(std::size_t index) = 0;
  // Appends any further members.
  virtual void end(std::string& /*out*/) const {}

  const Pool& pool() const { return lists_.pool_; }
  const Chain& chain() const { return lists_.chain_; }

 private:
  std::size_t largest() const { return chain().traits().max_size; }
  // Each is written while it is in the cache. Thousands that were held at once would lie all over the heap.
  void read_more() {
    first_read_ = next_;
    texts_.clear();
    items_.assign(std::min(count_ - next_, kMostBytesReadAtOnce / std::max<std::size_t>(largest(), 1024)),
                  {});
    Wanted wanted = locate(next_, next_ + items_.size());
    std::ranges::sort(wanted);
    for (const auto& [position, index] : wanted) pool().prefetch(position);
    for (const auto& [position, index] : wanted) {
      const std::size_t start = texts_.size();
      if (const auto body = pool().body(position)) write(index, *body, texts_);
      items_[index - first_read_] = {start, texts_.size() - start};
    }
  }

  BodyLists lists_;  // with its ticket
  std::string start_;
  std::size_t count_;
  std::size_t next_ = 0;
  std::size_t first_read_ = 0;
  std::vector<std::pair<std::size_t, std::size_t>> items_;  // from that index on, as parts of `texts_`
  std::string texts_;
  std::string_view comma_;
};

class BodyLists::Entries final : public List {
 public:
  Entries(const BodyLists& lists, std::vector<Position> positions, std::uint64_t height,
          const FeedQuery& shown)
      : List(lists, fmt::format(R"({{"height":{},"entries":[)", height), positions.size()),
        positions_(std::move(positions)),
        shown_(shown) {}

 private:
  Wanted locate(std::size_t from, std::size_t to) const override {
    Wanted wanted;
    for (; from < to; ++from) wanted.emplace_back(positions_[from], from);
    return wanted;
  }
  bool goes_on_without(std::size_t /*index*/) override { return false; }
  void write(std::size_t /*index*/, const RawTx& body, std::string& out) const override {
    append_hex(body.id().bytes, out.append(R"({"id":")")) += '"';
    if (shown_.terms) append_terms(chain(), body, out);
    if (shown_.hex) JsonFields(out).hex("hex", body.bytes());
    out += '}';
  }

  std::vector<Position> positions_;
  FeedQuery shown_;
};

class BodyLists::Lookup final : public List {
 public:
  Lookup(const BodyLists& lists, std::vector<TxId> ids)
      : List(lists, R"({"found":[)", ids.size()), ids_(std::move(ids)) {}

 private:
  // `Pool::find` would read each body to be sure, and in no useful order.
  Wanted locate(std::size_t from, std::size_t to) const override {
    Wanted wanted;
    for (; from < to; ++from) {
      pool().prefetch(some_way_after(ids_[from], ids_));
      for (const Position position : pool().find_all(ids_[from].short_id())) {
        if (entry_at(pool(), position).id == ids_[from].fingerprint()) wanted.emplace_back(position, from);
      }
    }
    return wanted;
  }
  void write(std::size_t index, const RawTx& body, std::string& out) const override {
    if (body.id() == ids_[index]) append_hex(body.bytes(), out += '"') += '"';
  }
  bool goes_on_without(std::size_t index) override {
    missing_.push_back(ids_[index]);
    return true;
  }
  void end(std::string& out) const override { append_ids("missing", missing_, out); }

  std::vector<TxId> ids_;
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
