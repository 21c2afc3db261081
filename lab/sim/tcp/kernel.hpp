// One machine's TCP, packet by packet, behind its modem. Hosts have one if `network.transport` asks for it.
//
// A connection carries *records*: the `Packet`s of a dial, its answer, frames and a close. The packets on the
// line hold only lengths. Each record goes ahead of its last byte, outside the line, and waits at the far end
// until all its bytes have come.
//
// It runs in the run's time and not the processor's. So it goes on while the process is busy, paused or dead,
// and stops only with the power. journal/simulated-tcp.md compares it with Linux.
#pragma once

#include <boost/unordered/unordered_map.hpp>

#include "lab/sim/stage/stage.hpp"
#include "lab/sim/tcp/modem.hpp"
#include "lab/sim/tcp/tcp_receiver.hpp"
#include "lab/sim/tcp/tcp_sender.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/timers.hpp"

namespace larkspur::lab {

class Kernel {
 public:
  // The far host, and `Packet::connection`.
  using Key = std::pair<HostIndex, std::uint32_t>;

  Kernel(const Stage& stage, HostIndex host);

  // Without power it forgets every connection, and answers nothing.
  void set_power(bool on);

  // The process's calls. A record of a dial opens a connection, and one of a close ends it after what waits.
  void write(Duration now, Packet&& record);
  // If not, a `kCredit` is delivered once it has.
  bool has_room(Key key);
  // A `kReceipt` is delivered once all that has been written is acknowledged.
  void owe_receipt(Duration now, Key key);
  void read(Duration now, const Packet& frame);
  void clamp_window(Key key, std::size_t bytes);
  void reset(Duration now, Key key);

  // A segment, or a record that has gone ahead.
  void arrive(Packet&& packet);
  Duration next_due() const;
  // Does what is due then.
  void step();
  // For other hosts, in order. Each lacks only its `sequence`.
  std::optional<Packet> poll_transmit() { return transmits_.pop(); }
  // For the process: a record that is whole, a `kCredit`, a `kReceipt`, or a `kClose` after a reset.
  std::optional<Packet> poll_delivery() { return deliveries_.pop(); }

 private:
  struct Connection {
    TcpSender sender;
    TcpReceiver receiver;
    bool dialled = false;
    bool closed = false;
    bool awaits_room = false;
    std::optional<PeerId> socket;  // none until the process has answered the dial
    std::size_t being_written = 0;
    Fifo<Packet> outgoing;  // records that have yet to go ahead
    Fifo<Packet> incoming;
    Fifo<std::pair<StreamOffset, Duration>> receipts;  // where each write ends, and when it was made
    StreamOffset gone_ahead = 0;
    StreamOffset delivered = 0;
    Duration due = kForever;
    Duration last_arrival = Duration::min();
  };
  struct Task {
    enum class Kind : std::uint8_t { kTimer, kWrite, kReset };
    Key key;
    Kind kind = Kind::kTimer;
  };

  Connection* find(Key key);
  Connection& open(Key key, bool dialled);
  void run(Duration now, const Task& task);
  void receive(Duration now, Key key, const Segment& segment);
  void serve(Duration now, Key key, Connection& connection);
  void wake_at(Duration at, Key key, Connection& connection);
  void transmit(Duration now, Key key, Segment segment, Connection* connection);
  void tell_process(Duration now, Key key, PeerId socket, Packet::Kind kind, std::uint32_t size = 0);

  const Stage& stage_;
  HostIndex host_;
  bool powered_ = true;
  Modem upload_;
  Modem download_;
  std::minstd_rand jitter_dice_;
  boost::unordered_map<Key, Connection> connections_;
  Timers<Task> tasks_;
  Fifo<Packet> downloading_;  // each `at` the moment when it has crossed the line
  Fifo<Packet> transmits_;
  Fifo<Packet> deliveries_;
};

}  // namespace larkspur::lab
