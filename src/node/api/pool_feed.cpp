#include "node/api/pool_feed.hpp"

#include <fmt/compile.h>

#include "link/clock.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kLargestPage = 10'000;
constexpr std::size_t kEntriesPerStep = 64;
// A reader gets one piece for each turn of the event loop, and a busy node's turns are long. With a single
// step in a piece, a live stream fell behind the pool.
constexpr std::size_t kStepsPerPiece = 16;
constexpr std::size_t kFullPiece = 128 << 10;
// Keeps proxies from closing a quiet stream, and finds out readers that have gone.
constexpr Duration kHeartbeat = std::chrono::seconds(10);

struct FeedQuery {
  PageQuery page;
  bool hex = true;
  bool live = false;
};

template <typename Number>
bool parse_number(std::optional<std::string_view> text, Number& number) {
  if (!text) return true;
  const auto parsed = parse_decimal<Number>(*text);
  if (parsed) number = *parsed;
  return parsed.has_value();
}

bool parse_flag(std::optional<std::string_view> text, bool& flag) {
  if (text) flag = text == "true";
  return !text || flag || text == "false";
}

tl::expected<FeedQuery, const char*> parse_query(const HttpRequest& request) {
  FeedQuery query{.live = accepts(request.accept, "text/event-stream")};
  if (!parse_number(request.parameter("after"), query.page.after)) {
    return tl::make_unexpected("`after` must be a whole number.");
  }
  if (query.live && !request.last_event_id.empty() &&
      !parse_number(request.last_event_id, query.page.after)) {
    return tl::make_unexpected("Last-Event-ID must be a whole number.");
  }
  if (!parse_number(request.parameter("limit"), query.page.limit) || query.page.limit == 0) {
    return tl::make_unexpected("`limit` must be a whole number above 0.");
  }
  query.page.limit = query.live ? SIZE_MAX : std::min(query.page.limit, kLargestPage);
  if (const auto payee = request.parameter("payee")) {
    const auto bytes = from_hex(*payee);
    if (!bytes || bytes->size() != sizeof(PublicKey))
      return tl::make_unexpected("`payee` must be 64 hex digits.");
    query.page.filter.payee = load<PublicKey>(*bytes, 0);
  }
  if (!parse_flag(request.parameter("hex"), query.hex))
    return tl::make_unexpected("`hex` must be true or false.");
  if (!parse_flag(request.parameter("settled"), query.page.filter.settled)) {
    return tl::make_unexpected("`settled` must be true or false.");
  }
  return query;
}

}  // namespace

std::string_view state_name(Fate fate) {
  if (!is_settled(fate)) return "seen";
  return fate == Fate::kConfirmed ? "confirmed" : "replaced";
}

class PoolFeed::Reader final : public BodySource {
 public:
  Reader(PoolFeed& feed, const FeedQuery& query) : feed_(feed), query_(query) {
    ++feed_.readers_;
    if (query_.live && ++feed_.streams_ == 1) feed_.store_.set_pool_watched(true);
  }
  ~Reader() override {
    --feed_.readers_;
    if (query_.live && --feed_.streams_ == 0) feed_.store_.set_pool_watched(false);
  }

  Next produce(std::string& out) override {
    out += std::exchange(held_, {});
    Next next = Next::kMore;
    for (std::size_t steps = 0; next == Next::kMore && steps < kStepsPerPiece && out.size() < kFullPiece;
         ++steps) {
      next = step(out);
    }
    // Half a page is of no use to its reader, and would cost both ends a wake-up.
    if (next == Next::kLater && !query_.live) held_.swap(out);
    return next;
  }

 private:
  Next step(std::string& out) {
    PageQuery& rest = query_.page;
    const Page page = feed_.store_.page({rest.after, std::min(rest.limit, kEntriesPerStep), rest.filter});
    rest.after = page.resume_after;
    rest.limit -= page.entries.size();
    return query_.live ? add_events(page, out) : add_to_page(page, out);
  }

  // Numbers and hex need no escaping.
  void add_entry(const PageEntry& entry, std::string& out) const {
    out += fmt::format(FMT_COMPILE(R"({{"seq":{},"id":"{}","at_ms":{})"), entry.seq, entry.raw.id().hex(),
                       entry.at_ms);
    if (query_.page.filter.settled) out.append(R"(,"state":")").append(state_name(entry.fate)) += '"';
    for (const TxId& other : entry.conflicts) {
      out += fmt::format(R"({}"{}")", &other == &entry.conflicts.front() ? R"(,"conflicts":[)" : ",",
                         other.hex());
    }
    if (!entry.conflicts.empty()) out += ']';
    if (query_.hex) out += fmt::format(R"(,"hex":"{}")", to_hex(entry.raw.bytes()));
    out += '}';
  }

  Next add_to_page(const Page& page, std::string& out) {
    if (!std::exchange(opened_, true)) out += R"({"entries":[)";
    for (const PageEntry& entry : page.entries) {
      if (std::exchange(needs_comma_, true)) out += ',';
      add_entry(entry, out);
    }
    if (page.more && query_.page.limit > 0) return Next::kMore;
    if (query_.page.limit > 0 && page.stale && page.resume_after < end_when_asked_ &&
        monotonic_time() < give_up_at_) {
      feed_.store_.hurry_pool();
      return Next::kLater;
    }
    out += fmt::format("],\"next_after\":{}}}\n", page.resume_after);
    return Next::kDone;
  }

  Next add_events(const Page& page, std::string& out) {
    for (const PageEntry& entry : page.entries) {
      out += fmt::format("id: {}\ndata: ", entry.seq);
      add_entry(entry, out);
      out += "\n\n";
    }
    const Time now = monotonic_time();
    if (out.empty() && now - last_output_ > kHeartbeat) out += ": waiting\n\n";
    if (!out.empty()) last_output_ = now;
    return page.more ? Next::kMore : Next::kLater;
  }

  PoolFeed& feed_;
  FeedQuery query_;  // what is left of it
  Position end_when_asked_ = feed_.store_.pool().end();
  Time give_up_at_ = monotonic_time() + kLongestWaitForSync;
  std::string held_;  // the start of a page that waits for a sync
  bool opened_ = false;
  bool needs_comma_ = false;
  Time last_output_ = kLongAgo;
};

HttpResponse PoolFeed::answer(const HttpRequest& request) {
  const auto query = parse_query(request);
  if (!query) return HttpResponse::problem(400, "bad-request", query.error());
  if (readers_ >= kMaxReaders) {
    return HttpResponse::problem(503, "too-many-readers", "Too many others are reading the pool.");
  }
  return {.content_type = query->live ? "text/event-stream" : "application/json",
          .source = std::make_unique<Reader>(*this, *query)};
}

}  // namespace larkspur
