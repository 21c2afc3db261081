#include "lab/judge/shops/false_covers.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

// What was wrong with the cover throughout the second before `at`, by a clock with this skew.
std::optional<Violation> find_flaw(const Evidence& evidence, const SpendBook& book, NodeIndex node,
                                   TxIndex payment, Duration at, Duration skew) {
  const Duration first = at - kAnswerLimit;
  const auto counts = [&](TxIndex tx) {
    const Duration expires = expiry_of(evidence, tx) - skew;
    const auto settled_it = [&](const Settling& settling) {
      return settling.in <= book.last_sent(node, at) &&
             (settling.dropped_by == 0 || settling.dropped_by > book.last_taken(node, first));
    };
    return book.arrival(node, tx, at) <= first && at < expires + kRivalLingers &&
           std::ranges::none_of(evidence.record.settlements.history(tx), settled_it);
  };
  const auto flaw = [&](std::string_view rule, const std::string& why) {
    return Violation{Broken::kSilentRival, payment, node,
                     fmt::format("covered at {:.3f} s, though {}", to_seconds(at), why), rule};
  };
  TxIndex before = kUnknownTx;
  for (const TxIndex tx : book.up_to(payment)) {
    if (!counts(tx)) continue;
    if (before != kUnknownTx && spend_of(evidence.plan, before).nonce == spend_of(evidence.plan, tx).nonce)
      return flaw("covered_beside_rival", fmt::format("its pool had taken both {} and {}", before, tx));
    before = tx;
    const Duration expires = expiry_of(evidence, tx) - skew;
    if (expires - first < kCoveredExpiry.begin || expires - at > kCoveredExpiry.end)
      return flaw("covered_despite_expiry",
                  fmt::format("{} expires at {:.3f} s by its clock", tx, to_seconds(expires)));
  }
  return std::nullopt;
}

// A node whose clock is about a minute or more from chain time may go by either, since that takes up to three
// blocks to show. Chain time lags by as much as its blocks do.
std::optional<Violation> find_flaw(const Evidence& evidence, const SpendBook& book, NodeIndex node,
                                   TxIndex payment, Duration at) {
  const Scenario::Chain& chain = evidence.plan.scenario.chain;
  const Duration skew = evidence.plan.nodes[node].clock_skew;
  const Duration lag = from_seconds(chain.interval + chain.spread) + tuning::kChainTimeJitter;
  const auto by = [&](Duration clock) { return find_flaw(evidence, book, node, payment, at, clock); };
  const bool may_be_overruled = std::max(-skew, skew + lag) > tuning::kClocksAgreeAgain;
  auto flaw = by(skew);
  return flaw && may_be_overruled && !(by({}) && by(-lag)) ? std::nullopt : flaw;
}

}  // namespace

void judge_covers(const Evidence& evidence, const SpendBook& book, const ShopLog& shop,
                  Violations& violations) {
  const Duration watched = std::min(evidence.record.end, evidence.record.shops.until);
  for (const auto& [tx, what, disk, span] : shop.all()) {
    if (what != ShopEvent::What::kCovered || evidence.plan.is_unrelayed(tx) || book.up_to(tx).empty())
      continue;
    for (Duration at = span.begin + kAnswerLimit; at < std::min(span.end, watched); at += kAnswerLimit) {
      if (any_touches(shop.cohort.stopped, at - kAnswerLimit, at)) continue;
      if (auto flaw = find_flaw(evidence, book, shop.node, tx, at)) {
        violations.add(std::move(*flaw));
        break;
      }
    }
  }
}

}  // namespace larkspur::lab
