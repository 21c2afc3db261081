#include "lab/judge/deadlines/over_cap.hpp"

#include <boost/unordered/unordered_flat_map.hpp>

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
  boost::unordered_flat_map<Payer, std::vector<Nonce>> payers;
  for (TxIndex tx = 0; tx < taken.size(); ++tx) {
    if (plan_.submissions[tx].tx != tx || !plan_.submissions[tx].valid()) continue;
    const TxFacts::Entry entry = evidence.catalogue[tx];
    const Spend spend = spend_of(plan_, tx);
    const Duration settled = evidence.record.settlements.finally_settled_at(tx);
    payers[spend.payer].push_back({spend.nonce,
                                   settled,
                                   {taken[tx], std::min(settled, from_tick(entry.expires))},
                                   entry.size,
                                   evidence.record.settlements.stands_confirmed(tx)});
  }
  for (auto& [payer, nonces] : payers) {
    std::vector<std::pair<Span, std::size_t>> entries;
    std::vector<Duration> confirmed;
    for (const Nonce& nonce : nonces) {
      entries.emplace_back(nonce.out, nonce.bytes);
      if (nonce.confirmed) confirmed.push_back(nonce.settled);
    }
    EarnedCap cap(plan_.settings.sender_cap, std::move(confirmed));
    if (auto spans = cap.exceeded_by(std::move(entries)); !spans.empty())
      cheats_.emplace(payer, Cheat{std::move(nonces), std::move(cap), std::move(spans)});
  }
}

bool OverCap::during(TxIndex tx, Duration first, Duration last) const {
  if (cheats_.empty()) return false;
  const Spend spend = spend_of(plan_, tx);
  const auto cheat = cheats_.find(spend.payer);
  if (cheat == cheats_.end() || !any_touches(cheat->second.over_cap, first, last)) return false;
  std::vector<std::pair<Span, std::size_t>> entries;
  for (const auto& [number, settled, out, bytes, confirmed] : cheat->second.nonces) {
    if (number > spend.nonce || settled <= first) continue;
    entries.emplace_back(Span{first, settled}, layout::kMinSize);
    entries.emplace_back(out, std::max(bytes, layout::kMinSize) - layout::kMinSize);
  }
  return std::ranges::any_of(cheat->second.cap.exceeded_by(std::move(entries)), [&](const Span& span) {
    return span.touches(first, last) && any_touches(cheat->second.over_cap, std::max(first, span.begin),
                                                    std::min(last, span.end - Duration{1}));
  });
}

}  // namespace larkspur::lab
