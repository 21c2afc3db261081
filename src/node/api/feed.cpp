#include "node/api/feed.hpp"

#include <fmt/format.h>

#include "program/spare_text.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kLargestPage = 10'000;
constexpr std::size_t kItemsPerStep = 64;
// A reader gets one piece for each turn of the event loop, and a busy node's turns are long. With a single
// step in a piece, a live stream fell behind the pool.
constexpr std::size_t kStepsPerPiece = 16;
constexpr std::size_t kFullPiece = 128 << 10;
// While readers are this few, memory allows pieces this many times as large. A block maker needs those at
// tens of thousands of payments a second.
constexpr std::size_t kFewReaders = 8;
constexpr std::size_t kLargerForFew = 8;
// Keeps proxies from closing a quiet stream, and finds out readers that have gone.
constexpr Duration kHeartbeat = std::chrono::seconds(10);

}  // namespace

tl::expected<FeedQuery, BadField> FeedQuery::parse(const HttpRequest& request) {
  FeedQuery query{.live = accepts(request.accept, "text/event-stream"), .after = request.parameter("after")};
  if (query.live && !request.last_event_id.empty()) query.after = request.last_event_id;
  if (const auto text = request.parameter("limit")) {
    const auto limit = parse_decimal<std::size_t>(*text, 1);
    if (!limit) return wrong_field("limit", "must be a whole number above 0");
    query.limit = std::min(*limit, kLargestPage);
  }
  if (const auto text = request.parameter("payee")) {
    const auto key = TxId::parse(*text);
    if (!key) return wrong_field("payee", "must be 64 hex digits");
    query.payee = key->bytes;
  }
  for (const auto& [name, flag] :
       {std::pair("hex", &query.hex), {"terms", &query.terms}, {"settled", &query.settled}}) {
    const auto text = request.parameter(name);
    if (text && text != "true" && text != "false") return wrong_field(name, "must be true or false");
    if (text) *flag = text == "true";
  }
  return query;
}

void append_terms(const Chain& chain, const RawTx& raw, std::string& out) {
  JsonFields fields(out);
  chain.describe(raw, fields);
  out.append(R"(,"expiry":)").append(std::to_string(raw.header().expiry));
}

void append_ids(std::string_view name, std::span<const TxId> ids, std::string& out) {
  out += fmt::format(R"(,"{}":[)", name);
  for (const TxId& id : ids) out += fmt::format(R"({}"{}")", &id == ids.data() ? "" : ",", id.hex());
  out += ']';
}

std::optional<HttpResponse> FeedReaders::refusal() const {
  if (count_ < most_) return std::nullopt;
  return HttpResponse::problem(503, "too-many-readers", "Too many others are reading from this node.");
}

HttpResponse FeedReader::respond(std::unique_ptr<FeedReader> reader) {
  return {.content_type = reader->live_ ? "text/event-stream" : "application/json",
          .source = std::move(reader)};
}

FeedReader::FeedReader(FeedReaders& readers, const FeedQuery& query, std::string_view list)
    : readers_(readers),
      live_(query.live),
      left_(query.live ? SIZE_MAX : query.limit),
      held_(query.live ? "" : fmt::format(R"({{"{}":[)", list)) {
  ++readers_.count_;
}

BodySource::Next FeedReader::produce(std::string& out) {
  out += std::exchange(held_, {});
  Next next = Next::kMore;
  const std::size_t full = kFullPiece * (readers_.count_ <= kFewReaders ? kLargerForFew : 1);
  for (std::size_t steps = 0; next == Next::kMore && steps < kStepsPerPiece && out.size() < full; ++steps) {
    // A piece that goes on beyond two steps is most likely a full one.
    if (steps == 2 && full > kFullPiece) out = std::move(SpareText::take(full).append(out));
    next = waits_for_fork() ? Next::kLater : step(std::min(left_, kItemsPerStep), out);
    if (left_ == 0) next = Next::kDone;
  }
  if (!live_) return finish_page(next, out);
  if (last_output_ == kLongAgo && out.empty() && (!may_begin() || has_ended())) return next;
  if (has_ended()) return Next::kDone;
  const Time now = monotonic_time();
  if (out.empty() && now - last_output_ > kHeartbeat) out += ": waiting\n\n";
  if (!out.empty()) last_output_ = now;
  return next == Next::kMore ? Next::kMore : Next::kLater;
}

BodySource::Next FeedReader::finish_page(Next next, std::string& out) {
  if (next == Next::kMore) return next;
  if (next == Next::kRefused) return next;
  if (next == Next::kLater && (monotonic_time() < give_up_at_ || !may_end_early() || waits_for_fork())) {
    held_.swap(out);  // half a page is of no use to its reader, and would cost both ends a wake-up
    return next;
  }
  out += fmt::format(R"(],"next_after":{})", next_after());
  end_page(out);
  out += "}\n";
  return Next::kDone;
}

void FeedReader::begin_item(std::string_view id, std::string& out) {
  --left_;
  if (live_) {
    out.append("id: ").append(id).append("\ndata: ");
  } else if (std::exchange(needs_comma_, true)) {
    out += ',';
  }
}

void FeedReader::end_item(std::string& out) const {
  if (live_) out += "\n\n";
}

}  // namespace larkspur
