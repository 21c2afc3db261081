// The demo's wallets, one at each node. They pay when the page asks, and in the background at a steady rate.
// Each payment goes to the same node of both networks.
//
// A payment that its node may not have kept is sent again until one has, since a gap in a wallet's nonces
// would keep all its later payments out of the blocks. The logbook has only the first answer.
#pragma once

#include "chain/signing_key.hpp"
#include "lab/demo/watched_network.hpp"
#include "lab/scenario/plan/dice.hpp"

namespace larkspur::lab {

class Payers {
 public:
  // Each second. The logbook has room for this many.
  static constexpr double kMostRate = 100;

  Payers(WatchedNetwork& network, WatchedNetwork& copy, asio::io_context& loop, const Stopwatch& stopwatch);

  std::vector<PublicKey> keys() const;
  // Without a sender, from any running honest node. The answer goes to the logbook.
  tl::expected<TxId, std::string> pay(std::optional<NodeIndex> sender, Origin origin);
  double rate() const { return rate_; }
  void set_rate(double each_second);
  // Makes the background payments that are due. Call it every few milliseconds.
  void step();

 private:
  struct Wallet {
    SigningKey key;
    ApiClient client, copy_client;
    std::uint64_t nonce = 0;
  };
  struct Doubtful {
    RawTx raw;
    NodeIndex sender = 0;
    Duration due{};
  };
  std::optional<NodeIndex> draw_sender();
  void doubt_unless_kept(const RawTx& raw, NodeIndex sender, const std::optional<ApiClient::Reply>& reply);
  void send_again();
  void submit(const RawTx& raw, NodeIndex sender, Origin origin, WatchedNetwork& network, ApiClient& client);

  WatchedNetwork &network_, &copy_;
  const Stopwatch& stopwatch_;
  Dice dice_;
  std::deque<Wallet> wallets_;
  std::deque<Doubtful> doubtful_;  // each until it is kept, or refused as too old
  double rate_ = 0;
  Duration next_at_{};
};

}  // namespace larkspur::lab
