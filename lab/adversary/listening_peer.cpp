#include "lab/adversary/listening_peer.hpp"

namespace larkspur::lab {

void ListeningPeer::connected(Now now, PeerId peer, LinkInfo link) {
  links_.open(now.time, peer, link, 0);
  links_.send(peer, wire::Subscribe{greedy_ ? wire::kAllSlices : 0, wire::kAllSlices});
}

void ListeningPeer::disconnected(Now /*now*/, PeerId peer) {
  if (links_.is_open(peer)) links_.close(peer);
}

void ListeningPeer::receive(Now now, PeerId peer, wire::Message&& message) {
  if (!links_.is_open(peer)) return;
  links_[peer].heard_at = now.time;
  if (hooks_.heard) hooks_.heard(now, peer, message);
  if (std::holds_alternative<wire::GetTally>(message)) links_.send(peer, wire::Tally{});
}

void ListeningPeer::tick(Now now) {
  if (now.time < check_at_) return;
  check_at_ = now.time + 750ms;
  links_.check_liveness(now.time);
}

std::optional<wire::Message> ListeningPeer::poll_transmit(Now now, PeerId peer) {
  auto message = links_.poll_control(peer);
  if (message) links_[peer].sent_at = now.time;
  return message;
}

std::optional<Drop> ListeningPeer::poll_drop() {
  const auto drop = links_.poll_disconnect();
  if (drop) links_.close(drop->peer);
  return drop;
}

}  // namespace larkspur::lab
