#include "lab/sim/tcp/kernel.hpp"

#include <algorithm>

#include "lab/scenario/plan/dice.hpp"
#include "lab/sim/tcp/bbr.hpp"
#include "lab/sim/tcp/cubic.hpp"

namespace larkspur::lab {
namespace {

// The node lets the kernel hold 16 KiB unsent, and holds one more write itself. The kernel asks for that when
// half of its own have gone.
constexpr std::size_t kFullAtUnsent = 32 << 10;
constexpr std::size_t kRoomAtUnsent = 24 << 10;

std::uint32_t stream_bytes(const Packet& record) { return std::max(record.size, 1U); }

const LineSchedule& line_of(const Stage& stage, HostIndex host) { return stage.lines[stage.node_of(host)]; }

std::uint64_t draw_seed(const Stage& stage, std::string_view purpose, HostIndex host) {
  return Dice(stage.plan.scenario.seed, purpose, host).bits();
}

}  // namespace

Kernel::Kernel(const Stage& stage, HostIndex host)
    : stage_(stage),
      host_(host),
      upload_(line_of(stage, host), &Bandwidth::up_mbit, draw_seed(stage, "loss going up", host)),
      download_(line_of(stage, host), &Bandwidth::down_mbit, draw_seed(stage, "loss coming down", host)),
      jitter_dice_(draw_seed(stage, "jitter", host)) {}

void Kernel::set_power(bool on) {
  powered_ = on;
  if (on) return;
  connections_.clear();
  tasks_ = {};
  downloading_ = {};
  deliveries_ = {};
}

Kernel::Connection* Kernel::find(Key key) {
  const auto found = connections_.find(key);
  return found == connections_.end() ? nullptr : &found->second;
}

Kernel::Connection& Kernel::open(Key key, bool dialled) {
  std::unique_ptr<CongestionControl> congestion = std::make_unique<Bbr>();
  if (stage_.plan.scenario.network.transport == Transport::kCubic) congestion = std::make_unique<Cubic>();
  // The dialler's first byte is the SYN, and belongs to no record.
  const std::size_t ours = dialled ? 1 : 0;
  return connections_
      .emplace(key, Connection{.sender = TcpSender(std::move(congestion)),
                               .dialled = dialled,
                               .gone_ahead = ours,
                               .delivered = 1 - ours})
      .first->second;
}

void Kernel::write(Duration now, Packet&& record) {
  const Key key{record.to, record.connection};
  if (record.kind == Packet::Kind::kDial) open(key, true).sender.write(1);
  Connection* connection = find(key);
  if (connection == nullptr) {
    // It was reset before the process answered the dial, so nobody has been told.
    if (record.kind == Packet::Kind::kAccept) {
      open(key, false).socket = record.from_socket;
      tasks_.set(Time(now), {key, Task::Kind::kReset});
    }
    return;
  }
  connection->socket = record.from_socket;
  connection->closed = record.kind == Packet::Kind::kClose;
  // All that the process writes in one turn shares packets.
  if (connection->being_written == 0) tasks_.set(Time(now), {key, Task::Kind::kWrite});
  connection->being_written += stream_bytes(record);
  connection->outgoing.push(std::move(record));
}

bool Kernel::has_room(Key key) {
  Connection* connection = find(key);
  if (connection == nullptr) return false;
  connection->awaits_room = connection->sender.unsent() + connection->being_written >= kFullAtUnsent;
  return !connection->awaits_room;
}

void Kernel::owe_receipt(Duration now, Key key) {
  Connection* connection = find(key);
  if (connection == nullptr) return;
  const TcpSender& sender = connection->sender;
  connection->receipts.push({sender.sent() + sender.unsent() + connection->being_written, now});
}

void Kernel::read(Duration now, const Packet& frame) {
  const Key key{frame.from, frame.connection};
  Connection* connection = find(key);
  if (connection == nullptr) return;
  connection->receiver.read(now, frame.size);
  wake_at(connection->receiver.acknowledgement_due(), key, *connection);
}

void Kernel::clamp_window(Key key, std::size_t bytes) {
  if (Connection* connection = find(key)) connection->receiver.clamp(bytes);
}

void Kernel::reset(Duration now, Key key) {
  if (connections_.erase(key) > 0) tasks_.set(Time(now), {key, Task::Kind::kReset});
}

void Kernel::arrive(Packet&& packet) {
  if (!powered_) return;
  if (!packet.segment) {
    if (Connection* connection = find({packet.from, packet.connection}))
      connection->incoming.push(std::move(packet));
  } else if (const auto crossed = download_.carry(packet.at, packet.segment->length + Segment::kHeaders)) {
    packet.at = *crossed;
    downloading_.push(std::move(packet));
  }
}

Duration Kernel::next_due() const {
  const Duration task = tasks_.deadline() == kNever ? kForever : tasks_.deadline().time_since_epoch();
  return downloading_.empty() ? task : std::min(task, downloading_.front().at);
}

void Kernel::step() {
  const Duration now = next_due();
  if (const auto task = tasks_.poll(Time(now))) return run(now, *task);
  if (const auto packet = downloading_.pop(); packet && packet->segment)
    receive(now, {packet->from, packet->connection}, *packet->segment);
}

void Kernel::run(Duration now, const Task& task) {
  const Segment reset{.purpose = Segment::Purpose::kReset};
  if (task.kind == Task::Kind::kReset) {
    transmit(now, task.key, reset, nullptr);
    return receive(now, task.key, reset);
  }
  Connection* connection = find(task.key);
  if (connection == nullptr || (task.kind == Task::Kind::kTimer && connection->due != now)) return;
  if (task.kind == Task::Kind::kTimer) connection->due = kForever;
  if (task.kind == Task::Kind::kWrite) connection->sender.write(std::exchange(connection->being_written, 0));
  serve(now, task.key, *connection);
}

void Kernel::receive(Duration now, Key key, const Segment& segment) {
  using enum Segment::Purpose;
  Connection* connection = find(key);
  if (segment.purpose == kReset) {
    if (connection != nullptr && connection->socket && !connection->closed)
      tell_process(now, key, *connection->socket, Packet::Kind::kClose);
    connections_.erase(key);
    return;
  }
  if (connection == nullptr && segment.purpose == kOpen) connection = &open(key, false);
  if (connection == nullptr || (connection->closed && segment.length > 0)) {
    connections_.erase(key);
    return transmit(now, key, {.purpose = kReset}, nullptr);
  }

  connection->sender.receive(now, segment);
  connection->receiver.receive(now, segment);
  for (auto& owed = connection->receipts;
       connection->socket && !owed.empty() && owed.front().first <= segment.acknowledged; owed.pop()) {
    tell_process(now, key, *connection->socket, Packet::Kind::kReceipt,
                 static_cast<std::uint32_t>((now - owed.front().second).count()));
  }
  for (Fifo<Packet>& waiting = connection->incoming;
       !waiting.empty() &&
       connection->delivered + stream_bytes(waiting.front()) <= connection->receiver.received();
       waiting.pop()) {
    Packet& record = waiting.front();
    connection->delivered += stream_bytes(record);
    connection->receiver.hold(record.size);
    record.at = now;
    deliveries_.push(std::move(record));
  }
  serve(now, key, *connection);
}

void Kernel::serve(Duration now, Key key, Connection& connection) {
  TcpSender& sender = connection.sender;
  while (auto segment = sender.poll_transmit(now)) {
    for (Fifo<Packet>& waiting = connection.outgoing;
         !waiting.empty() && connection.gone_ahead + stream_bytes(waiting.front()) <= sender.sent();
         waiting.pop()) {
      connection.gone_ahead += stream_bytes(waiting.front());
      waiting.front().at = now + stage_.window;
      transmits_.push(std::move(waiting.front()));
    }
    if (connection.dialled && segment->sequence == 0) segment->purpose = Segment::Purpose::kOpen;
    transmit(now, key, *segment, &connection);
  }
  if (connection.receiver.acknowledgement_due() <= now)
    transmit(now, key, {.sequence = sender.sent()}, &connection);

  if (connection.closed && connection.being_written == 0 && sender.all_acknowledged()) {
    connections_.erase(key);
    return;
  }
  if (connection.awaits_room && connection.socket && !connection.closed &&
      sender.unsent() + connection.being_written < kRoomAtUnsent) {
    connection.awaits_room = false;
    tell_process(now, key, *connection.socket, Packet::Kind::kCredit);
  }
  wake_at(std::min(sender.deadline(), connection.receiver.acknowledgement_due()), key, connection);
}

// A timer that has become too early is left to fire, since most move later with every packet.
void Kernel::wake_at(Duration at, Key key, Connection& connection) {
  if (at < connection.due) tasks_.set(Time(connection.due = at), {key});
}

void Kernel::transmit(Duration now, Key key, Segment segment, Connection* connection) {
  segment.sent_at = now;
  if (connection != nullptr) connection->receiver.acknowledge(segment);
  const HostIndex far = key.first;
  const auto left = upload_.carry(now, segment.length + Segment::kHeaders);
  if (!left || stage_.plan.faults.cut(stage_.node_of(host_), stage_.node_of(far), *left)) return;

  const double jitter =
      stage_.plan.scenario.network.jitter * static_cast<double>(jitter_dice_()) / std::minstd_rand::max();
  Duration at = *left + std::chrono::round<Duration>(stage_.latency(host_, far) * (1 + jitter)) +
                state_at(line_of(stage_, host_), now).delay + state_at(line_of(stage_, far), now).delay;
  if (connection != nullptr) at = connection->last_arrival = std::max(at, connection->last_arrival);
  transmits_.push({.at = at,
                   .to = far,
                   .from = host_,
                   .connection = key.second,
                   .kind = Packet::Kind::kSegment,
                   .segment = segment});
}

void Kernel::tell_process(Duration now, Key key, PeerId socket, Packet::Kind kind, std::uint32_t size) {
  deliveries_.push({.at = now,
                    .to = host_,
                    .from = key.first,
                    .connection = key.second,
                    .size = size,
                    .to_socket = socket,
                    .kind = kind});
}

}  // namespace larkspur::lab
