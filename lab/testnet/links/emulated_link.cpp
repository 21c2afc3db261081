#include "lab/testnet/links/emulated_link.hpp"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using HostIndex = LinkEmulator::HostIndex;

constexpr Clock::duration kRetransmitEvery = 200ms;  // Linux's shortest timeout
constexpr std::size_t kLargestRead = 16384;

// The latency is the work of the receiver's machine.
Clock::duration latency_here(const EmulatedNetwork& network, HostIndex from, HostIndex to) {
  return network.shape.placement.here(to) ? network.shape.latency(from, to) : Clock::duration::zero();
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(EmulatedNetwork& network, const asio::any_io_executor& thread, HostIndex from, HostIndex to)
      : network_(network),
        from_(from),
        to_(to),
        latency_(latency_here(network, from, to)),
        timer_(thread),
        dialled_(thread, network, to, from),
        dialler_(thread, network, from, to) {}

  void start(Socket dialler) {
    dialler_.socket = std::move(dialler);
    prepare(dialler_.socket);
    dial_lands_at_ = Clock::now() + latency_;
    step();
  }

  void start(std::shared_ptr<Channel> dialler, Clock::time_point left) {
    attach(dialler_, std::move(dialler));
    dial_lands_at_ = left + latency_;
    step();
  }

 private:
  // A host's socket or channel, and the flow of what it sends.
  struct End {
    End(const asio::any_io_executor& executor, EmulatedNetwork& network, HostIndex self, HostIndex other)
        : socket(executor),
          host(network.hosts[self]),
          flow({host.uplink, network.hosts[other].downlink, latency_here(network, self, other),
                network.shape.jitter},
               static_cast<std::uint32_t>(network.shape.seed * 0x9e3779b1 + ++network.dials * 0x85ebca6b)) {}
    Socket socket;
    std::shared_ptr<Channel> channel;
    EmulatedNetwork::State& host;
    Flow flow;
    boost::beast::flat_buffer bytes;
    std::unique_ptr<char[]> incoming{new char[kLargestRead]};
    bool reading = false, closed = false, awaits_room = false;
  };

  static void prepare(Socket& socket) {
    ErrorCode ignored;
    socket.set_option(Tcp::no_delay(true), ignored);
    socket.non_blocking(true, ignored);
  }
  void attach(End& end, std::shared_ptr<Channel> channel) {
    end.channel = std::move(channel);
    end.channel->listen([self = shared_from_this()] { self->step(); });
  }
  Trunk* trunk(Clock::time_point now) const {
    return network_.switchboard->trunk_to(network_.shape.placement.machine_with(to_), now);
  }
  // A dial to a machine that is not heard fares like one across a cut.
  bool cut(Clock::time_point now) const {
    if (!established_ && !network_.shape.placement.here(to_) && !trunk(now)) return true;
    return dialler_.host.side != dialled_.host.side || !dialler_.host.powered || !dialled_.host.powered;
  }
  std::uint32_t power_losses() const { return dialler_.host.power_losses + dialled_.host.power_losses; }

  void step() {
    if (closed_) return;
    const auto now = Clock::now();
    for (End* end : {&dialler_, &dialled_}) read_channel(*end);
    if (cut(now)) {
      if (dialler_.closed && (!established_ || dialled_.closed)) return close();
      was_cut_ = true;
      wake_at(now + kRetransmitEvery);
    } else if (!established_) {
      if (std::exchange(was_cut_, false)) dial_lands_at_ = now + latency_;
      if (now >= dial_lands_at_) {
        establish(now);
        return step();
      }
      wake_at(dial_lands_at_);
    } else {
      if (power_losses() != power_losses_at_start_) return close();
      if (std::exchange(was_cut_, false)) {
        for (End* end : {&dialler_, &dialled_}) end->flow.hold_until(now);
      }
      carry(now, dialler_, dialled_);
      carry(now, dialled_, dialler_);
      if (dialler_.flow.ended() || dialled_.flow.ended()) return close();
    }
    for (End* end : {&dialler_, &dialled_}) read_socket(*end);
  }

  void establish(Clock::time_point now) {
    established_ = true;
    power_losses_at_start_ = power_losses();
    dialler_.flow.hold_until(now + latency_);
    dialled_.flow.hold_until(now + 2 * latency_);
    if (!network_.shape.placement.here(to_)) {
      attach(dialled_, trunk(now)->call({from_, to_, now}, network_.shape.latency(from_, to_)));
    } else if (!connect()) {
      // The refusal takes the place of the answer to the dial.
      dialled_.closed = true;
      dialled_.flow.accept_end(now);
    }
  }

  bool connect() {
    const std::uint16_t port = dialled_.host.port;
    if (port == 0) return false;
    Socket& socket = dialled_.socket;
    ErrorCode error;
    if (!socket.open(Tcp::v4(), error)) {
      const int on = 1;
      ::setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
      shrink_buffers(socket.native_handle());
      prepare(socket);
      socket.bind({LinkEmulator::source(from_), 0}, error);
    }
    if (error) {
      ++network_.failures;
      return false;
    }
    // Reads and writes wait for this to finish, and report its failure.
    socket.async_connect({asio::ip::address_v4::loopback(), port}, [](ErrorCode) {});
    return true;
  }

  // What comes in one read was nearly always one write.
  void count_packets(std::size_t read) {
    if (!dialler_.host.counted || !dialled_.host.counted) return;
    for (End* end : {&dialler_, &dialled_}) end->host.packets += packets_for_write(read);
  }

  // Whether there was anything.
  bool read_channel(End& end) {
    bool any = false;
    while (const auto piece = end.channel ? end.channel->read(end.bytes, end.flow.room()) : std::nullopt) {
      end.closed = piece->size == 0;
      end.closed ? end.flow.accept_end(piece->left) : end.flow.accept(piece->left, piece->size);
      count_packets(piece->size);
      any = true;
    }
    return any;
  }

  void read_socket(End& end) {
    if (!end.socket.is_open() || end.reading || end.closed || end.flow.room() == 0) return;
    end.reading = true;
    end.socket.async_read_some(asio::buffer(end.incoming.get(), std::min(kLargestRead, end.flow.room())),
                               [self = shared_from_this(), &end](ErrorCode error, std::size_t size) {
                                 end.reading = false;
                                 end.closed = error.failed();
                                 end.bytes.commit(asio::buffer_copy(end.bytes.prepare(size),
                                                                    asio::buffer(end.incoming.get(), size)));
                                 end.flow.accept(Clock::now(), size);
                                 if (end.closed) end.flow.accept_end(Clock::now());
                                 self->count_packets(size);
                                 self->step();
                               });
  }

  void carry(Clock::time_point now, End& from, End& to) {
    const bool counted = from.host.counted && to.host.counted;
    for (bool moved = true; moved;) {
      const std::size_t sent = from.flow.advance(now);
      const std::size_t written = write(now, from, to);
      from.flow.taken(now, written);
      if (counted && sent > 0) from.host.sent += sent;
      if (counted && written > 0 && !to.closed) to.host.received += written;
      moved = read_channel(from) || written > 0;
    }
    if (const auto deadline = from.flow.deadline()) wake_at(*deadline);
  }

  std::size_t write(Clock::time_point now, End& from, End& to) {
    if (from.flow.arrived() == 0 || to.awaits_room) return 0;
    ErrorCode error;
    const auto bytes = asio::buffer(from.bytes.data(), from.flow.arrived());
    std::size_t size = to.channel ? to.channel->write(now, bytes) : to.socket.write_some(bytes, error);
    if (error == asio::error::would_block) {
      to.awaits_room = true;
      to.socket.async_wait(Socket::wait_write, [self = shared_from_this(), &to](ErrorCode) {
        to.awaits_room = false;
        self->step();
      });
    } else if (error) {
      size = from.flow.arrived();  // the receiver has gone, and the other flow carries that news
    }
    from.bytes.consume(size);
    return size;
  }

  void wake_at(Clock::time_point time) {
    if (wakes_at_ && *wakes_at_ <= time) return;
    wakes_at_ = time;
    timer_.expires_at(network_.shape.placement.alone() ? time : next_beat(time));
    timer_.async_wait([self = shared_from_this(), time](ErrorCode cancelled) {
      if (cancelled || self->wakes_at_ != time) return;
      self->wakes_at_.reset();
      self->network_.lateness.add(Clock::now() - time);
      self->step();
    });
  }

  void close() {
    closed_ = true;
    for (End* end : {&dialler_, &dialled_}) {
      ErrorCode ignored;
      end->socket.close(ignored);
      if (end->channel) end->channel->close();
    }
    timer_.cancel();
  }

  EmulatedNetwork& network_;
  HostIndex from_, to_;
  Clock::duration latency_;  // of the dial
  asio::steady_timer timer_;
  End dialled_, dialler_;
  std::optional<Clock::time_point> wakes_at_;
  Clock::time_point dial_lands_at_;
  std::uint32_t power_losses_at_start_ = 0;
  bool established_ = false, was_cut_ = false, closed_ = false;
};

}  // namespace

void shrink_buffers(int socket) {
  const int segment = 2048, receive = 16384, send = 32768;
  ::setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment, sizeof segment);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &receive, sizeof receive);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &send, sizeof send);
}

void emulate_link(EmulatedNetwork& network, Socket dialler, HostIndex from, HostIndex to) {
  if (const Placement& placement = network.shape.placement; !placement.here(to))
    dialler = moved_to(network.switchboard->thread_of(placement.machine_with(to)), dialler);
  const auto thread = dialler.get_executor();
  asio::post(thread, [connection = std::make_shared<Connection>(network, thread, from, to),
                      dialler = std::move(dialler)]() mutable { connection->start(std::move(dialler)); });
}

void emulate_link(EmulatedNetwork& network, const asio::any_io_executor& thread,
                  std::shared_ptr<Channel> dialler, const Trunk::Call& call) {
  std::make_shared<Connection>(network, thread, call.from, call.to)->start(std::move(dialler), call.left);
}

}  // namespace larkspur::lab
