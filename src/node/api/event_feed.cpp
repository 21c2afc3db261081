#include "node/api/event_feed.hpp"

#include <fmt/format.h>

#include "node/api/event_walk.hpp"
#include "node/api/watches.hpp"
#include "store/events/shop_events.hpp"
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
  if (event.type == EventType::kGap) {  // only an older release wrote these, and a stored event never changes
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
  JsonFields fields(out);
  fields.hex("id", event.id.bytes);
  if (event.type == EventType::kConflict) append_ids("conflicts", event.others, out);
  if (event.type == EventType::kConfirmed) out += fmt::format(R"(,"height":{})", event.height);
  if (event.hash) fields.hex("hash", *event.hash);
  if (event.payment) append_terms(chain, *event.payment, out);
  // A chain may have that among its terms.
  if (names_payee && out.find(R"(,"payee":)", begin) == std::string::npos) fields.hex("payee", event.payee);
  if (event.payment) fields.hex("hex", event.payment->bytes());
}

constexpr Duration kLongestWaitForEvents = std::chrono::seconds(2);
// For a page that has some events already. The clients give a node five seconds, and a page that
// nothing wakes is looked at only once a second.
constexpr Duration kLongestWaitToCatchUp = std::chrono::milliseconds(3500);

constexpr std::size_t kStepsReadAtOnce = 512;

// A walk, and the steps that it has read ahead. The store's reader has it until `is_done`.
struct Reading {
  void go_on(const store::StreamView& log) {
    if (!walk) walk.emplace(log, after, from_height, std::move(open));
    const auto keep = [&](const EventWalk::Step& step) { steps.emplace_back(step, walk->place()); };
    for (has_more = true; has_more && steps.size() < most;)
      has_more = walk->advance(log, most - steps.size(), keep);
    is_done = true;
  }

  std::optional<WalkPlace> after;
  std::optional<std::uint64_t> from_height;
  std::size_t most = 0;
  std::vector<std::uint64_t> open{};
  std::optional<EventWalk> walk{};
  std::deque<std::pair<EventWalk::Step, WalkPlace>> steps{};  // each with the place after it
  bool has_more = true;
  std::atomic<bool> is_done = true;
};

// How things stood at some moment after a request, when every change so far had its event.
struct Standing {
  std::uint64_t last_seq = 0;
  ChainHead head;  // each sale of the blocks up to here has its events, or a gap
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
        reading_(new Reading{after, from_height,
                             std::min(query.live ? SIZE_MAX : query.limit, kStepsReadAtOnce)}) {}

 private:
  // Other streams' syncs don't matter, or a flood of payments to one shop would leave all the others in
  // doubt.
  Next step(std::size_t most, std::string& out) override {
    if (has_ended()) return empty_ ? Next::kRefused : Next::kDone;
    if (!live()) note_standing();
    // Any answer tells a shop that its key is followed from now on.
    if (!events_.is_kept(stream_) || !reading_->is_done) return wait_or_give_up();
    if (!reading_->walk) return read_on();
    has_begun_ = true;
    auto& steps = reading_->steps;
    const bool shows_any = !steps.empty();
    for (; most > 0 && !steps.empty(); --most, steps.pop_front()) {
      place_ = steps.front().second;
      add(steps.front().first, out);
    }
    if (steps.empty()) place_ = reading_->walk->place();
    if (!steps.empty() || (shows_any && reading_->has_more)) return Next::kMore;
    if (reading_->has_more) return read_on();
    caught_up_ = standing_ && place_.after.seq >= standing_->last_seq;
    if (caught_up_ || (!live() && !empty_ && !is_watch_)) return Next::kDone;
    if (place_.after.seq < last_seq()) return shows_any ? Next::kMore : read_on();
    if (live()) send_change_of_keys(out);
    return wait_or_give_up();
  }

  bool reads_fates() const override { return false; }

  Next read_on() {
    Reading& reading = *reading_;
    if (!reading.walk && (reading.from_height || (reading.after && reading.after->is_among_open())))
      reading.open = events_.last_events_of_open_sales(stream_);
    reading.is_done = false;
    events_.read(stream_, std::bind_front(&Reading::go_on, reading_));
    return wait_or_give_up();
  }

  Next wait_or_give_up() const {
    if (monotonic_time() < asked_at_ + (empty_ ? kLongestWaitForEvents : kLongestWaitToCatchUp))
      return Next::kLater;
    return empty_ ? Next::kRefused : Next::kDone;
  }

  std::uint64_t last_seq() const { return events_.last_seq(stream_); }

  // It is good only at a disk that has had every acknowledged change of keys.
  WalkPlace place_with_keys() const {
    WalkPlace place = place_;
    if (const store::KeyChange& last = events_.head(stream_).key_change; last.after_seq >= place.after.seq)
      place.keys = last;
    return place;
  }

  // A fork may take back what the page has, so the page then waits for that too.
  void note_standing() {
    if (std::exchange(rollbacks_, events_.rollbacks()) != events_.rollbacks()) standing_.reset(), wait_ = {};
    if (standing_ || !events_.has_caught_up(stream_, wait_)) return;
    const ChainHead head = node_.store.head();
    // An open ledger is `watching` with no block, but may have missed a fork of those that it has.
    const bool has_newest = head.height == 0 || node_.watch.ledger_age().has_newest();
    standing_ = {
        .last_seq = last_seq(), .head = head, .watching = node_.watch.watching(read_clocks()) && has_newest};
  }

  // A message with no data is no event, and only moves the reader's Last-Event-ID.
  void send_change_of_keys(std::string& out) {
    const WalkPlace place = place_with_keys();
    if (place.keys.number == 0 || std::exchange(change_sent_, place.keys.number) == place.keys.number) return;
    out += fmt::format("id: {}\n\n", place.text());
  }

  void end_page(std::string& out) override {
    if (!is_watch_) return;
    out += fmt::format(R"(,"run":"{}","caught_up":{})", to_hex(store::bytes_of(events_.run_of(stream_))),
                       caught_up_);
    const bool has_standing = caught_up_ && standing_;
    const ChainHead head = has_standing ? standing_->head : node_.store.head();
    out += fmt::format(R"(,"height":{})", head.height);
    if (head.hash != BlockHash{}) out += fmt::format(R"(,"hash":"{}")", to_hex(head.hash));
    if (!has_standing) return;
    out += fmt::format(R"(,"watching":{},"complete_through":{})",
                       standing_->watching && node_.watch.watching(read_clocks()), head.height);
  }

  bool may_begin() const override { return has_begun_; }
  bool has_ended() const override { return events_.head(stream_).has_ended(); }

  // A shop takes an empty page to mean that it is up to date, and ships.
  bool may_end_early() const override { return false; }
  HttpResponse refusal() const override {
    if (has_ended()) return Watches::no_such_watch();
    return HttpResponse::problem(503, "events-pending",
                                 "There may be newer events that are not on disk yet.");
  }

  std::string next_after() const override { return fmt::format(R"("{}")", place_with_keys().text()); }

  void add(const EventWalk::Step& next, std::string& out) {
    const std::string id = place_.text();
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
  store::ShopEvents& events_;
  StreamNumber stream_;
  std::shared_ptr<Reading> reading_;
  WalkPlace place_;  // after the last step that it has shown
  store::ShopEvents::Wait wait_;
  std::uint64_t rollbacks_ = events_.rollbacks();
  bool has_begun_ = false;
  bool empty_ = true;
  bool is_watch_ = events_.head(stream_).kind == store::StreamHead::Kind::kWatch;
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
  return read_events(request, *query, node, [&] { return node.store.events().find_watch(*name); });
}

}  // namespace larkspur
