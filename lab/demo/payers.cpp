#include "lab/demo/payers.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

constexpr std::size_t kPaymentSize = 300;
// Turns missed while the lab was held up for longer are skipped.
constexpr Duration kLongestArrears = std::chrono::seconds(1);
constexpr Duration kSendAgainAfter = std::chrono::seconds(1);

}  // namespace

Payers::Payers(WatchedNetwork& network, WatchedNetwork& copy, asio::io_context& loop,
               const Stopwatch& stopwatch)
    : network_(network), copy_(copy), stopwatch_(stopwatch), dice_(network.plan.scenario.seed, "payers") {
  while (wallets_.size() < network.plan.network_size()) {
    SigningKey::Seed seed;
    for (std::uint8_t& byte : seed) byte = static_cast<std::uint8_t>(dice_.bits());
    wallets_.push_back({SigningKey(seed), ApiClient(loop), ApiClient(loop)});
  }
}

std::vector<PublicKey> Payers::keys() const {
  std::vector<PublicKey> keys;
  for (const Wallet& wallet : wallets_) keys.push_back(wallet.key.public_key());
  return keys;
}

std::optional<NodeIndex> Payers::draw_sender() {
  std::vector<NodeIndex> running;
  for (NodeIndex node = 0; node < wallets_.size(); ++node) {
    if (network_.plan.nodes[node].honest() && network_.fault_panel.condition(node) == Condition::kRunning)
      running.push_back(node);
  }
  return running.empty() ? std::nullopt : std::optional(dice_.pick(running));
}

tl::expected<TxId, std::string> Payers::pay(std::optional<NodeIndex> sender, Origin origin) {
  if (!sender) sender = draw_sender();
  if (!sender) return tl::unexpected<std::string>("No node is running.");
  if (!network_.plan.nodes[*sender].honest())
    return tl::unexpected(fmt::format("Node {} is a spy, and only listens. Pay from another.", *sender));
  if (network_.fault_panel.api_port(*sender) == 0)
    return tl::unexpected(
        fmt::format("Node {} is {}.", *sender, name(network_.fault_panel.condition(*sender))));
  if (!network_.logbook.has_room_for_payment())
    return tl::unexpected<std::string>("The demo holds all the payments that it can, until some expire.");

  Wallet& wallet = wallets_[*sender];
  const Duration now = stopwatch_.now();
  const auto minute = static_cast<Minute>((stopwatch_.unix_time_at_start() + now) / std::chrono::minutes(1));
  Bytes memo(kPaymentSize - layout::kMinSize);
  for (std::uint8_t& byte : memo) byte = static_cast<std::uint8_t>(dice_.bits());
  const RawTx raw = wallet.key.sign({.payee = wallets_[dice_.below(wallets_.size())].key.public_key(),
                                     .amount = static_cast<std::uint64_t>(std::pow(1e9, dice_.uniform())),
                                     .fee = kPaymentSize + dice_.below(kPaymentSize),
                                     .nonce = wallet.nonce++,
                                     .expiry = minute + kWalletExpiry,
                                     .memo = std::move(memo)});
  submit(raw, *sender, origin, network_, wallet.client);
  if (copy_.fault_panel.api_port(*sender) != 0) submit(raw, *sender, origin, copy_, wallet.copy_client);
  return raw.id();
}

void Payers::submit(const RawTx& raw, NodeIndex sender, Origin origin, WatchedNetwork& network,
                    ApiClient& client) {
  Trace& trace = network.logbook.sent(raw.id(), raw.size(), origin, sender, stopwatch_.now());
  trace.stranded = network.fault_panel.is_alone(sender);
  client.post(network.fault_panel.api_port(sender), "/v1/transactions",
              {raw.bytes().begin(), raw.bytes().end()},
              [this, &network, raw, sender](std::optional<ApiClient::Reply> reply) {
                if (reply) network.logbook.answered(raw.id(), refusal_in(*reply, raw.id()), stopwatch_.now());
                if (&network == &network_) doubt_unless_kept(raw, sender, reply);  // the copy has no blocks
              });
}

void Payers::doubt_unless_kept(const RawTx& raw, NodeIndex sender,
                               const std::optional<ApiClient::Reply>& reply) {
  if (!reply || refusal_in(*reply, raw.id()) == "queue-full")
    doubtful_.push_back({raw, sender, stopwatch_.now() + kSendAgainAfter});
}

// By another node if its own is down, since that may stay down until the payment has expired.
void Payers::send_again() {
  while (!doubtful_.empty() && doubtful_.front().due <= stopwatch_.now()) {
    const RawTx raw = doubtful_.front().raw;
    const NodeIndex sender = doubtful_.front().sender;
    const auto node = network_.fault_panel.api_port(sender) != 0 ? sender : draw_sender();
    if (!node) return;
    doubtful_.pop_front();
    wallets_[*node].client.post(network_.fault_panel.api_port(*node), "/v1/transactions",
                                {raw.bytes().begin(), raw.bytes().end()},
                                [this, raw, sender](const std::optional<ApiClient::Reply>& reply) {
                                  doubt_unless_kept(raw, sender, reply);
                                });
  }
}

void Payers::set_rate(double each_second) {
  rate_ = each_second;
  next_at_ = stopwatch_.now();
}

void Payers::step() {
  send_again();
  const Duration now = stopwatch_.now();
  for (next_at_ = std::max(next_at_, now - kLongestArrears); rate_ > 0 && next_at_ <= now;
       next_at_ += from_seconds(std::min(1 / rate_, 1e9))) {
    std::ignore = pay(std::nullopt, Origin::kBackground);  // with no node running, the turn is skipped
  }
}

}  // namespace larkspur::lab
