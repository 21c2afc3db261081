#include "node/api/body_lists.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <deque>

#include "link/worker_pool.hpp"
#include "node/http/request_json.hpp"
#include "relay/containers/prefetch.hpp"
#include "tx/hex.hpp"

namespace larkspur {
namespace {

// If all are as large as they may be. Each part opens most of the log's files again.
constexpr std::size_t kMostBytesInAPart = 1 << 20;
constexpr std::size_t kPartsAhead = 4;
constexpr std::size_t kMostReadInPlace = 128;  // on the event loop, in half a millisecond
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

void append_block_entry(const Chain& chain, const FeedQuery& shown, const RawTx& body, std::string& out) {
  append_hex(body.id().bytes, out.append(R"({"id":")")) += '"';
  if (shown.terms) append_terms(chain, body, out);
  if (shown.hex) JsonFields(out).hex("hex", body.bytes());
  out += '}';
}

// A JSON list with an item for each of some bodies, between a start and an end.
class BodyLists::List : public BodySource {
 public:
  Next produce(std::string& out) final {
    while (parts_.size() < kPartsAhead && begun_ < count_) begin_part();
    if (next_ < count_ && !parts_.front()->done) return Next::kLater;
    out.reserve(std::min(kFullListPiece, 4 * largest() * count_) + 4 * largest());
    out += std::exchange(start_, {});
    while (next_ < count_ && out.size() < kFullListPiece && !parts_.empty() && parts_.front()->done)
      add_next(out);
    if (next_ < count_) return Next::kMore;
    end(out += ']');
    out += "}\n";
    return Next::kDone;
  }

 protected:
  // Any thread may call it, even once the list is gone. It writes nothing if that is not the right body.
  using Write = std::function<void(std::size_t item, const RawTx& body, std::string& out)>;

  List(BodyLists& lists, std::string start, std::size_t count, Write write)
      : lists_(lists), start_(std::move(start)), count_(count), write_(std::move(write)) {}

  virtual std::optional<Position> locate(std::size_t item) const = 0;
  virtual bool goes_on_without(std::size_t item) = 0;
  // Appends any further members.
  virtual void end(std::string& /*out*/) const {}

  const Store& store() const { return lists_.store_; }
  const Pool& pool() const { return lists_.store_.pool(); }

 private:
  // A run of items. It is another thread's until it is done.
  struct Part {
    std::size_t first = 0;
    std::vector<std::pair<std::size_t, std::size_t>> spans;  // of `texts`, for each item
    std::string texts;
    std::exception_ptr thrown;
    std::atomic<bool> done = false;

    void add(const Write& write, std::size_t item, const RawTx& body) {
      const std::size_t start = texts.size();
      write(item, body, texts);
      spans[item - first] = {start, texts.size() - start};
    }
  };

  std::size_t largest() const { return std::max<std::size_t>(lists_.store_.chain().traits().max_size, 1024); }

  void begin_part() {
    const auto part = parts_.emplace_back(std::make_shared<Part>());
    part->first = begun_;
    part->spans.resize(std::min(count_ - begun_, kMostBytesInAPart / largest()));
    part->texts = std::exchange(spare_, {});
    std::vector<std::size_t> items;
    std::vector<Position> positions;
    for (; begun_ < part->first + part->spans.size(); ++begun_) {
      const auto position = locate(begun_);
      if (!position) continue;
      items.push_back(begun_);
      positions.push_back(*position);
    }
    auto job = [part, write = write_, items = std::move(items),
                bodies = lists_.store_.detach(positions)]() mutable {
      try {
        part->texts.clear();
        bodies.read([&](std::size_t index, const RawTx& body) { part->add(write, items[index], body); });
      } catch (...) {
        part->thrown = std::current_exception();
      }
      part->done = true;
    };
    positions.size() <= kMostReadInPlace ? job() : lists_.run_aside(std::move(job));
  }

  void add_next(std::string& out) {
    Part& part = *parts_.front();
    if (part.thrown) std::rethrow_exception(part.thrown);
    const auto& [start, size] = part.spans[next_ - part.first];
    if (const auto position = size == 0 ? locate(next_) : std::nullopt) {
      if (const auto body = pool().body(*position)) part.add(write_, next_, *body);
    }
    if (size > 0) out.append(std::exchange(comma_, ",")).append(part.texts, start, size);
    if (size == 0 && !goes_on_without(next_)) count_ = 0;
    if (++next_ < part.first + part.spans.size()) return;
    spare_ = std::move(part.texts);
    parts_.pop_front();
  }

  BodyLists& lists_;
  std::shared_ptr<void> ticket_ = lists_.ticket_;
  std::string start_;
  std::size_t count_;
  Write write_;
  std::size_t begun_ = 0;
  std::size_t next_ = 0;
  std::deque<std::shared_ptr<Part>> parts_;
  std::string spare_;  // memory whose pages are there already
  std::string_view comma_;
};

class BodyLists::Entries final : public List {
 public:
  Entries(BodyLists& lists, std::vector<Position> positions, std::uint64_t height, const FeedQuery& shown)
      : List(lists, fmt::format(R"({{"height":{},"entries":[)", height), positions.size(),
             std::bind_front(write, std::cref(lists.store_.chain()), shown)),
        positions_(std::move(positions)) {}

 private:
  static void write(const Chain& chain, const FeedQuery& shown, std::size_t /*item*/, const RawTx& body,
                    std::string& out) {
    append_block_entry(chain, shown, body, out);
  }
  std::optional<Position> locate(std::size_t item) const override { return positions_[item]; }
  bool goes_on_without(std::size_t /*item*/) override { return false; }

  std::vector<Position> positions_;
};

class BodyLists::Lookup final : public List {
 public:
  using Ids = std::shared_ptr<const std::vector<TxId>>;

  Lookup(BodyLists& lists, const Ids& ids)
      : List(lists, R"({"found":[)", ids->size(), std::bind_front(write, ids)), ids_(ids) {}

 private:
  static void write(const Ids& ids, std::size_t item, const RawTx& body, std::string& out) {
    if (body.id() == (*ids)[item]) append_hex(body.bytes(), out += '"') += '"';
  }
  // `Pool::find` would read the body to be sure.
  std::optional<Position> locate(std::size_t item) const override {
    const TxId& id = (*ids_)[item];
    pool().prefetch(some_way_after(id, *ids_));
    for (const Position position : pool().find_all(id.short_id())) {
      if (entry_at(pool(), position).id == id.fingerprint()) return position;
    }
    return std::nullopt;
  }
  bool goes_on_without(std::size_t item) override {
    missing_.push_back((*ids_)[item]);
    return true;
  }
  void end(std::string& out) const override { append_ids("missing", missing_, out); }

  Ids ids_;
  std::vector<TxId> missing_;
};

void BodyLists::run_aside(std::function<void()> job) {
  static const auto kThreads = std::clamp<std::size_t>(WorkerPool::usual_threads(), 1, kPartsAhead);
  threads_.run(kThreads, [this, job = std::move(job)] {
    job();
    boost::asio::post(io_, wake_readers_);
  });
}

PreparedRequest BodyLists::prepare_lookup(const HttpRequest& request) {
  auto ids = parse_lookup(request.take_body());
  if (!ids) return tl::unexpected(std::move(ids.error()));
  return [this, ids = std::make_shared<const std::vector<TxId>>(std::move(*ids))](const HttpRequest&,
                                                                                  const HttpReply& reply) {
    if (auto refused = refusal()) return reply(std::move(*refused));
    reply({.content_type = "application/json", .source = std::make_unique<Lookup>(*this, ids)});
  };
}

std::optional<HttpResponse> BodyLists::refusal() const {
  if (ticket_.use_count() <= kMostAtOnce) return std::nullopt;
  return HttpResponse::problem(503, "too-many-readers", "Too many long answers are under way at this node.");
}

HttpResponse BodyLists::entries(std::vector<Position> positions, std::uint64_t height,
                                const FeedQuery& shown) {
  return {.content_type = "application/json",
          .source = std::make_unique<Entries>(*this, std::move(positions), height, shown)};
}

}  // namespace larkspur
