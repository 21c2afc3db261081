#include "lab/judge/judge.hpp"

#include <fmt/format.h>
#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include "lab/judge/answers.hpp"
#include "lab/judge/double_spends.hpp"
#include "lab/judge/named_wallets.hpp"
#include "lab/judge/plain_times.hpp"
#include "lab/judge/privacy_verdict.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/judge/shops/cover_times.hpp"
#include "lab/judge/shops/false_covers.hpp"
#include "lab/judge/shops/honest_sales.hpp"
#include "lab/judge/shops/missed_sales.hpp"
#include "lab/judge/shops/silent_rivals.hpp"
#include "lab/judge/shops/stale_answers.hpp"
#include "lab/judge/shops/unpaid_sales.hpp"
#include "lab/judge/spam_checks.hpp"
#include "lab/judge/spread.hpp"

namespace larkspur::lab {
namespace {

struct NodeFindings {
  Violations violations;
  std::uint64_t deliveries = 0;
  std::uint64_t bytes = 0;
};

// By node; empty for those that are not honest.
std::vector<NodeFindings> judge_streams(const Evidence& evidence, Result& result) {
  std::vector<NodeFindings> findings(evidence.plan.nodes.size());
  Spread spread(evidence);
  PlainTimes plain(evidence);
  tbb::enumerable_thread_specific<Stream> streams([&] { return Stream(evidence); });
  for (const Cohort& cohort : evidence.cohorts.all()) {
    spread.begin(cohort);
    for (std::span<const NodeIndex> left = cohort.nodes; !left.empty();) {
      const auto batch = left.first(std::min(left.size(), Spread::kBatch));
      left = left.subspan(batch.size());
      tbb::parallel_for(std::size_t{0}, batch.size(), [&](std::size_t row) {
        Stream& stream = streams.local();
        NodeFindings& found = findings[batch[row]];
        stream.read(batch[row], found.violations);
        judge_refusals(evidence, batch[row], stream, found.violations);
        spread.fill_row(row, stream);
        plain.add(batch[row], stream);
        found.deliveries = stream.deliveries();
        found.bytes = stream.bytes();
      });
      spread.merge(batch);
    }
  }
  plain.conclude(spread.conclude(result), result);
  return findings;
}

struct Charge {
  Broken promise;
  std::string_view what;
  std::string_view rule = {};
};

Charge charge_for(Witnessed::What what) {
  using enum Witnessed::What;
  if (what == kForwardedInvalid) return {Broken::kInvalid, "forwarded something invalid"};
  if (what == kForwardedDuplicate) return {Broken::kDuplicate, "forwarded a duplicate"};
  if (what == kShownLate) return {Broken::kLate, "showed an entry long after the time that it claims"};
  if (what == kCameBack) return {Broken::kDuplicate, "had a settled transaction open", "settled_came_back"};
  if (what == kDroppedHonestPeer) return {Broken::kInvalid, "dropped an honest peer", "honest_peer_dropped"};
  if (what == kLostBlocks) return {Broken::kLost, "had forgotten blocks", "blocks_forgotten"};
  return {Broken::kDuplicate, "its pool stream had changed"};
}

void judge_witnessed(const Evidence& evidence, const Witnessed& seen, Violations& violations) {
  if (!evidence.plan.nodes.at(seen.node).honest()) return;
  const auto [promise, what, rule] = charge_for(seen.what);
  violations.add({promise, seen.tx, seen.node,
                  fmt::format("{} at {:.3f} s{}{}", what, to_seconds(seen.at),
                              seen.detail.empty() ? "" : ": ", seen.detail),
                  rule});
}

std::optional<Overhead> find_overhead(const Plan& plan, const Record& record,
                                      const std::vector<NodeFindings>& findings) {
  double home_moved = 0, home_on_wire = 0, home_delivered = 0, sent = 0, received = 0, delivered = 0;
  for (NodeIndex node = 0; node < record.traffic.size(); ++node) {
    if (!plan.nodes[node].honest()) continue;
    sent += static_cast<double>(record.traffic[node].sent);
    received += static_cast<double>(record.traffic[node].received);
    delivered += static_cast<double>(findings[node].bytes);
    if (plan.nodes[node].kind != NodeKind::kHome) continue;
    home_moved += static_cast<double>(record.traffic[node].sent + record.traffic[node].received);
    home_on_wire += static_cast<double>(record.traffic[node].on_wire());
    home_delivered += static_cast<double>(findings[node].bytes);
  }
  const auto over = [](const std::map<std::string, std::uint64_t>& by_message, double payload) {
    std::map<std::string, double> shares;
    for (const auto& [message, bytes] : by_message) shares[message] = static_cast<double>(bytes) / payload;
    return shares;
  };
  if (delivered == 0) return std::nullopt;
  Overhead overhead{.network = sent / delivered - 1,
                    .network_by_message = over(record.message_bytes.network, delivered)};
  if (!std::ranges::all_of(plan.nodes, &NodePlan::honest))
    overhead.network_received = received / delivered - 1;
  if (home_delivered > 0) {
    overhead.home = home_moved / home_delivered - 1;
    overhead.home_wire = home_on_wire / home_delivered - 1;
    overhead.home_by_message = over(record.message_bytes.home, home_delivered);
  }
  return overhead;
}

ChainFigures find_chain_figures(const Plan& plan, const Record& record) {
  const Settlements& settlements = record.settlements;
  ChainFigures figures{.blocks = settlements.made.size(),
                       .reorganisations = settlements.reorganisations.size(),
                       .roster_changes = settlements.roster_changes.size()};
  for (TxIndex tx = 0; tx < plan.submissions.size(); ++tx) {
    const Submission& submission = plan.submissions[tx];
    figures.skipped += record.answers[tx].sent == kForever ? 1 : 0;
    figures.confirmed += settlements.confirmed[tx] ? 1 : 0;
    if (!record.answers[tx].acknowledged()) continue;
    figures.fresh_funds += submission.fresh_funds ? 1 : 0;
    figures.passed_over += settlements.replaced(tx) && submission.rival == kUnknownTx ? 1 : 0;
  }
  return figures;
}

ShopFigures judge_shops(const Evidence& evidence, Violations& violations) {
  std::vector<ShopLog> logs;
  for (const auto& [node, events] : evidence.record.shops.events) logs.emplace_back(evidence, node);
  ShopFigures figures{.nodes = logs.size()};
  time_sales(evidence, logs, figures);
  judge_rivals(evidence, logs, figures, violations);
  judge_sales(evidence, logs, figures, violations);
  const SpendBook book(evidence);
  for (const ShopLog& shop : logs) {
    judge_covers(evidence, book, shop, violations);
    judge_staleness(evidence, shop, figures, violations);
  }
  judge_honest_sales(evidence, logs, violations);
  judge_pledges(evidence, logs, figures, violations);
  return figures;
}

}  // namespace

Result judge(const Plan& plan, const Record& record) {
  const Evidence evidence{plan, record};
  Result result{.scenario = plan.scenario.name,
                .seed = plan.scenario.seed,
                .nodes = plan.network_size(),
                .privacy = record.privacy,
                .discovery = record.discovery};
  judge_answers(evidence, result);
  const std::vector<NodeFindings> findings = judge_streams(evidence, result);
  for (const NodeFindings& found : findings) {
    result.violations.add(found.violations);
    result.cost.deliveries += found.deliveries;
  }
  for (const Witnessed& seen : record.witnessed) judge_witnessed(evidence, seen, result.violations);
  if (!record.settlements.made.empty()) result.chain = find_chain_figures(plan, record);
  if (!record.shops.events.empty()) result.shops = judge_shops(evidence, result.violations);
  result.double_spends = time_double_spends(evidence);
  if (!plan.spam.empty()) result.spam = judge_spam(evidence, result.violations);
  result.overhead = find_overhead(plan, record, findings);
  result.work = record.work;
  result.light_wallets = name_light_wallets(plan, record);
  judge_privacy(plan, result);
  return result;
}

}  // namespace larkspur::lab
