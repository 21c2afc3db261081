#include "lab/testnet/nodes/censor_sockets.hpp"

#include <algorithm>

#include "peers/dialer.hpp"

namespace larkspur::lab {

CensorSockets::CensorSockets(boost::asio::io_context& io, Address node, HeardIds& heard,
                             std::unique_ptr<Caller> caller)
    : io_(io), node_(std::move(node)), heard_(heard), caller_(std::move(caller)), alarm_(io, [this] {
        caller_->tick(read_clocks());
        serve();
      }) {
  alarm_.ring_by(caller_->deadline());
}

CensorSockets::~CensorSockets() {
  for (const auto& socket : sockets_) {
    if (socket) socket->close();
  }
}

void CensorSockets::dial() {
  auto gap = std::ranges::find(sockets_, nullptr);
  if (gap == sockets_.end()) gap = sockets_.emplace(gap);
  const auto socket = *gap = std::make_shared<Socket>(context_, Tcp::socket(io_));
  socket->peer = static_cast<PeerId>(gap - sockets_.begin());
  socket->dial(node_, 0, Dialer::kDialTimeout);
}

void CensorSockets::close(PeerId peer) {
  std::exchange(sockets_[static_cast<std::size_t>(peer)], nullptr)->close();
}

void CensorSockets::established(PeerSocket& link) {
  auto& socket = static_cast<Socket&>(link);
  socket.open = true;
  caller_->connected(read_clocks(), socket.peer, {});
  serve();
}

void CensorSockets::readable(PeerSocket& link) {
  do {
    auto message = link.take();
    if (!message) return failed(link, message.error());
    if (*message) caller_->receive(read_clocks(), static_cast<Socket&>(link).peer, std::move(**message));
  } while (!link.closed() && link.has_message());
  heard_.publish();
  serve();
}

void CensorSockets::writable(PeerSocket& link) { write(static_cast<Socket&>(link)); }

void CensorSockets::failed(PeerSocket& link, CloseReason /*why*/) {
  const auto& socket = static_cast<Socket&>(link);
  socket.open ? caller_->disconnected(read_clocks(), socket.peer) : caller_->dial_failed(monotonic_time());
  close(socket.peer);
  serve();
}

void CensorSockets::write(Socket& socket) {
  const auto next = [&] { return caller_->poll_transmit(read_clocks(), socket.peer); };
  for (bool more = true; more && socket.has_room();) more = socket.send(next).value();
}

void CensorSockets::serve() {
  while (const auto drop = caller_->poll_drop()) close(drop->peer);
  while (const auto peer = caller_->poll_ready()) write(*sockets_[static_cast<std::size_t>(*peer)]);
  while (caller_->poll_dial(monotonic_time())) dial();
  alarm_.ring_by(caller_->deadline());
}

}  // namespace larkspur::lab
