#include "peers/eviction.hpp"

namespace larkspur {
namespace {

InboundPeer last_of(std::span<const InboundPeer> peers) {
  return std::ranges::max(peers, {},
                          [](const InboundPeer& peer) { return std::pair(peer.rank, peer.since); });
}

bool in_grace(Time now, const InboundPeer& peer) {
  return peer.used_a_token && now - peer.linked_at < kEvictionGrace;
}

}  // namespace

std::optional<PeerId> choose_eviction_for_return(Time now, std::span<const InboundPeer> peers, Time since) {
  const InboundPeer* youngest = nullptr;
  for (const InboundPeer& peer : peers) {
    if (peer.since > (youngest != nullptr ? youngest->since : since) && !in_grace(now, peer))
      youngest = &peer;
  }
  return youngest != nullptr ? std::optional(youngest->peer) : std::nullopt;
}

std::optional<PeerId> choose_eviction(Time now, std::vector<InboundPeer> peers, const Newcomer& newcomer) {
  const InboundPeer* idlest = nullptr;
  for (const InboundPeer& peer : peers) {
    if (peer.idle && now - peer.linked_at >= kIdleAfter && (!idlest || peer.linked_at < idlest->linked_at)) {
      idlest = &peer;
    }
  }
  if (idlest != nullptr) return idlest->peer;

  const auto own_group = std::ranges::count(peers, newcomer.group, &InboundPeer::group);
  std::ranges::sort(peers, {}, [](const InboundPeer& peer) { return std::tie(peer.since, peer.peer); });
  std::vector<InboundPeer> younger_half(peers.begin() + std::ssize(peers) / 2, peers.end());
  peers.erase(peers.begin(), peers.begin() + std::ssize(peers) / 4);

  std::ranges::sort(peers, {}, [](const InboundPeer& peer) { return std::tie(peer.group, peer.peer); });
  std::span<const InboundPeer> largest;
  for (auto first = peers.begin(); first != peers.end();) {
    const auto last =
        std::find_if(first, peers.end(), [&](const InboundPeer& t) { return t.group != first->group; });
    if (last - first > std::ssize(largest)) largest = {first, last};
    first = last;
  }
  if (std::ssize(largest) >= own_group + 2) return last_of(largest).peer;
  if (!newcomer.urgent) return std::nullopt;

  std::erase_if(younger_half, [&](const InboundPeer& t) { return in_grace(now, t); });
  if (younger_half.empty()) return std::nullopt;
  const InboundPeer last = last_of(younger_half);
  const bool outranks = own_group == 0 && newcomer.rank < last.rank;
  return newcomer.has_token || outranks ? std::optional(last.peer) : std::nullopt;
}

}  // namespace larkspur
