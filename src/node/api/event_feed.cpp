#include "node/api/event_feed.hpp"

#include <fmt/format.h>

#include "store/events/shop_events.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kRunDigits = 8;

std::string_view type_name(EventType type) {
  constexpr std::array<std::string_view, 10> kNames{"start",     "seen",      "covered",  "uncovered",
                                                    "conflict",  "confirmed", "replaced", "expired",
                                                    "unsettled", "gap"};
  return kNames.at(static_cast<std::size_t>(type));
}

std::string cursor_text(Cursor cursor) {
  return fmt::format("{}-{}", to_hex(store::bytes_of(cursor.run)), cursor.seq);
}

std::optional<Cursor> parse_cursor(std::string_view text) {
  if (text.find('-') != kRunDigits) return std::nullopt;
  const auto run = from_hex(text.substr(0, kRunDigits));
  const auto seq = parse_decimal<std::uint64_t>(text.substr(kRunDigits + 1));
  if (!run || !seq) return std::nullopt;
  return Cursor{load<std::uint32_t>(*run, 0), *seq};
}

void append_details(const Chain& chain, const Event& event, std::string& out) {
  if (event.type == EventType::kGap && event.count == 0) {
    out += event.height == 0 ? R"(,"reason":"ledger-reset")"
                             : fmt::format(R"(,"reason":"skipped-blocks","height":{})", event.height);
    return;
  }
  if (event.type == EventType::kGap) {
    out += fmt::format(R"(,"reason":"missed-payments","height":{},"count":{})", event.height, event.count);
    return append_ids("ids", event.others, out);
  }
  if (event.type != EventType::kStart) out += fmt::format(R"(,"id":"{}")", event.id.hex());
  if (event.type == EventType::kConflict) append_ids("conflicts", event.others, out);
  if (event.type == EventType::kConfirmed) out += fmt::format(R"(,"height":{})", event.height);
  if (event.hash) out += fmt::format(R"(,"hash":"{}")", to_hex(*event.hash));
  if (!event.payment) return;
  append_terms(chain, *event.payment, out);
  out += fmt::format(R"(,"hex":"{}")", to_hex(event.payment->bytes()));
}

constexpr Duration kLongestWaitForEvents = std::chrono::seconds(2);

class EventReader final : public FeedReader {
 public:
  EventReader(FeedReaders& readers, const FeedQuery& query, Store& store, PayeeNumber payee, Cursor after)
      : FeedReader(readers, query, "events"),
        chain_(store.chain()),
        events_(store.events()),
        payee_(payee),
        after_(after) {}

 private:
  Next step(std::size_t most, std::string& out) override {
    if (!may_begin()) return wait_or_refuse();
    const EventPage page = events_.page(payee_, after_, most);
    if (page.gap != EventPage::Gap::kNone) {
      add(page.start, out, [&] {
        const bool too_old = page.gap == EventPage::Gap::kTooOld;
        out += fmt::format(R"(,"type":"gap","reason":"{}")", too_old ? "too-old" : "unknown-cursor");
      });
      return Next::kMore;
    }
    for (const LoggedEvent& logged : page.events) {
      add(logged.cursor, out, [&] {
        out += fmt::format(R"(,"seq":{},"at_ms":{},"type":"{}")", logged.cursor.seq, logged.at_ms,
                           type_name(logged.event.type));
        append_details(chain_, logged.event, out);
      });
    }
    if (page.more) return Next::kMore;
    if (!empty_ || events_.up_to_date(payee_, after_)) return Next::kDone;
    return wait_or_refuse();
  }

  Next wait_or_refuse() const { return monotonic_time() < refuse_at_ ? Next::kLater : Next::kRefused; }

  // Any answer tells a shop that its key is followed from now on.
  bool may_begin() const override { return !empty_ || events_.is_kept(payee_); }

  // A shop takes an empty page to mean that it is up to date, and ships.
  bool may_end_early() const override { return false; }
  HttpResponse refusal() const override {
    return HttpResponse::problem(503, "events-pending",
                                 "There may be newer events that are not on disk yet.");
  }

  std::string next_after() const override { return fmt::format(R"("{}")", cursor_text(after_)); }

  void add(Cursor cursor, std::string& out, const auto& append_fields) {
    const std::string id = cursor_text(cursor);
    begin_item(id, out);
    out += fmt::format(R"({{"cursor":"{}")", id);
    append_fields();
    out += '}';
    end_item(out);
    after_ = cursor;
    empty_ = false;
  }

  const Chain& chain_;
  const store::ShopEvents& events_;
  PayeeNumber payee_;
  Cursor after_;
  bool empty_ = true;
  Time refuse_at_ = monotonic_time() + kLongestWaitForEvents;
};

}  // namespace

HttpResponse shop_events(const HttpRequest& request, Store& store, FeedReaders& readers) {
  const auto query = FeedQuery::parse(request);
  if (!query) return query.error().response();
  if (!query->payee) return HttpResponse::bad_field("payee", "is required");
  const auto after = query->after && !query->after->empty() ? parse_cursor(*query->after) : Cursor{};
  if (!after) {
    return HttpResponse::bad_field("after", "and Last-Event-ID must be an event's cursor");
  }
  if (auto refusal = readers.refusal()) return std::move(*refusal);
  const PayeeNumber payee = store.events().follow(*query->payee);
  return FeedReader::respond(std::make_unique<EventReader>(readers, *query, store, payee, *after));
}

}  // namespace larkspur
