#include "lab/judge/deadlines/over_cap.hpp"

#include "lab/judge/deadlines/overload.hpp"

namespace larkspur::lab {

OverCap::OverCap(const Evidence& evidence) : plan_(evidence.plan) {
  if (!plan_.settings.chain_ledger) return;
  std::vector<Duration> taken(plan_.submissions.size(),
                              kForever);  // first sent to a node that didn't refuse it
  for (TxIndex index = 0; index < taken.size(); ++index) {
    const Answer& answer = evidence.record.answers[index];
    Duration& first = taken[plan_.submissions[index].tx];
    if (answer.refusal.empty()) first = std::min(first, answer.sent);
  }
  std::map<Payer, std::vector<std::pair<Span, std::size_t>>> unsettled;
  for (TxIndex tx = 0; tx < taken.size(); ++tx) {
    if (taken[tx] == kForever) continue;
    const TxFacts::Entry entry = evidence.catalogue[tx];
    const Duration leaves =
        std::min(evidence.record.settlements.finally_settled_at(tx), from_tick(entry.expires));
    unsettled[spend_of(plan_, tx).payer].emplace_back(Span{taken[tx], leaves}, entry.size);
  }
  for (const auto& [payer, entries] : unsettled) {
    if (auto spans = Occupancy(entries).above(plan_.settings.sender_cap); !spans.empty())
      spans_[payer] = std::move(spans);
  }
}

bool OverCap::during(TxIndex tx, Duration first, Duration last) const {
  if (spans_.empty()) return false;
  const auto found = spans_.find(spend_of(plan_, tx).payer);
  return found != spans_.end() && any_touches(found->second, first, last);
}

}  // namespace larkspur::lab
