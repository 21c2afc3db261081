// Sends the spam that goes through honest nodes' HTTP APIs, on threads and connections of its own.
#pragma once

#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

class SpamWallets {
 public:
  // While a node owes this many answers, its turns are skipped, and so don't count as offered.
  static constexpr std::size_t kMostUnanswered = 128;

  // It starts at once.
  SpamWallets(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network);
  ~SpamWallets() { stop(); }
  void stop() { workers_.stop(); }

 private:
  struct Wallet {
    Wallet(NodeIndex at, asio::io_context& loop) : node(at), client(loop), timer(loop) {}
    NodeIndex node;
    ApiClient client;
    asio::steady_timer timer;
    std::size_t unanswered = 0;
  };
  void take_turn(Wallet& wallet);

  Duration ends_at_;
  const Stopwatch& stopwatch_;
  LocalNetwork& network_;
  Workers workers_;
  std::deque<Wallet> wallets_;
};

}  // namespace larkspur::lab
