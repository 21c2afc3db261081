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
// Not a whole millisecond, or all the work would fall between the kernel's ticks and the machine would look
// idle.
constexpr Clock::duration kWakeEvery = 977us;
constexpr std::size_t kLargestRead = 16384;

// The latency is the work of the receiver's machine.
Clock::duration latency_here(const EmulatedNetwork& network, HostIndex from, HostIndex to) {
  return network.shape.placement.here(to) ? network.shape.latency(from, to) : Clock::duration::zero();
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(EmulatedNetwork& network, Socket dialler, HostIndex from, HostIndex to)
      : network_(network),
        from_(from),
        to_(to),
        latency_(latency_here(network, from, to)),
        timer_(dialler.get_executor()),
        dialled_(timer_.get_executor(), network, to, from),
        dialler_(timer_.get_executor(), network, from, to) {
    dialler_.socket = std::move(dialler);
  }

  void start() {
    prepare(dialler_.socket);
    dial_lands_at_ = Clock::now() + latency_;
    step();
  }

 private:
  // A host's socket, and the flow of what it sends.
  struct End {
    End(const asio::any_io_executor& executor, EmulatedNetwork& network, HostIndex self, HostIndex other)
        : socket(executor),
          host(network.hosts[self]),
          flow({host.uplink, network.hosts[other].downlink, latency_here(network, self, other),
                network.shape.jitter},
               static_cast<std::uint32_t>(network.shape.seed * 0x9e3779b1 + ++network.dials * 0x85ebca6b)) {}
    Socket socket;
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
  bool cut() const {
    return dialler_.host.side != dialled_.host.side || !dialler_.host.powered || !dialled_.host.powered;
  }
  std::uint32_t power_losses() const { return dialler_.host.power_losses + dialled_.host.power_losses; }

  void step() {
    if (!dialler_.socket.is_open()) return;
    if (calling_ && dialler_.closed) return close();
    const auto now = Clock::now();
    if (cut()) {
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
    } else if (!calling_) {
      if (power_losses() != power_losses_at_start_) return close();
      if (std::exchange(was_cut_, false)) {
        for (End* end : {&dialler_, &dialled_}) end->flow.hold_until(now);
      }
      carry(now, dialler_, dialled_);
      carry(now, dialled_, dialler_);
      if (dialler_.flow.ended() || dialled_.flow.ended()) return close();
    }
    read(dialler_);
    if (established_ && !calling_) read(dialled_);
  }

  void establish(Clock::time_point now) {
    established_ = true;
    power_losses_at_start_ = power_losses();
    dialler_.flow.hold_until(now + latency_);
    dialled_.flow.hold_until(now + 2 * latency_);
    if (!connect()) {
      // The refusal takes the place of the answer to the dial.
      dialled_.closed = true;
      dialled_.flow.accept_end(now);
    }
  }

  bool connect() {
    const std::uint16_t port = dialled_.host.port;
    const bool here = network_.shape.placement.here(to_);
    if (here && port == 0) return false;
    Socket& socket = dialled_.socket;
    ErrorCode error;
    if (!socket.open(Tcp::v4(), error)) {
      const int on = 1;
      ::setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
      shrink_buffers(socket.native_handle(), !here);
      prepare(socket);
      if (here) socket.bind({LinkEmulator::source(from_), 0}, error);
    }
    if (error) {
      ++network_.failures;
      return false;
    }
    if (here) {
      // Reads and writes wait for this to finish, and report its failure.
      socket.async_connect({asio::ip::address_v4::loopback(), port}, [](ErrorCode) {});
    } else {
      call_other_machine();
    }
    return true;
  }

  void call_other_machine() {
    calling_ = true;
    const Placement& placement = network_.shape.placement;
    dialled_.socket.async_connect(
        placement.lab_of(to_),
        [self = shared_from_this(), header = LinkHeader{placement.run, from_, to_}](ErrorCode error) {
          self->calling_ = false;
          // A new socket has room for it.
          if (!error) self->dialled_.socket.write_some(asio::buffer(&header, sizeof header), error);
          error ? self->close() : self->step();
        });
  }

  void read(End& end) {
    if (end.reading || end.closed || end.flow.room() == 0) return;
    end.reading = true;
    end.socket.async_read_some(asio::buffer(end.incoming.get(), std::min(kLargestRead, end.flow.room())),
                               [self = shared_from_this(), &end](ErrorCode error, std::size_t size) {
                                 end.reading = false;
                                 end.closed = error.failed();
                                 end.bytes.commit(asio::buffer_copy(end.bytes.prepare(size),
                                                                    asio::buffer(end.incoming.get(), size)));
                                 end.flow.accept(Clock::now(), size);
                                 if (end.closed) end.flow.accept_end(Clock::now());
                                 self->step();
                               });
  }

  void carry(Clock::time_point now, End& from, End& to) {
    const bool counted = from.host.counted && to.host.counted;
    for (bool moved = true; moved;) {
      const std::size_t sent = from.flow.advance(now);
      const std::size_t written = write(from, to);
      from.flow.taken(now, written);
      if (counted && sent > 0) from.host.sent += sent;
      if (counted && written > 0 && !to.closed) to.host.received += written;
      moved = written > 0;
    }
    if (const auto deadline = from.flow.deadline()) wake_at(*deadline);
  }

  std::size_t write(End& from, End& to) {
    if (from.flow.arrived() == 0 || to.awaits_room) return 0;
    ErrorCode error;
    std::size_t size = to.socket.write_some(asio::buffer(from.bytes.data(), from.flow.arrived()), error);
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
    // A machine of a cluster has tens of thousands of these a second, and a wake costs more than a packet.
    timer_.expires_at(
        network_.shape.placement.alone() ? time : time + (kWakeEvery - time.time_since_epoch() % kWakeEvery));
    timer_.async_wait([self = shared_from_this(), time](ErrorCode cancelled) {
      if (cancelled || self->wakes_at_ != time) return;
      self->wakes_at_.reset();
      self->network_.lateness.add(Clock::now() - time);
      self->step();
    });
  }

  void close() {
    ErrorCode ignored;
    dialler_.socket.close(ignored);
    dialled_.socket.close(ignored);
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
  bool established_ = false, was_cut_ = false;
  bool calling_ = false;  // the other machine has yet to answer
};

}  // namespace

void shrink_buffers(int socket, bool between_machines) {
  const int segment = between_machines ? 8192 : 2048, receive = between_machines ? 49152 : 16384,
            send = 32768;
  ::setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment, sizeof segment);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &receive, sizeof receive);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &send, sizeof send);
}

void emulate_link(EmulatedNetwork& network, Socket dialler, HostIndex from, HostIndex to) {
  const auto executor = dialler.get_executor();
  auto connection = std::make_shared<Connection>(network, std::move(dialler), from, to);
  asio::post(executor, [connection = std::move(connection)] { connection->start(); });
}

}  // namespace larkspur::lab
