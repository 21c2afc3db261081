#include "node/api/event_feed.hpp"

#include <fmt/format.h>

#include "node/api/event_walk.hpp"
#include "node/api/watches.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

std::string_view type_name(EventType type) {
  constexpr std::array<std::string_view, 12> kNames{"start",     "seen",      "covered",  "uncovered",
                                                    "conflict",  "confirmed", "replaced", "expired",
                                                    "unsettled", "gap",       "safe",     "gap"};
  return kNames.at(static_cast<std::size_t>(type));
}

void append_details(const Chain& chain, const Event& event, bool names_payee, std::string& out) {
  if (event.type == EventType::kGap && event.count == 0) {
    out += event.height == 0 ? R"(,"reason":"ledger-reset")"
                             : fmt::format(R"(,"reason":"skipped-blocks","height":{})", event.height);
    return;
  }
  if (event.type == EventType::kGap) {
    out += fmt::format(R"(,"reason":"missed-payments","height":{},"count":{})", event.height, event.count);
    return append_ids("ids", event.others, out);
  }
  if (event.type == EventType::kLateKey) {
    out += fmt::format(R"(,"reason":"late-key","height":{})", event.height);
    return;
  }
  if (event.type == EventType::kStart) return;
  const std::size_t begin = out.size();
  out += fmt::format(R"(,"id":"{}")", event.id.hex());
  if (event.type == EventType::kConflict) append_ids("conflicts", event.others, out);
  if (event.type == EventType::kConfirmed) out += fmt::format(R"(,"height":{})", event.height);
  if (event.hash) out += fmt::format(R"(,"hash":"{}")", to_hex(*event.hash));
  if (event.payment) append_terms(chain, *event.payment, out);
  // A chain may have that among its terms.
  if (constexpr std::string_view kPayee = R"(,"payee":)";
      names_payee && out.find(kPayee, begin) == std::string::npos)
    out += fmt::format(R"({}"{}")", kPayee, to_hex(event.payee));
  if (event.payment) out += fmt::format(R"(,"hex":"{}")", to_hex(event.payment->bytes()));
}

constexpr Duration kLongestWaitForEvents = std::chrono::seconds(2);

class EventReader final : public FeedReader {
 public:
  EventReader(FeedReaders& readers, const FeedQuery& query, Store& store, StreamNumber stream,
              std::optional<WalkPlace> after, std::optional<std::uint64_t> from_height)
      : FeedReader(readers, query, "events"),
        chain_(store.chain()),
        events_(store.events()),
        stream_(stream),
        walk_(store.events(), stream, after, from_height) {}

 private:
  using Kind = store::EventLog::StreamHead::Kind;

  Next step(std::size_t most, std::string& out) override {
    if (has_ended()) return empty_ ? Next::kRefused : Next::kDone;
    if (!may_begin()) return wait_or_refuse();
    const auto outcome = walk_.advance(most, [&](const EventWalk::Step& next) { add(next, out); });
    if (outcome == EventWalk::Outcome::kMore) return Next::kMore;
    if (!empty_ || (outcome == EventWalk::Outcome::kAtEnd &&
                    events_.up_to_date(stream_, walk_.place().after, searches_)))
      return Next::kDone;
    return wait_or_refuse();
  }

  Next wait_or_refuse() const { return monotonic_time() < refuse_at_ ? Next::kLater : Next::kRefused; }

  // Any answer tells a shop that its key is followed from now on.
  bool may_begin() const override { return !empty_ || events_.log().is_kept(stream_); }
  bool has_ended() const override { return events_.log().head(stream_).kind == Kind::kEnded; }

  // A shop takes an empty page to mean that it is up to date, and ships.
  bool may_end_early() const override { return false; }
  HttpResponse refusal() const override {
    if (has_ended()) return Watches::no_such_watch();
    return HttpResponse::problem(503, "events-pending",
                                 "There may be newer events that are not on disk yet.");
  }

  std::string next_after() const override { return fmt::format(R"("{}")", walk_.place().text()); }

  void add(const EventWalk::Step& next, std::string& out) {
    const std::string id = walk_.place().text();
    begin_item(id, out);
    out += fmt::format(R"({{"cursor":"{}")", id);
    if (next) {
      out += fmt::format(R"(,"seq":{},"at_ms":{},"type":"{}")", next->cursor.seq, next->at_ms,
                         type_name(next->event.type));
      append_details(chain_, next->event, events_.log().head(stream_).kind == Kind::kWatch, out);
    } else {
      out += fmt::format(R"(,"type":"gap","reason":"{}")", next.error().reason);
      if (next.error().height != 0) out += fmt::format(R"(,"height":{})", next.error().height);
    }
    out += '}';
    end_item(out);
    empty_ = false;
  }

  const Chain& chain_;
  const store::ShopEvents& events_;
  StreamNumber stream_;
  EventWalk walk_;
  std::uint64_t searches_ = events_.searches();
  bool empty_ = true;
  Time refuse_at_ = monotonic_time() + kLongestWaitForEvents;
};

// `open_stream` is called only if the request is good.
HttpResponse read_events(const HttpRequest& request, const FeedQuery& query, Store& store,
                         FeedReaders& readers,
                         const std::function<std::optional<StreamNumber>()>& open_stream) {
  const std::string_view cursor = query.after.value_or("");
  const auto after = WalkPlace::parse(cursor);
  if (!after && !cursor.empty())
    return HttpResponse::bad_field("after", "and Last-Event-ID must be an event's cursor");
  const auto height_text = request.parameter("from_height");
  const auto height = height_text ? parse_decimal<std::uint64_t>(*height_text) : std::nullopt;
  if (height_text && !height) return HttpResponse::bad_field("from_height", "must be a whole number");
  if (auto refusal = readers.refusal()) return std::move(*refusal);
  const auto stream = open_stream();
  if (!stream) return Watches::no_such_watch();
  return FeedReader::respond(std::make_unique<EventReader>(readers, query, store, *stream, after, height));
}

}  // namespace

HttpResponse shop_events(const HttpRequest& request, Store& store, FeedReaders& readers) {
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  if (!query->payee) return HttpResponse::bad_field("payee", "is required");
  return read_events(request, *query, store, readers, [&] { return store.events().follow(*query->payee); });
}

HttpResponse watch_events(const HttpRequest& request, Store& store, FeedReaders& readers) {
  const auto name = Watches::name_in(request.path);
  if (!name) return name.error().response();
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  return read_events(request, *query, store, readers, [&] { return store.events().log().find_watch(*name); });
}

}  // namespace larkspur
