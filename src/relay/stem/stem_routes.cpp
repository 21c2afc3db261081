#include "relay/stem/stem_routes.hpp"

namespace larkspur {
namespace {

using Routes = Settings::Routes;
using Ends = Settings::Ends;

constexpr std::size_t kTextbookRelays = 2;
// Absent first hops keep their place, since they are usually back soon, but no more than this many.
constexpr std::size_t kMostFirstHops = 32;
constexpr unsigned kFailuresToDemote = 2;

}  // namespace

StemRoutes::StemRoutes(Time now, Context context, std::vector<AddressKey> first_hops)
    : context_(context), epoch_ends_(now), first_hops_(std::move(first_hops)) {
  rotate_if_due(now);
}

void StemRoutes::disconnected(PeerId peer) {
  std::erase(textbook_relays_, peer);
  for (const PeerId other : context_.links.all()) {
    Pin& pin = pins_[other];
    if (pin.to == peer) pin = {.drawn = context_.settings.routes != Routes::kTextbook};
  }
}

void StemRoutes::rotate_if_due(Time now) {
  if (now < epoch_ends_) return;
  const Settings& settings = context_.settings;
  // Memoryless, so that seeing one rotation says nothing about the next, or about when the node started.
  epoch_ends_ = now + context_.random.draw(Delay::exponential(settings.epoch));
  diffuser_ = settings.ends == Ends::kDiffusers &&
              context_.random.share() < settings.end_chance(settings.listens, false);
  epoch_key_ = context_.random.bits();
  textbook_relays_.clear();
  for (const PeerId peer : context_.links.all()) pins_.reset(peer);
  if (!settings.lasting_first_hop) first_hops_.clear();
}

std::optional<PeerId> StemRoutes::draw_among(const std::vector<PeerId>& peers,
                                             std::span<const PeerId> except) {
  std::vector<PeerId> choices = peers;
  for (const PeerId peer : except) std::erase(choices, peer);
  if (choices.empty()) return std::nullopt;
  return choices[context_.random.below(choices.size())];
}

std::optional<PeerId> StemRoutes::draw_unused(const std::vector<PeerId>& peers, PeerId from) {
  std::vector<PeerId> used{from};
  for (const PeerId peer : context_.links.all()) {
    if (pins_[peer].to) used.push_back(*pins_[peer].to);
  }
  const auto unused = draw_among(peers, used);
  return unused ? unused : draw_among(peers, {&from, 1});
}

std::optional<PeerId> StemRoutes::draw_textbook_relay() {
  while (textbook_relays_.size() < kTextbookRelays) {
    const auto relay = draw_among(context_.links.outbound(), textbook_relays_);
    if (!relay) break;
    textbook_relays_.push_back(*relay);
  }
  return draw_among(textbook_relays_, {});
}

std::optional<PeerId> StemRoutes::draw_next_hop(PeerId from, Random& dice) {
  const Links& links = context_.links;
  const Settings& settings = context_.settings;
  if (settings.routes == Routes::kTextbook) return draw_textbook_relay();
  const bool inward =
      settings.listens && links[from].direction == Direction::kInbound && links.inbound().size() > 1;
  std::vector<PeerId> peers = inward ? links.inbound() : links.outbound();
  if (settings.pinned_routes) return draw_unused(peers, from);
  // Inwards it may go straight back, or a busy wallet's node would be the one that never gets its payments.
  if (!inward) std::erase(peers, from);
  return peers.empty() ? std::nullopt : std::optional(peers[dice.below(peers.size())]);
}

std::optional<PeerId> StemRoutes::next_hop(PeerId from, const TxId& id) {
  const Settings& settings = context_.settings;
  if (diffuser_ || settings.routes == Routes::kNone) return std::nullopt;
  if (pins_[from].drawn) return pins_[from].to;

  // Within an epoch, sending a stem again draws nothing new.
  const Link& link = context_.links[from];
  Random dice = context_.random.about(id.fingerprint(), epoch_key_ ^ link.our_salt);
  const bool ends =
      settings.ends == Ends::kTurns &&
      dice.share() < settings.end_chance(settings.listens, link.direction == Direction::kOutbound);
  const auto hop = ends ? std::nullopt : draw_next_hop(from, dice);
  if (settings.pinned_routes) pins_[from] = {ends || hop, hop};
  return hop;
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
    const bool textbook = context_.settings.routes == Routes::kTextbook && hops.empty();
    const auto peer = textbook ? draw_textbook_relay() : draw_among(links.outbound(), hops);
    if (!peer) return std::nullopt;
    hops.push_back(*peer);
    const auto absent = std::ranges::find_if(first_hops_, [&](AddressKey hop) { return !link_to(hop); });
    if (first_hops_.size() >= kMostFirstHops && absent != first_hops_.end()) first_hops_.erase(absent);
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
  if (first_hop_failures_ < kFailuresToDemote) return;
  // The second hop has seen these payments already, so promoting it shows them to nobody new.
  std::iter_swap(first, second);
  first_hop_failures_ = 0;
  first_hops_changed_ = true;
}

std::optional<std::vector<AddressKey>> StemRoutes::poll_first_hops() {
  if (!std::exchange(first_hops_changed_, false) || !context_.settings.lasting_first_hop) return std::nullopt;
  return first_hops_;
}

}  // namespace larkspur
