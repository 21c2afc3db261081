#include "tests/model/checks/shop.hpp"

#include <boost/json/serialize.hpp>

namespace larkspur::model {

using namespace std::chrono_literals;
namespace json = boost::json;

bool change_watch(TestedNode& node, std::string_view name, std::string_view list, std::size_t payee) {
  json::array keys{json::string(payee_key(payee))};
  for (std::size_t others = 20 * choice(2); others > 0; --others) keys.emplace_back(payee_key(100 + others));
  return node.send("POST", fmt::format("/v1/watches/{}/keys", name), serialize(json::object{{list, keys}}))
             .status == 204;
}

void Shop::check(TestedNode& node) {
  has_asked_ = true;
  if (!watch_.empty() && !followed_at_ && !change_watch(node, watch_, "add", payee_))
    return wrong("a key is refused");
  // A cursor never changes its meaning, so after a restart it reads everything again.
  const std::size_t known = read_at_ < model_.started_at ? 0 : events_.size();
  const auto events = read(node, known == 0 ? "" : std::string_view(events_.back().at("cursor").as_string()));
  if (!events) return wrong("a page is refused");
  model_.observe();
  if (known + events->size() < events_.size()) wrong("an event is lost");
  if (events_.empty()) key_came_by_ = std::max(model_.dates.latest(), model_.closed_through);
  for (std::size_t index = known; const json::value& event : *events) {
    if (index >= events_.size()) take(events_.emplace_back(event).as_object());
    if (events_[index++] != event) wrong("an event has changed");
  }
  if (!followed_at_) followed_at_ = true_date();
  read_at_ = true_date();

  for (auto& [reason, gaps] : gaps_) {
    if (std::exchange(gaps, {}).due) wrong("no gap " + reason);
  }
  for (const Payment& payment : model_.payments) {
    if (payment.payee == payee_) check_sale(payment);
  }
  check_abandoned_cursor(node);
}

void Shop::check_abandoned_cursor(TestedNode& node) {
  const json::value event = std::exchange(abandoned_, {});
  if (event.is_null() || std::ranges::count(events_, event) > 0) return;
  const auto events = read(node, event.at("cursor").as_string());
  const auto* reason =
      events && !events->empty() ? events->front().as_object().if_contains("reason") : nullptr;
  if (reason == nullptr || *reason != "unknown-cursor") wrong("a cursor does not show a wipe or a restore");
}

// Only an empty page means that it is up to date.
std::optional<json::array> Shop::read(TestedNode& node, std::string_view after) const {
  json::array events;
  for (std::string cursor(after);;) {
    const Answer page =
        watch_.empty() ? node.get("/v1/events", fmt::format("payee={}&after={}", payee_key(payee_), cursor))
                       : node.get("/v1/watches/" + watch_ + "/events", "after=" + cursor);
    if (page.status != 200) return std::nullopt;
    const json::array& more = page.body.at("events").as_array();
    if (more.empty()) return events;
    events.insert(events.end(), more.begin(), more.end());
    cursor = page.body.at("next_after").as_string();
  }
}

void Shop::take(const json::object& event) {
  const std::string_view type = event.at("type").as_string();
  if (!event.contains("seq") || event.at("seq") != events_.size()) wrong("a hole in seq");
  if ((type == "start") != (events_.size() == 1)) wrong("start is not the first");
  if (type == "gap") return take_gap(event);
  if (!event.contains("id")) return;
  const Payment* payment = model_.find(event.at("id"));
  if (payment == nullptr || payment->payee != payee_ || !model_.of(*payment).given_at)
    return wrong("a payment that is not the shop's");
  model_.transcript.note("    shop {} reads: p{} {}", payee_, payment->number, type);
  Sale& sale = sales_.at(payment->number);
  if ((type == "seen") != (sale.state == kUnknown))
    wrong("seen is not a sale's first, or comes twice", payment);
  take_change(*payment, type, event);
}

void Shop::take_change(const Payment& payment, std::string_view type, const json::object& event) {
  Sale& sale = sales_.at(payment.number);
  History& history = model_.of(payment);
  if (type == "seen") {
    sale.state = kSeen;
    history.reported = true;
  } else if (type == "covered" || type == "uncovered") {
    sale.covered = type == "covered";
    if (sale.state != kSeen) wrong("cover changes for a sale that is not open", &payment);
  } else if (type == "conflict") {
    for (const json::value& id : event.at("conflicts").as_array()) {
      const Payment* rival = model_.find(id);
      if (rival == nullptr || !rival->is_rival_of(payment)) return wrong("a conflict that is none", &payment);
      sale.conflicts.set(rival->number);
    }
  } else if (type == "unsettled") {
    if (sale.state == kSeen || (history.could_be & ~sale.state) == 0) wrong("a false unsettled", &payment);
    sale = {.state = kSeen, .due = true, .conflicts = sale.conflicts};
  } else if (type == "confirmed" || type == "replaced" || type == "expired" || type == "unknown") {
    const State state = parse_state(type);
    if ((history.could_be & state) == 0) wrong("a false " + names_of(state), &payment);
    if ((sale.state & (kConfirmed | kReplaced | state)) != 0 && (history.could_be & ~sale.state) == 0)
      wrong(fmt::format("{} follows {}", type, names_of(sale.state)), &payment);
    if (state == kConfirmed && (history.could_be & state) != 0 &&
        !history.could_be_in.contains({event.at("height").to_number<std::uint64_t>(),
                                       event.contains("hash") ? event.at("hash").as_string().c_str() : ""}))
      wrong("confirmed names another block", &payment);
    sale.state = state;
    sale.covered = false;
  }
}

void Shop::take_gap(const json::object& event) {
  const std::string reason(event.at("reason").as_string());
  model_.transcript.note("    shop {} reads: gap {}", payee_, reason);
  if (reason == "late-key" && !watch_.empty()) return take_late_key();
  Gaps& gaps = gaps_[reason];
  if (gaps.allowed == 0) return wrong("a needless gap " + reason);
  gaps = {.allowed = gaps.allowed - 1};
}

void Shop::take_late_key() const {
  const auto may_be_unseen = [&](const Payment& payment) {
    return model_.of(payment).first_listed_at && payment.expiry <= key_came_by_;
  };
  if (std::ranges::none_of(model_.payments, may_be_unseen)) wrong("a needless gap late-key");
}

States Shop::allowed_states(const Payment& payment) const {
  const History& history = model_.of(payment);
  States allowed = model_.states(payment) | model_.unvouched(payment);
  // Excuse: a sale that is no longer followed stays as it was, unless that was `confirmed` (S21).
  if (history.may_be_unfollowed) allowed |= kExpired | kReplaced | kUndecided;
  // Excuse: after a reset, nothing more is said of an old `confirmed` (S16).
  if (model_.may_be_expired(payment)) allowed |= history.before_reset & kConfirmed;
  return allowed;
}

void Shop::check_sale(const Payment& payment) {
  Sale& sale = sales_.at(payment.number);
  History& history = model_.of(payment);
  sale.due |=
      model_.is_in_pool(payment) && (model_.states(payment) == kSeen || *history.given_at > *followed_at_);
  sale.due |= model_.ledger.listing(payment) != nullptr && history.listed_at > *followed_at_;
  if (const States allowed = allowed_states(payment);
      (sale.due || history.reported) && (allowed & sale.state) == 0)
    wrong(fmt::format("{}, not {}", names_of(sale.state), names_of(model_.states(payment))), &payment);
  if (sale.covered && !model_.may_be_covered(payment)) wrong("covered, though it is not", &payment);
  if (!sale.covered && model_.must_be_covered(payment)) wrong("not covered, though it is", &payment);
  for (const Payment& rival : model_.payments) {
    if (rival.is_rival_of(payment) && model_.is_in_pool(payment) && model_.is_in_pool(rival) &&
        model_.states(payment) == kSeen && !sale.conflicts[rival.number])
      wrong("a silent rival", &payment);
  }
  history.could_be = 0;
  history.could_be_in.clear();
}

void Shop::blocks_skipped() {
  if (!has_asked_) return;
  Gaps& gaps = gaps_["skipped-blocks"];
  ++gaps.allowed;
  gaps.due |= followed_at_.has_value();
}

void Shop::step_may_count_twice() {
  for (auto& [reason, gaps] : gaps_) gaps.allowed += gaps.allowed > 0 ? 1 : 0;
}

void Shop::ledger_reset() {
  if (!has_asked_) return;
  Gaps& gaps = gaps_["ledger-reset"];
  ++gaps.allowed;
  gaps.due |= followed_at_ && model_.ledger.tip().height > 0;
}

void Shop::tables_lost() {
  if (!has_asked_) return;
  keep_cursor_of(*this);
  events_.clear();
  sales_ = {};
  gaps_ = {{"ledger-reset", {.allowed = 1, .due = followed_at_ && model_.ledger.tip().height > 0}}};
  if (followed_at_) followed_at_ = true_date();
  for (const Payment& payment : model_.payments) model_.of(payment).reported &= payment.payee != payee_;
}

void Shop::ledger_may_be_reset() {
  if (has_asked_) ++gaps_["ledger-reset"].allowed;
}

void Shop::wrong(const std::string& kind, const Payment* payment) const {
  model_.transcript.wrong("events: " + kind,
                          payment != nullptr ? fmt::format("It is p{}.", payment->number) : "");
}

}  // namespace larkspur::model
