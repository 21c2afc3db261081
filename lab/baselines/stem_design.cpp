#include "lab/baselines/stem_design.hpp"

#include <map>
#include <set>

#include "lab/baselines/diffusion.hpp"
#include "relay/stem/stem_phase.hpp"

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

class BaselineEmbargo final : public Embargo {
 public:
  BaselineEmbargo(const StemDesign& design, Context context) : Embargo(context), design_(design) {}

  // No count of hops shows a loop in other routes.
  bool has_looped(const TxId& id, std::uint8_t hops) const override {
    return design_.has_our_routes() && Embargo::has_looped(id, hops);
  }

  // They go by the link that a stem came in on, so each way out is another stem.
  bool may_pass_on(PeerId next, const TxId& id) override {
    const bool first = Embargo::may_pass_on(next, id);
    if (design_.has_our_routes()) return first;
    if (ways_out_.size() > 2 * copies_.size())
      std::erase_if(ways_out_, [&](const auto& each) { return !copies_.contains(each.first); });
    std::set<std::uint64_t>& ways = ways_out_[id.fingerprint()];
    if (first) ways.clear();
    return ways.insert(context_.links[next].our_salt).second;
  }

 private:
  Duration wait_for(PeerId from, StemHop next) override {
    return design_.embargo ? context_.random.draw(*design_.embargo) : Embargo::wait_for(from, next);
  }
  bool is_proven(std::uint64_t way) const override { return !design_.embargo && Embargo::is_proven(way); }

  StemDesign design_;
  std::map<Fingerprint, std::set<std::uint64_t>> ways_out_;
};

// With other routes, a sender tries the hops that they name and then launches, with no wait for a hop or for
// proof.
class BaselinePayments final : public OwnPayments {
 public:
  explicit BaselinePayments(const StemDesign& design, auto&... parts)
      : OwnPayments(parts...), design_(design) {}

 private:
  // Whether tallies go on after a link has opened, and so can prove anything.
  bool has_tallies() const { return !diffusion_delay(context_.settings); }

  std::optional<StemHop> next_hop(Time now, const Payment& payment) override {
    return design_.has_our_routes() ? OwnPayments::next_hop(now, payment)
                                    : routes_.first_hop(now, payment.tried());
  }
  bool awaits_a_hop(Time now, const Payment& payment) const override {
    return design_.has_our_routes() && OwnPayments::awaits_a_hop(now, payment);
  }
  bool awaits_proof(Time now, const Payment& payment) const override {
    return design_.has_our_routes() && has_tallies() && OwnPayments::awaits_proof(now, payment);
  }
  bool is_unchecked(const Payment& payment) const override {
    return has_tallies() && OwnPayments::is_unchecked(payment);
  }

  Time stem(Time now, Payment& payment, StemHop hop) override {
    const Time look_again = OwnPayments::stem(now, payment, hop);
    if (!design_.has_our_routes()) payment.attempts.back().further = false;
    return design_.embargo ? now + context_.random.draw(*design_.embargo) : look_again;
  }
  // A drawn timer is the first look at the payment, so it has run out by now.
  Time last_attempt_ends(Time now, const Payment& payment) const override {
    return design_.embargo ? now : OwnPayments::last_attempt_ends(now, payment);
  }
  bool is_late(Time now, const Payment& payment) const override {
    return !design_.embargo && OwnPayments::is_late(now, payment);
  }

  StemDesign design_;
};

struct BaselineMaker final : StemMaker {
  explicit BaselineMaker(const StemDesign& given) : design(given) {}

  std::unique_ptr<Embargo> embargo(Context context) const override {
    return std::make_unique<BaselineEmbargo>(design, context);
  }
  std::unique_ptr<StemRoutes> routes(Context context, RouteMemory memory) const override {
    if (design.has_our_routes()) return StemMaker::routes(context, std::move(memory));
    return std::make_unique<BaselineRoutes>(design, context, std::move(memory));
  }
  std::unique_ptr<OwnPayments> own(Context context, Admission& admission, Fluff& fluff, StemRoutes& routes,
                                   StemQueues& queues, HopTalk& talk, const Repeats& repeats,
                                   Fifo<Action>& actions) const override {
    return std::make_unique<BaselinePayments>(design, context, admission, fluff, routes, queues, talk,
                                              repeats, actions);
  }

  StemDesign design;
};

}  // namespace

void plug_in(Settings& settings, const StemDesign& design) {
  const bool nodes_own = design.has_our_routes() && !design.embargo && !diffusion_delay(settings);
  settings.variant.stem = nodes_own ? nullptr : std::make_shared<BaselineMaker>(design);
}

void plug_in_embargo(Settings& settings, const Delay& embargo) {
  StemDesign design = stem_design(settings);
  design.embargo = embargo;
  plug_in(settings, design);
}

const StemDesign& stem_design(const Settings& settings) {
  const auto* maker = dynamic_cast<const BaselineMaker*>(settings.variant.stem.get());
  return maker != nullptr ? maker->design : kNodesOwn;
}

}  // namespace larkspur::lab
