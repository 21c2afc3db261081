#include "node/api/transaction_state.hpp"

#include "link/clock.hpp"
#include "node/api/pool_feed.hpp"

namespace larkspur {
namespace {

using State = TxHistory::State;

HttpResponse describe(const TxId& id, const TxHistory& history) {
  std::string_view state = state_name(history.fate);
  if (!is_settled(history.fate) && (history.state == State::kOwn || history.state == State::kShelved))
    state = "relaying";
  if (!is_settled(history.fate) && history.state == State::kExpired) state = "expired";
  boost::json::array conflicts;
  for (const TxId& other : history.conflicts) conflicts.emplace_back(other.hex());
  return HttpResponse::json(200, {{"id", id.hex()}, {"state", state}, {"conflicts", conflicts}});
}

// Holds `seen` back for the moment until the entry is synced, so that whoever hears it finds it on a page.
class OnceSynced final : public BodySource {
 public:
  OnceSynced(const TxId& id, const Store& store) : id_(id), store_(store) {}

  Next produce(std::string& out) override {
    const TxHistory history = store_.history(id_);
    if (history.state == State::kSyncing && monotonic_time() < give_up_at_) return Next::kLater;
    out += describe(id_, history).body;
    return Next::kDone;
  }

 private:
  TxId id_;
  const Store& store_;
  Time give_up_at_ = monotonic_time() + kLongestWaitForSync;
};

}  // namespace

HttpResponse transaction_state(std::string_view text, const Relay& relay, Store& store) {
  const auto id = TxId::parse(text);
  if (!id) return HttpResponse::problem(400, "bad-request", "A transaction's id is 64 hex digits.");
  TxHistory history = store.history(*id);
  if (relay.relaying(*id)) {
    history.state = State::kOwn;
  } else if (relay.lapsed(*id)) {
    history.state = State::kExpired;
  } else if (history.state == State::kOwn) {
    history.state = State::kUnknown;  // not acknowledged yet
  }
  if (history.state == State::kUnknown && !is_settled(history.fate)) {
    return HttpResponse::problem(404, "not-found", "This node knows of no such transaction.");
  }
  if (history.state == State::kSyncing) {
    store.hurry_pool();
    return {.content_type = "application/json", .source = std::make_unique<OnceSynced>(*id, store)};
  }
  return describe(*id, history);
}

}  // namespace larkspur
