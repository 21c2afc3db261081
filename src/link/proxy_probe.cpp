#include "link/proxy_probe.hpp"

#include <boost/asio/read.hpp>

#include "link/socks.hpp"

namespace larkspur {
namespace {

constexpr Duration kLongestProbeStep = std::chrono::seconds(3);

class Probe : public std::enable_shared_from_this<Probe> {
 public:
  Probe(boost::asio::io_context& io, std::function<void(ProxyState)> done)
      : socket_(io), timer_(io), done_(std::move(done)) {}

  void start(const Tcp::endpoint& proxy) {
    set_timer();
    socket_.async_connect(proxy, [self = shared_from_this()](boost::system::error_code error) {
      error ? self->end(ProxyState::kUnreachable) : self->ask();
    });
  }

 private:
  void set_timer() {
    timer_.expires_after(kLongestProbeStep);
    timer_.async_wait([self = shared_from_this()](boost::system::error_code error) {
      // After a freeze of our own, the answer and the timer come together, and the answer sets it again.
      if (!error && self->timer_.expiry() <= std::chrono::steady_clock::now()) self->end(ProxyState::kSilent);
    });
  }

  void ask() {
    if (!done_) return;
    if (request_.may_connect())
      return end(request_.logged_in() ? ProxyState::kWorks : ProxyState::kIgnoresCredentials);
    set_timer();
    boost::system::error_code ignored;  // a broken socket says so when it is read
    socket_.write_some(boost::asio::buffer(request_.to_say()), ignored);
    answer_.resize(request_.wanted());
    boost::asio::async_read(socket_, boost::asio::buffer(answer_),
                            [self = shared_from_this()](boost::system::error_code error, std::size_t) {
                              !error && self->request_.hear(self->answer_) ? self->ask()
                                                                           : self->end(ProxyState::kRefuses);
                            });
  }

  void end(ProxyState state) {
    boost::system::error_code ignored;
    socket_.close(ignored);
    timer_.cancel();
    if (const auto done = std::exchange(done_, nullptr)) done(state);
  }

  Tcp::socket socket_;
  boost::asio::steady_timer timer_;
  std::function<void(ProxyState)> done_;  // until it has been called
  SocksRequest request_{Address{}};
  Bytes answer_;
};

}  // namespace

std::string_view describe(ProxyState state) {
  switch (state) {
    case ProxyState::kWorks:
      return "it works";
    case ProxyState::kIgnoresCredentials:
      return "it takes no credentials, so it may let payments of different keys share a circuit";
    case ProxyState::kUnreachable:
      return "it cannot be reached";
    case ProxyState::kRefuses:
      return "it refuses us, or does not speak SOCKS5";
    case ProxyState::kSilent:
      return "it does not answer";
  }
  return {};
}

void probe_proxy(boost::asio::io_context& io, const Tcp::endpoint& proxy,
                 std::function<void(ProxyState)> done) {
  std::make_shared<Probe>(io, std::move(done))->start(proxy);
}

}  // namespace larkspur
