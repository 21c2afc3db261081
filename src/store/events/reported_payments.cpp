#include "store/events/reported_payments.hpp"

namespace larkspur::store {
namespace {

using Stage = ReportedPayments::Stage;

bool is_settled(Stage stage) { return stage == Stage::kConfirmed || stage == Stage::kReplaced; }

Stage stage_of(const PaymentState& present, Stage reported) {
  if (!present.fate && is_settled(reported)) return reported;
  if (present.fate == Fate::kConfirmed) return Stage::kConfirmed;
  if (present.fate == Fate::kReplaced) return Stage::kReplaced;
  if (present.expired) return Stage::kExpired;
  return present.covered ? Stage::kCovered : Stage::kOpen;
}

std::optional<EventType> next_type(const ReportedPayments::Payment& reported, const PaymentState& present) {
  const Stage from = reported.stage;
  const Stage to = stage_of(present, from);
  if (from != to && (is_settled(from) || (from == Stage::kExpired && to <= Stage::kCovered)))
    return EventType::kUnsettled;
  if (from == Stage::kCovered && to == Stage::kOpen) return EventType::kUncovered;
  if (reported.unsettled() && !present.rivals.empty() &&
      present.rivals.back().fingerprint().low != reported.rival) {
    return EventType::kConflict;
  }
  if (from == to) return std::nullopt;
  if (to == Stage::kCovered) return EventType::kCovered;
  if (to == Stage::kConfirmed) return EventType::kConfirmed;
  return to == Stage::kReplaced ? EventType::kReplaced : EventType::kExpired;
}

Stage stage_after(EventType type) {
  if (type == EventType::kCovered) return Stage::kCovered;
  if (type == EventType::kConfirmed) return Stage::kConfirmed;
  if (type == EventType::kReplaced) return Stage::kReplaced;
  return type == EventType::kExpired ? Stage::kExpired : Stage::kOpen;
}

}  // namespace

const ReportedPayments::Payment* ReportedPayments::find(Fingerprint id) const {
  const auto found = payments_.find(id);
  return found == payments_.end() ? nullptr : &found->second;
}

std::optional<Event> ReportedPayments::next_event(const Payment& reported, const PaymentState& present) {
  const auto type = next_type(reported, present);
  if (!type) return std::nullopt;
  Event event{.type = *type, .payee = reported.payee, .id = reported.id};
  if (type == EventType::kConflict) event.others = present.rivals;
  if (type == EventType::kConfirmed || type == EventType::kReplaced || type == EventType::kExpired)
    event.height = present.height;
  return event;
}

void ReportedPayments::apply(const Event& event, std::int64_t at_ms) {
  if (event.type == EventType::kStart || event.type == EventType::kGap) return;
  if (event.type == EventType::kSeen) {
    const Header& header = event.payment.value().header();
    return restore({.id = event.id,
                    .sender = header.sender,
                    .conflict_key = header.conflict_key,
                    .at_ms = at_ms,
                    .expiry = header.expiry,
                    .payee = event.payee});
  }
  const auto found = payments_.find(event.id.fingerprint());
  if (found == payments_.end()) return;
  if (event.type == EventType::kConflict) {
    found->second.rival = event.others.back().fingerprint().low;
  } else {
    found->second.stage = stage_after(event.type);
    found->second.height = event.height;
    found->second.at_ms = at_ms;
  }
}

bool ReportedPayments::forget_old(Minute now, std::uint64_t oldest_block) {
  boost::unordered::erase_if(payments_, [&](const auto& each) {
    const Payment& payment = each.second;
    const bool may_be_dropped = payment.stage == Stage::kConfirmed && payment.height >= oldest_block &&
                                payment.height != kBeforeReset;
    if (payment.unsettled() || may_be_dropped || payment.expiry + kMinutesAfterExpiry > now) return false;
    if (payment.stage != Stage::kConfirmed) forgotten_.add(each.first, Fate::kOpen);
    return true;
  });
  const auto unpaid_for = [now](Minute minutes) {
    return [=](const auto& each) {
      const Payment& payment = each.second;
      return !payment.unsettled() && payment.stage != Stage::kConfirmed && payment.expiry + minutes <= now;
    };
  };
  const bool early = std::cmp_greater(std::ranges::count_if(payments_, unpaid_for(0)), kMostExpired) &&
                     boost::unordered::erase_if(payments_, unpaid_for(1)) > 0;
  payments_.rehash(0);
  return early;
}

}  // namespace larkspur::store
