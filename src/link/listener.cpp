#include "link/listener.hpp"

#include <poll.h>

#include "link/name_lookups.hpp"

namespace larkspur {
namespace {

constexpr Duration kPauseAfterError = std::chrono::milliseconds(50);
// Enough that a burst of wallets is let in over few turns, and few enough that a flood of them holds
// the event loop only briefly.
constexpr int kAcceptsPerTurn = 64;

}  // namespace

Listener::Listener(boost::asio::io_context& io, Accepted accepted)
    : acceptor_(std::make_shared<Tcp::acceptor>(io)),
      retry_(io, [this] { accept_waiting(); }),
      accepted_(std::move(accepted)) {}

tl::expected<std::unique_ptr<Listener>, std::string> Listener::open(boost::asio::io_context& io,
                                                                    const Address& address,
                                                                    Accepted accepted) {
  std::unique_ptr<Listener> listener(new Listener(io, std::move(accepted)));
  Tcp::acceptor& acceptor = *listener->acceptor_;
  const auto found = NameLookups::ask_system(address);
  if (found.empty())
    return tl::unexpected("cannot listen on " + address.text() + ": its name does not resolve");
  try {
    acceptor.open(found.front().protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.bind(found.front());
    acceptor.listen();
    acceptor.non_blocking(true);
    listener->address_ = Address::of(acceptor.local_endpoint());
  } catch (const boost::system::system_error& error) {
    return tl::unexpected("cannot listen on " + address.text() + ": " + error.code().message());
  }
  listener->retry_.ring_by(Time{});
  return listener;
}

bool Listener::has_waiting() const {
  pollfd socket{.fd = acceptor_->native_handle(), .events = POLLIN, .revents = 0};
  return ::poll(&socket, 1, 0) != 0;
}

void Listener::resume() {
  paused_ = false;
  if (std::exchange(stopped_, false)) retry_.ring_by(Time{});
}

void Listener::accept_waiting() {
  for (left_in_turn_ = kAcceptsPerTurn; left_in_turn_-- > 0;) {
    stopped_ = paused_;
    if (stopped_) return;
    boost::system::error_code error;
    Tcp::socket socket = acceptor_->accept(error);
    if (error == boost::asio::error::would_block) break;
    if (error) return retry_.ring_by(monotonic_time() + kPauseAfterError);
    accepted_(std::move(socket));
  }
  acceptor_->async_wait(Tcp::acceptor::wait_read,
                        [this, alive = std::weak_ptr(acceptor_)](boost::system::error_code) {
                          if (!alive.expired()) accept_waiting();
                        });
}

}  // namespace larkspur
