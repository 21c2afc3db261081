#include "relay/transmitter.hpp"

#include "relay/links/message_costs.hpp"

namespace larkspur {
namespace {

// Those who send and take these charge for them.
bool is_about_sheets(const wire::Message& message) {
  return wire::type_of(message) >= wire::WantSheets::kType && wire::type_of(message) <= wire::Sheet::kType;
}

// Whether the peer has asked for what the lane carries, and so pays for it.
bool is_served(Lane lane) { return lane == Lane::kFresh || lane == Lane::kBacklog; }

}  // namespace

Fluff::Output Transmitter::pull(Now now, PeerId peer, Lane lane) {
  if (lane == Lane::kControl) {
    auto control = context_.links.poll_control(peer);
    return {control ? std::move(control) : pledges_.flood().poll_offer(peer)};
  }
  const bool may_send = scheduler_.may_send(now.time, peer, lane);
  if (!context_.links[peer].is_peer())
    return {may_send && !is_served(lane) ? stems_.queues.poll_transmit(now, peer, lane) : std::nullopt};
  if (auto sheet = lane == Lane::kFresh && may_send ? pledges_.flood().poll_sheet(peer) : std::nullopt)
    return {std::move(sheet)};
  if (is_served(lane)) return fluff_.poll_transmit(now, peer, lane, may_send);
  if (!may_send) return {};
  if (lane == Lane::kOwn && context_.settings.listens) return {stems_.queues.poll_transmit(now, peer, lane)};
  const bool with_spares = lane == Lane::kSpare || scheduler_.has_room(now.time, Lane::kSpare);
  // A launch is the last resort of a payment that is late, so it passes a backlog of new ones.
  if (lane == Lane::kOwn && stems_.queues.backed_up(now.time)) {
    if (auto launched = fluff_.feed().poll_handed_over(now.time, peer, with_spares))
      return {std::move(launched)};
  }
  if (auto stem = stems_.queues.poll_transmit(now, peer, lane)) return {std::move(stem)};
  return {fluff_.feed().poll_handed_over(now.time, peer, with_spares)};
}

std::optional<wire::Message> Transmitter::poll_transmit(Now now, PeerId peer) {
  if (!context_.links.is_open(peer)) return std::nullopt;
  while (const auto lane = context_.links.first_lane(peer)) {
    auto [message, more] = pull(now, peer, *lane);
    if (message) {
      context_.links[peer].sent_at = now.time;
      context_.links[peer].last_lane = *lane;
      if (std::holds_alternative<wire::Stem>(*message)) stems_.talk.stem_crossed(now.time, peer);
      if (*lane != Lane::kControl)
        uplink_.sent(now.time, peer, *lane,
                     wire::encoded_size(*message) + wire::kFrameOverhead + tuning::kPacketHeaders);
      // What we ask, we ask for our own sake.
      const bool is_free = (*lane != Lane::kControl && !is_served(*lane)) ||
                           std::holds_alternative<wire::Declined>(*message) || is_about_sheets(*message);
      context_.budgets.charge(peer, *lane == Lane::kControl ? Flow::kTaken : Flow::kGiven,
                              is_free ? 0 : overhead_of(*message));
      return std::move(message);
    }
    if (more) {
      context_.links.wake(peer, *lane);  // the shell comes back when it has time for this peer
      break;
    }
    context_.links.rest(peer, *lane);
  }
  scheduler_.resume(now.time, peer);
  return std::nullopt;
}

}  // namespace larkspur
