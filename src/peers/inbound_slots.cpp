#include "peers/inbound_slots.hpp"

#include <bit>

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

constexpr Rate kUrgentEvictions{std::chrono::seconds(2), 4};

}  // namespace

InboundSlots::InboundSlots(std::size_t slots, Random& random)
    : slots_(slots), random_(random), eviction_tokens_(kUrgentEvictions) {}

bool InboundSlots::is_at_limit(const NetAddress& remote) const {
  if (may_be_gateway(remote)) return false;
  const NetAddress machine = machine_of(remote);
  const std::size_t held = std::ranges::count_if(
      holders_, [&](const auto& holder) { return holder && holder->machine == machine; });
  return held >= for_one_machine(slots_);
}

InboundSlots::Admission InboundSlots::admit(Time now, PeerId peer, const NetAddress& remote, Time since,
                                            bool urgent) {
  if (is_at_limit(remote)) return {};
  const NetAddress group = caller_group(remote);
  // Not the book's ranks, or evictions would show which groups we prefer to dial.
  const std::uint64_t rank = random_.about(std::bit_cast<Fingerprint>(group.ip), 0).bits();
  const bool has_token = urgent && eviction_tokens_.ready_at() <= now;
  std::optional<PeerId> evicted;
  if (taken_ >= slots_) {
    std::vector<InboundPeer> peers;
    for (const auto& holder : holders_) {
      if (holder) peers.push_back(holder->peer);
    }
    evicted = choose_eviction(now, std::move(peers), {group, rank, urgent, has_token});
    if (!evicted) return {};
    if (has_token) eviction_tokens_.spend(now);
    release(*evicted);
  }
  const auto index = static_cast<std::size_t>(peer);
  holders_.resize(std::max(holders_.size(), index + 1));
  holders_[index] = {
      {.peer = peer, .group = group, .since = since, .rank = rank, .used_a_token = has_token && evicted},
      machine_of(remote)};
  ++taken_;
  return {true, evicted};
}

void InboundSlots::release(PeerId peer) {
  if (!holds(peer)) return;
  holders_[static_cast<std::size_t>(peer)].reset();
  --taken_;
}

}  // namespace larkspur
