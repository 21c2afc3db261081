// A listening socket that hands over each connection, and outlasts a shortage of file descriptors.
#pragma once

#include "link/address.hpp"
#include "link/clock.hpp"

namespace larkspur {

class Listener {
 public:
  using Accepted = std::function<void(Tcp::socket)>;

  // Binds at once. The error is a sentence for the operator.
  static tl::expected<std::unique_ptr<Listener>, std::string> open(boost::asio::io_context& io,
                                                                   const Address& address, Accepted accepted);

  // With the port that the system chose, if it was asked for port 0.
  const Address& address() const { return address_; }
  // Whether a connection waits in the kernel.
  bool has_waiting() const;
  // While it is paused, connections wait in the kernel.
  void pause() { paused_ = true; }
  void resume();
  // The next connection waits until the event loop has done its other work.
  void end_turn() { left_in_turn_ = 0; }

 private:
  Listener(boost::asio::io_context& io, Accepted accepted);
  void accept_waiting();

  std::shared_ptr<Tcp::acceptor> acceptor_;  // shared, so that a finished wait can tell that we are gone
  Alarm retry_;
  Accepted accepted_;
  Address address_;
  int left_in_turn_ = 0;
  bool paused_ = false;
  bool stopped_ = false;  // for the pause, so nothing is waiting on the socket
};

}  // namespace larkspur
