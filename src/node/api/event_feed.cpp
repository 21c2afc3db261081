#include "node/api/event_feed.hpp"

#include <fmt/format.h>

#include "node/api/event_walk.hpp"
#include "node/api/watches.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

std::string_view type_name(EventType type) {
  constexpr std::array<std::string_view, 14> kNames{
      "start",   "seen",      "covered", "uncovered", "conflict", "confirmed", "replaced",
      "expired", "unsettled", "gap",     "safe",      "gap",      "unknown",   "pledged"};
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
    if (event.awaited) out += R"(,"awaited":true)";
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
// For a page that has some events already. The clients give a node five seconds, and a page that
// nothing wakes is looked at only once a second.
constexpr Duration kLongestWaitToCatchUp = std::chrono::milliseconds(3500);

// How things stood at some moment after a request, when every change so far had its event.
struct Standing {
  std::uint64_t last_seq = 0;
  std::uint64_t rollbacks = 0;
  std::uint64_t height = 0;
  std::optional<BlockHash> hash;
  std::uint64_t complete_through = 0;  // each sale of the blocks up to here has its events, or a gap
  bool watching = false;
};

class EventReader final : public FeedReader {
 public:
  EventReader(const EventSources& node, const FeedQuery& query, StreamNumber stream,
              std::optional<WalkPlace> after, std::optional<std::uint64_t> from_height)
      : FeedReader(node.readers, query, "events"),
        node_(node),
        events_(node.store.events()),
        stream_(stream),
        walk_(node.store.events(), stream, after, from_height) {}

 private:
  using Kind = store::EventLog::StreamHead::Kind;

  // Other streams' syncs don't matter, or a flood of payments to one shop would leave all the others in
  // doubt.
  Next step(std::size_t most, std::string& out) override {
    if (has_ended()) return empty_ ? Next::kRefused : Next::kDone;
    if (!may_begin()) return wait_or_give_up();
    if (!live()) note_standing();
    const auto outcome = walk_.advance(most, [&](const EventWalk::Step& next) { add(next, out); });
    if (outcome == EventWalk::Outcome::kMore) return Next::kMore;
    const bool is_at_end = outcome == EventWalk::Outcome::kAtEnd && walk_.place().after.seq <= last_seq();
    if (live() && is_at_end) send_change_of_keys(out);
    caught_up_ = is_at_end && standing_ && walk_.place().after.seq >= standing_->last_seq;
    if (caught_up_ || (!empty_ && !is_watch_)) return Next::kDone;
    return wait_or_give_up();
  }

  Next wait_or_give_up() const {
    if (monotonic_time() < asked_at_ + (empty_ ? kLongestWaitForEvents : kLongestWaitToCatchUp))
      return Next::kLater;
    return empty_ ? Next::kRefused : Next::kDone;
  }

  std::uint64_t last_seq() const { return events_.log().last_seq(stream_); }

  // A fork may take back what the page has, so the page then waits for that too.
  void note_standing() {
    if (standing_ && standing_->rollbacks != events_.rollbacks()) standing_.reset();
    if (standing_ || !events_.has_logged_all(searches_)) return;
    const std::uint64_t height = node_.store.ledger().height();
    // An open ledger is `watching` with no block, but may have missed a fork of those that it has.
    const bool has_newest = height == 0 || node_.watch.ledger_age().has_newest();
    standing_ = {.last_seq = last_seq(),
                 .rollbacks = events_.rollbacks(),
                 .height = height,
                 .hash = node_.store.tip(),
                 .complete_through = height,
                 .watching = node_.watch.watching(read_clocks()) && has_newest};
  }

  // A message with no data is no event, and only moves the reader's Last-Event-ID.
  void send_change_of_keys(std::string& out) {
    const WalkPlace place = walk_.place_with_keys();
    if (place.keys.number == 0 || std::exchange(change_sent_, place.keys.number) == place.keys.number) return;
    out += fmt::format("id: {}\n\n", place.text());
  }

  void end_page(std::string& out) override {
    if (!is_watch_) return;
    out += fmt::format(R"(,"run":"{}","caught_up":{})",
                       to_hex(store::bytes_of(events_.log().keys().run_of(stream_))), caught_up_);
    const bool has_standing = caught_up_ && standing_;
    out += fmt::format(R"(,"height":{})", has_standing ? standing_->height : node_.store.ledger().height());
    if (const auto hash = has_standing ? standing_->hash : node_.store.tip())
      out += fmt::format(R"(,"hash":"{}")", to_hex(*hash));
    if (!has_standing) return;
    out +=
        fmt::format(R"(,"watching":{},"complete_through":{})",
                    standing_->watching && node_.watch.watching(read_clocks()), standing_->complete_through);
  }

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

  std::string next_after() const override { return fmt::format(R"("{}")", walk_.place_with_keys().text()); }

  void add(const EventWalk::Step& next, std::string& out) {
    const std::string id = walk_.place().text();
    begin_item(id, out);
    out += fmt::format(R"({{"cursor":"{}")", id);
    if (next) {
      out += fmt::format(R"(,"seq":{},"at_ms":{},"type":"{}")", next->cursor.seq, next->at_ms,
                         type_name(next->event.type));
      append_details(node_.store.chain(), next->event, is_watch_, out);
    } else if (next.error().reason.empty()) {
      out += R"(,"type":"start")";
    } else {
      out += fmt::format(R"(,"type":"gap","reason":"{}")", next.error().reason);
      if (next.error().height != 0) out += fmt::format(R"(,"height":{})", next.error().height);
    }
    out += '}';
    end_item(out);
    empty_ = false;
    change_sent_ = 0;
  }

  EventSources node_;
  const store::ShopEvents& events_;
  StreamNumber stream_;
  EventWalk walk_;
  std::uint64_t searches_ = events_.searches();
  bool empty_ = true;
  bool is_watch_ = events_.log().head(stream_).kind == Kind::kWatch;
  bool caught_up_ = false;
  std::optional<Standing> standing_;
  std::uint64_t change_sent_ = 0;  // in the stream's last id
  Time asked_at_ = monotonic_time();
};

// `open_stream` is called only if the request is good.
HttpResponse read_events(const HttpRequest& request, const FeedQuery& query, const EventSources& node,
                         const std::function<std::optional<StreamNumber>()>& open_stream) {
  const std::string_view cursor = query.after.value_or("");
  const auto after = WalkPlace::parse(cursor);
  if (!after && !cursor.empty())
    return HttpResponse::bad_field("after", "and Last-Event-ID must be an event's cursor");
  const auto height_text = request.parameter("from_height");
  const auto height = height_text ? parse_decimal<std::uint64_t>(*height_text) : std::nullopt;
  if (height_text && !height) return HttpResponse::bad_field("from_height", "must be a whole number");
  if (auto refusal = node.readers.refusal()) return std::move(*refusal);
  const auto stream = open_stream();
  if (!stream) return Watches::no_such_watch();
  return FeedReader::respond(std::make_unique<EventReader>(node, query, *stream, after, height));
}

}  // namespace

HttpResponse shop_events(const HttpRequest& request, const EventSources& node) {
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  if (!query->payee) return HttpResponse::bad_field("payee", "is required");
  return read_events(request, *query, node, [&] { return node.store.events().follow(*query->payee); });
}

HttpResponse watch_events(const HttpRequest& request, const EventSources& node) {
  const auto name = Watches::name_in(request.path);
  if (!name) return name.error().response();
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  return read_events(request, *query, node, [&] { return node.store.events().log().find_watch(*name); });
}

}  // namespace larkspur
