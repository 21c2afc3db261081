// Asks one real node, as a checkout would, whether it is watching and how long payments have been covered.
//
// It asks for the status ten times a second, and for each covered payment twice. A payment whose payer is
// honest is asked about only until it has reached 10,000 ms. Requests go out while the node is paused too, so
// that its first answers after a freeze are among those that are judged.
#pragma once

#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

// For its client's thread only.
class CoverPoller {
 public:
  CoverPoller(const Plan& plan, const Stopwatch& stopwatch, NodeIndex node, asio::io_context& loop)
      : plan_(plan), stopwatch_(stopwatch), node_(node), client_(loop) {}

  // The node's stream has said so.
  void covered(TxIndex tx, std::string_view hex_id) { covered_[tx].id = hex_id; }
  void uncovered(TxIndex tx) { covered_.erase(tx); }
  // Call it often. The port is 0 while the node is down.
  void step(std::uint16_t port);

  const Vigil& vigil() const { return vigil_; }

 private:
  struct Payment {
    std::string id;
    Duration ask_at = Duration::min();  // kForever while an answer is awaited, or none is wanted
  };

  void ask_status(std::uint16_t port);
  void ask_payment(std::uint16_t port, TxIndex tx, Payment& payment);
  // The earliest that the node can have made up the answer that has just come.
  Duration answered_from(Duration asked) const;

  const Plan& plan_;
  const Stopwatch& stopwatch_;
  NodeIndex node_;
  ApiClient client_;
  std::map<TxIndex, Payment> covered_;
  std::size_t unanswered_ = 0;
  Duration status_at_ = Duration::min();
  bool watching_ = false;
  Vigil vigil_;
};

}  // namespace larkspur::lab
