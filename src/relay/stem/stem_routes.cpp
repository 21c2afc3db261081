#include "relay/stem/stem_routes.hpp"

namespace larkspur {

std::unique_ptr<StemRoutes> make_stem_routes(Time now, Context context, std::vector<AddressKey> first_hops) {
  const auto& factory = context.settings.variant.routes;
  auto routes = factory ? factory->make(context, std::move(first_hops))
                        : std::make_unique<StemRoutes>(context, std::move(first_hops));
  routes->rotate_if_due(now);
  return routes;
}

void StemRoutes::rotate_if_due(Time now) {
  if (now < epoch_ends_) return;
  // Memoryless, so that seeing one rotation says nothing about the next, or about when the node started.
  epoch_ends_ = now + context_.random.draw(Delay::exponential(context_.settings.epoch));
  begin_epoch();
}

std::optional<PeerId> StemRoutes::draw_outbound(std::span<const PeerId> except) const {
  std::vector<PeerId> choices = context_.links.outbound();
  for (const PeerId peer : except) std::erase(choices, peer);
  if (choices.empty()) return std::nullopt;
  return choices[context_.random.below(choices.size())];
}

Random StemRoutes::dice_for(PeerId from, const TxId& id) const {
  return context_.random.about(id.fingerprint(), epoch_key_ ^ context_.links[from].our_salt);
}

std::vector<PeerId> StemRoutes::onward(PeerId from) const {
  const Links& links = context_.links;
  // Inwards it may go straight back, or a busy wallet's node would be the one that never gets its payments.
  if (context_.settings.listens && links[from].direction == Direction::kInbound && links.inbound().size() > 1)
    return links.inbound();
  std::vector<PeerId> peers = links.outbound();
  std::erase(peers, from);
  return peers;
}

std::optional<PeerId> StemRoutes::next_hop(PeerId from, const TxId& id) {
  Random dice = dice_for(from, id);
  const bool heads = dice.share() < context_.settings.fluff_chance;
  if (heads && context_.links[from].direction == Direction::kOutbound) return std::nullopt;
  const std::vector<PeerId> peers = onward(from);
  return peers.empty() ? std::nullopt : std::optional(peers[dice.below(peers.size())]);
}

std::optional<PeerId> StemRoutes::link_to(AddressKey address) const {
  const Links& links = context_.links;
  const auto peer =
      std::ranges::find(links.outbound(), address, [&](PeerId id) { return links[id].address; });
  return peer == links.outbound().end() ? std::nullopt : std::optional(*peer);
}

std::optional<PeerId> StemRoutes::first_hop(unsigned attempt) {
  const Links& links = context_.links;
  // The first node of a network has nobody to dial.
  if (links.outbound().empty()) {
    return attempt < links.inbound().size() ? std::optional(links.inbound()[attempt]) : std::nullopt;
  }

  std::vector<PeerId> hops;
  for (const AddressKey address : first_hops_) {
    if (const auto peer = link_to(address)) hops.push_back(*peer);
  }
  while (hops.size() <= attempt) {
    const auto peer = draw_first_hop(hops);
    if (!peer) return std::nullopt;
    hops.push_back(*peer);
    const auto absent = std::ranges::find_if(first_hops_, [&](AddressKey hop) { return !link_to(hop); });
    if (first_hops_.size() >= tuning::kMostFirstHops && absent != first_hops_.end())
      first_hops_.erase(absent);
    first_hops_.push_back(links[*peer].address);
    first_hops_changed_ = true;
  }
  return hops[attempt];
}

void StemRoutes::judge_first_hop(AddressKey address, bool delivered) {
  const auto present = [&](AddressKey hop) { return link_to(hop).has_value(); };
  const auto first = std::ranges::find_if(first_hops_, present);
  if (first == first_hops_.end() || *first != address) return;
  const auto second = std::find_if(first + 1, first_hops_.end(), present);
  if (second == first_hops_.end()) return;
  first_hop_failures_ = delivered ? 0 : first_hop_failures_ + 1;
  if (first_hop_failures_ < tuning::kFailuresToDemote) return;
  // The second hop has seen these payments already, so promoting it shows them to nobody new.
  std::iter_swap(first, second);
  first_hop_failures_ = 0;
  first_hops_changed_ = true;
}

std::optional<std::vector<AddressKey>> StemRoutes::poll_first_hops() {
  if (!std::exchange(first_hops_changed_, false)) return std::nullopt;
  return first_hops_;
}

}  // namespace larkspur
