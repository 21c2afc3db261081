#include "lab/baselines/stem_design.hpp"

#include <map>

#include "relay/stem/stem_routes.hpp"

namespace larkspur::lab {
namespace {

using enum StemDesign::Routes;

constexpr std::size_t kTextbookRelays = 2;
constexpr StemDesign kNodesOwn;

class BaselineRoutes final : public StemRoutes {
 public:
  BaselineRoutes(const StemDesign& design, Context context, RouteMemory memory)
      : StemRoutes(context, std::move(memory)), design_(design) {}

  std::optional<StemHop> next_hop(Time now, PeerId from, const Header& header, std::uint8_t hops) override {
    if (design_.routes == kTextbook) {
      rotate_if_due(now);
      return diffuser_ ? std::nullopt : pinned_relay(context_.links[from].our_salt);
    }
    if (design_.routes == kNone || context_.random.share() < design_.fluff_chance) return std::nullopt;
    if (design_.routes == kKeyed) return StemRoutes::next_hop(now, from, header, hops);
    return draw(context_.links.outbound());
  }

  std::optional<StemHop> first_hop(Time now, std::span<const AddressKey> tried) override {
    if (design_.routes == kNone) return std::nullopt;
    if (design_.routes != kTextbook) return StemRoutes::first_hop(now, tried);
    rotate_if_due(now);
    return tried.empty() ? pinned_relay(0) : std::nullopt;
  }

 private:
  void rotate_if_due(Time now) {
    if (now < epoch_ends_) return;
    epoch_ends_ = now + context_.random.draw(Delay::exponential(design_.epoch));
    diffuser_ = context_.random.share() < design_.fluff_chance;
    relays_.clear();
    pins_.clear();
  }

  // No count of hops ends such a stem, so each says that two more follow. That gives its timer some room.
  std::optional<StemHop> draw(const std::vector<PeerId>& peers) {
    return peers.empty() ? std::nullopt
                         : std::optional(StemHop{peers[context_.random.below(peers.size())], 2});
  }

  // For the link with this salt, or for own payments.
  std::optional<StemHop> pinned_relay(std::uint64_t link) {
    std::vector<PeerId> others = context_.links.outbound();
    std::erase_if(relays_, [&](PeerId relay) { return std::erase(others, relay) == 0; });
    while (relays_.size() < kTextbookRelays && !others.empty()) {
      relays_.push_back(draw(others)->peer);
      std::erase(others, relays_.back());
    }
    std::optional<StemHop>& pin = pins_[link];
    if (!pin || std::ranges::count(relays_, pin->peer) == 0) pin = draw(relays_);
    return pin;
  }

  StemDesign design_;
  Time epoch_ends_ = kLongAgo;
  bool diffuser_ = false;
  std::vector<PeerId> relays_;
  std::map<std::uint64_t, std::optional<StemHop>> pins_;
};

struct BaselineFactory final : StemRoutesFactory {
  explicit BaselineFactory(const StemDesign& given) : design(given) {}

  std::unique_ptr<StemRoutes> make(Context context, RouteMemory memory) const override {
    return std::make_unique<BaselineRoutes>(design, context, std::move(memory));
  }

  StemDesign design;
};

}  // namespace

void plug_in(Settings& settings, const StemDesign& design) {
  const bool nodes_own = design.routes == kKeyed && design.fluff_chance == 0;  // which has no epochs
  settings.variant.routes = nodes_own ? nullptr : std::make_shared<BaselineFactory>(design);
}

const StemDesign& stem_design(const Settings& settings) {
  const auto* factory = dynamic_cast<const BaselineFactory*>(settings.variant.routes.get());
  return factory != nullptr ? factory->design : kNodesOwn;
}

}  // namespace larkspur::lab
