#include "lab/judge/spam_checks.hpp"

#include <fmt/format.h>
#include <oneapi/tbb/parallel_for.h>

#include <set>

#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

std::string_view unpaid_rule(const Plan& plan) {
  return plan.scenario.spam.kind == SpamKind::kUnfunded ? "unfunded_taken" : "underpaid_taken";
}

// A moment at which two spends of a nonce were with honest nodes.
struct Conflict {
  Duration at = kForever;
  TxIndex tx = kUnknownTx;
  std::array<NodeIndex, 2> holders{};
  auto operator<=>(const Conflict&) const = default;
};

// The spam in one node's pool stream.
class Holdings {
 public:
  Holdings(const Evidence& evidence, NodeIndex node);

  Violations violations;
  std::size_t delivered = 0;
  std::size_t most_bytes = 0;
  std::map<std::size_t, Conflict> first_conflict;  // by disk

 private:
  void take(const Delivery& delivery);
  void report(const Delivery& delivery, std::string_view rule, std::string_view what);

  const Evidence& evidence_;
  NodeIndex node_;
  std::set<std::pair<std::size_t, TxIndex>> seen_;
  std::map<std::pair<std::size_t, TxIndex>, unsigned> spends_;  // by disk and contest
  std::vector<std::pair<Span, std::size_t>> first_spends_, all_spends_;
};

Holdings::Holdings(const Evidence& evidence, NodeIndex node) : evidence_(evidence), node_(node) {
  std::vector<Delivery> stream;
  evidence.record.deliveries(node, stream);
  for (const Delivery& delivery : stream) {
    if (evidence.plan.is_spam(delivery.tx)) take(delivery);
  }
  most_bytes = Occupancy(all_spends_).most(Duration{}, kForever);
  const Occupancy occupancy(first_spends_);
  const std::size_t cap = evidence.plan.settings.payer_cap;
  std::size_t largest = 0;
  for (const auto& [held, size] : first_spends_) largest = std::max(largest, size);
  // Beyond the cap, a pool takes only nonces that could still be covered: one for each smallest payment in
  // it.
  for (const Span span : occupancy.above(cap + cap / layout::kMinSize * largest)) {
    violations.add(
        {Broken::kInvalid, kUnknownTx, node,
         fmt::format("from {:.3f} s it held up to {} bytes of one payer's first spends, and the cap is {}",
                     to_seconds(span.begin), occupancy.most(span.begin, span.end), cap),
         "payer_above_cap"});
  }
  seen_.clear();
  spends_.clear();
  first_spends_ = decltype(first_spends_)();
  all_spends_ = decltype(all_spends_)();
}

void Holdings::report(const Delivery& delivery, std::string_view rule, std::string_view what) {
  violations.add({rule.empty() ? Broken::kDuplicate : Broken::kInvalid, delivery.tx, node_,
                  fmt::format("spam delivered at {:.3f} s, {}", to_seconds(delivery.at), what), rule});
}

void Holdings::take(const Delivery& delivery) {
  const Plan& plan = evidence_.plan;
  const Settlements& settlements = evidence_.record.settlements;
  const auto [tx, disk, at] = delivery;
  ++delivered;
  if (!seen_.emplace(disk, tx).second) return report(delivery, "", "and before on the same disk");
  if (!plan.scenario.spam.is_paid_for()) report(delivery, unpaid_rule(plan), "though the ledger forbids it");

  const std::vector<Duration>& wipes = evidence_.cohorts.of(node_).wipes;
  // To the node's advantage: its clock is read to a millisecond, and a block may act as soon as it is sent.
  const Span held{at + 1ms, std::min({settlements.heard_settled(node_, disk, tx).begin,
                                      disk < wipes.size() ? wipes[disk] : kForever,
                                      plan.submission(tx).at + std::chrono::minutes(kWalletExpiry - 1)})};
  const TxIndex contest = spend_of(plan, tx).contest;
  const unsigned spends = contest == kUnknownTx ? 1 : ++spends_[{disk, contest}];
  all_spends_.emplace_back(held, plan.submission(tx).size);
  if (spends == 1) first_spends_.push_back(all_spends_.back());
  if (spends == 2) first_conflict.try_emplace(disk, Conflict{at, tx, {node_, node_}});
  // The one that a block has confirmed may join the log, already settled.
  if (spends > 2 && (held.begin < held.end || settlements.replaced(tx)))
    report(delivery, "third_spend", "when it had two spends of that nonce");
}

Conflict first_acknowledged_conflict(const Evidence& evidence) {
  const Plan& plan = evidence.plan;
  std::map<TxIndex, std::pair<Duration, NodeIndex>> earlier;  // by contest
  Conflict first;
  for (std::size_t index = 0; index < plan.spam.size(); ++index) {
    const Submission& spam = plan.spam[index];
    const Answer& answer = evidence.record.spam_answers[index];
    const TxIndex contest = spend_of(plan, spam.tx).contest;
    if (!answer.acknowledged() || contest == kUnknownTx) continue;
    const auto [other, is_first] = earlier.try_emplace(contest, answer.answered, spam.node);
    const auto [at, node] = other->second;
    if (!is_first) first = std::min(first, {std::max(at, answer.answered), spam.tx, {node, spam.node}});
  }
  return first;
}

// Any double spend of the payer will do, since a pool can't hold them all.
void judge_learning(const Evidence& evidence, const std::vector<std::optional<Holdings>>& by_node,
                    Violations& violations) {
  Conflict first = first_acknowledged_conflict(evidence);
  for (const auto& holdings : by_node) {
    if (holdings && !holdings->first_conflict.empty())
      first = std::min(first, holdings->first_conflict.begin()->second);
  }
  if (first.at == kForever) return;
  const Duration deadline = first.at + kReachAllLimit;
  if (deadline > std::min(evidence.record.end, evidence.record.settlements.settled_at(first.tx))) return;
  const Cohorts& cohorts = evidence.cohorts;
  for (NodeIndex node = 0; node < by_node.size(); ++node) {
    const auto reaches = [&](NodeIndex holder) {
      return cohorts.of(holder).away_from(first.at) > deadline &&
             cohorts.connected(cohorts.of(node), cohorts.of(holder), first.at, deadline);
    };
    if (!by_node[node] || !std::ranges::all_of(first.holders, reaches)) continue;
    const auto learnt = by_node[node]->first_conflict.find(cohorts.of(node).disk_at(first.at));
    if (learnt != by_node[node]->first_conflict.end() && learnt->second.at <= deadline) continue;
    violations.add(
        {Broken::kLost, first.tx, node,
         fmt::format("its payer spent a nonce twice at {:.3f} s, and no double spend was here by {:.3f} s",
                     to_seconds(first.at), to_seconds(deadline)),
         "conflict_unheard"});
  }
}

SpamFigures judge_spam_answers(const Evidence& evidence, Violations& violations) {
  const Plan& plan = evidence.plan;
  SpamFigures figures;
  std::array<double, 2> sent{};  // by wallets, and by spammers
  std::array<double, 2> seconds{plan.scenario.spam.seconds, plan.scenario.spam.seconds};
  for (std::size_t index = 0; index < plan.spam.size(); ++index) {
    const Submission& spam = plan.spam[index];
    const Answer& answer = evidence.record.spam_answers[index];
    const Settlements& settlements = evidence.record.settlements;
    figures.confirmed +=
        settlements.settled_at(spam.tx) != kForever && !settlements.replaced(spam.tx) ? 1 : 0;
    if (answer.sent == kForever) continue;
    const std::size_t route = plan.nodes[spam.node].honest() ? 0 : 1;
    ++sent.at(route);
    seconds.at(route) = std::max(seconds.at(route), to_seconds(answer.sent) - plan.scenario.spam.at);
    if (!answer.refusal.empty()) ++figures.refused[answer.refusal];
    if (!answer.acknowledged()) continue;
    ++figures.acknowledged;
    if (plan.scenario.spam.is_paid_for()) continue;
    violations.add({Broken::kInvalid, spam.tx, spam.node,
                    fmt::format("spam acknowledged at {:.3f} s, though the ledger forbids it",
                                to_seconds(answer.answered)),
                    unpaid_rule(plan)});
  }
  figures.wallets_per_second = sent[0] / seconds[0];
  figures.nodes_per_second = sent[1] / seconds[1];
  return figures;
}

}  // namespace

SpamFigures judge_spam(const Evidence& evidence, Violations& violations) {
  const Plan& plan = evidence.plan;
  SpamFigures figures = judge_spam_answers(evidence, violations);
  std::vector<std::optional<Holdings>> by_node(plan.nodes.size());
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(plan.nodes.size()), [&](NodeIndex node) {
    if (plan.nodes[node].honest()) by_node[node].emplace(evidence, node);
  });
  for (const auto& holdings : by_node) {
    if (!holdings) continue;
    violations.add(holdings->violations);
    figures.most_delivered = std::max(figures.most_delivered, holdings->delivered);
    figures.most_bytes_held = std::max(figures.most_bytes_held, holdings->most_bytes);
  }
  judge_learning(evidence, by_node, violations);
  return figures;
}

}  // namespace larkspur::lab
