#include "lab/judge/answers.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/absent_hops.hpp"
#include "lab/judge/deadlines/full_peers.hpp"
#include "lab/judge/deadlines/ledger_refusals.hpp"
#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/deadlines/promised_load.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"
#include "lab/scenario/plan/tor_world.hpp"

namespace larkspur::lab {
namespace {

std::vector<Span> above_upload(const Evidence& evidence, NodeIndex node) {
  std::vector<Payload> payloads;
  for (const TxIndex index : evidence.catalogue.submitted_to(node)) {
    payloads.push_back({evidence.record.answers[index].first_sent(),
                        evidence.catalogue[evidence.plan.submissions[index].tx].size});
  }
  return overloads(std::move(payloads), evidence.plan.line(node), &Bandwidth::up_mbit, kAnswerLimit);
}

// A repeat was signed by another node's clock, and some time ago.
bool expiry_suits(const Evidence& evidence, const Submission& submission, Duration at) {
  const Duration left = from_tick(evidence.catalogue[submission.tx].expires) - at -
                        evidence.plan.nodes[submission.node].clock_skew;
  return left >= std::chrono::minutes(5) && left <= std::chrono::minutes(60);
}

}  // namespace

void judge_answers(const Evidence& evidence, Result& result) {
  std::vector<double> waits;
  for (TxIndex index = 0; index < evidence.plan.submissions.size(); ++index) {
    const Submission& submission = evidence.plan.submissions[index];
    const Answer& answer = evidence.record.answers[index];
    result.skipped += answer.sent == kForever ? 1 : 0;
    if (answer.sent == kForever) continue;
    const auto report = [&](Broken promise, std::string_view what) {
      result.violations.add({promise, submission.tx, submission.node,
                             fmt::format("submitted at {:.3f} s, and {}", to_seconds(answer.sent), what)});
    };

    ++result.submitted;
    result.retried += answer.earlier.empty() ? 0 : 1;
    if (!answer.earlier.empty())
      ++result.retried_after[answer.earlier.front().refused() ? answer.earlier.front().refusal : "no-answer"];
    const bool ever_refused = answer.refused() || std::ranges::any_of(answer.earlier, &Answer::refused);
    result.ever_refused += submission.valid() && ever_refused ? 1 : 0;
    if (answer.acknowledged()) {
      ++result.acknowledged;
      waits.push_back(to_seconds(answer.answered - answer.sent));
      if (!submission.valid()) report(Broken::kInvalid, "acknowledged though it breaks a rule");
    } else if (answer.answered != kForever) {
      ++result.refused[answer.refusal];
    }
    const auto was_left_waiting = [&](const Answer& one) {
      const Duration due = one.sent + kAnswerLimit;
      return one.answered > due && due <= evidence.record.end &&
             !any_touches(evidence.cohorts.of(submission.node).stopped, one.sent, due);
    };
    // A light wallet's earlier tries went to other gateways, which may have failed.
    const auto earlier = evidence.plan.is_light(index)
                             ? answer.earlier.end()
                             : std::ranges::find_if(answer.earlier, was_left_waiting);
    if (const Answer& slow = earlier != answer.earlier.end() ? *earlier : answer; was_left_waiting(slow)) {
      report(Broken::kUnanswered, slow.answered == kForever
                                      ? "never answered"
                                      : fmt::format("a try at {:.3f} s was answered only at {:.3f} s",
                                                    to_seconds(slow.sent), to_seconds(slow.answered)));
    }
  }
  if (!waits.empty()) result.ack_seconds = Percentiles::of(std::move(waits));
}

void judge_refusals(const Evidence& evidence, NodeIndex node, const Stream& stream, Violations& violations) {
  const Plan& plan = evidence.plan;
  std::vector<std::pair<TxIndex, const Answer*>> refused;
  for (const TxIndex index : evidence.catalogue.submitted_to(node)) {
    const Answer& answer = evidence.record.answers[index];
    if (!plan.submissions[index].valid()) continue;
    for (const Answer& earlier : answer.earlier) {
      if (earlier.refused()) refused.emplace_back(index, &earlier);
    }
    if (answer.refused()) refused.emplace_back(index, &answer);
  }
  if (refused.empty()) return;

  const Occupancy occupancy = stream.occupancy();
  LedgerRefusals by_the_ledger(evidence, node, stream);
  FullPeers full_peers(evidence, node);
  std::vector<Span> overloaded = beyond_the_promise(plan);
  const AbsentHops absent_hops(evidence, node);
  for (const Span span : beyond_its_processor(plan, node)) overloaded.push_back(span);
  for (const Span span : above_upload(evidence, node)) overloaded.push_back(span);
  for (const Span span : evidence.cohorts.of(node).eclipsed) overloaded.push_back(span);
  const std::vector<Span> without_proxy = as_noticed_by(plan, node, tor_outages(plan, node));
  overloaded.insert(overloaded.end(), without_proxy.begin(), without_proxy.end());
  const auto failed_disk = evidence.record.failed_disks.find(node);
  // Each excuse holds only for the refusals that it explains.
  const auto is_excused = [&](TxIndex index, const Answer& answer, bool half_full) {
    const std::string& code = answer.refusal;
    if (code == "pool-full") return half_full || full_peers.are_most(answer);
    if (code == "proxy-down") return any_touches(without_proxy, answer.sent, answer.answered);
    if (code == "first-hop-away") return absent_hops.excuse(answer);
    if (code == "fee-too-low") return half_full;
    if (code == "bad-expiry") return !expiry_suits(evidence, plan.submissions[index], answer.answered);
    if (code == "disk-failed")
      return failed_disk != evidence.record.failed_disks.end() && failed_disk->second <= answer.answered;
    // What was sent up to a second earlier may still be waiting for its answer.
    if (code == "queue-full" &&
        (half_full || any_touches(overloaded, answer.sent - kAnswerLimit, answer.answered)))
      return true;
    return by_the_ledger.excuses(index, answer);
  };
  for (const auto& [index, refusal] : refused) {
    const Answer& answer = *refusal;
    const std::size_t bytes = occupancy.most(answer.sent, answer.answered);
    if (is_excused(index, answer, 2 * bytes >= plan.scenario.pool_bytes())) continue;
    violations.add(
        {Broken::kRefusedNeedlessly, plan.submissions[index].tx, node,
         fmt::format("refused with {} at {:.3f} s, when the pool held {} of {} bytes", answer.refusal,
                     to_seconds(answer.answered), bytes, plan.scenario.pool_bytes()),
         plan.scenario.chain.exists() ? "honest_payment_refused" : ""});
  }
}

}  // namespace larkspur::lab
