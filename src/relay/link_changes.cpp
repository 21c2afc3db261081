#include "relay/link_changes.hpp"

namespace larkspur {

void LinkChanges::connected(Now now, PeerId peer, LinkInfo link) {
  disconnected(now, peer);
  context_.links.open(now.time, peer, link, context_.random.bits());
  context_.budgets.connected(peer);
  uplink_.reset(peer);
  scheduler_.reset(peer);
  stems_.embargo->connected(peer);
  stems_.queues.reset(peer);
  stems_.talk.reset(peer);
  if (context_.links[peer].counts) introduce(now, peer);
  drop_scheduled(now.time);
}

void LinkChanges::introduce(Now now, PeerId peer) {
  stems_.first_hops().review(now.time);
  if (context_.links[peer].quiet) return;
  fluff_.connected(now, peer);
  lag_.connected(peer);
}

void LinkChanges::disconnected(Now now, PeerId peer) {
  if (context_.links.is_open(peer)) forget(now.time, peer);
  drop_scheduled(now.time);
}

void LinkChanges::drop_scheduled(Time now) {
  while (context_.links.any_to_disconnect()) {
    const Drop drop = *context_.links.poll_disconnect();
    if (!context_.links.is_open(drop.peer)) continue;
    forget(now, drop.peer);
    drops_.push(drop);
  }
}

void LinkChanges::forget(Time now, PeerId peer) {
  const bool was_peer = context_.links[peer].is_peer();
  // The silence of most peers would soon have ended `ready`. Replacing them first must not hide that.
  if (context_.links[peer].stalled &&
      2 * context_.links.replaceable().size() > context_.links.outbound().size())
    fluff_.checker().start_over(now);
  context_.budgets.disconnected(peer);
  stems_.embargo->disconnected(now, peer);
  if (context_.links[peer].outbound() && was_peer) context_.links.note_loss(now);
  stems_.first_hops().closing(now, peer);
  context_.links.close(peer);
  uplink_.reset(peer);
  scheduler_.reset(peer);
  stems_.queues.reset(peer);
  stems_.first_hops().review(now);
  if (!was_peer) return;
  fluff_.disconnected(peer);
  pledges_.disconnected(peer);
}

}  // namespace larkspur
