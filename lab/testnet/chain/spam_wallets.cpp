#include "lab/testnet/chain/spam_wallets.hpp"

#include <boost/asio/post.hpp>

#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {

SpamWallets::SpamWallets(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network)
    : ends_at_(plan.spam.back().at),
      stopwatch_(stopwatch),
      network_(network),
      workers_(std::min<std::size_t>(usable_cores() / 4, 4)) {
  for (const HonestNode* node : network.honest()) {
    Wallet& wallet = wallets_.emplace_back(node->index(), workers_.next());
    asio::post(wallet.client.loop(), [this, &wallet] { take_turn(wallet); });
  }
}

void SpamWallets::take_turn(Wallet& wallet) {
  SpamStock& stock = network_.gang().spam;
  const Duration now = stopwatch_.now();
  while (const auto tx = stock.poll_due(wallet.node, now)) {
    const std::uint16_t port = network_.wallets().port(wallet.node);
    if (port == 0 || wallet.unanswered == kMostUnanswered) continue;
    ++wallet.unanswered;
    const RawTx& raw = stock.raw(*tx);
    Answer& answer = stock.answer(*tx);
    answer.sent = stopwatch_.now();
    wallet.client.post(port, "/v1/transactions", {raw.bytes().begin(), raw.bytes().end()},
                       [this, &wallet, &answer, &raw](std::optional<ApiClient::Reply> reply) {
                         --wallet.unanswered;
                         if (!reply) return;
                         answer.answered = stopwatch_.now();
                         answer.refusal = refusal_in(*reply, raw.id());
                       });
  }
  if (now >= ends_at_) return;
  wallet.timer.expires_after(std::chrono::milliseconds(4));
  wallet.timer.async_wait([this, &wallet](ErrorCode) { take_turn(wallet); });
}

}  // namespace larkspur::lab
