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

// For each overspender, the blocks that changed its account.
using Turns = std::map<Payer, std::set<BlockNumber>>;

Turns find_turns(const Evidence& evidence) {
  Turns turns;
  for (const Submission& spam : evidence.plan.spam) {
    const Payer payer = spend_of(evidence.plan, spam.tx).payer;
    if (payer.kind != Payer::Kind::kOverspender) continue;
    for (const Settling& settling : evidence.record.settlements.history(spam.tx))
      turns[payer].insert({settling.in, settling.dropped_by});
  }
  return turns;
}

// The spam in one node's pool stream.
class Holdings {
 public:
  Holdings(const Evidence& evidence, const Turns& turns, NodeIndex node);

  Violations violations;
  std::size_t delivered = 0;
  std::size_t most_bytes = 0;

 private:
  void take(const Delivery& delivery);
  void report(const Delivery& delivery, std::string_view rule, std::string_view what);

  // The last of the payer's turns that the node had been sent by then, or 0.
  BlockNumber last_turn(Payer payer, const Delivery& delivery) const;

  const Evidence& evidence_;
  const Turns& turns_;
  NodeIndex node_;
  std::vector<std::vector<bool>> seen_;  // by disk and transaction
  // By disk, contest and last turn. A turn may set spends aside, and then they leave room for others.
  std::map<std::tuple<std::size_t, TxIndex, BlockNumber>, unsigned> spends_;
  std::vector<std::pair<Span, std::size_t>> first_spends_, all_spends_;
};

Holdings::Holdings(const Evidence& evidence, const Turns& turns, NodeIndex node)
    : evidence_(evidence), turns_(turns), node_(node) {
  seen_.assign(evidence.cohorts.of(node).disks(), std::vector<bool>(evidence.plan.transactions()));
  std::vector<Delivery> stream;
  evidence.record.deliveries(node, stream);
  for (const Delivery& delivery : stream) {
    if (evidence.plan.is_spam(delivery.tx)) take(delivery);
  }
  most_bytes = Occupancy(all_spends_).most(Duration{}, kForever);
  const Occupancy occupancy(first_spends_);
  const std::size_t cap = evidence.plan.settings.sender_cap;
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

BlockNumber Holdings::last_turn(Payer payer, const Delivery& delivery) const {
  const auto found = turns_.find(payer);
  if (found == turns_.end()) return 0;
  BlockNumber last = 0;
  for (const BlockNumber turn : found->second) {
    if (evidence_.record.settlements.heard_of(node_, delivery.disk, turn).begin <= delivery.at) last = turn;
  }
  return last;
}

void Holdings::take(const Delivery& delivery) {
  const Plan& plan = evidence_.plan;
  const Settlements& settlements = evidence_.record.settlements;
  const auto [tx, disk, at] = delivery;
  ++delivered;
  if (seen_.at(disk)[tx]) return report(delivery, "", "and before on the same disk");
  seen_[disk][tx] = true;
  if (!is_paid_for(plan, tx)) report(delivery, unpaid_rule(plan), "though the ledger forbids it");

  const std::vector<Duration>& wipes = evidence_.cohorts.of(node_).wipes;
  // To the node's advantage: its clock is read to a millisecond, and a block may act as soon as it is sent.
  const Span held{at + 1ms,
                  std::min({settlements.heard_settled(node_, disk, tx).begin,
                            disk < wipes.size() ? wipes[disk] : kForever,
                            plan.submission(tx).at + std::chrono::minutes(spend_of(plan, tx).lives - 1),
                            unaffordable_from(evidence_, node_, disk, tx)})};
  const Spend spend = spend_of(plan, tx);
  const unsigned spends =
      spend.contest == kUnknownTx ? 1 : ++spends_[{disk, spend.contest, last_turn(spend.payer, delivery)}];
  all_spends_.emplace_back(held, plan.submission(tx).size);
  if (spends == 1 && spend.payer.kind == Payer::Kind::kSpammer) first_spends_.push_back(all_spends_.back());
  // The one that a block has confirmed may join the log, already settled.
  const auto confirmed_it = [&](const Settling& settling) {
    return settling.confirmed && settlements.heard_of(node_, disk, settling.in).begin <= held.begin;
  };
  if (spends > 2 && std::ranges::none_of(settlements.history(tx), confirmed_it))
    report(delivery, "third_spend", "when it had two spends of that nonce");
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
    figures.confirmed += settlements.confirmed[spam.tx] ? 1 : 0;
    if (answer.sent == kForever) continue;
    const std::size_t route = plan.nodes[spam.node].honest() ? 0 : 1;
    if (plan.spam_spends[index].payer.kind != Payer::Kind::kOverspender) {
      ++sent.at(route);
      seconds.at(route) = std::max(seconds.at(route), to_seconds(answer.sent) - plan.scenario.spam.at);
    }
    if (!answer.refusal.empty()) ++figures.refused[answer.refusal];
    if (!answer.acknowledged()) continue;
    ++figures.acknowledged;
    if (is_paid_for(plan, spam.tx)) continue;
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
  const Turns turns = find_turns(evidence);
  std::vector<std::optional<Holdings>> by_node(plan.nodes.size());
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(plan.nodes.size()), [&](NodeIndex node) {
    if (plan.nodes[node].honest()) by_node[node].emplace(evidence, turns, node);
  });
  for (const auto& holdings : by_node) {
    if (!holdings) continue;
    violations.add(holdings->violations);
    figures.most_delivered = std::max(figures.most_delivered, holdings->delivered);
    figures.most_bytes_held = std::max(figures.most_bytes_held, holdings->most_bytes);
  }
  return figures;
}

}  // namespace larkspur::lab
