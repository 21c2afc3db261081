#include "lab/judge/deadlines/ledger_refusals.hpp"

#include <utility>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {

bool LedgerRefusals::excuses(TxIndex submission, const Answer& answer) {
  const Plan& plan = evidence_.plan;
  const TxIndex tx = plan.submissions[submission].tx;
  if (answer.refusal == "conflict") return conflicts(tx, answer);
  if (!plan.settings.chain_ledger) return false;
  if (answer.refusal == "ledger-behind" && may_doubt_the_time(answer)) return true;
  const bool repeats_fresh_funds = tx != submission && plan.submissions[tx].fresh_funds;
  const Duration signed_at = std::min(evidence_.record.answers[tx].first_sent(), answer.sent);
  if (answer.refusal == "unfunded" || answer.refusal == "ledger-behind")
    return repeats_fresh_funds && lacked_block(answer, signed_at, evidence_.record.answers[tx].sent);
  if (answer.refusal != "queue-full") return false;
  // A node that is behind the payer's own may have let a later payment in on this one's money.
  if (repeats_fresh_funds && holds_higher_nonce(tx, answer)) return true;
  const std::size_t disk = evidence_.cohorts.of(node_).disk_at(answer.sent);
  const auto& [unsettled, cap] = standing_of(spend_of(plan, tx).payer, disk);
  const std::size_t bytes = unsettled.most(answer.sent, answer.answered);
  // A repeat of what the node holds adds nothing to its payer's bytes.
  const Span span = held(tx, disk);
  const bool counted = span.begin <= answer.sent && answer.answered < span.end;
  const std::size_t more = counted ? 0 : plan.submissions[tx].size;
  // A crash may take deliveries before its stream shows them, and then only the wallets' record is left.
  return std::max(bytes, stops_soon(answer) ? bytes_out(spend_of(plan, tx).payer, answer.answered) : 0) +
             more >
         cap.at(answer.sent);
}

// The promises allow that only while the chain catches the node up. One new block must then do, whatever the
// node's clock shows, and the disk must remember it.
bool LedgerRefusals::may_doubt_the_time(const Answer& answer) const {
  const Settlements& settlements = evidence_.record.settlements;
  const std::size_t disk = evidence_.cohorts.of(node_).disk_at(answer.sent);
  for (BlockNumber block = 1;; ++block) {
    const Duration heard = settlements.heard_of(node_, disk, block).end;
    if (heard >= answer.sent) return block > 1;
    if (block == settlements.made.size() || heard < settlements.made_at(block + 1)) return false;
  }
}

bool LedgerRefusals::lacked_block(const Answer& answer, Duration made_by, Duration at) const {
  const Settlements& settlements = evidence_.record.settlements;
  const auto blocks = static_cast<BlockNumber>(std::ranges::upper_bound(settlements.made, made_by) -
                                               settlements.made.begin());
  const std::size_t disk = evidence_.cohorts.of(node_).disk_at(answer.sent);
  return blocks > 0 && settlements.heard_of(node_, disk, blocks).end >= at;
}

bool LedgerRefusals::holds_higher_nonce(TxIndex tx, const Answer& answer) {
  const std::size_t disk = evidence_.cohorts.of(node_).disk_at(answer.sent);
  const auto spend = spend_of(evidence_.plan, tx);
  for (TxIndex other = 0; other < evidence_.plan.submissions.size(); ++other) {
    if (evidence_.catalogue[other].size == 0) continue;
    const auto later = spend_of(evidence_.plan, other);
    const Duration signed_at = std::min(evidence_.record.answers[other].first_sent(), answer.sent);
    if (later.payer == spend.payer && later.nonce > spend.nonce &&
        lacked_block(answer, signed_at, answer.sent) &&
        held(other, disk).touches(answer.sent, answer.answered))
      return true;
  }
  return false;
}

bool LedgerRefusals::stops_soon(const Answer& answer) const {
  return any_touches(evidence_.cohorts.of(node_).stopped, answer.sent, answer.answered + kAnswerLimit);
}

std::size_t LedgerRefusals::bytes_out(Payer payer, Duration at) {
  const std::size_t disk = evidence_.cohorts.of(node_).disk_at(at);
  std::size_t bytes = 0;
  for (const auto& [same, tx] : sent_by(payer)) {
    const Answer& answer = evidence_.record.answers[tx];
    if (answer.sent <= at && answer.refusal.empty() &&
        at < evidence_.record.settlements.heard_settled(node_, disk, tx).end) {
      bytes += evidence_.catalogue[tx].size;
    }
  }
  return bytes;
}

// Only against the pool or the chain, since a conflict with a stem would reveal that stem.
bool LedgerRefusals::conflicts(TxIndex tx, const Answer& answer) const {
  const Settlements& settlements = evidence_.record.settlements;
  if (settlements.replaced(tx) && settlements.settled_at(tx) <= answer.answered) return true;
  const TxIndex rival = evidence_.plan.submissions[tx].rival;
  if (rival == kUnknownTx) return false;
  const Cohort& cohort = evidence_.cohorts.of(node_);
  // Deliveries are timed to the millisecond, and a crash may take one before its stream shows it.
  return from_tick(stream_.arrivals(cohort.disk_at(answer.sent))[rival]) <= answer.answered + 1ms ||
         (stops_soon(answer) && was_sent(rival, answer.answered));
}

bool LedgerRefusals::was_sent(TxIndex tx, Duration by) const {
  for (TxIndex index = tx; index < evidence_.plan.submissions.size(); ++index) {
    if (evidence_.plan.submissions[index].tx == tx && evidence_.record.answers[index].sent <= by) return true;
  }
  return false;
}

Span LedgerRefusals::held(TxIndex tx, std::size_t disk) {
  // A repeat counts too: this node may have acknowledged it before the original's fluff came.
  if (!std::exchange(answers_read_, true)) {
    for (const TxIndex index : evidence_.catalogue.submitted_to(node_)) {
      const Answer& answer = evidence_.record.answers[index];
      if (answer.sent == kForever || !answer.refusal.empty()) continue;
      const std::pair key(evidence_.plan.submissions[index].tx,
                          evidence_.cohorts.of(node_).disk_at(answer.sent));
      Duration& first = taken_here_.try_emplace(key, answer.sent).first->second;
      first = std::min(first, answer.sent);
    }
  }
  const auto taken = taken_here_.find({tx, disk});
  const Duration delivered = from_tick(stream_.arrivals(disk)[tx]);
  return {taken == taken_here_.end() ? delivered : std::min(taken->second, delivered),
          evidence_.record.settlements.heard_settled(node_, disk, tx).end};
}

std::span<const std::pair<Payer, TxIndex>> LedgerRefusals::sent_by(Payer payer) {
  const Plan& plan = evidence_.plan;
  if (by_payer_.empty()) {
    for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
      if (evidence_.catalogue[tx].size != 0) by_payer_.emplace_back(spend_of(plan, tx).payer, tx);
    }
    std::ranges::sort(by_payer_);
  }
  return std::ranges::equal_range(by_payer_, payer, {}, &std::pair<Payer, TxIndex>::first);
}

const LedgerRefusals::Standing& LedgerRefusals::standing_of(Payer payer, std::size_t disk) {
  if (const auto known = standings_.find({payer, disk}); known != standings_.end()) return known->second;
  std::vector<std::pair<Span, std::size_t>> entries;
  std::vector<Duration> confirmed;
  for (const auto& [same, tx] : sent_by(payer)) {
    entries.emplace_back(held(tx, disk), evidence_.catalogue[tx].size);
    if (evidence_.record.settlements.stands_confirmed(tx)) confirmed.push_back(entries.back().first.end);
  }
  Standing standing{Occupancy(entries), EarnedCap(evidence_.plan.settings.sender_cap, std::move(confirmed))};
  return standings_.emplace(std::pair(payer, disk), std::move(standing)).first->second;
}

}  // namespace larkspur::lab
