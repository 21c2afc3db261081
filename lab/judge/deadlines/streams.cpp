#include "lab/judge/deadlines/streams.hpp"

#include <fmt/format.h>
#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

TxFacts::TxFacts(const Plan& plan, const Record& record)
    : entries_(plan.submissions.size()), by_node_(plan.nodes.size()) {
  for (TxIndex index = 0; index < plan.submissions.size(); ++index) {
    const Submission& submission = plan.submissions[index];
    const Duration sent = record.answers[index].first_sent();
    if (sent == kForever) continue;
    by_node_[submission.node].push_back(index);
    // A repeat is the first to be sent if the wallet that signed it was waiting for a block.
    if (entries_[submission.tx].size != 0 || !submission.valid()) continue;
    const Submission& original = plan.submissions[submission.tx];
    const Duration wallets_clock = record.unix_time_at_start + (submission.tx == index ? sent : original.at) +
                                   plan.nodes[original.node].clock_skew;
    const auto expiry = std::chrono::floor<std::chrono::minutes>(wallets_clock) +
                        std::chrono::minutes(plan.scenario.chain.lifetime);
    entries_[submission.tx] = {to_tick(expiry - record.unix_time_at_start), submission.size};
  }
}

Duration expiry_of(const Evidence& evidence, TxIndex tx) {
  const Record& record = evidence.record;
  if (!evidence.plan.is_spam(tx)) return from_tick(evidence.catalogue[tx].expires);
  return std::chrono::minutes(record.spam_expiries.at(tx - evidence.plan.submissions.size())) -
         record.unix_time_at_start;
}

Duration unaffordable_from(const Evidence& evidence, NodeIndex node, std::size_t disk, TxIndex tx) {
  const Spend spend = spend_of(evidence.plan, tx);
  if (spend.payer.kind != Payer::Kind::kPoolFiller) return kForever;
  return evidence.record.settlements.heard_of(node, disk, spend.funded_in + 1).end;
}

std::vector<Span> backlogs_of(const Evidence& evidence, const Cohort& cohort) {
  std::vector<Span> backlogs = cohort.too_slow;
  for (const Fault& fault : evidence.cohorts.faults().all()) {
    if (!fault.nodes.empty()) backlogs.push_back(fault.span);
  }
  return backlogs;
}

Duration room_everywhere_from(const Evidence& evidence) {
  const Plan& plan = evidence.plan;
  std::size_t bytes = 0;
  for (TxIndex tx = 0; tx < plan.transactions(); ++tx) bytes += plan.submission(tx).size;
  if (bytes + plan.scenario.size_limit() <= plan.scenario.pool_bytes()) return kForever;
  std::vector<std::optional<Duration>> last(plan.nodes.size());
  tbb::enumerable_thread_specific<Stream> streams([&] { return Stream(evidence); });
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(last.size()), [&](NodeIndex node) {
    if (!plan.nodes[node].honest()) return;
    Stream& stream = streams.local();
    Violations reported_elsewhere;
    stream.read(node, reported_elsewhere);
    for (const Span& full : stream.overflows({{Duration::min(), kForever}})) last[node] = full.end;
  });
  return std::ranges::max(last).value_or(kForever);
}

std::vector<Span> Stream::overflows(const std::vector<Span>& backlogs) const {
  const std::size_t capacity = evidence_.plan.scenario.pool_bytes();
  if (backlogs.empty() || 2 * bytes() < capacity) return {};
  std::vector<Span> full = occupancy().above(capacity - evidence_.plan.scenario.size_limit());
  std::erase_if(full, [&](const Span& span) {
    return !any_touches(backlogs, span.begin - kReachAllLimit, span.begin);
  });
  return full;
}

void Stream::read(NodeIndex node, Violations& violations) {
  const TxFacts& catalogue = evidence_.catalogue;
  node_ = node;
  deliveries_.clear();
  evidence_.record.deliveries(node, deliveries_);
  arrivals_.resize(evidence_.cohorts.of(node).disks());
  for (std::vector<Tick>& disk : arrivals_) disk.assign(catalogue.size(), kNeverTick);

  // An entry is stamped a moment after the node has checked its expiry.
  const Tick expiry_slack = to_tick(kAnswerLimit - evidence_.plan.nodes[node].clock_skew);
  std::uint64_t bytes = 0;
  for (const Delivery& delivery : deliveries_) {
    const auto report = [&](Broken promise, std::string_view what) {
      violations.add({promise, delivery.tx, node,
                      fmt::format("delivered at {:.3f} s, {}", to_seconds(delivery.at), what)});
    };
    if (delivery.tx >= catalogue.size() || catalogue[delivery.tx].size == 0) [[unlikely]] {
      if (evidence_.plan.is_spam(delivery.tx)) {
        bytes += evidence_.plan.submission(delivery.tx).size;
      } else if (!evidence_.plan.is_unrelayed(delivery.tx)) {
        report(Broken::kInvalid, "though no wallet sent it as a valid transaction");
      }
      continue;
    }
    const Tick at = to_tick(delivery.at);
    Tick& arrival = arrivals_.at(delivery.disk)[delivery.tx];
    if (arrival != kNeverTick) [[unlikely]] {
      report(Broken::kDuplicate,
             fmt::format("and on the same disk at {:.3f} s", to_seconds(from_tick(arrival))));
      continue;
    }
    if (at - expiry_slack > catalogue[delivery.tx].expires) [[unlikely]] {
      report(Broken::kInvalid, "when it had expired");
    }
    arrival = at;
    bytes += catalogue[delivery.tx].size;
  }
  bytes_ = bytes;
  if (!evidence_.record.settlements.made.empty()) add_what_blocks_brought();
}

// What a dropped block brought counts only by the pool, since the node must keep it and relay it.
void Stream::add_what_blocks_brought() {
  const Settlements& settlements = evidence_.record.settlements;
  had_ = arrivals_;
  by_block_only_ = 0;
  for (std::size_t disk = 0; disk < had_.size(); ++disk) {
    for (TxIndex tx = 0; tx < std::min(had_[disk].size(), settlements.confirmed.size()); ++tx) {
      if (!settlements.confirmed[tx]) continue;
      const Span heard = settlements.heard_of(node_, disk, settlements.settled_in[tx]);
      if (heard.end == kForever || had_[disk][tx] < to_tick(heard.begin)) continue;
      had_[disk][tx] = std::min(had_[disk][tx], to_tick(heard.end));
      ++by_block_only_;
    }
  }
}

Occupancy Stream::occupancy() const {
  const Cohort& cohort = evidence_.cohorts.of(node_);
  std::vector<std::pair<Span, std::size_t>> entries;
  entries.reserve(deliveries_.size() + evidence_.catalogue.submitted_to(node_).size());
  const auto leaves = [&](std::size_t disk, TxIndex tx) {
    return std::min(disk < cohort.wipes.size() ? cohort.wipes[disk] : kForever,
                    evidence_.record.settlements.heard_settled(node_, disk, tx).end);
  };
  for (const auto& [tx, disk, at] : deliveries_) {
    // What only a block had brought takes room once that block is dropped.
    if (evidence_.plan.is_unrelayed(tx)) {
      const Settlements& settlements = evidence_.record.settlements;
      for (const Settling& settling : settlements.history(tx)) {
        const Span open{std::max(at, settlements.heard_of(node_, disk, settling.dropped_by).begin),
                        std::min(leaves(disk, tx),
                                 settlements.made_at(settling.in) + std::chrono::minutes(kWalletExpiry))};
        entries.emplace_back(open, layout::kMinSize);
      }
    }
    if (!evidence_.plan.is_spam(tx)) continue;
    const Submission& spam = evidence_.plan.submission(tx);
    entries.emplace_back(
        Span{at,
             std::min({leaves(disk, tx), spam.at + std::chrono::minutes(spend_of(evidence_.plan, tx).lives),
                       unaffordable_from(evidence_, node_, disk, tx)})},
        spam.size);
  }
  std::span<const Unshown> unshown;
  if (const auto found = evidence_.record.unshown.find(node_); found != evidence_.record.unshown.end())
    unshown = found->second;
  for (std::size_t disk = 0; disk < arrivals_.size(); ++disk) {
    std::vector<Tick> held_from = arrivals_[disk];
    for (const TxIndex index : evidence_.catalogue.submitted_to(node_)) {
      const Answer& answer = evidence_.record.answers[index];
      if (!answer.acknowledged() || cohort.disk_at(answer.answered) != disk) continue;
      Tick& from = held_from[evidence_.plan.submissions[index].tx];
      from = std::min(from, to_tick(answer.answered));
    }
    for (const auto& [delivery, lost_at] : unshown) {
      if (delivery.disk != disk) continue;
      const Duration counted_from =
          delivery.tx < held_from.size() ? from_tick(held_from[delivery.tx]) : kForever;
      entries.emplace_back(Span{delivery.at, std::min(lost_at, counted_from)},
                           evidence_.plan.submission(delivery.tx).size);
    }
    for (TxIndex tx = 0; tx < held_from.size(); ++tx) {
      if (held_from[tx] == kNeverTick) continue;
      const Duration expires =
          from_tick(evidence_.catalogue[tx].expires) - evidence_.plan.nodes[node_].clock_skew;
      entries.emplace_back(Span{from_tick(held_from[tx]), std::min(leaves(disk, tx), expires)},
                           evidence_.catalogue[tx].size);
    }
  }
  return Occupancy(entries);
}

}  // namespace larkspur::lab
