#include "lab/judge/answers.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/ledger_refusals.hpp"
#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

// The phases in which wallets send more than the promised rate.
std::vector<Span> above_peak(const Plan& plan) {
  std::vector<Span> spans;
  Span phase;
  for (const Scenario::Load& load : plan.scenario.load) {
    phase = {phase.end, phase.end + from_seconds(load.seconds)};
    const auto sends = [&](const NodePlan& node) { return node.honest() && includes(load.among, node.kind); };
    const double rate = load.once_each
                            ? static_cast<double>(std::ranges::count_if(plan.nodes, sends)) / load.seconds
                            : load.rate;
    if (rate > kPeakRate) spans.push_back(phase);
  }
  return spans;
}

std::vector<Span> above_upload(const Evidence& evidence, NodeIndex node) {
  std::vector<Payload> payloads;
  for (const TxIndex index : evidence.catalogue.submitted_to(node)) {
    payloads.push_back(
        {evidence.record.answers[index].sent, evidence.catalogue[evidence.plan.submissions[index].tx].size});
  }
  return overloads(std::move(payloads), evidence.plan.nodes[node].mbit.up_mbit, kAnswerLimit);
}

// A repeat was signed by another node's clock, and some time ago.
bool expiry_suits(const Evidence& evidence, const Submission& submission, Duration at) {
  const Duration left = from_tick(evidence.catalogue[submission.tx].expires) - at -
                        evidence.plan.nodes[submission.node].clock_skew;
  return left >= std::chrono::minutes(5) && left <= std::chrono::minutes(60);
}

// A node may refuse with `pool-full` when most of its outbound peers are full. The record does not say who
// those were, so any other honest public nodes with pools over half full will do, if there are enough of
// them. Streams are read only as needed.
class FullPeers {
 public:
  FullPeers(const Evidence& evidence, NodeIndex node) : evidence_(evidence), node_(node) {}

  bool excuses(const Answer& answer) {
    if (answer.refusal != "pool-full") return false;
    const Plan& plan = evidence_.plan;
    const auto is_full = [&](const std::vector<Span>& spans) {
      return any_touches(spans, answer.sent - kAnswerLimit, answer.answered);
    };
    for (const auto least = needed(); std::ranges::count_if(spans_, is_full) < least; ++next_) {
      if (next_ == plan.scenario.network.public_nodes) return false;
      if (next_ == node_ || !plan.nodes[next_].honest()) continue;
      Stream stream(evidence_);
      Violations reported_elsewhere;
      stream.read(next_, reported_elsewhere);
      spans_.push_back(stream.occupancy().above(plan.scenario.pool_bytes() / 2));
    }
    return true;
  }

 private:
  // Most of its links. One will do if faults or adversaries may have left it with few honest peers.
  std::ptrdiff_t needed() const {
    const Plan& plan = evidence_.plan;
    const bool undisturbed = evidence_.cohorts.faults().all().empty() && plan.scenario.adversaries.empty();
    return undisturbed ? plan.nodes[node_].links / 2 + 1 : 1;
  }

  const Evidence& evidence_;
  NodeIndex node_;
  NodeIndex next_ = 0;
  std::vector<std::vector<Span>> spans_;  // for each public node that has been read
};

}  // namespace

void judge_answers(const Evidence& evidence, Result& result) {
  std::vector<double> waits;
  for (TxIndex index = 0; index < evidence.plan.submissions.size(); ++index) {
    const Submission& submission = evidence.plan.submissions[index];
    const Answer& answer = evidence.record.answers[index];
    if (answer.sent == kForever) continue;
    const auto report = [&](Broken promise, std::string_view what) {
      result.violations.add({promise, submission.tx, submission.node,
                             fmt::format("submitted at {:.3f} s, and {}", to_seconds(answer.sent), what)});
    };

    ++result.submitted;
    if (answer.acknowledged()) {
      ++result.acknowledged;
      waits.push_back(to_seconds(answer.answered - answer.sent));
      if (!submission.valid()) report(Broken::kInvalid, "acknowledged though it breaks a rule");
    } else if (answer.answered != kForever) {
      ++result.refused[answer.refusal];
    }
    const Duration due = answer.sent + kAnswerLimit;
    if (answer.answered > due && due <= evidence.record.end &&
        !any_touches(evidence.cohorts.of(submission.node).stopped, answer.sent, due)) {
      report(Broken::kUnanswered, answer.answered == kForever ? "never answered"
                                                              : fmt::format("answered only at {:.3f} s",
                                                                            to_seconds(answer.answered)));
    }
  }
  if (!waits.empty()) result.ack_seconds = Percentiles::of(std::move(waits));
}

void judge_refusals(const Evidence& evidence, NodeIndex node, const Stream& stream, Violations& violations) {
  const Plan& plan = evidence.plan;
  std::vector<TxIndex> refused;
  std::ranges::copy_if(
      evidence.catalogue.submitted_to(node), std::back_inserter(refused), [&](TxIndex index) {
        const Answer& answer = evidence.record.answers[index];
        return !answer.refusal.empty() && answer.answered != kForever && plan.submissions[index].valid();
      });
  if (refused.empty()) return;

  const Occupancy occupancy = stream.occupancy();
  LedgerRefusals by_the_ledger(evidence, node, stream);
  FullPeers full_peers(evidence, node);
  std::vector<Span> excused = above_peak(plan);
  for (const Span span : above_upload(evidence, node)) excused.push_back(span);
  if (const auto failed = evidence.record.failed_disks.find(node);
      failed != evidence.record.failed_disks.end()) {
    excused.push_back({failed->second, kForever});
  }
  for (const TxIndex index : refused) {
    const Answer& answer = evidence.record.answers[index];
    const std::size_t bytes = occupancy.most(answer.sent, answer.answered);
    // What was sent up to a second earlier may still be waiting for its answer.
    if (any_touches(excused, answer.sent - kAnswerLimit, answer.answered) ||
        2 * bytes >= plan.scenario.pool_bytes() ||
        !expiry_suits(evidence, plan.submissions[index], answer.answered) || by_the_ledger.excuses(index) ||
        full_peers.excuses(answer)) {
      continue;
    }
    violations.add(
        {Broken::kRefusedNeedlessly, plan.submissions[index].tx, node,
         fmt::format("refused with {} at {:.3f} s, when the pool held {} of {} bytes", answer.refusal,
                     to_seconds(answer.answered), bytes, plan.scenario.pool_bytes()),
         plan.scenario.chain.exists() ? "honest_payment_refused" : ""});
  }
}

}  // namespace larkspur::lab
