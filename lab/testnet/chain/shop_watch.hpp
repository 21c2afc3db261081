// The plan's shops, watching their own payments at every honest node as a checkout would: by the live stream
// of docs/shops.md, resumed from its cursor. It notes when each event arrives.
#pragma once

#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

class ShopWatch {
 public:
  static bool is_needed(const Plan& plan);
  // It starts at once, on a thread of its own.
  ShopWatch(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network);
  ~ShopWatch() { stop(); }
  void stop();

  // Once it has stopped.
  void add_to(Record& record) const;
  Duration until() const { return shops_.until; }

 private:
  struct Watch {
    const HonestNode* node = nullptr;
    std::uint32_t shop = 0;
    bool following = false;
    std::uint32_t disk = 0;
    std::string cursor{};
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
  Shops shops_{.sales_only = true};
  std::map<NodeIndex, std::map<TxIndex, Duration>> alerts_;
};

}  // namespace larkspur::lab
