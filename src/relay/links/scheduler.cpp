#include "relay/links/scheduler.hpp"

namespace larkspur {

void Scheduler::reset(PeerId peer) {
  if (peers_.covers(peer)) end_turns(peers_[peer]);
  peers_.reset(peer);
  for (Lanes lanes = waiting_; lanes != 0; lanes &= lanes - 1) {
    auto& [inbound, outbound] = queue_of(first_of(lanes)).peers;
    std::erase(inbound, peer);
    std::erase(outbound, peer);
    if (inbound.empty() && outbound.empty()) waiting_ &= ~flag(first_of(lanes));
  }
}

bool Scheduler::may_send(Time now, PeerId peer, Lane lane) {
  Peer& state = peers_[peer];
  const bool has_turn = (state.turns & flag(lane)) != 0;
  state.turns &= ~flag(lane);
  if (state.turns == 0) end_turns(state);
  if (!uplink_.link_has_room(now, peer, lane)) {
    state.held |= flag(lane);
    uplink_.await_link(now, peer);
  } else if (has_turn || has_room(now, lane)) {
    links_.set_message_bytes(uplink_.message_bytes(now, peer, lane));
    return true;
  } else if ((state.waits & flag(lane)) == 0) {
    state.waits |= flag(lane);
    waiting_ |= flag(lane);
    queue_of(lane).peers.at(links_[peer].outbound() ? 1 : 0).push_back(peer);
    queue_of(lane).since = std::min(queue_of(lane).since, now);
  }
  tick_at_ = std::min(tick_at_, now + tuning::kBetweenProbes);
  return false;
}

void Scheduler::end_turns(Peer& peer) {
  peer.turns = 0;
  promised_ -= std::exchange(peer.promised, 0);
}

void Scheduler::resume(Time now, PeerId peer) {
  if (tick_at_ == kNever) return;
  wake_held(now, peer);
  give_turns(now);
}

void Scheduler::wake_held(Time now, PeerId peer) {
  for (Lanes& held = peers_[peer].held; held != 0; held &= held - 1) {
    if (!uplink_.link_has_room(now, peer, first_of(held))) return uplink_.await_link(now, peer);
    links_.wake(peer, first_of(held));
  }
}

Lane Scheduler::next_lane(Time now) {
  if (++turns_given_ % tuning::kTurnsPerStarvedTurn != 0) {
    // Spare copies are guesses. A lasting stream of them yields to what a peer is known to lack.
    const bool yields =
        waiting_ == (flag(Lane::kSpare) | flag(Lane::kBacklog)) && was_short(now, Lane::kSpare);
    return yields ? Lane::kBacklog : first_of(waiting_);
  }
  for (std::size_t step = 0; step < queues_.size(); ++step) {
    const auto lane =
        static_cast<Lane>((turns_given_ / tuning::kTurnsPerStarvedTurn + step) % queues_.size());
    if (lane >= std::min(first_of(waiting_ & (waiting_ - 1)), Lane::kSpare) && (waiting_ & flag(lane)) != 0 &&
        queue_of(lane).since < now - tuning::kSlowLink)
      return lane;
  }
  return first_of(waiting_);
}

void Scheduler::give_turns(Time now) {
  while (waiting_ != 0) {
    if (!uplink_.has_room(now, first_of(waiting_), promised_)) {
      if (promised_ == 0) uplink_.await_line(now);
      return;
    }
    const Lane lane = next_lane(now);
    Queue& queue = queue_of(lane);
    auto& [inbound, outbound] = queue.peers;
    queue.outbound_next = inbound.empty() || (!outbound.empty() && !queue.outbound_next);
    std::vector<PeerId>& peers = queue.outbound_next ? outbound : inbound;
    const PeerId peer = peers.front();
    peers.erase(peers.begin());
    if (inbound.empty() && outbound.empty()) waiting_ &= ~flag(lane);

    Peer& state = peers_[peer];
    const auto bytes = static_cast<std::uint32_t>(uplink_.message_bytes(now, peer, lane));
    state.waits &= ~flag(lane);
    state.turns |= flag(lane);
    state.promised += bytes;
    promised_ += bytes;
    links_.wake(peer, lane);
  }
}

void Scheduler::tick(Time now) {
  if (now < tick_at_) return;
  bool any_held = false;
  for (const PeerId peer : links_.every()) {
    end_turns(peers_[peer]);  // its socket has had no room
    wake_held(now, peer);
    any_held |= peers_[peer].held != 0;
  }
  for (std::size_t lane = 0; lane < queues_.size(); ++lane) {
    Queue& queue = queues_.at(lane);
    if ((waiting_ & flag(static_cast<Lane>(lane))) == 0) queue.since = kNever;
    if (queue.since < now - tuning::kBackedUp && uplink_.line().saturated(now))
      queue.short_until = now + tuning::kShortFor;
  }
  links_.set_upload_short(was_short(now, Lane::kFresh));
  links_.set_upload_queue(waiting_ != 0 && uplink_.line().saturated(now) ? tuning::kSocketQueue : Duration{});
  tick_at_ = waiting_ != 0 || any_held || links_.upload_short() ? now + tuning::kBetweenProbes : kNever;
  give_turns(now);
}

}  // namespace larkspur
