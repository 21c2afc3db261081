#include "peers/inbound_slots.hpp"

#include <bit>

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

constexpr Rate kUrgentEvictions{std::chrono::seconds(2), 4};
constexpr std::ptrdiff_t kMostReturnedInAGroup = 2;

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
  const NetAddress machine = machine_of(remote);
  const auto returned = std::ranges::count_if(holders_, [&](const auto& holder) {
    return holder && holder->peer.group == group && holder->returned;
  });
  const auto age = returned < kMostReturnedInAGroup ? places_.age_of(now, machine) : std::nullopt;
  if (age) since = now - age->total();
  bool spends_token = false;
  std::optional<PeerId> evicted;
  if (taken_ >= slots_) {
    std::vector<InboundPeer> peers;
    for (const auto& holder : holders_) {
      if (holder) peers.push_back(holder->peer);
    }
    if (age) evicted = choose_eviction(now, peers, {group, rank});
    if (age && !evicted) evicted = choose_eviction_for_return(now, peers, since);
    if (!evicted) {
      spends_token = urgent && eviction_tokens_.ready_at() <= now;
      evicted = choose_eviction(now, std::move(peers), {group, rank, urgent, spends_token});
    }
    if (!evicted) return {};
    if (spends_token) eviction_tokens_.spend(now);
    vacate(*evicted);
  }
  if (age) places_.take(now, machine);
  const auto index = static_cast<std::size_t>(peer);
  holders_.resize(std::max(holders_.size(), index + 1));
  holders_[index] = {{.peer = peer,
                      .group = group,
                      .since = since,
                      .linked_at = now,
                      .rank = rank,
                      .used_a_token = spends_token},
                     machine,
                     age ? age->absent : Duration{},
                     age.has_value(),
                     !may_be_gateway(remote)};
  ++taken_;
  return {true, evicted};
}

std::vector<PeerId> InboundSlots::resize(std::size_t slots) {
  slots_ = slots;
  std::vector<PeerId> peers;
  for (const auto& holder : holders_) {
    if (holder) peers.push_back(holder->peer.peer);
  }
  std::ranges::sort(peers, std::greater(),
                    [&](PeerId peer) { return holders_[static_cast<std::size_t>(peer)]->peer.since; });
  peers.resize(taken_ - std::min(taken_, slots));
  return peers;
}

Duration InboundSlots::standing_of(Time now, const NetAddress& remote) const {
  return places_.age_of(now, machine_of(remote)).value_or(KeptPlaces::Age{}).total();
}

void InboundSlots::release(Time now, PeerId peer, bool misbehaved) {
  if (!holds(peer)) return;
  const Holder& holder = *holders_[static_cast<std::size_t>(peer)];
  // One that has returned may fail again before it has said anything.
  if (holder.may_keep_place && !misbehaved && (!holder.peer.idle || holder.absent > Duration{}))
    places_.keep(now, holder.machine, {now - holder.peer.since - holder.absent, holder.absent});
  vacate(peer);
}

void InboundSlots::vacate(PeerId peer) {
  holders_[static_cast<std::size_t>(peer)].reset();
  --taken_;
}

}  // namespace larkspur
