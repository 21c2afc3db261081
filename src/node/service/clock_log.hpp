// Tells the operator when a wrong wall clock has closed the pool to good payments, and when that is over.
#pragma once

#include "larkspur/relay.hpp"
#include "link/clock.hpp"

namespace larkspur {

class ClockLog {
 public:
  ClockLog(boost::asio::io_context& io, const Relay& relay);

 private:
  void look();

  const Relay& relay_;
  Alarm alarm_;
  bool closed_ = false;
};

}  // namespace larkspur
