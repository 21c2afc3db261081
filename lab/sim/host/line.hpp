// One host's connection to the internet: its sockets, its upload and download caps, and back-pressure.
//
// Frames leave one after another at the upload's rate. As on the real node, a socket takes more only while
// little of what it holds is unsent, and while the far end has room, so busy sockets take turns and a frozen
// peer blocks only its own. Frames that arrive faster than the download or the processor can take them wait
// in their sockets, which are read in rotation. Across a partition packets are held, as TCP would
// retransmit them, until after the heal. Each sender keeps to the far end's TCP window. That grows by
// what it brings, as in slow start, unless it is held to a `ReceiveWindow`.
//
// That is the ideal transport. Under TCP a `Kernel` carries the bytes, and only the sockets are left here.
#pragma once

#include <random>

#include "lab/sim/stage/mailbag.hpp"
#include "lab/sim/stage/stage.hpp"
#include "lab/sim/tcp/kernel.hpp"
#include "link/receive_window.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/prefetch.hpp"

namespace larkspur::lab {

// By the type of message; the last is for handshakes.
using BytesByType = std::array<std::uint64_t, std::variant_size_v<wire::Message> + 1>;
struct LineTraffic {
  BytesByType sent{};
  BytesByType received{};
  std::uint64_t messages = 0;
  std::uint64_t packets = 0;  // as if each frame were one write
  std::uint64_t signature_checks = 0;
};

struct alignas(64) Socket {
  enum class State : std::uint8_t { kFree, kDialling, kOpen };
  // What it waits for, having had no room when the endpoint had more. Only that may wake it.
  enum class Awaits : std::uint8_t { kNothing, kUpload, kCredit };
  static constexpr std::uint16_t kNoCandidate = 0xffff;

  State state = State::kFree;
  Awaits awaits = Awaits::kNothing;
  bool metered = true;  // the supernode's links are not
  bool quiet = false;   // by the plan; discovery tells its own apart
  PeerId far_socket{};
  std::uint16_t candidate = kNoCandidate;  // of the dialer, for an outbound link
  HostIndex far_host = 0;
  std::uint32_t connection = 0;
  std::uint32_t latency_us = 0;
  std::uint32_t unsent = 0;
  std::uint32_t unread = 0;      // at the far end, for all we know
  std::uint32_t uncredited = 0;  // read here, and the far end not told yet
  std::uint32_t waiting = 0;     // packets in its inbox
  Duration sent_by{};
  Duration last_arrival{};
};

class Line {
 public:
  Line(Stage& stage, HostIndex host);

  void use(Mailbag& mailbag) { mailbag_ = &mailbag; }
  // Call whenever the process starts.
  void power_on(Duration now);
  void power_off();
  Socket& operator[](PeerId socket) { return sockets_[static_cast<std::size_t>(socket)]; }
  std::size_t socket_count() const { return sockets_.size(); }
  void prefetch(PeerId socket) {
    if (static_cast<std::size_t>(socket) < sockets_.size()) prefetch_one((*this)[socket]);
  }
  void prefetch_output(PeerId socket) {
    prefetch_one((*this)[socket]);
    prefetch_one(compact_[static_cast<std::size_t>(socket)]);
  }
  // Whether the packet belongs to the connection that its socket now has.
  bool expects(const Packet& packet) const;

  PeerId dial(Duration now, HostIndex far_host, bool quiet = false);
  // To an address where nothing answers.
  PeerId dial_nowhere() { return open_socket(host_, sequence_++, Socket::State::kDialling); }
  PeerId accept(Duration now, const Packet& dial);
  void accepted(const Packet& accept);
  // Answers a packet that no socket wants.
  void reset(Duration now, const Packet& packet);
  void close(Duration now, PeerId socket, bool tell_far_end);
  // Between adversaries, over a network of their own.
  void tell(Duration now, HostIndex to, Packet packet);
  // Through Tor, which takes until `at`.
  void visit(Duration at, HostIndex to, wire::Stem stem);

  // `now` if the socket can take a frame, else when it may; kForever if that is up to the far end.
  Duration room_at(Duration now, PeerId socket);
  void send(Duration now, PeerId socket, wire::Message&& message);
  // When all that has been sent will be acknowledged. Under TCP nobody knows yet, and a `kReceipt` will come.
  std::optional<Duration> owe_receipt(Duration now, PeerId socket);
  // For a `kCredit` or a `kWindow`.
  void credit(const Packet& packet);

  // Whether the packet is TCP's. If so it is taken, and what it carries comes out of `poll_kernel`.
  bool kernel_takes(Packet& packet);
  Duration kernel_due() const { return kernel_ ? kernel_->next_due() : kForever; }
  void run_kernel();
  std::optional<Packet> poll_kernel() { return kernel_->poll_delivery(); }

  // When a frame or close that has just arrived can be read, if that is as good as at once.
  std::optional<Duration> read_at_once(const Packet& packet, Duration processor_free);
  void enqueue(Packet&& packet);
  // When `read_queued` has the next packet; kForever if none waits.
  Duration next_read() const { return next_read_; }
  std::size_t queued_bytes() const { return queued_bytes_; }
  std::optional<Packet> read_queued(Duration now);
  // The frame has come down the line, though nobody may be reading. Only the first call counts.
  void crossed(Duration now, Packet& frame, bool wasteful = false);
  // The frame has been handed to the endpoint.
  void consumed(Duration now, const Packet& frame);

  LineTraffic& traffic() { return traffic_; }

 private:
  struct Flight {
    std::int64_t may_send = ReceiveWindow::kLeast;
    std::int64_t may_come = ReceiveWindow::kLeast;
    std::size_t unlimited = ReceiveWindow::kLeast;
    ReceiveWindow window;
  };

  PeerId open_socket(HostIndex far_host, std::uint32_t connection, Socket::State state);
  void post(Duration departure, PeerId socket, Packet&& packet);
  Duration across_partitions(HostIndex far_host, Duration departure, Duration latency) const;
  Duration download_time(const Packet& packet) const;
  void schedule_read(Duration now);

  Stage& stage_;
  Mailbag* mailbag_ = nullptr;
  std::unique_ptr<Kernel> kernel_;  // none for the ideal transport
  HostIndex host_;
  std::uint32_t sequence_ = 0;
  double up_us_per_byte_;
  double down_us_per_byte_;
  double jitter_;
  bool partitions_;
  std::minstd_rand jitter_dice_;
  Duration upload_free_ = Duration::min();
  Duration download_free_ = Duration::min();
  Duration next_read_ = kForever;
  std::size_t queued_bytes_ = 0;
  Duration power_lasts_until_ = kForever;
  std::vector<Socket> sockets_;
  Fifo<PeerId> rotation_;  // the sockets with a packet waiting
  std::vector<Fifo<Packet>> inboxes_;
  std::vector<Flight> flights_;              // by socket
  std::vector<CompactSizes::Link> compact_;  // by socket
  LineTraffic traffic_;
};

}  // namespace larkspur::lab
