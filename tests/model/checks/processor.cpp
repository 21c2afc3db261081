#include "tests/model/checks/processor.hpp"

#include <ranges>

namespace larkspur::model {
namespace {

constexpr std::string_view kWatchName = "processor";

std::string path_of_watch(std::string_view end) { return fmt::format("/v1/watches/{}{}", kWatchName, end); }

}  // namespace

void Processor::act(TestedNode& node, std::mt19937_64& dice) {
  using enum Change;
  repeat_change(node);
  const std::size_t payee = dice() % 3 / 2;
  // The model knows a payment as followed only by its shop.
  if (shops_[payee].is_followed())
    unanswered_ = {std::array{kAdd, kAdd, kAdd, kAdd, kRemove, kRemove, kEnd}[dice() % 7], payee};
  repeat_change(node);
}

void Processor::repeat_change(TestedNode& node) {
  if (!unanswered_) return;
  const auto [change, payee] = *unanswered_;
  if (change == Change::kEnd) {
    model_.transcript.note("the processor ends its watch");
    const unsigned status = node.send("DELETE", path_of_watch("")).status;
    if (status != 204 && status != 404) wrong("its end is refused");
    exists_ = false;
    added_at_ = {};
    removed_at_ = {};
    all_ = {};
    quick_ = slow_ = std::nullopt;
  } else {
    const bool adds = change == Change::kAdd;
    model_.transcript.note("the processor {} payee {}", adds ? "adds" : "removes", payee);
    if (!change_watch(node, kWatchName, adds ? "add" : "remove", payee)) wrong("a change is refused");
    exists_ = true;
    if (adds && !added_at_.at(payee)) added_at_.at(payee) = true_date();
    if (!adds && std::exchange(added_at_.at(payee), std::nullopt)) removed_at_.at(payee) = true_date();
  }
  unanswered_.reset();
}

bool Processor::read_page(TestedNode& node, Walk& walk) const {
  const std::string height = walk.height ? fmt::format("&from_height={}", *walk.height) : "";
  const Answer page =
      node.get(path_of_watch("/events"), fmt::format("after={}&limit={}{}", walk.cursor, walk.limit, height));
  if (page.status != 200) return wrong("a page is refused"), false;
  const boost::json::array& events = page.body.at("events").as_array();
  if (events.size() > walk.limit) wrong("a page is too long");
  walk.events.insert(walk.events.end(), events.begin(), events.end());
  walk.cursor = page.body.at("next_after").as_string();
  return !events.empty();
}

void Processor::read_all(TestedNode& node) {
  const boost::json::array known = std::exchange(all_, {}).events;
  while (read_page(node, all_)) continue;
  if (std::ranges::mismatch(known, all_.events).in1 != known.end()) wrong("an event is lost, or has changed");
  model_.observe();
}

boost::json::array Processor::events_of(const Walk& walk, const SignedPayment& payment) const {
  boost::json::array found;
  for (const boost::json::value& event : walk.events) {
    const auto* id = event.as_object().if_contains("id");
    if (id == nullptr || id->as_string() != payment.id ||
        event.at("seq").to_number<std::size_t>() > all_.events.size())
      continue;
    found.emplace_back(event).as_object().erase("cursor");
  }
  return found;
}

State Processor::state_of(const SignedPayment& payment) const {
  State state = kUnknown;
  for (const boost::json::value& event : events_of(all_, payment)) {
    const std::string_view type = event.at("type").as_string();
    if ((type == "seen") != (state == kUnknown))
      wrong("seen is not a sale's first, or comes twice", &payment);
    if (event.at("payee").as_string() != payee_key(payment.payee)) wrong("another payee", &payment);
    if (type == "seen" || type == "unsettled") state = kSeen;
    if (type == "confirmed" || type == "replaced" || type == "expired" || type == "unknown")
      state = parse_state(type);
  }
  return state;
}

void Processor::check_sale(const SignedPayment& payment) const {
  const State state = state_of(payment);
  const bool is_shops = payment.payee < kShops, watched = is_shops && added_at_.at(payment.payee);
  if (state == kUnknown) {
    if (watched && model_.is_in_pool(payment)) wrong("a sale in the pool is left out", &payment);
  } else if (!watched && (!is_shops || model_.of(payment).given_at > removed_at_.at(payment.payee))) {
    wrong("a payment to a key that it lacks", &payment);
  } else if ((shops_[payment.payee].allowed_states(payment) & state) == 0) {
    wrong(fmt::format("{}, not {}", names_of(state), names_of(model_.states(payment))), &payment);
  }
}

Processor::Walk Processor::begin_walk(TestedNode& node, std::mt19937_64& dice) const {
  const std::uint64_t tip = model_.ledger.tip().height;
  const std::uint64_t height =
      tip + 1 - std::min(tip + 1, std::array<std::uint64_t, 7>{0, 1, 1, 2, 3, 6, 200}[dice() % 7]);
  Walk walk{height, std::array<std::size_t, 4>{1, 1, 3, Walk().limit}[dice() % 4], true_date(),
            all_.events.size()};
  ToldLedger then = model_.ledger;
  then.drop_above(height);
  for (const SignedPayment& payment : model_.payments) {
    const State state = state_of(payment);
    // Excuse: nothing more is said of a sale that is no longer followed, or was confirmed long before a reset
    // (S16, S21).
    const History& history = model_.of(payment);
    if (state == kReplaced ? history.may_be_unfollowed
                           : (state & history.before_reset) != 0 && model_.may_be_expired(payment))
      continue;
    walk.due[payment.number] =
        state == kSeen || ((state & (kConfirmed | kReplaced) & model_.states(payment)) != 0 &&
                           then.verdict(payment) == ToldLedger::Verdict::kNone);
  }
  read_page(node, walk);
  return walk;
}

void Processor::finish(TestedNode& node, Walk& walk) const {
  while (read_page(node, walk)) continue;
  for (const SignedPayment& payment : model_.payments) {
    const boost::json::array whole = events_of(all_, payment), shown = events_of(walk, payment);
    const bool has_news =
        !whole.empty() && whole.back().at("seq").to_number<std::size_t>() > walk.events_before;
    if (shown != whole && (walk.due[payment.number] || has_news || !shown.empty()))
      wrong("from a height, events are missing or repeated", &payment);
  }
}

void Processor::check(TestedNode& node, std::mt19937_64& dice) {
  repeat_change(node);
  if (!exists_) {
    if (node.get(path_of_watch("/events")).status != 404) wrong("it has not ended");
    return;
  }
  read_all(node);
  for (const SignedPayment& payment : model_.payments) check_sale(payment);
  finish(node, quick_.emplace(begin_walk(node, dice)));
  slow_ ? void(read_page(node, *slow_)) : void(slow_ = begin_walk(node, dice));
}

void Processor::check_its_gaps(const Walk& walk) const {
  if (std::ranges::any_of(walk.events, [](const auto& event) { return event.at("type") == "gap"; })) return;
  for (const SignedPayment& payment : model_.payments) {
    const ToldBlock* block = model_.ledger.listing(payment);
    const auto added_at = payment.payee < kShops ? added_at_.at(payment.payee) : std::nullopt;
    if (block == nullptr || block->height <= walk.height || !added_at || *added_at > walk.began_at) continue;
    if (events_of(walk, payment).empty()) wrong("from a height, a missed sale and no gap", &payment);
  }
}

void Processor::check_no_sale_is_missed(TestedNode& node) {
  for (auto* walk : {&quick_, &slow_}) {
    if (!*walk) continue;
    model_.transcript.note("the processor finishes its walk from block {}", (*walk)->height.value_or(0));
    finish(node, **walk);
    check_its_gaps(**walk);
    walk->reset();
  }
}

void Processor::wrong(const std::string& kind, const Payment* payment) const {
  model_.transcript.wrong("watch: " + kind,
                          payment != nullptr ? fmt::format("It is p{}.", payment->number) : "");
}

}  // namespace larkspur::model
