// HTTP/1.1 with keep-alive, on the node's one event loop, with a limit on everything that a client controls.
//
// A request has at most 8 KiB of headers and 16 KiB of body, and 10 s from its first byte to its last,
// unless the `Gate` allows it a larger body, which may take a minute. A connection may idle for 2 minutes,
// and a reader may leave a piece of an answer untaken for 1. At the limit of connections a newcomer pushes
// out the one that has waited longest for a request. Long bodies are pulled, in rotation and for 2 ms a turn,
// so a slow reader costs one piece and a fast one can't hog the loop.
#pragma once

#include <deque>
#include <list>

#include "link/listener.hpp"
#include "node/http/http.hpp"

namespace larkspur {

class HttpServer {
 public:
  using Handler = std::function<void(const HttpRequest&, HttpReply)>;
  using Gate = std::function<BodyAllowance(const HttpRequest& head)>;

  HttpServer(boost::asio::io_context& io, std::size_t max_connections, Handler handler, Gate gate = {});
  // The event loop must not run again.
  ~HttpServer();

  // Returns the address as bound.
  tl::expected<Address, std::string> listen(const Address& address);
  // There may be more for the bodies that said `kLater`.
  void resume_bodies();

 private:
  class Connection;
  using ConnectionPtr = std::shared_ptr<Connection>;
  using Connections = std::list<ConnectionPtr>;

  void accept(Tcp::socket socket);
  void sweep();
  void want_piece(ConnectionPtr connection);
  void produce_pieces();

  boost::asio::io_context& io_;
  std::size_t max_connections_;
  Handler handler_;
  Gate gate_;
  std::unique_ptr<Listener> listener_;
  // Every open connection is in one of these.
  Connections reading_;  // longest waiting first
  Connections answering_;
  // And, while its body has a source, in at most one of these.
  std::deque<ConnectionPtr> wanting_piece_;
  std::vector<ConnectionPtr> waiting_for_news_;
  bool producing_ = false;
  Alarm sweep_alarm_;  // one timer for all, so that a request costs no timer calls
};

}  // namespace larkspur
