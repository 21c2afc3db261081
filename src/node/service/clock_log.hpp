// Tells the operator when a wrong wall clock has closed the pool to good payments, and when that is over.
#pragma once

#include "larkspur/relay.hpp"
#include "link/clock.hpp"

namespace larkspur {

class ClockLog {
 public:
  ClockLog(boost::asio::io_context& io, const Relay& relay, const Pool& pool);

 private:
  void look();

  const Relay& relay_;
  const Pool& pool_;
  Alarm alarm_;
  bool closed_ = false;
};

}  // namespace larkspur
