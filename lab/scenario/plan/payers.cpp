#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

Spend spam_spend(const Plan& plan, TxIndex tx) {
  const Scenario::Spam& spam = plan.scenario.spam;
  const auto serial = static_cast<std::uint32_t>(tx - plan.submissions.size());
  Spend spend{{Payer::Kind::kSpammer}, serial, plan.spam[serial].size};
  if (spam.kind == SpamKind::kUnfunded) spend.payer = {Payer::Kind::kPauper, serial};
  if (spam.kind == SpamKind::kZeroFee) spend.fee = 0;
  if (spam.kind == SpamKind::kConflicts) {
    spend.nonce = serial / spam.spends;
    spend.contest = tx - serial % spam.spends;
  }
  return spend;
}

}  // namespace

Spend spend_of(const Plan& plan, TxIndex tx) {
  if (plan.is_spam(tx)) return spam_spend(plan, tx);
  const Submission& submission = plan.submissions[tx];
  if (submission.rival != kUnknownTx) {
    const TxIndex first = std::min(tx, submission.rival);
    return {{Payer::Kind::kDoubleSpender, first}, 0, submission.size, first};
  }
  if (submission.fresh_funds) return {{Payer::Kind::kHandToMouth, submission.node}, tx, submission.size};
  const std::uint32_t key = tx % plan.scenario.chain.keys;
  const auto number = static_cast<std::uint32_t>(key * plan.nodes.size() + submission.node);
  return {{Payer::Kind::kWallet, number}, tx, submission.size};
}

}  // namespace larkspur::lab
