// Runs the censor, or the searcher, on real encrypted links to one public node.
//
// `PeerLinks` can't do this, because it holds one link to each address and waits before it dials again.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "lab/adversary/caller.hpp"
#include "link/peer_socket.hpp"

namespace larkspur::lab {

class CensorSockets final : private PeerSocket::Owner {
 public:
  // All that share `heard` must run on one thread.
  CensorSockets(boost::asio::io_context& io, Address node, HeardIds& heard, std::unique_ptr<Caller> caller);
  ~CensorSockets() override;

 private:
  struct Socket : PeerSocket {
    using PeerSocket::PeerSocket;
    PeerId peer{};
    bool open = false;
  };

  void established(PeerSocket& link) override;
  void readable(PeerSocket& link) override;
  void writable(PeerSocket& link) override;
  void failed(PeerSocket& link, CloseReason why) override;

  void dial();
  void close(PeerId peer);
  void write(Socket& socket);
  // Does whatever the censor wants after an input.
  void serve();

  boost::asio::io_context& io_;
  Address node_;
  HeardIds& heard_;
  std::unique_ptr<Caller> caller_;
  PeerSocket::Context context_{*this, larkspur_chain(Network::kTest)};
  std::vector<std::shared_ptr<Socket>> sockets_;  // by PeerId, with gaps
  Alarm alarm_;
};

}  // namespace larkspur::lab
