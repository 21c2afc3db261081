// Tells the operator when the wall clock is far from chain time, or has closed the pool to good payments, and
// when that is over.
#pragma once

#include "larkspur/relay.hpp"
#include "link/clock.hpp"

namespace larkspur {

class ClockLog {
 public:
  ClockLog(boost::asio::io_context& io, const Relay& relay);

 private:
  void look();
  void compare_with_chain(Now now);

  const Relay& relay_;
  Alarm alarm_;
  bool overruled_ = false;
  bool closed_ = false;
};

}  // namespace larkspur
