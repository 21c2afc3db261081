// Addresses for servers that have yet to start. A port that is merely closed again may be given to any other
// socket.
#pragma once

#include <list>

#include "lab/testnet/links/switchboard.hpp"

namespace larkspur::lab {

class ReservedPorts {
 public:
  // The port stays bound but does not listen. A server can share it, and the kernel gives it to nobody else.
  Tcp::endpoint reserve(const char* host) {
    Socket& holder = holders_.emplace_back(loop_, Tcp::v4());
    holder.set_option(Socket::reuse_address(true));
    holder.bind({asio::ip::make_address(host), 0});
    return holder.local_endpoint();
  }

 private:
  asio::io_context loop_;
  std::list<Socket> holders_;
};

}  // namespace larkspur::lab
