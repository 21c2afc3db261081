#include "lab/sim/host/host.hpp"

#include <boost/container/small_vector.hpp>

namespace larkspur::lab {
namespace {

// The relay's clock may start anywhere but below zero, and a run's starts there.
constexpr Duration kClockOffset = std::chrono::hours(1);
constexpr Duration kSignatureTime = 52us;
// System calls and encryption, for a frame in or out.
constexpr Duration kFrameTime = 8us;
// After a pause the real node reads what is waiting before it looks at its timers.
constexpr Duration kReadAfterPause = 20ms;

Duration of_run(Time time) { return time == kNever ? kForever : time.time_since_epoch() - kClockOffset; }

}  // namespace

Host::Host(Stage& stage, HostIndex index, Duration start)
    : stage_(stage),
      clock_(start),
      next_due_(start),
      wall_offset_(stage.record.unix_time_at_start + stage.plan.nodes[stage.node_of(index)].clock_skew),
      index_(index),
      pool_(stage.catalogue),
      line_(stage, index),
      plan_(stage.plan.nodes[stage.node_of(index)]),
      candidates_(plan_.connect) {
  constexpr std::uint32_t kNone = UINT32_MAX;
  schedule(start, {Chore::Kind::kFault, kNone});
  if (index >= stage.nodes()) {
    candidates_ = {index - (stage.is_supernode(index) ? stage.nodes() : stage.first_censor_host())};
    return;
  }
  pool_.format();
  if (stage.has_shop(index)) shop_ = std::make_unique<SimShop>(stage.plan, stage.catalogue, pool_);
  for (const std::uint32_t fault : stage.plan.faults.of(index)) {
    const Span span = stage.plan.faults.all()[fault].span;
    schedule(span.begin, {Chore::Kind::kFault, fault});
    schedule(span.end, {Chore::Kind::kFault, kNone});
  }
}

void Host::will_submit(TxIndex submission) {
  if (plan_.honest())
    return schedule(stage_.plan.submission(submission).at, {Chore::Kind::kSubmit, submission});
  spam_.push_back(submission);
}

Now Host::now() const { return {Time(clock_ + kClockOffset), wall_minute(wall_offset_, {}, clock_)}; }

bool Host::verify(const RawTx& raw) {
  clock_ += kSignatureTime;
  ++traffic().signature_checks;
  const TxIndex tx = stage_.catalogue.find(raw.id());
  return tx == kUnknownTx ? larkspur_chain().verify(raw) : stage_.catalogue.well_signed(tx);
}

void Host::prefetch_shell() const {
  prefetch_bytes(this, std::bit_cast<std::uintptr_t>(&while_paused_) - std::bit_cast<std::uintptr_t>(this));
}

void Host::prefetch_relay() const {
  if (relay_) relay_->prefetch();
  pool_.prefetch_end();
}

void Host::prefetch_for(const Packet& packet) {
  line_.prefetch(packet.to_socket);
  if (!relay_) return;
  relay_->prefetch(packet.to_socket);
  for (const RawTx& raw : transactions_in(packet.message)) pool_.prefetch(raw.id().short_id());
  if (const auto* offer = std::get_if<wire::Offer>(&packet.message)) {
    for (const ShortId id : offer->short_ids) pool_.prefetch(id);
    for (const TxId& id : offer->ids) pool_.prefetch(id.short_id());
  }
}

void Host::run_until(Duration end) {
  while (next_due_ < end) step(next_due_);
}

void Host::step(Duration at) {
  ++steps_;
  clock_ = std::max(clock_, at);
  if (const auto chore = chores_.poll(Time(at))) {
    run(*chore);
  } else if (endpoint_due_ <= clock_) {
    if (has_wallet_work_) relay_->pool_synced(pool_.synced_by(clock_));
    endpoint_->tick(now());
    note_deliveries(Journey::Arrival::kTimerFired);
  } else if (line_.next_read() <= at) {
    if (auto packet = line_.read_queued(clock_)) read(std::move(*packet));
  }
  settle();
}

void Host::run(const Chore& chore) {
  if (chore.kind == Chore::Kind::kFault) {
    return apply_faults(chore.subject == UINT32_MAX ? std::nullopt : std::optional(chore.subject));
  }
  if (chore.kind == Chore::Kind::kSubmit) return submit(chore.subject);
  if (chore.kind == Chore::Kind::kBlock) return chore.tag == process_ ? take_block() : void();
  if (state_ == NodeState::kPaused) chores_while_paused_.push_back(chore);
  if (state_ != NodeState::kRunning) return;

  if (chore.kind == Chore::Kind::kOutboxSynced || chore.kind == Chore::Kind::kPoolSynced) {
    if (chore.tag != process_) return;
    relay_->pool_synced(pool_.synced_by(clock_));
    if (chore.kind == Chore::Kind::kOutboxSynced)
      relay_->outbox_synced(now(), stage_.catalogue.raw(chore.subject).id());
    return;
  }
  const auto id = static_cast<PeerId>(chore.subject);
  Socket& socket = line_[id];
  if (socket.connection != chore.tag) return;
  if (chore.kind == Chore::Kind::kDialTimeout && socket.state == Socket::State::kDialling) hang_up(id, false);
  if (chore.kind == Chore::Kind::kWritable && socket.state == Socket::State::kOpen)
    wake(id, Socket::Awaits::kUpload);
}

void Host::arrive(Packet&& packet) {
  run_until(packet.at);
  if (state_ == NodeState::kPaused) return while_paused_.push_back(std::move(packet));
  const Duration processor_free = clock_;
  clock_ = std::max(clock_, packet.at);
  using enum Packet::Kind;
  if (state_ == NodeState::kDown) {
    if (powered_) line_.reset(clock_, packet);
  } else if (packet.kind == kDial) {
    answer_dial(packet);
  } else if (packet.kind == kEcho) {
    echo(packet);
  } else if (!line_.expects(packet)) {
    line_.reset(clock_, packet);
  } else if (packet.kind == kAccept) {
    dial_accepted(packet);
  } else if (packet.kind == kCredit) {
    line_.credit(packet);
    wake(packet.to_socket, Socket::Awaits::kCredit);
  } else if (const auto at = line_.read_at_once(packet, processor_free)) {
    clock_ = std::max(clock_, *at);
    read(std::move(packet));
  } else {
    line_.enqueue(std::move(packet));
  }
  settle();
}

void Host::await_dial(PeerId socket, std::size_t candidate) {
  line_[socket].candidate = static_cast<std::uint16_t>(candidate);
  schedule(clock_ + Dialer::kDialTimeout,
           {Chore::Kind::kDialTimeout, static_cast<std::uint32_t>(socket), line_[socket].connection});
}

bool Host::has_slot_for(HostIndex dialler) {
  if (inbound_ >= max_inbound_) return false;
  if (discovery_) return true;
  // A real node always has discovery in front, and so its limit for one machine.
  std::size_t held = 0;
  for (std::size_t index = 0; index < line_.socket_count(); ++index) {
    const Socket& socket = line_[static_cast<PeerId>(index)];
    held += socket.state == Socket::State::kOpen && socket.far_host == dialler ? 1 : 0;
  }
  return held < Discovery::slots_for_one_machine(max_inbound_);
}

void Host::answer_dial(const Packet& dial) {
  const bool supernode = stage_.is_supernode(dial.from);
  if (!supernode && !has_slot_for(dial.from)) return line_.reset(clock_, dial);
  if (!supernode) ++inbound_;
  connected(line_.accept(clock_, dial), {Direction::kInbound});
}

void Host::dial_accepted(const Packet& accept) {
  const PeerId id = accept.to_socket;
  line_.accepted(accept);
  if (discovery_ || caller_ != nullptr) return connected(id, {Direction::kOutbound});
  dialer_stale_ = true;
  if (!dialer_->connected(now().time, line_[id].candidate)) return line_.close(clock_, id, true);
  if (const auto spare = dialer_->poll_surplus()) {
    for (std::size_t index = 0; index < line_.socket_count(); ++index) {
      const Socket& socket = line_[static_cast<PeerId>(index)];
      if (socket.state == Socket::State::kOpen && socket.candidate == *spare)
        hang_up(static_cast<PeerId>(index), false);
    }
  }
  connected(id, {Direction::kOutbound, AddressKey{accept.from}});
}

void Host::connected(PeerId socket, LinkInfo link) {
  if (discovery_) describe_for_discovery(socket, link);
  if (witness_) witness_->introduce(socket, stage_.node_of(line_[socket].far_host));
  endpoint_->connected(now(), socket, link);
}

void Host::read(Packet&& packet) {
  if (packet.kind == Packet::Kind::kClose) return hang_up(packet.to_socket, false);
  clock_ += kFrameTime;
  line_.consumed(clock_, packet);
  const NodeIndex from = stage_.node_of(packet.from);
  if (const auto* stem = std::get_if<wire::Stem>(&packet.message); stem != nullptr && stage_.journeys) {
    for (const RawTx& raw : stem->transactions) {
      stage_.journeys->stemmed(stage_.catalogue.find(raw.id()), {clock_, from, stage_.node_of(index_)});
    }
  }
  if (const auto* bodies = std::get_if<wire::Bodies>(&packet.message);
      bodies != nullptr && stage_.journeys && plan_.kind == NodeKind::kPublic) {
    for (const RawTx& raw : bodies->transactions)
      stage_.journeys->shown(stage_.catalogue.find(raw.id()), index_, from);
  }
  const bool stem = std::holds_alternative<wire::Stem>(packet.message);
  endpoint_->receive(now(), packet.to_socket, std::move(packet.message));
  note_deliveries(stem ? Journey::Arrival::kStemEnded : from);
}

void Host::echo(const Packet& packet) {
  for (std::size_t index = 0; index < line_.socket_count(); ++index) {
    const auto id = static_cast<PeerId>(index);
    if (line_[id].state != Socket::State::kOpen || line_[id].far_host != packet.size) continue;
    if (discovery_ && !discovery_->is_relaying(id)) continue;
    static_cast<HostilePeer&>(*adversary_)
        .echo(id, std::get<wire::Bodies>(packet.message).transactions.front());
  }
}

void Host::note_deliveries(NodeIndex from) {
  if (stage_.journeys) {
    pool_.for_each_unstamped([&](TxIndex tx) { stage_.journeys->delivered(tx, index_, {clock_, from}); });
  }
  if (pool_.stamp(clock_)) delivered_ = adversary_ == nullptr;
}

void Host::hang_up(PeerId id, bool misbehaved) {
  const Socket& socket = line_[id];
  if (socket.state == Socket::State::kFree) return;
  if (socket.state == Socket::State::kOpen) endpoint_->disconnected(now(), id);
  if (caller_ != nullptr) {
    if (socket.state == Socket::State::kDialling) caller_->dial_failed(now().time);
  } else if (socket.candidate != Socket::kNoCandidate && discovery_) {
    if (socket.state == Socket::State::kDialling)
      discovery_->dial_failed(now().time, static_cast<DialTicket>(socket.candidate), DialFailure::kAbsent);
  } else if (socket.candidate != Socket::kNoCandidate) {
    dialer_->closed(now().time, socket.candidate, misbehaved);
    dialer_stale_ = true;
  } else if (socket.metered) {
    --inbound_;
  }
  line_.close(clock_, id, true);
}

void Host::write(PeerId id) {
  Socket& socket = line_[id];
  while (socket.state == Socket::State::kOpen && socket.awaits == Socket::Awaits::kNothing) {
    if (const Duration room = line_.room_at(clock_, id); room > clock_) {
      socket.awaits = room == kForever ? Socket::Awaits::kCredit : Socket::Awaits::kUpload;
      if (room != kForever)
        schedule(room, {Chore::Kind::kWritable, static_cast<std::uint32_t>(id), socket.connection});
      return;
    }
    auto message = endpoint_->poll_transmit(now(), id);
    if (!message) return;
    clock_ += kFrameTime;
    line_.send(clock_, id, std::move(*message));
  }
}

void Host::wake(PeerId id, Socket::Awaits what) {
  if (line_[id].awaits != what) return;
  line_[id].awaits = Socket::Awaits::kNothing;
  write(id);
}

void Host::write_ready() {
  boost::container::small_vector<PeerId, 128> ready;
  do {
    ready.clear();
    while (const auto peer = endpoint_->poll_ready()) {
      line_.prefetch(*peer);
      ready.push_back(*peer);
    }
    for (const PeerId peer : ready) write(peer);
  } while (!ready.empty());
}

void Host::settle() {
  const Time chore = chores_.deadline();
  next_due_ = chore == kNever ? kForever : chore.time_since_epoch();
  if (state_ != NodeState::kRunning) return;

  while (const auto drop = endpoint_->poll_drop()) {
    note_drop(*drop);
    hang_up(drop->peer, drop->why == Drop::Why::kMisbehaved);
  }
  if (has_wallet_work_ || (stage_.chain && relay_)) {
    while (const auto action = relay_->poll_action()) perform(*action);
    has_wallet_work_ = !outbox_.empty() || !unanswered_.empty();
  }
  if (shop_) shop_->update(clock_, *relay_);
  write_ready();
  if (discovery_) {
    dial_discovered();
  } else if (caller_ != nullptr) {
    while (caller_->poll_dial(now().time)) await_dial(line_.dial(clock_, candidates_.front()), 0);
  } else if (std::exchange(dialer_stale_, false) || dialer_due_ <= clock_) {
    while (const auto candidate = dialer_->poll_dial(now().time)) {
      await_dial(line_.dial(clock_, candidates_[*candidate]), *candidate);
    }
    dialer_due_ = of_run(dialer_->deadline());
  }
  // Whatever is overdue waits for the processor, like everything else.
  endpoint_due_ = std::max({of_run(endpoint_->deadline()), resumed_at_ + kReadAfterPause, clock_});
  next_due_ = std::min({endpoint_due_, dialer_due_, line_.next_read()});
  if (chores_.deadline() != kNever) next_due_ = std::min(next_due_, chores_.deadline().time_since_epoch());
}

}  // namespace larkspur::lab
