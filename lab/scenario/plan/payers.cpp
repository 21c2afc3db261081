#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

// Each node's usual keys are numbered first, and fresh keys after them all.
Payer wallet_key(const Plan& plan, TxIndex tx) {
  const Submission& submission = plan.submissions[tx];
  const auto nodes = static_cast<std::uint32_t>(plan.nodes.size());
  if (submission.fresh_funds) {
    // So many that each is about as busy as a usual key.
    const auto keys = static_cast<std::uint32_t>(plan.scenario.chain.keys * plan.scenario.chain.fresh_funds);
    return {Payer::Kind::kHandToMouth, tx % std::max(keys, 1U) * nodes + submission.node};
  }
  if (submission.wallet != kNoNode) return {Payer::Kind::kWallet, submission.wallet};
  if (submission.fresh_key) return {Payer::Kind::kWallet, plan.scenario.chain.keys * nodes + tx};
  return {Payer::Kind::kWallet, tx % plan.scenario.chain.keys * nodes + submission.node};
}

}  // namespace

Spend spend_of(const Plan& plan, TxIndex tx) {
  if (plan.is_spam(tx)) return plan.spam_spends[tx - plan.submissions.size()];
  const Submission& submission = plan.submissions[tx];
  if (submission.rival != kUnknownTx) {
    const TxIndex first = std::min(tx, submission.rival);
    return {.payer = {Payer::Kind::kDoubleSpender, first},
            .fee = submission.size,
            .contest = first,
            .lives = plan.scenario.chain.lifetime};
  }
  const std::uint64_t nonce = submission.nonce.value_or(tx);
  return {.payer = wallet_key(plan, tx),
          .nonce = nonce,
          .fee = std::uint64_t{submission.size} + submission.tip,
          .lives = plan.scenario.chain.lifetime};
}

std::optional<std::uint32_t> shop_paid_by(const Plan& plan, TxIndex tx) {
  const Payer payer = spend_of(plan, tx).payer;
  if (payer.kind == Payer::Kind::kDoubleSpender) return tx == payer.number ? 0 : 1;
  const double sales = plan.scenario.chain.sales;
  const bool is_sale = payer.honest() && std::floor((tx + 1) * sales) > std::floor(tx * sales);
  return is_sale || payer.kind == Payer::Kind::kOverspender ? std::optional(0U) : std::nullopt;
}

// Its wallet rounds down to a minute, and both that clock and a node's may be off.
Duration alive_until(const Plan& plan, TxIndex tx) {
  return plan.submission(tx).at + std::chrono::minutes(spend_of(plan, tx).lives - 1) -
         2 * from_seconds(plan.scenario.network.most_clock_skew());
}

bool is_paid_for(const Plan& plan, TxIndex tx) {
  const Spend spend = spend_of(plan, tx);
  return spend.payer.kind != Payer::Kind::kPauper && spend.fee >= plan.submission(tx).size;
}

}  // namespace larkspur::lab
