// Tells the operator when the node's line can't carry the network, and when that is over.
#pragma once

#include "larkspur/relay.hpp"
#include "link/clock.hpp"

namespace larkspur {

class LineLog {
 public:
  LineLog(boost::asio::io_context& io, const Relay& relay);

 private:
  void look();

  const Relay& relay_;
  Alarm alarm_;
  bool too_thin_ = false;
};

}  // namespace larkspur
