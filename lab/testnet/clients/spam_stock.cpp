#include "lab/testnet/clients/spam_stock.hpp"

#include "lab/testnet/machine/workers.hpp"

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

SpamStock::SpamStock(const Plan& plan)
    : plan_(plan), signed_(plan.spam.size()), answers_(plan.spam.size()), to_send_(plan.nodes.size()) {
  for (auto spam = plan.spam.rbegin(); spam != plan.spam.rend(); ++spam)
    to_send_[spam->node].push_back(spam->tx);
}

void SpamStock::sign(SentTransactions& sent) {
  if (plan_.spam.empty()) return;
  // A minute late, so that nothing expires before it would have if it were signed when it is sent.
  const Duration start = unix_time() + std::chrono::minutes(1);
  on_all_cores(plan_.spam.size(), [&](std::size_t index) {
    const Submission& spam = plan_.spam[index];
    signed_[index] =
        sign_planned(plan_, spam.tx, static_cast<Minute>((start + spam.at) / std::chrono::minutes(1)));
  });
  for (const Submission& spam : plan_.spam) sent.add(raw(spam.tx).id(), spam.tx);
}

std::optional<TxIndex> SpamStock::poll_due(NodeIndex node, Duration now) {
  std::vector<TxIndex>& left = to_send_[node];
  if (left.empty() || plan_.submission(left.back()).at > now) return std::nullopt;
  const TxIndex tx = left.back();
  left.pop_back();
  return tx;
}

SpamPump::Supply SpamStock::supply(NodeIndex spammer, const Stopwatch& stopwatch, const TxDirectory& sent) {
  const auto next = [this, spammer, &stopwatch]() -> std::optional<RawTx> {
    const auto tx = poll_due(spammer, stopwatch.now());
    return tx ? std::optional(raw(*tx).borrow()) : std::nullopt;
  };
  return {next, [this, &stopwatch, &sent](const RawTx& raw) {
            answer(sent.find(raw.id())).sent = stopwatch.now();
          }};
}

}  // namespace larkspur::lab
