// The shop that every double spend cheats, watching its own payments at every honest node as a checkout
// would: by a live stream, filtered by payee. It notes when each stream first flags each payment.
#pragma once

#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

class ShopWatch {
 public:
  using Alerts = std::map<NodeIndex, std::map<TxIndex, Duration>>;

  static bool is_needed(const Plan& plan);
  // It starts at once, on a thread of its own.
  ShopWatch(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network);
  ~ShopWatch() { stop(); }
  void stop() { worker_.stop(); }

  // Once it has stopped.
  const Alerts& alerts() const { return alerts_; }

 private:
  struct Watch {
    const HonestNode* node = nullptr;
    bool following = false;
    std::uint32_t disk = 0;
    std::uint64_t last_seq = 0;
  };
  void take_turn();
  void follow(Watch& watch, std::uint16_t port);
  void take_event(Watch& watch, std::string_view data);

  const Plan& plan_;
  const Stopwatch& stopwatch_;
  LocalNetwork& network_;
  Workers worker_{1};
  ApiClient client_{worker_.next()};
  asio::steady_timer timer_{client_.loop()};
  std::vector<Watch> watches_;
  Alerts alerts_;
};

}  // namespace larkspur::lab
