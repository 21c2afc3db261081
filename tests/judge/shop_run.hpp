// A run written by hand, with an overspender and what nodes told shops.
#pragma once

#include "tests/judge/chained_run.hpp"

namespace larkspur::lab {

class ShopRun : public ChainedRun {
 public:
  using enum ShopEvent::What;

  ShopRun() { plan.overspenders = {{.balance = 10'000}}; }

  // A payment of the overspender. Its cost includes the fee.
  TxIndex overspend(std::uint64_t nonce, std::uint64_t cost) {
    const TxIndex tx = spam(2, 1);
    plan.spam_spends.back() = {
        .payer = {Payer::Kind::kOverspender}, .nonce = nonce, .fee = 1000, .amount = cost - 1000};
    return tx;
  }
  void tell(NodeIndex node, double at, TxIndex tx, ShopEvent::What what, std::uint16_t disk = 0) {
    record.shops.events[node].push_back({from_seconds(at), tx, disk, what});
  }
  // Node 2 has the first covered from 2 s, and node 3 has the second covered from 2 s to 3 s.
  void race(TxIndex first, TxIndex second, double first_until) {
    tell(2, 2, first, kCovered);
    tell(2, first_until, first, kOpen);
    tell(3, 2, second, kCovered);
    tell(3, 3, second, kOpen);
  }
  // A payment that all nodes but 5 hold, and that a block confirms at 4 s. Every node takes that at 5 s.
  TxIndex sale() {
    const TxIndex tx = acknowledge(2, 1);
    deliver_to_all_but(tx, 2, {5});
    block(4, {tx});
    record.shops.events.try_emplace(5);
    return tx;
  }
  std::size_t count(Broken promise) { return result().violations.count(promise); }
};

}  // namespace larkspur::lab
