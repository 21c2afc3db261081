#include "lab/baselines/stem_design.hpp"

#include <map>

#include "relay/stem/stem_routes.hpp"

namespace larkspur::lab {
namespace {

using enum StemDesign::Routes;
using enum StemDesign::Ends;

constexpr std::size_t kTextbookRelays = 2;
constexpr StemDesign kNodesOwn;

class BaselineRoutes final : public StemRoutes {
 public:
  BaselineRoutes(const StemDesign& design, Context context, std::vector<AddressKey> first_hops)
      : StemRoutes(context, std::move(first_hops)), design_(design) {}

  void disconnected(PeerId peer) override {
    std::erase(relays_, peer);
    pins_.erase(peer);
    if (design_.routes == kTextbook)
      std::erase_if(pins_, [&](const auto& pin) { return pin.second == peer; });
    for (auto& [from, to] : pins_) {
      if (to == peer) to.reset();
    }
  }

  std::optional<PeerId> next_hop(PeerId from, const TxId& id) override {
    if (diffuser_ || design_.routes == kNone) return std::nullopt;
    if (const auto pin = pins_.find(from); pin != pins_.end()) return pin->second;
    Random dice = dice_for(from, id);
    const bool by_outbound = context_.links[from].direction == Direction::kOutbound;
    const bool ends = design_.ends == kTurns &&
                      dice.share() < end_chance(context_.settings, context_.settings.listens, by_outbound);
    const auto hop = ends ? std::nullopt : draw_next_hop(from, dice);
    if (design_.pinned_routes && (ends || hop)) pins_[from] = hop;
    return hop;
  }

  unsigned attempts() const override { return design_.routes == kNone ? 0 : StemRoutes::attempts(); }

  std::optional<std::vector<AddressKey>> poll_first_hops() override {
    return design_.lasting_first_hop ? StemRoutes::poll_first_hops() : std::nullopt;
  }

 private:
  void begin_epoch() override {
    diffuser_ = design_.ends == kDiffusers &&
                context_.random.share() < end_chance(context_.settings, context_.settings.listens, false);
    StemRoutes::begin_epoch();
    relays_.clear();
    pins_.clear();
    if (!design_.lasting_first_hop) first_hops_.clear();
  }

  std::optional<PeerId> draw_first_hop(std::span<const PeerId> taken) override {
    return design_.routes == kTextbook && taken.empty() ? draw_relay() : draw_outbound(taken);
  }

  static std::optional<PeerId> draw(const std::vector<PeerId>& peers, Random& random) {
    return peers.empty() ? std::nullopt : std::optional(peers[random.below(peers.size())]);
  }

  std::optional<PeerId> draw_relay() {
    while (relays_.size() < kTextbookRelays) {
      const auto relay = draw_outbound(relays_);
      if (!relay) break;
      relays_.push_back(*relay);
    }
    return draw(relays_, context_.random);
  }

  std::optional<PeerId> draw_next_hop(PeerId from, Random& dice) {
    if (design_.routes == kTextbook) return draw_relay();
    std::vector<PeerId> peers = onward(from);
    if (!design_.pinned_routes) return draw(peers, dice);
    // Routes that merge leave some links with no relayed stems, and own payments stand out on those.
    std::erase(peers, from);
    std::vector<PeerId> unused = peers;
    for (const auto& pin : pins_) std::erase(unused, pin.second);
    return draw(unused.empty() ? peers : unused, context_.random);
  }

  StemDesign design_;
  bool diffuser_ = false;
  std::vector<PeerId> relays_;                    // the textbook's, for this epoch
  std::map<PeerId, std::optional<PeerId>> pins_;  // where each peer's stems go; nothing if they end here
};

struct BaselineFactory final : StemRoutesFactory {
  explicit BaselineFactory(const StemDesign& given) : design(given) {}

  std::unique_ptr<StemRoutes> make(Context context, std::vector<AddressKey> first_hops) const override {
    return std::make_unique<BaselineRoutes>(design, context, std::move(first_hops));
  }

  StemDesign design;
};

}  // namespace

void plug_in(Settings& settings, const StemDesign& design) {
  settings.variant.routes = design == kNodesOwn ? nullptr : std::make_shared<BaselineFactory>(design);
}

const StemDesign& stem_design(const Settings& settings) {
  const auto* factory = dynamic_cast<const BaselineFactory*>(settings.variant.routes.get());
  return factory != nullptr ? factory->design : kNodesOwn;
}

double end_chance(const Settings& settings, bool at_public_node, bool by_outbound) {
  return (stem_design(settings).ends == kDiffusers ? at_public_node : by_outbound) ? settings.fluff_chance
                                                                                   : 0;
}

}  // namespace larkspur::lab
