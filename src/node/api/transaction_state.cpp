#include "node/api/transaction_state.hpp"

#include <fmt/format.h>

#include "node/api/pool_feed.hpp"
#include "store/lookup.hpp"

namespace larkspur {
namespace {

using State = TxHistory::State;

// `watch` is null on an open ledger.
HttpResponse describe(Store& store, const Relay& relay, const TxId& id, const TxHistory& history,
                      OwnTraces& traces, Watch* watch, bool is_current) {
  std::string_view state = state_name(history.fate);
  if (!is_settled(history.fate) && history.state == State::kOwn) state = "relaying";
  if (!is_settled(history.fate) && history.state == State::kExpired) state = "expired";
  std::string body = fmt::format(R"({{"id":"{}","state":"{}")", id.hex(), state);
  if (history.is_undecided) body += R"(,"outcome":"unknown")";
  if (is_settled(history.fate) && !is_current) body += R"(,"current":false)";
  if (is_settled(history.fate)) body += fmt::format(R"(,"final":{})", history.is_final);
  if (history.height != 0) body += fmt::format(R"(,"height":{})", history.height);
  append_ids("conflicts", history.conflicts, body);
  const bool is_open = state == "relaying" || state == "seen";
  const bool pledged = (is_open || history.fate == Fate::kConfirmed) &&
                       (relay.pledged_since(id) != kNever || store.events().was_pledged(id));
  body += fmt::format(R"(,"pledged":{})", pledged);
  if (is_open && !pledged) {
    body += fmt::format(R"(,"waiting_for":"{}")", code(relay.waiting_for(read_clocks(), id)));
    std::vector<TxId> signers;
    for (const MakerKey& key : relay.signed_by(id)) signers.push_back({key});
    append_ids("signed_by", signers, body);
  }
  traces.describe(id, state != "relaying" && state != "expired", body);
  if (watch != nullptr) {
    body += fmt::format(R"(,"covered":{},"covered_for_ms":{})", watch->covered_since(id).has_value(),
                        watch->covered_for(read_clocks(), id, pledged) / 1ms);
  }
  if (history.raw) {
    append_terms(store.chain(), *history.raw, body);
    body += fmt::format(R"(,"hex":"{}")", to_hex(history.raw->bytes()));
  }
  return {.content_type = "application/json", .body = body + "}\n"};
}

std::optional<HttpResponse> why_no_state(const TxHistory& history) {
  if (history.state == State::kSaving) {
    // It is not acknowledged yet. But it is about to travel, and a wallet would take a 404 for a failure.
    return HttpResponse::problem(503, "queue-full",
                                 "The payment is not on disk yet. It may still be relayed, so send only the "
                                 "same bytes again.");
  }
  if (history.state == State::kUnreadable && !is_settled(history.fate)) {
    return HttpResponse::problem(503, "disk-failed",
                                 "The disk failed. Ask again later, or ask another node.");
  }
  if (history.state == State::kUnknown && history.is_undecided) {
    return HttpResponse::problem(404, "not-found",
                                 "It has expired, and this node can't tell whether it was made.",
                                 {{"outcome", "unknown"}});
  }
  if (history.state == State::kUnknown && !is_settled(history.fate)) {
    return HttpResponse::problem(404, "not-found", "This node knows of no such transaction.");
  }
  return std::nullopt;
}

// Holds the answer back until any sale's rows have been read. It also waits until the entry and its rivals
// are synced, so that its reader finds them on a page. A stalled disk ends that wait, since the payment is in
// the pool all the same.
class LaterState final : public BodySource {
 public:
  LaterState(const TxId& id, Store& store, const Relay& relay, OwnTraces& traces, Watch* watch,
             bool is_current, std::shared_ptr<const store::SaleRows> rows = nullptr)
      : id_(id),
        store_(store),
        relay_(relay),
        traces_(traces),
        watch_(watch),
        is_current_(is_current),
        rows_(std::move(rows)) {}

  Next produce(std::string& out) override {
    if (rows_ && !rows_->is_read && !store_.events().has_failed()) return Next::kLater;
    history_ = store_.history(id_, rows_.get());
    // A fork may have begun meanwhile, whose blocks have yet to bring it.
    if (why_no_state(history_))
      return rows_ && store_.ledger_busy() && !store_.events().has_failed() ? Next::kLater : Next::kRefused;
    if (rows_ && history_.awaits_sync()) store_.hurry_pool();
    if (history_.awaits_sync() && monotonic_time() < give_up_at_) return Next::kLater;
    out += describe(store_, relay_, id_, history_, traces_, watch_, is_current_).body;
    return Next::kDone;
  }
  HttpResponse refusal() const override { return why_no_state(history_).value_or(BodySource::refusal()); }

 private:
  TxId id_;
  Store& store_;
  const Relay& relay_;
  OwnTraces& traces_;
  Watch* watch_;
  bool is_current_;
  std::shared_ptr<const store::SaleRows> rows_;
  TxHistory history_;
  Time give_up_at_ = monotonic_time() + kLongestWaitForSync;
};

}  // namespace

HttpResponse transaction_state(std::string_view text, const PaymentKeeper& keeper, Store& store,
                               const Relay& relay, OwnTraces& traces, Watch* watch, bool is_current) {
  const auto id = TxId::parse(text);
  if (!id) return HttpResponse::bad_field("id", "must be 64 hex digits");
  if (auto rows = store.read_ahead(*id)) {
    return {.content_type = "application/json",
            .source =
                std::make_unique<LaterState>(*id, store, relay, traces, watch, is_current, std::move(rows))};
  }
  TxHistory history = store.history(*id);
  if (history.state == State::kOwn && keeper.witnessed(*id, history.hosted)) {
    store.witness(*id);
    history = store.history(*id);
  }
  if (auto refusal = why_no_state(history)) return std::move(*refusal);
  if (history.awaits_sync()) {
    store.hurry_pool();
    return {.content_type = "application/json",
            .source = std::make_unique<LaterState>(*id, store, relay, traces, watch, is_current)};
  }
  return describe(store, relay, *id, history, traces, watch, is_current);
}

}  // namespace larkspur
