// A run written by hand, with a chain and cheats.
#pragma once

#include "tests/judge/made_up_run.hpp"

namespace larkspur::lab {

// Submissions come before any spam, as their numbers do. Conflicting spam spends each nonce three times.
class ChainedRun : public MadeUpRun {
 public:
  explicit ChainedRun(SpamKind kind = SpamKind::kUnfunded) : MadeUpRun({"chain.interval=10"}) {
    plan.scenario.spam.kind = kind;
    plan.settings.sender_cap = 10'000;
    record.settlements = {.settled_in = std::vector<BlockNumber>(100),
                          .confirmed = std::vector<bool>(100),
                          .heard = std::vector(plan.nodes.size(), Settlements::Hearings(1))};
  }

  // Every node takes it a second later.
  void block(double at, const std::vector<TxIndex>& confirmed, const std::vector<TxIndex>& replaced = {}) {
    Settlements& settlements = record.settlements;
    settlements.made.push_back(from_seconds(at));
    for (const TxIndex tx : confirmed) settlements.confirmed[tx] = true;
    for (const auto& settled : {confirmed, replaced}) {
      for (const TxIndex tx : settled)
        settlements.settled_in[tx] = static_cast<BlockNumber>(settlements.made.size());
    }
    for (auto& disks : settlements.heard) disks[0].push_back({from_seconds(at + 1), from_seconds(at + 1)});
  }
  // An empty block that undoes the settlement of these.
  void drop(double at, const std::vector<TxIndex>& unsettled) {
    block(at, {});
    Settlements& settlements = record.settlements;
    for (const TxIndex tx : unsettled) {
      settlements.undone.emplace(
          tx, Settling{std::exchange(settlements.settled_in[tx], 0),
                       static_cast<BlockNumber>(settlements.made.size()), settlements.confirmed[tx]});
      settlements.confirmed[tx] = false;
    }
  }
  TxIndex spam(NodeIndex node, double at, std::string refusal = "queue-full") {
    const auto tx = static_cast<TxIndex>(plan.transactions());
    const SpamKind kind = plan.scenario.spam.kind;
    const auto serial = static_cast<std::uint32_t>(plan.spam.size());
    Spend& spend = plan.spam_spends.emplace_back(Spend{{Payer::Kind::kSpammer}, serial, 1000});
    if (kind == SpamKind::kUnfunded) spend.payer.kind = Payer::Kind::kPauper;
    if (kind == SpamKind::kZeroFee) spend.fee = 0;
    if (kind == SpamKind::kConflicts)
      std::tie(spend.nonce, spend.contest) = std::pair(serial / 3, tx - serial % 3);
    if (kind == SpamKind::kPoolFiller)
      std::tie(spend.payer.kind, spend.funded_in) = std::pair(Payer::Kind::kPoolFiller, 1);
    plan.spam.push_back({from_seconds(at), node, tx, 1000});
    record.spam_expiries.push_back(kWalletExpiry);
    record.spam_answers.push_back({from_seconds(at), from_seconds(at), std::move(refusal)});
    return tx;
  }
  void repeat(TxIndex tx, NodeIndex node, double at, std::string refusal = "") {
    plan.submissions[submit(node, at, at, std::move(refusal), plan.submissions[tx].size)].tx = tx;
  }
  void make_rivals(TxIndex first, TxIndex second) {
    plan.submissions[first].rival = second;
    plan.submissions[second].rival = first;
  }
  // The rules that were broken, such as "third_spend 2".
  std::string rules() {
    const Violations violations = result().violations;
    std::string text;
    for (const auto& [rule, count] : violations.by_rule())
      text += std::string(rule) + " " + std::to_string(count);
    return text;
  }
};

}  // namespace larkspur::lab
